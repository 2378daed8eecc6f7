package replica

import (
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/loop"
	"github.com/jorvik-market/jorvik/internal/disk/raftlog"
	"github.com/jorvik-market/jorvik/internal/disk/storage"
	"github.com/jorvik-market/jorvik/internal/replication/codec"
	"github.com/jorvik-market/jorvik/internal/replication/grouplog"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

type (
	entryID    = raftlog.EntryID
	membership = recovery.Membership
)

// phase is a replica's position in its life cycle. The last four are final,
// except that a lost or excluded replica can still be removed or closed, and an excluded one be a recovery's survivor.
type phase uint8

const (
	// phaseLoading: the store is being opened, replaced or reopened.
	phaseLoading phase = iota
	// phaseLoaded: the store is open. Raft runs once the other voters have responded (S15).
	phaseLoaded
	// phaseStopped: a recovery has taken the replica out of Raft (S27).
	phaseStopped
	// phaseRepaired: a recovery has recorded the store as damaged, but all of it is readable now.
	// That recovery may have replaced the replica, so it runs again only as another's survivor.
	phaseRepaired
	// phaseLost: the data is corrupt. It is kept until the group removes the replica.
	phaseLost
	// phaseExcluded: a peer has reported the replica's removal. Its data is kept until a leader confirms that (S28).
	phaseExcluded
	phaseRemoved
	phaseClosed
)

// replica is one member of one group. Its loop owns every field above statusMutex.
type replica struct {
	host   *Host
	config *Config
	shard  keyspace.ShardID
	id     keyspace.ReplicaID
	loop   loop.Loop
	logger *slog.Logger
	log    grouplog.Log

	phase phase
	// isNew is true while the replica is known to have no store.
	isNew bool
	// isLogReadable tells a damaged replica from the others in phaseLost.
	isLogReadable bool
	readFailures  readFailures
	// damage is what scrubbing has found in the store, or nil. The replica runs on until its group can spare it.
	damage error
	// intactExpiry is until when the last requested pass of the scrubber counts as proof of an intact store.
	intactExpiry time.Duration
	// hasFailed reports that some store operation of this process has failed.
	hasFailed bool
	// Other loops may read registration.parent and registration.membership, which never change.
	registration codec.Registration
	// tombstone replaces registration on the disk in phaseRemoved.
	tombstone  codec.Registration
	operations operationQueue
	// store belongs to the running operation.
	store     storage.Store
	storeSize int64

	// membership is the newest known. It can be ahead of appliedMembership,
	// which is zero until the replica has a checkpoint.
	membership        membership
	appliedMembership membership
	histories         *recovery.HistoryTracker
	// nextReportRequestTime is the earliest time at which requestDirectReport asks again.
	nextReportRequestTime time.Duration
	// droppedEpoch is the last that dropReportedMembership has logged.
	droppedEpoch uint64
	// logged is the newest descriptor in the log. It is valid on a candidate or leader.
	logged keyspace.Descriptor
	// unconfirmedParent is the shard that split this one off, until hasReplicatedCommit.
	unconfirmedParent keyspace.ShardID
	// contacts holds the senders that membership does not list yet.
	contacts map[keyspace.ReplicaID]keyspace.Replica
	// goneReplicas have answered that they are lost or removed.
	goneReplicas map[keyspace.ReplicaID]bool

	// node is nil while Raft does not run. A callback that captured another
	// value is obsolete.
	node              *raftNode
	term, commitIndex uint64
	leaderID          keyspace.ReplicaID
	pendingWriteCount int
	isFlushScheduled  bool
	isTimerArmed      bool
	flushTask         func()
	encoder           raftEncoder

	machine      StateMachine
	machineGroup *machineGroup
	applied      entryID
	applyQueue   []*raftpb.Entry
	isSplitting  bool
	// isApplyPaused reports backpressure from the write buffer budget.
	isApplyPaused                bool
	proposalCount, proposalBytes uint64
	// periodicEntryCount is that of PeriodicEntryCounter.
	periodicEntryCount uint64
	checkpoint         checkpointState
	// bufferedBytes is this replica's part of Host.bufferedBytes.
	bufferedBytes int

	rejoin rejoinState
	// withdrawnTerms are those of the client commits that WithdrawCommit has dropped. Another member may still send them.
	withdrawnTerms []uint64
	// hasRecordedRange reports that Host.unsplit covers this replica.
	hasRecordedRange bool
	// stop is nil unless a recovery has stopped the replica. stopRaft ends it.
	stop *recovery.ReplicaStop
	// verificationExpiry is until when the last read of the whole store counts for a forced membership.
	verificationExpiry time.Duration
	election           election
	// needsUniqueTerm holds from S15 until the replica knows a leader.
	needsUniqueTerm bool
	// hasGrowthTerm reports that skipTermsForGrowth has run.
	hasGrowthTerm bool
	// nextEvictionTime is the earliest time of another campaign against a degraded leader.
	nextEvictionTime time.Duration
	// leadership is nil unless this replica is the Raft leader.
	leadership *leadership
	change     *pendingChange
	incoming   incomingSnapshot

	statusMutex sync.Mutex
	published   publishedState
	// publishedFollowers is reused, and so is read only under statusMutex.
	publishedFollowers []publishedFollower

	// leaderContactTick is the last host tick with a sign of the leader.
	leaderContactTick atomic.Int64
	// retainedIndex is the index after which some member still needs the log.
	retainedIndex atomic.Uint64
	// stalledHeartbeatCount counts the heartbeats since the loop last ran the task of checkLoopProgress.
	stalledHeartbeatCount atomic.Int64
	// watch has the time without a leader, and why the group cannot recover by itself.
	watch recovery.GroupWatch
	// failedSnapshotIndex is that of the last snapshot that the disk did not take.
	failedSnapshotIndex atomic.Uint64
	// hasSplitRows reports the directory that keepSplitRows creates.
	hasSplitRows atomic.Bool
	// schedule and commitAtTick belong to the host loop.
	schedule     checkpointSchedule
	commitAtTick uint64
}

func newReplica(h *Host, id keyspace.ReplicaID, record codec.Registration) *replica {
	m := record.Membership
	r := &replica{
		host: h, config: &h.config, shard: m.ID, id: id, membership: m, registration: record, unconfirmedParent: record.Parent,
		loop:         h.config.Runtime.NewLoop(fmt.Sprintf("shard-%d", m.ID)),
		logger:       h.config.Logger.With("shard", m.ID, "replica", id),
		log:          grouplog.Log{Group: h.log.OpenGroup(raftlog.GroupID{Shard: m.ID, Replica: id})},
		contacts:     map[keyspace.ReplicaID]keyspace.Replica{},
		goneReplicas: map[keyspace.ReplicaID]bool{},
		published:    publishedState{membership: m, heldRange: m.Range, unconfirmedParent: record.Parent, isOpening: true},
	}
	r.flushTask, r.histories = r.flush, r.newHistoryTracker()
	return r
}

func (r *replica) isInitialized() bool { return r.applied.Index > 0 }

// isUnusable reports a phase in which peers are told that the replica is gone.
func (p phase) isUnusable() bool { return p == phaseRepaired || p == phaseLost || p == phaseExcluded }

// isCorrupt reports a replica whose files outlast its removal.
func (r *replica) isCorrupt() bool { return r.phase == phaseLost || r.registration.IsCorrupt }

func (r *replica) isTerminated() bool { return r.phase >= phaseLost }

func (r *replica) findContact(id keyspace.ReplicaID) (keyspace.Replica, bool) {
	if member, isFound := r.membership.FindMember(id); isFound {
		return member, true
	}
	member, isFound := r.contacts[id]
	return member, isFound
}

func (r *replica) newMessage(kind messageKind, to keyspace.ReplicaID, bodySize int) []byte {
	return newMessage(kind, route{r.shard, r.id, to}, bodySize)
}

// isLost reports whether member will never answer again.
func (r *replica) isLost(member keyspace.Replica) bool {
	return r.goneReplicas[member.ID] || r.host.peers.GetStatus(member).IsReplaced
}

// armTimer starts the retry timer if something is unacknowledged. An idle
// group has no timer.
func (r *replica) armTimer() {
	if r.isTimerArmed || r.isTerminated() {
		return
	}
	if r.needsRejoinResponses() || r.phase == phaseStopped || r.change != nil || r.incoming.download != nil || r.leadership != nil && r.hasLeaderWork() {
		r.isTimerArmed = true
		r.loop.After(r.config.getRetryInterval(), r.handleTimer)
	}
}

func (r *replica) handleTimer() {
	r.isTimerArmed = false
	if r.needsRejoinResponses() && r.isRejoinRepeatDue() {
		r.repeatRejoinRequests()
	}
	if r.leadership != nil {
		r.retransmit()
	}
	r.superviseStop()
	r.expireIncomingSnapshot()
	r.scheduleFlush()
}
