package replica

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/loop"
	"github.com/jorvik-market/jorvik/internal/disk/raftlog"
	"github.com/jorvik-market/jorvik/internal/network/health"
	"github.com/jorvik-market/jorvik/internal/network/transport"
	"github.com/jorvik-market/jorvik/internal/replication/codec"
	"github.com/jorvik-market/jorvik/internal/replication/peer"
	"github.com/jorvik-market/jorvik/internal/replication/reconfig"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
	"github.com/jorvik-market/jorvik/internal/replication/registry"
	"github.com/jorvik-market/jorvik/internal/replication/snapshot"
)

// ErrClosed reports a call after Host.Close.
var ErrClosed = errors.New("the replica host is closed")

// Host runs the replicas of one node. Its methods are safe for concurrent use
// and never block; each done callback runs on one of the Host's loops.
type Host struct {
	config  Config
	process recovery.ProcessID
	loop    loop.Loop
	log     *raftlog.Log
	// registry's tombstones change only under mutex, together with replicas.
	registry *registry.Registry

	clock *peer.Clock
	peers *peer.Sessions
	// bufferedBytes is the sum of the machines' write buffers.
	bufferedBytes atomic.Int64
	// storeFailureEndTick is the tick until which a failed store operation counts as a disk fault.
	storeFailureEndTick atomic.Int64
	// lastWritableTick is the last tick at which the disk was not stalled, full or failing.
	lastWritableTick atomic.Int64
	// slowDiskTicks is the number of fast ticks for which a slow disk still counts as a fault.
	slowDiskTicks   atomic.Int64
	hasDiskFault    atomic.Bool
	hasApplyBacklog atomic.Bool
	isLogBacklogged atomic.Bool
	// hasCheckpointBacklog is the result of checkCheckpointBacklog.
	hasCheckpointBacklog atomic.Bool
	// urgencyPercent is the highest urgency of a checkpoint that had not started at the last scheduleCheckpoints.
	urgencyPercent atomic.Int64
	// hasFailedSnapshot reports a replica that still needs a snapshot which the disk did not take.
	hasFailedSnapshot atomic.Bool
	// isLogStalled stops the messages whose responses would pile up behind a write.
	isLogStalled    atomic.Bool
	isDraining      atomic.Bool
	snapshotLimiter snapshot.Limiter
	supervisor      supervisor
	peerWatch       peerWatch
	scrubber        scrubber
	diskSpaceWait   diskSpaceWait
	unsplit         unsplitRanges
	commitRecords   commitRecordCache
	seedCheck       seedCheck
	healthView      atomic.Pointer[health.View]

	// mutex guards the fields below. No message is sent while it is held.
	mutex    sync.RWMutex
	replicas map[keyspace.ShardID]*replica
	// sortedReplicas is replaced, never modified.
	sortedReplicas []*replica
	isClosed       bool
	onClosed       func()
}

// Open blocks while it reads the Raft log, then starts every stored replica.
// It takes ChannelRaft, ChannelReplicaControl and ChannelSnapshot.
func Open(config Config) (*Host, error) {
	config.setDefaults()
	log, err := raftlog.Open(config.Log)
	if err != nil {
		return nil, err
	}
	h := &Host{
		config: config, process: recovery.ProcessID(config.Runtime.Uint64() | 1), log: log,
		replicas: map[keyspace.ShardID]*replica{},
	}
	h.clock = peer.NewClock(config.HeartbeatInterval, config.FailureTimeout)
	h.peers = h.newSessions()
	h.healthView.Store(&health.View{})
	h.commitRecords.records = recovery.CommitRecords{}
	var stored []registry.StoredReplica
	h.registry, stored, err = registry.Open(*config.getDisk(), log, h.process)
	if err != nil {
		return nil, errors.Join(err, log.Close())
	}
	h.loop = config.Runtime.NewLoop("replica-host")
	h.startStoredReplicas(stored)
	for _, channel := range []transport.Channel{transport.ChannelRaft, transport.ChannelReplicaControl, transport.ChannelSnapshot} {
		config.Network.Handle(channel, h.receiveMessage)
	}
	config.Network.OnDisconnect(h.handleDisconnect)
	h.scheduleTick()
	return h, nil
}

// Bootstrap durably creates this node's replica of a new, empty shard. Call it
// with the same descriptor on every member; the first of Replicas is the
// preferred leader. It does nothing if the node has or had that shard, and
// fails if no member has this NodeID.
func (h *Host) Bootstrap(descriptor keyspace.Descriptor, done func(error)) {
	member, isMember := descriptor.FindMemberOnNode(h.config.NodeID)
	if !isMember || descriptor.ID == 0 || descriptor.Epoch == 0 || member.ID == 0 || member.ID >= descriptor.NextReplicaID {
		h.runCallback(func() {
			done(fmt.Errorf("%w: cannot bootstrap node %d with descriptor %+v", ErrInvalidChange, h.config.NodeID, descriptor))
		})
		return
	}
	// The log starts after index 1, so a member without a store needs a snapshot.
	first := entryID{Index: 1, Term: 1}
	record := codec.StateRecord{Applied: first, Membership: membership{Descriptor: descriptor, Entry: first}}
	h.initializeReplica(initialization{
		Registration: codec.Registration{Membership: record.Membership}, id: member.ID, preferredLeader: descriptor.Replicas[0].ID,
		createStore: func(directory string) error {
			return registry.CreateEmptyStore(h.config.Engine, directory, h.registry.GetStoreOwner(descriptor.ID, member.ID), record)
		},
		done: done,
	})
}

// ApplyChange runs change on the shard's leader, which must be on this node.
// done receives the descriptor that this replica has applied, also with an error.
func (h *Host) ApplyChange(change reconfig.Change, done func(keyspace.Descriptor, error)) {
	if !h.postToReplica(change.ShardID, func(r *replica) { r.beginChange(change, done) }) {
		h.runCallback(func() { done(keyspace.Descriptor{}, ErrNotLeader) })
	}
}

// ObserveDescriptor passes on a descriptor from the directory. A local replica that it has removed asks
// its members, whose history decides (S28). It then deletes itself even if none of its former peers remain.
func (h *Host) ObserveDescriptor(descriptor keyspace.Descriptor) {
	h.confirmReplacement(descriptor)
	h.postToReplica(descriptor.ID, func(r *replica) {
		if descriptor.HasRemoved(r.id) {
			r.requestMembership(descriptor.Replicas...)
		}
	})
}

// TransferAllLeadership hands over every leadership and refuses new ones until
// the process exits. It calls done once none is left that a peer can take, and no
// unfinished move needs this node's vote.
func (h *Host) TransferAllLeadership(done func()) {
	h.isDraining.Store(true)
	startTime := h.config.Runtime.Now()
	var poll func()
	poll = func() {
		if elapsed := h.config.Runtime.Now() - startTime; elapsed < h.config.ChangeTimeout && (h.canTransferLeadership() || h.isNeededByMove(elapsed)) {
			h.loop.After(h.config.getRetryInterval(), poll)
			return
		}
		done()
	}
	h.runCallback(func() {
		h.sendHeartbeats()
		h.notifyReplicas((*replica).checkLiveness)
		poll()
	})
}

// canTransferLeadership reports whether a local leader has a follower that could lead.
func (h *Host) canTransferLeadership() bool {
	for _, status := range h.GetReplicas() {
		for _, follower := range status.Followers {
			if !follower.IsLearner && !follower.IsLost && h.peers.GetStatus(follower.Replica).CanLead() {
				return true
			}
		}
	}
	return false
}

// Close stops the replicas, closes their stores and the Raft log, and calls
// done. It may be called once.
func (h *Host) Close(done func()) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.isClosed, h.onClosed = true, done
	for _, r := range h.sortedReplicas {
		r.loop.Post(r.shutDown)
	}
	h.finishCloseLocked()
}

func (h *Host) finishCloseLocked() {
	if !h.isClosed || len(h.replicas) > 0 {
		return
	}
	var err error
	h.loop.Background(func() { err = h.log.Close() }, func() {
		if err != nil {
			h.config.Logger.Error("cannot close the Raft log", "error", err)
		}
		h.loop.Close()
		h.onClosed()
	})
}

// runCallback posts callback to the host loop, or runs it if that may have closed.
func (h *Host) runCallback(callback func()) {
	h.mutex.RLock()
	isClosed := h.isClosed
	if !isClosed {
		h.loop.Post(callback)
	}
	h.mutex.RUnlock()
	if isClosed {
		callback()
	}
}

// tick is the only periodic work of an idle node.
func (h *Host) tick() {
	h.clock.Advance()
	h.checkDisk()
	h.superviseHealth()
	h.checkApplyBacklog()
	h.checkCheckpointBacklog()
	h.sendHeartbeats()
	h.detectFailures()
	h.supervisePeerWatch()
	h.fetchCommitRecords()
	h.superviseSeedCheck()
	h.superviseGroups()
	h.superviseRetainedLogs()
	h.scheduleCheckpoints()
	h.superviseDamage()
	h.superviseScrubbing()
	h.scheduleTick()
}

// scheduleTick gives the nodes of a copyset the same phase on the wall clock, so
// that an idle node wakes once per interval and not also for each peer's heartbeat
// (journal/scale.md). A new phase changes one interval by at most a quarter.
func (h *Host) scheduleTick() {
	interval := h.config.HeartbeatInterval
	var phase uint64
	h.mutex.RLock()
	if count := len(h.sortedReplicas); count > 0 {
		for _, member := range h.sortedReplicas[count-1].getPublishedState().descriptor.Replicas {
			phase += uint64(member.NodeID)
		}
	}
	h.mutex.RUnlock()
	sincePhase := time.Duration((uint64(h.config.Runtime.WallTime().UnixNano()+int64(interval/2)) + phase) % uint64(interval))
	h.loop.After(interval-min(max(sincePhase-interval/2, -interval/4), interval/4), h.tick)
}

// drawToken returns a random number that is not zero.
func (h *Host) drawToken() uint64 { return h.config.Runtime.Uint64() | 1 }

// drawDuration returns a random duration in [minimum, 2*minimum].
func (h *Host) drawDuration(minimum time.Duration) time.Duration {
	return minimum + time.Duration(h.config.Runtime.Uint64()%uint64(minimum+1))
}
