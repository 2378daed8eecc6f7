package sim

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/jorvik-market/jorvik/internal/keyspace"
	"github.com/jorvik-market/jorvik/internal/replica"
	"github.com/jorvik-market/jorvik/internal/simenv"
	"github.com/jorvik-market/jorvik/internal/storage"
	"github.com/jorvik-market/jorvik/internal/wire"
)

// replicaMonitor fails a run as soon as two replicas of a shard apply different
// proposals at one position, which also exposes a lost or repeated proposal.
type replicaMonitor struct {
	*simulation
	applied map[logPosition]appliedProposal
	// groups includes those of crashed processes.
	groups []replica.Group
}

type logPosition struct {
	shardID keyspace.ShardID
	// proposalCount includes the proposals of the shard's ancestors.
	proposalCount uint64
}

type appliedProposal struct {
	hash    uint64
	address keyspace.Address
}

// monitoredMachine keeps its position in a prefix of the state record, so the
// position follows checkpoints, snapshots and splits.
type monitoredMachine struct {
	replica.StateMachine
	monitor  *replicaMonitor
	process  *simenv.Process
	position logPosition
}

func (m *replicaMonitor) wrapFactory(process *simenv.Process, openMachine replica.MachineFactory) replica.MachineFactory {
	return func(group replica.Group, state []byte, view storage.View) (replica.StateMachine, error) {
		m.groups = append(m.groups, group)
		position := logPosition{shardID: group.Descriptor().ID}
		if len(state) > 0 {
			reader := wire.NewReader(state)
			position.proposalCount, state = reader.Uvarint(), reader.Rest()
		}
		machine, err := openMachine(group, state, view)
		if err != nil {
			return nil, err
		}
		return &monitoredMachine{StateMachine: machine, monitor: m, process: process, position: position}, nil
	}
}

// findNewestDescriptor returns the newest descriptor that any replica has ever applied.
func (m *replicaMonitor) findNewestDescriptor(id keyspace.ShardID) (newest keyspace.Descriptor) {
	for _, group := range m.groups {
		if descriptor := group.Descriptor(); descriptor.ID == id && descriptor.Epoch > newest.Epoch {
			newest = descriptor
		}
	}
	return newest
}

func (m *monitoredMachine) Apply(data []byte) {
	m.position.proposalCount++
	if m.process.IsAlive() {
		m.monitor.checkProposal(m.position, appliedProposal{xxhash.Sum64(data), m.process.LocalAddress()})
	}
	m.StateMachine.Apply(data)
}

func (m *monitoredMachine) BeginCheckpoint(index uint64) storage.Checkpoint {
	checkpoint := m.StateMachine.BeginCheckpoint(index)
	checkpoint.State = append(binary.AppendUvarint(nil, m.position.proposalCount), checkpoint.State...)
	return checkpoint
}

func (m *replicaMonitor) checkProposal(position logPosition, actual appliedProposal) {
	expected, exists := m.applied[position]
	if !exists {
		m.applied[position] = actual
	} else if expected.hash != actual.hash {
		m.failf("divergence: proposal %d of shard %d has hash %x on %s, but had %x on %s",
			position.proposalCount, position.shardID, actual.hash, actual.address, expected.hash, expected.address)
	}
}
