package meta

import (
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/loop"
	"github.com/jorvik-market/jorvik/internal/cluster/directory"
	"github.com/jorvik-market/jorvik/internal/cluster/placement"
	"github.com/jorvik-market/jorvik/internal/cluster/tso"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
	"github.com/jorvik-market/jorvik/internal/replication/replica"
)

// leader is the state of one leadership of the metadata group. Except for the timers and the
// collector, it is not replicated: a successor rebuilds it from heartbeats. The group's loop owns it.
type leader struct {
	server       *Server
	config       *Config
	runtime      loop.Runtime
	logger       *slog.Logger
	group        replica.Group
	clusterID    ClusterID
	state        *state
	oracle       *tso.Oracle
	batchRecords *tso.BatchRecords

	isStopped bool
	sessions  map[keyspace.Address]*session
	// observingSince is the start of the period in which this process could hear
	// heartbeats. Silence before it says nothing about a node.
	observingSince, lastTickAt time.Duration
	// inheritedElapsed is timers.Elapsed at startedAt, and inheritedSilences is timers.Silences at observingSince.
	startedAt, inheritedElapsed time.Duration
	inheritedSilences           map[keyspace.NodeID]time.Duration

	// pendingDecommissions counts each node's proposals that have yet to apply.
	pendingDecommissions map[keyspace.Address]int
	// unlistedSince holds the ranges that had no shard at the last tick, and the first tick at which each had none.
	unlistedSince map[keyspace.Range]time.Duration

	executor       executor
	collector      collector
	batchExpiry    batchExpiry
	commitRecorder commitRecorder
}

func startLeader(m *machine) *leader {
	config := &m.server.config
	l := &leader{
		server: m.server, clusterID: m.server.GetClusterID(), config: &config.Config, runtime: config.Runtime, logger: config.Logger,
		group: m.group, state: &m.state, batchRecords: &m.batchRecords, sessions: map[keyspace.Address]*session{},
		observingSince: config.Runtime.Now(), lastTickAt: config.Runtime.Now(),
		executor:  executor{sent: map[keyspace.ShardID]sentStep{}, nextShardID: m.state.NextShardID},
		collector: collector{periods: slices.Clone(m.state.Periods), safePoint: m.state.SafePoint},
		startedAt: config.Runtime.Now(), inheritedElapsed: m.state.Timers.Elapsed, inheritedSilences: m.state.Timers.Silences,
	}
	l.pendingDecommissions = map[keyspace.Address]int{}
	l.commitRecorder.reported = map[keyspace.ShardID]reportedCommit{}
	if m.formerLeader != nil {
		l.continueObservation(m.formerLeader)
	}
	l.oracle = tso.NewOracle(tso.OracleConfig{
		Runtime: config.Runtime, Network: config.Network, Group: m.group, Clock: m.server.clock,
		ClusterID: uint64(l.clusterID), PreviousBound: m.state.TimestampBound, Band: m.state.TimestampBand,
		ProposeBound: func(bound keyspace.Timestamp) { l.propose(command{TimestampBound: bound}) },
		Records:      &m.batchRecords, MaxRecordBytes: config.MaxBatchRecordBytes, BeforeFirstRound: l.recordLoss,
	})
	m.server.oracle.Store(l.oracle)
	m.publishHint()
	l.repeat(l.config.HeartbeatInterval, func() {
		m.publishHint()
		l.tick()
	})
	l.repeat(min(l.config.GCInterval, timerHeartbeats*l.config.HeartbeatInterval), l.advanceTimers)
	l.repeat(l.config.BatchRetention, l.expireBatches)
	l.startBackupService()
	return l
}

// continueObservation keeps each node's silence across a short pause in serving, as after
// a dropped proposal. Otherwise repairs would wait for DeadNodeDelay again. After a long
// pause, the first tick restarts the observation.
func (l *leader) continueObservation(former *leader) {
	l.observingSince, l.lastTickAt = former.observingSince, former.lastTickAt
	l.unlistedSince, l.inheritedSilences = former.unlistedSince, former.inheritedSilences
	for _, node := range l.state.Nodes {
		l.getSession(node.Address).heardAt = max(former.getSession(node.Address).heardAt, former.observingSince)
	}
}

func (l *leader) stop() {
	l.isStopped = true
	l.oracle.Stop()
	l.stopBackupService()
	l.server.oracle.CompareAndSwap(l.oracle, nil)
	clearLeaderMetrics()
}

// whileLeading wraps a task that must not run after the leadership has ended.
func (l *leader) whileLeading(task func()) func() {
	return func() {
		if !l.isStopped {
			task()
		}
	}
}

// repeat runs task now and then once per interval, until the leadership ends.
func (l *leader) repeat(interval time.Duration, task func()) {
	task()
	l.group.Loop().After(interval, l.whileLeading(func() { l.repeat(interval, task) }))
}

func (l *leader) propose(c command) { l.group.Propose(encode(c)) }

func (l *leader) tick() {
	if l.server.getIdentity().IsSuspended() {
		return
	}
	now := l.runtime.Now()
	if now-l.lastTickAt > l.config.getLivenessTimeout() {
		l.observingSince, l.inheritedSilences = now, l.state.Timers.Silences
	}
	l.lastTickAt = now
	l.oracle.Advance()
	var members []keyspace.Address
	for _, member := range l.group.Descriptor().Replicas {
		members = append(members, member.Address)
	}
	l.server.client.locator.setMembers(members)
	l.announceToSilentNodes()
	l.announceToSeeds()
	l.observeUnlistedRanges()
	l.proposeCommits()
	l.updateZoneMetric()
	l.requestPlan()
}

func (l *leader) handleRequest(from keyspace.Address, r request, respond func(reply)) {
	// Confirm waits for the proposals made before it, and excludes a deposed leader.
	respondConfirmed := func(err error) { l.group.Confirm(func() { respond(newErrorReply(err)) }) }
	switch {
	case r.Heartbeat != nil:
		if answer := (reply{Heartbeat: l.handleHeartbeat(from, r.Heartbeat)}); answer.Heartbeat.Challenge == 0 {
			respond(answer)
		} else {
			// An empty server joins on this reply. S27 relies on its epoch, and from then on waits for every server.
			l.group.Confirm(func() { respond(answer) })
		}
	case r.Directory != nil && r.Directory.IsPartial:
		respond(reply{Directory: l.state.findRoutes(r.Directory.Positions)})
	case r.Directory != nil:
		answer, history := reply{Directory: l.state.getDirectoryChanges(r.Directory.AfterVersion)}, l.getHistory()
		answer.Directory.Term, answer.Directory.HasLostTerm = history.GetLast().Term, history.HasLostTerm(r.Directory.ServedTerm)
		answer.Directory.Index = history.GetLast().Index
		if answer.Directory.Term > r.Directory.ServedTerm {
			answer.History = history
		}
		if len(answer.Directory.Routes) == 0 {
			respond(answer)
		} else {
			l.respondInBackground(respond, answer)
		}
	case r.History:
		l.group.Confirm(func() { respond(reply{History: l.getHistory()}) })
	case r.Status:
		l.group.Confirm(func() { l.respondInBackground(respond, reply{Status: l.getStatus()}) })
	case r.Balance:
		l.group.Confirm(func() { l.respondWithBalance(respond) })
	case r.CommitRecords != nil:
		l.group.Confirm(func() { respond(reply{CommitRecords: l.state.findCommitRecords(r.CommitRecords.Ranges)}) })
	case r.LossTS:
		l.group.Confirm(func() { respond(reply{LossTS: l.state.Loss.FirstTS}) })
	case r.BackupCall != nil:
		l.group.Confirm(func() { l.server.handleBackupRequest(r, respond) })
	case r.Hold != nil:
		respondConfirmed(l.holdSnapshot(*r.Hold))
	case r.TimestampBand != 0:
		l.setTimestampBand(r.TimestampBand)
		respondConfirmed(nil)
	case r.AdvanceAbove != nil:
		respondConfirmed(l.advanceTimestamps(*r.AdvanceAbove))
	case r.DeadNodes != nil:
		l.markDead(r.DeadNodes)
		respond(reply{})
	case r.Decommission != nil:
		respondConfirmed(l.decommission(r.Decommission))
	default:
		respond(newErrorReply(fmt.Errorf("%w: the request is empty", ErrRefused)))
	}
}

// getHistory returns the terms of the group's commits, or the zero value if the group records none.
func (l *leader) getHistory() recovery.History {
	if group, hasHistory := l.group.(replica.HistorySource); hasHistory {
		return group.GetHistory()
	}
	return recovery.History{}
}

// respondInBackground keeps the encoding of a large reply off the oracle's loop.
func (l *leader) respondInBackground(respond func(reply), answer reply) {
	l.group.Loop().Background(func() { respond(answer) }, func() {})
}

func (l *leader) advanceTimestamps(above keyspace.Timestamp) error {
	if above >= tso.MaxTimestamp {
		return fmt.Errorf("%w: timestamp %d is not below %d", ErrRefused, above, tso.MaxTimestamp)
	}
	l.oracle.AdvanceAbove(above)
	return nil
}

func (l *leader) decommission(r *decommissionRequest) error {
	node := l.state.findNode(r.Address)
	if node == nil {
		return fmt.Errorf("%w: the cluster has no node at %s", ErrRefused, r.Address)
	}
	remaining := 0
	for _, other := range l.state.Nodes {
		if other.Address != r.Address && !other.IsDecommissioning && l.pendingDecommissions[other.Address] == 0 {
			remaining++
		}
	}
	if !r.IsCancel && !node.IsDecommissioning && remaining < placement.ReplicationFactor {
		return fmt.Errorf("%w: %d nodes would remain, but a shard needs %d; add a node first", ErrRefused, remaining, placement.ReplicationFactor)
	}
	voterCount := placement.GetVoterCount(keyspace.MetaShardID, l.state.countActiveNodes(), l.state.KeptMetaVoterCount)
	l.propose(command{Decommission: r, MetaVoterCount: voterCount})
	if !r.IsCancel {
		l.pendingDecommissions[r.Address]++
		l.group.Confirm(func() { l.pendingDecommissions[r.Address]-- })
	}
	l.group.Confirm(l.requestPlan)
	return nil
}

// hasLeft reports that node is decommissioned and a member of no group.
func (l *leader) hasLeft(node NodeRecord) bool {
	hasMember := func(descriptor keyspace.Descriptor) bool {
		return slices.ContainsFunc(descriptor.Replicas, func(r keyspace.Replica) bool { return r.NodeID == node.ID })
	}
	return node.IsDecommissioning && !hasMember(l.group.Descriptor()) &&
		!slices.ContainsFunc(l.state.Shards, func(shard directory.Record) bool { return hasMember(shard.Descriptor) })
}
