package sim

import (
	"maps"
	"slices"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

// shardHistory is what all replicas of a shard have ever applied, whatever became of their disks.
type shardHistory struct {
	newest keyspace.Descriptor
	// parent is nil unless a split created the shard.
	parent *shardHistory
	// addresses holds the present and former members, those of the ancestors too.
	addresses map[keyspace.Address]bool
	// pendingEpochs holds, for each member, the newest uncommitted descriptor's epoch that the operator has seen in a log.
	pendingEpochs map[keyspace.Address]uint64
	// openedReplicas holds the replicas that have had a store.
	openedReplicas map[keyspace.ReplicaID]bool
	// leader is the machine that serves in leaderTerm, the newest in which one has, or nil.
	leader     *monitoredMachine
	leaderTerm uint64
	// forcedTerm is that of the newest forced entry that the operator has seen.
	forcedTerm uint64
	// hadCorruptStore reports damage that R1 does not count, to a store of the shard.
	hadCorruptStore bool
	// confirmTime is when confirmLeader last succeeded, or when the shard was created.
	confirmTime time.Duration
}

func (m *replicaMonitor) observeDescriptor(descriptor keyspace.Descriptor) *shardHistory {
	shard := m.shards[descriptor.ID]
	if shard == nil {
		shard = &shardHistory{
			addresses: make(map[keyspace.Address]bool), pendingEpochs: make(map[keyspace.Address]uint64),
			openedReplicas: make(map[keyspace.ReplicaID]bool), confirmTime: m.Now(),
		}
		// The first replica of a child opens before any replica of its parent gives up the range.
		for _, other := range m.listShards() {
			if other.newest.Range.Overlaps(descriptor.Range) {
				shard.parent, shard.addresses = other, maps.Clone(other.addresses)
			}
		}
		if m.shards[descriptor.ID] = shard; shard.parent == nil {
			m.createdPositionCount += descriptor.Range.End - descriptor.Range.Start
		}
	}
	if descriptor.Epoch > shard.newest.Epoch {
		shard.newest = descriptor
		for _, member := range descriptor.Replicas {
			shard.addresses[member.Address] = true
		}
	}
	return shard
}

// hasUncreatedShard reports whether init has listed a shard of which no replica has opened yet.
func (m *replicaMonitor) hasUncreatedShard() bool {
	var positionCount keyspace.Position
	for _, table := range schema.Tables {
		positionCount += table.ID.Range().End - table.ID.Range().Start
	}
	return m.createdPositionCount < positionCount
}

// refreshShards takes in the membership changes, which a machine does not see.
func (m *replicaMonitor) refreshShards() []*shardHistory {
	m.machines = slices.DeleteFunc(m.machines, func(machine *monitoredMachine) bool {
		if !machine.isClosed {
			m.observeDescriptor(machine.group.Descriptor())
		}
		return machine.isClosed || !machine.process.IsAlive()
	})
	return m.listShards()
}

func (m *replicaMonitor) listShards() (shards []*shardHistory) {
	for _, id := range slices.Sorted(maps.Keys(m.shards)) {
		shards = append(shards, m.shards[id])
	}
	return shards
}

func (h *shardHistory) isAffectedByCorruptStore() bool {
	return h != nil && (h.hadCorruptStore || h.parent.isAffectedByCorruptStore())
}

// getLeader returns the serving leader if it has applied the newest descriptor, or else nil.
func (h *shardHistory) getLeader() *monitoredMachine {
	if h.leader == nil || !h.leader.process.IsAlive() || h.leader.group.Descriptor().Epoch != h.newest.Epoch {
		return nil
	}
	return h.leader
}

// confirmLeader calls done only if a quorum confirms the leader, and its whole log has applied.
func (h *shardHistory) confirmLeader(done func()) {
	leader := h.getLeader()
	if leader == nil {
		return
	}
	leader.group.Loop().Post(func() {
		if h.leader == leader {
			leader.group.Confirm(func() {
				h.confirmTime = leader.monitor.Now()
				done()
			})
		}
	})
}
