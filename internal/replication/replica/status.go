package replica

import (
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/disk/storage"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

// Status describes one local replica. Its slices are immutable.
type Status struct {
	// Descriptor is the applied descriptor. Only its ID is set until a new
	// replica has received its first snapshot.
	Descriptor keyspace.Descriptor
	ReplicaID  keyspace.ReplicaID
	// Leader is empty if unknown.
	Leader   keyspace.Address
	IsLeader bool
	Term     uint64

	CommitIndex, AppliedIndex uint64
	// HasCommittedInTerm reports a leader whose entry at CommitIndex is from Term.
	HasCommittedInTerm bool
	// SizeBytes is the store's size on disk plus the write buffer.
	SizeBytes int64
	// ProposalCount and ProposalBytes count the proposals that this process has
	// applied, on any leader. The difference of two samples gives the load.
	ProposalCount, ProposalBytes uint64

	// AwaitedVoters have yet to respond to this replica's rejoin request (S15), or
	// are silent while the group has no leader.
	AwaitedVoters []keyspace.Replica
	// IsRejoining reports that the replica has yet to hear from every voter, or to reach its floor (S15).
	IsRejoining bool
	// IsOpening reports that the replica's store is being opened for the first time, so Descriptor has only its ID.
	IsOpening bool
	// IsCorrupt reports that the replica's data is unusable.
	IsCorrupt bool
	// IsDamaged reports damage that scrubbing has found. The replica runs on until its group can spare it.
	IsDamaged bool
	// BlockingError is why a group without a leader cannot recover by itself, or nil.
	// recovery.GetRemedy says what helps.
	BlockingError error
	// Followers lists the other members, on a leader only.
	Followers []FollowerStatus
}

// FollowerStatus is a leader's view of another member.
type FollowerStatus struct {
	keyspace.Replica
	// LagEntries is the number of committed entries that it has not acknowledged.
	LagEntries uint64
	// IsLive reports that its node sends heartbeats and has a healthy disk.
	IsLive bool
	// IsCaughtUp reports that a learner can be promoted, or that a voter trails by no more than a long round trip.
	IsCaughtUp bool
	// IsLost reports that it will never return: its data is corrupt or absent, or
	// its address has a new node identity. Placement must remove it.
	IsLost bool
}

// publishedState is what other loops may read of a replica. It is copied after every flush.
type publishedState struct {
	phase phase
	// isRunning is true while Raft runs, and hasRejoined after S15 and the replay of the log.
	isRunning, hasRejoined, isApplyPaused bool
	// membership is the newest known, and descriptor the applied one.
	membership membership
	descriptor keyspace.Descriptor
	leader     keyspace.Replica
	hasLeader  bool
	damage     error
	// divergence is the result of CheckDivergences.
	divergence error
	// conflict and isAbandoned are the results of CheckConflict and IsAbandoned.
	conflict    error
	isAbandoned bool
	// hasMissedColdStart reports a replica outside Raft for which GetMissedColdStartTerm is not zero.
	hasMissedColdStart bool
	periodicEntryCount uint64
	// awaitsCommitRecord is the result of that method.
	awaitsCommitRecord bool
	isWarming          bool
	// awaitsSeeds is that of rejoinState.
	awaitsSeeds bool
	// hasClientCommits reports that the registration has some.
	hasClientCommits bool
	// isOpening holds until the first attempt to open the store has ended.
	isOpening       bool
	unverifiedPeers []keyspace.Address
	// required and awaited are those of rejoinState, or nil after S15.
	required, awaited []keyspace.Replica
	heldRange         keyspace.Range
	unconfirmedParent keyspace.ShardID
	// checkpointHistory includes every split that has applied.
	checkpointHistory recovery.History

	term, commitIndex, appliedIndex, checkpointIndex uint64
	proposalCount, proposalBytes                     uint64
	bufferedBytes                                    int
	storeSize                                        int64
	// store is nil unless isRunning. Only its methods that do not block may be called.
	store storage.Store
}

func (s *publishedState) isCorrupt() bool { return s.phase.isUnusable() && s.phase != phaseExcluded }

type publishedFollower struct {
	keyspace.Replica
	match                                           uint64
	isCaughtUp, isStalled, isGone, isSendSuppressed bool
}

// hasLeader is false on a voter until its leader has committed an entry.
func (r *replica) hasLeader() bool {
	return r.leaderID != 0 && (r.applied.Term == r.term || !r.membership.HasVoter(r.id) || r.log.GetEntryID(r.commitIndex).Term == r.term)
}

func (r *replica) publishState() {
	leader, _ := r.findContact(r.leaderID)
	r.recordUnsplitRange()
	if r.unconfirmedParent != 0 && r.hasReplicatedCommit() {
		r.unconfirmedParent = 0
	}
	if r.rejoin.Stage == recovery.StageRejoined {
		r.rejoin.required, r.rejoin.awaited = nil, nil
	}
	if r.leadership != nil {
		r.refreshFollowers()
		r.retainedIndex.Store(r.findRetainedIndex())
	}
	r.statusMutex.Lock()
	defer r.statusMutex.Unlock()
	r.published = publishedState{
		phase: r.phase, isRunning: r.node != nil, isApplyPaused: r.isApplyPaused, isWarming: r.isWarming(),
		hasRejoined: r.rejoin.Stage == recovery.StageRejoined && r.applied.Index >= r.rejoin.replayIndex,
		hasLeader:   r.hasLeader(), divergence: r.histories.CheckDivergences(), hasMissedColdStart: r.node == nil && r.histories.GetMissedColdStartTerm() != 0,
		conflict: r.histories.CheckConflict(), isAbandoned: r.histories.IsAbandoned(), awaitsCommitRecord: r.awaitsCommitRecord(),
		isOpening: r.phase == phaseLoading && !r.isInitialized() && !r.hasFailed, unverifiedPeers: r.histories.ListUnverifiedPeers(),
		membership: r.membership, descriptor: r.appliedMembership.Descriptor, leader: leader,
		checkpointHistory: r.checkpoint.history, hasClientCommits: len(r.registration.ClientCommits) > 0, awaitsSeeds: r.rejoin.awaitsSeeds,
		required: r.rejoin.required, awaited: r.rejoin.awaited, heldRange: r.getHeldRange(), unconfirmedParent: r.unconfirmedParent,
		term: r.term, commitIndex: r.commitIndex, appliedIndex: r.applied.Index, checkpointIndex: r.checkpoint.index,
		proposalCount: r.proposalCount, proposalBytes: r.proposalBytes, periodicEntryCount: r.periodicEntryCount,
		bufferedBytes: r.bufferedBytes, storeSize: r.storeSize, damage: r.damage,
	}
	if r.node != nil {
		r.published.store = r.store
	}
	r.publishedFollowers = r.publishedFollowers[:0]
	if r.leadership != nil {
		for _, f := range r.leadership.followers {
			r.publishedFollowers = append(r.publishedFollowers, publishedFollower{
				f.Replica, f.match, r.isKeepingUp(f), r.isFollowerStalled(f), r.goneReplicas[f.ID], r.isSendSuppressed(f.ID),
			})
		}
	}
}

func (r *replica) getPublishedState() publishedState {
	r.statusMutex.Lock()
	defer r.statusMutex.Unlock()
	return r.published
}

// collectClaims adds a key for each node that needs heartbeats, and a claim for each follower.
func (r *replica) collectClaims(claims map[keyspace.Address][]byte) {
	r.statusMutex.Lock()
	defer r.statusMutex.Unlock()
	state := &r.published
	for _, members := range [][]keyspace.Replica{state.membership.Replicas, state.required, {state.leader}} {
		for _, member := range members {
			if _, exists := claims[member.Address]; !exists && member.ID != 0 && member.ID != r.id {
				claims[member.Address] = nil
			}
		}
	}
	if len(r.publishedFollowers) > 0 && !r.checkLoopProgress() {
		return
	}
	for _, f := range r.publishedFollowers {
		if f.isSendSuppressed {
			continue
		}
		claims[f.Address] = appendClaim(claims[f.Address], leaderClaim{
			route: route{r.shard, r.id, f.ID}, term: state.term,
			commitIndex: min(f.match, state.commitIndex), retainedIndex: r.retainedIndex.Load(),
		})
	}
}

// GetReplicas returns the local replicas' status, sorted by shard ID.
func (h *Host) GetReplicas() []Status {
	var statuses []Status
	for _, r := range h.listReplicas() {
		r.statusMutex.Lock()
		state, followers := r.published, slices.Clone(r.publishedFollowers)
		r.statusMutex.Unlock()
		if state.phase >= phaseRemoved {
			continue
		}
		status := Status{
			Descriptor: state.descriptor, ReplicaID: r.id,
			Leader: state.leader.Address, IsLeader: state.leader.ID == r.id, Term: state.term,
			CommitIndex: state.commitIndex, AppliedIndex: state.appliedIndex,
			SizeBytes:     state.storeSize + int64(state.bufferedBytes),
			ProposalCount: state.proposalCount, ProposalBytes: state.proposalBytes,
			AwaitedVoters: r.listAwaitedVoters(state), BlockingError: r.getBlockingError(state),
			IsCorrupt: state.isCorrupt(), IsDamaged: state.damage != nil,
		}
		status.Descriptor.ID, status.IsRejoining, status.IsOpening = r.shard, len(state.required) > 0, state.isOpening
		if status.IsLeader {
			status.HasCommittedInTerm = state.hasLeader
		}
		for _, f := range followers {
			node := h.peers.GetStatus(f.Replica)
			status.Followers = append(status.Followers, FollowerStatus{
				Replica: f.Replica, LagEntries: state.commitIndex - min(f.match, state.commitIndex),
				IsLive: node.IsLive && !node.Condition.HasDiskFault, IsCaughtUp: f.isCaughtUp && node.IsLive && (!node.IsUnreachable || !f.isStalled), IsLost: f.isGone || node.IsReplaced,
			})
		}
		statuses = append(statuses, status)
	}
	return statuses
}

// ListSilentPeers returns the sorted addresses of the local groups' members from which no heartbeat arrives.
func (h *Host) ListSilentPeers() []keyspace.Address {
	return h.listPeers(func(member keyspace.Replica) bool {
		return h.peers.GetStatus(member).SilentTicks > h.clock.CountTicks(h.config.FailureTimeout)
	})
}

// listPeers returns the sorted addresses of the local groups' other members for which isSelected is true.
func (h *Host) listPeers(isSelected func(keyspace.Replica) bool) (addresses []keyspace.Address) {
	for _, r := range h.listReplicas() {
		for _, member := range r.getPublishedState().membership.Replicas {
			if member.ID != r.id && isSelected(member) {
				addresses = append(addresses, member.Address)
			}
		}
	}
	slices.Sort(addresses)
	return slices.Compact(addresses)
}
