package meta

import (
	"slices"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/cluster/directory"
	"github.com/jorvik-market/jorvik/internal/cluster/placement"
	"github.com/jorvik-market/jorvik/internal/network/transport"
)

// session is what the leader has heard from the process at one address.
type session struct {
	challenge   uint64
	incarnation uint64
	// proposedNode is the registration that this leadership has proposed or found.
	proposedNode   NodeRecord
	heardAt        time.Duration
	liveSince      time.Duration
	isConnected    bool
	isDeclaredDead bool
	reportVersion  uint64
	report         NodeReport
	readySince     time.Duration
	// hasDeferredShard reports a leadership in report that mergeLeaderships has kept out of the directory.
	hasDeferredShard bool
	// nextBalancingAt is the earliest time of another balancing step on the node.
	nextBalancingAt time.Duration
}

func (l *leader) getSession(address keyspace.Address) *session {
	s := l.sessions[address]
	if s == nil {
		s = &session{challenge: l.runtime.Uint64() | 1}
		if node := l.state.findNode(address); node != nil {
			s.proposedNode = NodeRecord{Address: address, ID: node.ID, Zone: node.Zone, Version: node.Version}
		}
		l.sessions[address] = s
	}
	return s
}

func (l *leader) handleHeartbeat(from keyspace.Address, beat *heartbeat) heartbeatReply {
	s := l.getSession(from)
	if beat.Incarnation != s.incarnation {
		if beat.Challenge != s.challenge {
			return heartbeatReply{Challenge: s.challenge}
		}
		*s = session{challenge: l.runtime.Uint64() | 1, incarnation: beat.Incarnation, proposedNode: s.proposedNode}
	}
	if !beat.IsUnanswered {
		if !l.isLive(s) {
			s.liveSince = l.runtime.Now()
		}
		s.heardAt, s.isConnected, s.isDeclaredDead = l.runtime.Now(), true, false
	}
	if node := (NodeRecord{Address: from, ID: beat.NodeID, Zone: beat.Zone, Version: keyspace.LatestClusterVersion}); node != s.proposedNode {
		l.logger.Info("registering node", "address", from, "zone", node.Zone, "replaces_identity", s.proposedNode.ID != 0 && s.proposedNode.ID != node.ID)
		s.proposedNode = node
		l.propose(command{Register: &node})
		l.group.Confirm(l.requestPlan)
	}
	if beat.Report != nil && beat.ReportVersion > s.reportVersion {
		l.acceptReport(from, s, beat)
	} else if s.hasDeferredShard {
		l.mergeLeaderships(from, s)
	}
	l.acceptCommits(from, beat.Commits)
	answer := heartbeatReply{ReportVersion: s.reportVersion, Obsolete: l.findObsoleteReplicas(s)}
	if beat.IsStarting {
		l.checkRecovery(s, &answer)
	}
	return answer
}

func (l *leader) acceptReport(from keyspace.Address, s *session, beat *heartbeat) {
	if beat.Report.IsReady && !s.report.IsReady {
		s.readySince = l.runtime.Now()
	}
	s.report, s.reportVersion = *beat.Report, beat.ReportVersion
	l.mergeLeaderships(from, s)
}

func (l *leader) mergeLeaderships(from keyspace.Address, s *session) {
	s.hasDeferredShard = false
	var changed []directory.Record
	for _, hosted := range s.report.Replicas {
		if led := hosted.Leadership; led != nil && l.state.MayFollow(led.Descriptor) {
			switch record := (directory.Record{Route: keyspace.Route{Descriptor: led.Descriptor, Leader: from}, Term: led.Term}); {
			case !l.state.IsNewer(record):
			case l.supersedesQuorum(led.Descriptor):
				s.hasDeferredShard = true
			default:
				changed = append(changed, record)
			}
		}
	}
	if len(changed) == 0 {
		l.requestPlan()
		return
	}
	l.propose(command{Shards: changed})
	l.group.Confirm(func() {
		l.mergeDeferredLeaderships()
		l.requestPlan()
	})
}

// mergeDeferredLeaderships spares a leadership that waited for another shard's report the time until the next heartbeat.
func (l *leader) mergeDeferredLeaderships() {
	for _, node := range l.state.Nodes {
		if s := l.sessions[node.Address]; l.isLive(s) && s.hasDeferredShard {
			l.mergeLeaderships(node.Address, s)
		}
	}
}

func (s *session) findReplica(id keyspace.ShardID) *ReplicaReport {
	if index := slices.IndexFunc(s.report.Replicas, func(r ReplicaReport) bool { return r.ShardID == id }); index >= 0 {
		return &s.report.Replicas[index]
	}
	return nil
}

// findObsoleteReplicas returns the shards that have removed a reported replica.
func (l *leader) findObsoleteReplicas(s *session) (obsolete []keyspace.Descriptor) {
	for _, hosted := range s.report.Replicas {
		shard := l.state.FindShard(hosted.ShardID)
		if shard != nil && shard.HasRemoved(hosted.ReplicaID) {
			obsolete = append(obsolete, shard.Descriptor)
		}
	}
	for _, id := range s.report.Retired {
		if shard := l.state.FindShard(id); shard != nil {
			obsolete = append(obsolete, shard.Descriptor)
		}
	}
	return obsolete
}

// checkRecovery finds the shards that a starting node must create, and one that
// is short of the replica which the node held before. Reporting ready before that
// would invite an operator to stop the next node.
func (l *leader) checkRecovery(s *session, answer *heartbeatReply) {
	node := l.state.findNode(s.proposedNode.Address)
	if node == nil || node.ID != s.proposedNode.ID {
		answer.Recovering = keyspace.MetaShardID
		return
	}
	answer.IsDecommissioning = node.IsDecommissioning
	activeNodeCount := l.state.countActiveNodes()
	for i := range l.state.Shards {
		shard := &l.state.Shards[i]
		index := slices.IndexFunc(shard.Replicas, func(r keyspace.Replica) bool { return r.Address == node.Address })
		if index < 0 {
			if !node.IsDecommissioning && len(shard.Replicas) < placement.GetVoterCount(shard.ID, activeNodeCount, l.state.KeptMetaVoterCount) && l.findLeadership(shard) != nil {
				answer.Recovering = shard.ID
			}
			continue
		}
		member, isHosted := shard.Replicas[index], s.findReplica(shard.ID) != nil
		if member.NodeID != node.ID || member.IsLearner || !isHosted || shard.Term == 0 {
			answer.Recovering = shard.ID
		}
		if member.NodeID == node.ID && !isHosted && shard.Term == 0 {
			answer.Create = append(answer.Create, shard.Descriptor)
		}
	}
}

func (l *leader) isLive(s *session) bool {
	return s != nil && s.isConnected && l.runtime.Now()-s.heardAt <= l.config.getLivenessTimeout()
}

func (l *leader) getHealth(node NodeRecord) placement.Health {
	s, now := l.getSession(node.Address), l.runtime.Now()
	switch {
	case l.isLive(s) && s.proposedNode.ID == node.ID:
		if s.report.IsReady && now-s.readySince >= l.config.StableNodeDelay {
			return placement.Stable
		}
		return placement.Live
	case s.isDeclaredDead || l.getSilence(node) > l.config.DeadNodeDelay:
		return placement.Dead
	default:
		return placement.Down
	}
}

// findLeadership returns the report of the shard's leader, if that is live.
func (l *leader) findLeadership(shard *directory.Record) *LeadershipReport {
	if s := l.sessions[shard.Leader]; l.isLive(s) {
		if hosted := s.findReplica(shard.ID); hosted != nil {
			return hosted.Leadership
		}
	}
	return nil
}

func (l *leader) handleDisconnect(peer keyspace.Address) {
	if s := l.sessions[peer]; s != nil {
		s.isConnected = false
	}
}

// announceToSilentNodes tells nodes where the leader is. After a restart of the
// whole cluster a node's seeds may not know.
func (l *leader) announceToSilentNodes() {
	hint := l.server.client.locator.getHint()
	for _, node := range l.state.Nodes {
		if !l.isLive(l.sessions[node.Address]) && !node.IsDecommissioning {
			l.server.config.Network.Send(node.Address, transport.ChannelMetaReply, encode(reply{Hint: hint, AnnouncedTo: node.ID}))
		}
	}
}
