package sim

import (
	"maps"

	"github.com/cespare/xxhash/v2"

	"github.com/jorvik-market/jorvik/internal/base/coverage"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/disk/storage"
	"github.com/jorvik-market/jorvik/internal/kv/mvcc"
	"github.com/jorvik-market/jorvik/internal/replication/replica"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

var (
	pathSplitWithLocks         = coverage.NewPath("sim_split_with_locks")
	pathSplitWithFastPrimary   = coverage.NewPath("sim_split_with_fast_primary")
	pathSplitWithFastSecondary = coverage.NewPath("sim_split_with_fast_secondary")
	pathOpenWithLocks          = coverage.NewPath("sim_checkpoint_opened_with_locks")
	pathGarbageCell            = coverage.NewPath("sim_garbage_cell_filtered")
)

// replicaMonitor fails a run as soon as two replicas of a shard apply different
// proposals at one position, which also exposes a lost or repeated proposal.
type replicaMonitor struct {
	*simulation
	// createdPositionCount is the total width of the ranges of the opened shards that no split has created.
	createdPositionCount keyspace.Position
	applied              map[logPosition]appliedProposal
	shards               map[keyspace.ShardID]*shardHistory
	// machines holds those that were open at the last refreshShards, and newer ones.
	machines []*monitoredMachine
}

type logPosition struct {
	shardID keyspace.ShardID
	// proposalCount includes the proposals of the shard's ancestors.
	proposalCount uint64
}

type appliedProposal struct {
	hash    uint64
	address keyspace.Address
	// leaderlessTerm is the term in which that server applied it without a leader, as a forced entry makes it do.
	// It is zero if there was a leader, or once another server has applied it.
	leaderlessTerm uint64
}

// monitoredMachine keeps its position in a prefix of the state record, so the
// position follows checkpoints, snapshots and splits.
type monitoredMachine struct {
	replica.StateMachine
	monitor  *replicaMonitor
	process  *simenv.Process
	group    replica.Group
	shard    *shardHistory
	position logPosition
	// checkpointIndex is that of this machine's last durable checkpoint, and frozenIndex that of the next.
	checkpointIndex, frozenIndex uint64
	isClosed                     bool
}

func (m *replicaMonitor) wrapFactory(process *simenv.Process, openMachine replica.MachineFactory) replica.MachineFactory {
	return func(group replica.Group, state []byte, view storage.View) (replica.StateMachine, error) {
		position := logPosition{shardID: group.Descriptor().ID}
		if len(state) > 0 {
			reader := wire.NewReader(state)
			writerID := keyspace.ShardID(reader.Uvarint())
			position.proposalCount, state = reader.Uvarint(), reader.Rest()
			recordLocks(group.Descriptor(), writerID, state, view)
		}
		machine, err := openMachine(group, state, view)
		if err != nil {
			return nil, err
		}
		monitored := &monitoredMachine{
			StateMachine: machine, monitor: m, process: process, group: group, shard: m.observeDescriptor(group.Descriptor()), position: position,
		}
		for _, member := range group.Descriptor().Replicas {
			if member.Address == process.LocalAddress() {
				monitored.shard.openedReplicas[member.ID] = true
			}
		}
		m.machines = append(m.machines, monitored)
		return monitored, nil
	}
}

// recordLocks counts the checkpoints that bring locks with them: to a split's
// child, or else after a restart, a snapshot or a split of the parent.
func recordLocks(descriptor keyspace.Descriptor, writerID keyspace.ShardID, record []byte, view storage.View) {
	if descriptor.ID == keyspace.MetaShardID {
		return
	}
	view.Retain()
	state := requireValue(mvcc.OpenState(descriptor.Range, record, view))
	defer state.Close()
	switch evaluator := mvcc.NewEvaluator(state, 0); {
	case evaluator.LockCount() == 0:
	case writerID != descriptor.ID:
		pathSplitWithLocks.Record()
		for _, lock := range evaluator.GetLocks() {
			if lock.IsFastPrimary() {
				pathSplitWithFastPrimary.Record()
			} else if lock.MinCommitTS != 0 {
				pathSplitWithFastSecondary.Record()
			}
		}
	default:
		pathOpenWithLocks.Record()
	}
}

// getCheckpointIndex returns a lower bound on the index of a replica's durable checkpoint.
func (m *replicaMonitor) getCheckpointIndex(process *simenv.Process, shard keyspace.ShardID) (index uint64) {
	for _, machine := range m.machines {
		if machine.process == process && machine.position.shardID == shard {
			index = machine.checkpointIndex
		}
	}
	return index
}

func (m *monitoredMachine) StartLeading() {
	if _, term := m.group.Leader(); m.process.IsAlive() && term >= m.shard.leaderTerm {
		m.shard.leader, m.shard.leaderTerm = m, term
	}
	m.StateMachine.StartLeading()
}

func (m *monitoredMachine) StopLeading() {
	if m.shard.leader == m {
		m.shard.leader = nil
	}
	m.StateMachine.StopLeading()
}

func (m *monitoredMachine) FinishCheckpoint(view storage.View) {
	m.checkpointIndex = m.frozenIndex
	m.StateMachine.FinishCheckpoint(view)
}

func (m *monitoredMachine) Close() {
	m.monitor.observeDescriptor(m.group.Descriptor())
	m.isClosed = true
	m.StateMachine.Close()
}

func (m *monitoredMachine) Apply(data []byte) {
	m.position.proposalCount++
	if m.process.IsAlive() {
		proposal := appliedProposal{hash: xxhash.Sum64(data), address: m.process.LocalAddress()}
		if leader, term := m.group.Leader(); leader == "" {
			proposal.leaderlessTerm = term
		}
		m.monitor.checkProposal(m.position, proposal)
	}
	m.StateMachine.Apply(data)
}

func (m *monitoredMachine) BeginCheckpoint(index uint64) storage.Checkpoint {
	m.frozenIndex = index
	checkpoint := m.StateMachine.BeginCheckpoint(index)
	prefix := wire.AppendUvarint(wire.AppendUvarint(nil, m.position.shardID), m.position.proposalCount)
	checkpoint.State = append(prefix, checkpoint.State...)
	if newFilter := checkpoint.NewFilter; newFilter != nil {
		checkpoint.NewFilter = func() storage.Filter { return countGarbage(newFilter()) }
	}
	return checkpoint
}

func countGarbage(filter storage.Filter) storage.Filter {
	return func(cell storage.Cell) ([]byte, bool) {
		value, isKept := filter(cell)
		if !isKept {
			pathGarbageCell.Record()
		}
		return value, isKept
	}
}

func (m *replicaMonitor) checkProposal(position logPosition, actual appliedProposal) {
	expected, exists := m.applied[position]
	if !exists {
		m.applied[position] = actual
	} else if expected.hash != actual.hash {
		m.failf("divergence: proposal %d of shard %d has hash %x on %s, but had %x on %s",
			position.proposalCount, position.shardID, actual.hash, actual.address, expected.hash, expected.address)
	} else if expected.address != actual.address {
		expected.leaderlessTerm = 0
		m.applied[position] = expected
	}
}

// forgetForcedProposals takes the accepted loss of a forced entry. It gives up the proposals that only this
// entry has committed, on one server. No leader has served since, so none of them was answered.
func (m *replicaMonitor) forgetForcedProposals(shard *shardHistory) {
	maps.DeleteFunc(m.applied, func(position logPosition, proposal appliedProposal) bool {
		return position.shardID == shard.newest.ID && proposal.leaderlessTerm > shard.leaderTerm && proposal.leaderlessTerm == shard.forcedTerm
	})
}
