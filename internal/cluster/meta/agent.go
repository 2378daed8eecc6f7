package meta

import (
	"errors"
	"fmt"
	"math/bits"
	"reflect"
	"slices"
	"sync/atomic"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/loop"
	"github.com/jorvik-market/jorvik/internal/base/runbook"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
	"github.com/jorvik-market/jorvik/internal/replication/replica"
)

const (
	// changeDelay gathers the changes that happen together into one report.
	changeDelay = 2 * time.Millisecond
	// activePollInterval is the period at which the agent looks for changes to
	// report, during activeHeartbeats intervals after something has happened.
	activePollInterval = 100 * time.Millisecond
	activeHeartbeats   = 2
	// leaderWaitHeartbeats is how many heartbeat intervals a restarted node waits for
	// the leader before its own replicas alone decide whether it is ready.
	leaderWaitHeartbeats = 10
	// unreadyHeartbeats outlasts an election or a split, whose causes the node does not report.
	unreadyHeartbeats = 10
)

// agent sends a node's heartbeats. The client's loop owns it, except for the atomics.
type agent struct {
	server *Server

	isDraining, isRecovered, isLeaderUnreachable atomic.Bool
	recoveringShard                              atomic.Uint64

	incarnation, challenge             uint64
	report                             NodeReport
	reportVersion, acknowledgedVersion uint64
	isSending, hasChange, isUnanswered bool
	answeredAt, nextHeartbeatAt        time.Duration
	activeUntil, readyAt               time.Duration
	timer                              loop.Timer
	commitReporter                     commitReporter
}

// CheckReady returns nil once the node belongs to a cluster and holds the replicas
// that it held before its restart, unless it is draining or its host is not ready.
func (s *Server) CheckReady() error {
	a := &s.agent
	switch {
	case a.isDraining.Load():
		return runbook.ShuttingDown.Errorf("the node is shutting down")
	case s.getIdentity().IsSuspended():
		return runbook.Suspended.Errorf("the node is %s", s.getIdentity().describeSuspension())
	case errors.Is(s.client.GetClusterMismatch(), ErrClusterReplaced):
		return fmt.Errorf("%w; this server can join that cluster only on an empty data directory, so keep its present one",
			s.client.describeClusterMismatch())
	case s.GetClusterID() == 0:
		const advice = "set --cluster-id or JORVIK_CLUSTER_ID to the ID that `jorvik status` shows, or run `jorvik init` for a new cluster"
		return runbook.NoClusterID.Errorf("the node has not joined a cluster; %w", s.client.ExplainSilence(advice))
	case !s.HasJoined():
		return runbook.NotJoined.Errorf("the node has not joined cluster %s; %w",
			s.GetClusterID(), s.client.ExplainSilence("check --join and --cluster-id"))
	}
	if err := s.host.CheckReadiness(); err != nil {
		return s.client.addSilenceCause(err)
	}
	if a.isRecovered.Load() || a.isLeaderUnreachable.Load() && len(s.host.GetReplicas()) > 0 {
		return nil
	}
	if shard := a.recoveringShard.Load(); shard != 0 {
		return runbook.ReplicaCatchingUp.Errorf("the node's replica of shard %d is being created or rebuilt", shard)
	}
	return s.client.addSilenceCause(runbook.NoMetadataLeader.Errorf("the metadata leader has not answered yet"))
}

// IsLeader reports whether the node has begun to lead the metadata group, and has not stopped.
func (s *Server) IsLeader() bool { return s.oracle.Load() != nil }

// StartDraining makes the node unready, so that placement sends it no leadership.
func (s *Server) StartDraining() {
	s.agent.isDraining.Store(true)
	s.NotifyChange()
}

// NotifyChange makes the node report the changes of its replicas promptly for a
// while. It is safe for concurrent use.
func (s *Server) NotifyChange() { s.client.loop.Post(s.agent.activate) }

func (a *agent) start() {
	s := a.server
	a.incarnation, a.answeredAt = s.config.Runtime.Uint64()|1, s.config.Runtime.Now()
	a.readyAt = a.answeredAt
	sendNow := func() {
		s.client.loop.Post(func() {
			a.nextHeartbeatAt = 0
			a.activate()
		})
	}
	s.client.locator.OnLeaderChange(sendNow)
	s.config.Network.OnDisconnect(func(keyspace.Address) { s.NotifyChange() })
	a.activate()
}

func (a *agent) activate() {
	config := &a.server.config
	a.activeUntil = config.Runtime.Now() + activeHeartbeats*config.HeartbeatInterval
	if a.incarnation != 0 && !a.hasChange {
		a.hasChange = true
		a.schedulePoll()
	}
}

// poll sends a heartbeat if one is due or the report has changed.
func (a *agent) poll() {
	s := a.server
	if a.isSending {
		return
	}
	a.hasChange = false
	if report := a.buildReport(); !reflect.DeepEqual(report, a.report) || a.reportVersion == 0 {
		a.report = report
		a.reportVersion++
	}
	now := s.config.Runtime.Now()
	if now < a.nextHeartbeatAt && a.reportVersion == a.acknowledgedVersion {
		a.schedulePoll()
		return
	}
	beat := &heartbeat{
		NodeID: s.config.NodeID, Zone: s.config.Zone, Incarnation: a.incarnation, Challenge: a.challenge,
		ReportVersion: a.reportVersion, IsStarting: !a.isRecovered.Load(), IsUnanswered: a.isUnanswered,
	}
	beat.Commits = a.commitReporter.listNewCommits(s.host.GetReplicas())
	if a.reportVersion != a.acknowledgedVersion {
		report := a.report
		beat.Report = &report
	}
	a.isSending, a.nextHeartbeatAt = true, now+s.config.HeartbeatInterval
	s.client.startCall("", request{Heartbeat: beat}, 2*s.config.HeartbeatInterval, func(r reply, err error) {
		if err == nil && !s.HasJoined() {
			s.join(ClusterIdentity{ClusterID: r.Hint.ClusterID, JoinEpoch: r.Hint.Epoch}, func() { a.handleReply(beat, r.Heartbeat, nil) })
		} else {
			a.handleReply(beat, r.Heartbeat, err)
		}
	})
}

func (a *agent) schedulePoll() {
	now := a.server.config.Runtime.Now()
	delay := max(a.nextHeartbeatAt-now, 0)
	if a.hasChange {
		delay = min(delay, changeDelay)
	} else if now < a.activeUntil {
		delay = min(delay, activePollInterval)
	}
	if a.timer != nil {
		a.timer.Stop()
	}
	a.timer = a.server.client.loop.After(delay, a.poll)
}

func (a *agent) handleReply(beat *heartbeat, answer heartbeatReply, err error) {
	s := a.server
	a.isSending = false
	defer a.schedulePoll()
	now := s.config.Runtime.Now()
	if err == nil {
		a.answeredAt = now
	}
	if a.isUnanswered = err != nil; beat.IsUnanswered && err == nil {
		a.nextHeartbeatAt = now
	}
	a.isLeaderUnreachable.Store(now-a.answeredAt > leaderWaitHeartbeats*s.config.HeartbeatInterval)
	if err != nil {
		return
	}
	a.commitReporter.observeReply(beat.Commits, answer)
	a.challenge, a.acknowledgedVersion = answer.Challenge, answer.ReportVersion
	if a.acknowledgedVersion > a.reportVersion {
		// The process has been resumed from a machine image (S29).
		a.reportVersion = a.acknowledgedVersion + 1
	}
	if a.acknowledgedVersion != beat.ReportVersion {
		a.nextHeartbeatAt = now
		return
	}
	for _, descriptor := range answer.Create {
		s.createReplica(descriptor, func() {})
	}
	for _, descriptor := range answer.Obsolete {
		s.host.ObserveDescriptor(descriptor)
	}
	if beat.IsStarting {
		a.recoveringShard.Store(uint64(answer.Recovering))
		a.isRecovered.Store(answer.Recovering == 0)
		if answer.IsDecommissioning && answer.Recovering == 0 {
			s.config.Logger.Warn("this server is decommissioned and gets no replica; run `jorvik node decommission --cancel` to use it again")
		}
		a.nextHeartbeatAt = min(a.nextHeartbeatAt, now+s.config.HeartbeatInterval/4)
	}
}

func (a *agent) buildReport() NodeReport {
	host := a.server.host
	readinessErr := host.CheckReadiness()
	report := NodeReport{IsReady: a.isRecovered.Load() && !a.isDraining.Load() && readinessErr == nil, Retired: host.ListRetiredShards()}
	if config := &a.server.config; readinessErr == nil {
		a.readyAt = config.Runtime.Now()
	} else if config.Runtime.Now()-a.readyAt > unreadyHeartbeats*config.HeartbeatInterval {
		report.UnreadyCode, _ = runbook.CutCode(readinessErr.Error())
	}
	report.HasDiskFault, report.HasFailedDisk = host.HasDiskFault(), host.HasBeenUnwritable(a.server.config.DeadNodeDelay)
	// A retired store gives way to a snapshot, and its size is not known.
	if getUsableBytes := a.server.config.GetUsableBytes; getUsableBytes != nil && len(report.Retired) == 0 {
		report.UsableBytes = getUsableBytes()
	}
	report.SilentPeers = host.ListSilentPeers()
	report.Seeds = a.server.client.config.Seeds
	report.Health = a.server.buildHealthReport()
	for _, status := range host.GetReplicas() {
		hosted := ReplicaReport{ShardID: status.Descriptor.ID, ReplicaID: status.ReplicaID, IsCorrupt: status.IsCorrupt}
		hosted.IsDamaged = status.IsDamaged
		if status.BlockingError != nil {
			hosted.BlockingError = recovery.ExplainError("", status.BlockingError).Error()
		}
		if status.IsLeader {
			hosted.Leadership = newLeadershipReport(status)
		}
		report.Replicas = append(report.Replicas, hosted)
		for _, voter := range status.AwaitedVoters {
			report.Awaited = append(report.Awaited, voter.Address)
		}
	}
	slices.Sort(report.Awaited)
	report.Awaited = slices.Compact(report.Awaited)
	return report
}

func newLeadershipReport(status replica.Status) *LeadershipReport {
	// Four significant bits keep a growing shard from changing every report.
	droppedBits := max(bits.Len64(uint64(status.SizeBytes))-4, 0)
	report := &LeadershipReport{Descriptor: status.Descriptor, Term: status.Term, SizeBytes: status.SizeBytes >> droppedBits << droppedBits}
	for _, follower := range status.Followers {
		if follower.IsLost {
			report.Lost = append(report.Lost, follower.ID)
		} else if !follower.IsLive || !follower.IsCaughtUp {
			report.Lagging = append(report.Lagging, follower.ID)
		}
	}
	return report
}
