package meta

import (
	"fmt"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/cluster/tso"
	"github.com/jorvik-market/jorvik/internal/disk/storage"
	"github.com/jorvik-market/jorvik/internal/replication/replica"
)

// machine is one replica of the metadata group. Its checkpoint is the state
// record alone, without cells.
type machine struct {
	server       *Server
	group        replica.Group
	state        state
	batchRecords tso.BatchRecords
	// appliedBytes counts the entries since the last checkpoint.
	appliedBytes int
	isLeading    bool
	isClosed     bool
	// leader is set while this replica leads an initialized cluster.
	leader, formerLeader *leader
}

// OpenMachine is the replica.MachineFactory of keyspace.MetaShardID.
func (s *Server) OpenMachine(group replica.Group, record []byte, view storage.View) (replica.StateMachine, error) {
	view.Release()
	m := &machine{server: s, group: group}
	if len(record) > 0 {
		var err error
		if m.state, m.batchRecords, err = decodeCheckpoint(record); err != nil {
			return nil, fmt.Errorf("%w: metadata state record: %w", storage.ErrCorrupt, err)
		}
	}
	s.machine.Store(m)
	return m, nil
}

func (m *machine) Apply(data []byte) {
	apply := m.applyCommand
	if tso.IsBatchEntry(data) {
		apply = m.batchRecords.Apply
	}
	if err := apply(data); err != nil {
		m.group.Fail(fmt.Errorf("%w: metadata command: %w", storage.ErrCorrupt, err))
		return
	}
	m.appliedBytes += len(data)
}

func (m *machine) applyCommand(data []byte) error {
	decoded, err := decode[command](data)
	if err != nil {
		return err
	}
	m.state.apply(decoded)
	m.startLeaderIfReady()
	return nil
}

func (m *machine) BufferedBytes() int { return m.appliedBytes }

func (m *machine) BeginCheckpoint(uint64) storage.Checkpoint {
	m.appliedBytes = 0
	return storage.Checkpoint{State: encodeCheckpoint(m.state, &m.batchRecords)}
}

func (m *machine) FinishCheckpoint(view storage.View) { view.Release() }

func (m *machine) ReplaceView(view storage.View) { view.Release() }

func (m *machine) IsWarming() bool { return false }

func (m *machine) StartLeading() {
	m.isLeading = true
	if m.state.ClusterID != 0 && m.state.Versions != latestVersion {
		m.group.Propose(encode(command{Versions: latestVersion}))
	}
	m.startLeaderIfReady()
}

// startLeaderIfReady serves nothing before latestVersion has applied, because that entry may set FirstTaggedTS.
func (m *machine) startLeaderIfReady() {
	if m.isLeading && m.leader == nil && m.state.ClusterID != 0 && m.state.Versions == latestVersion {
		m.leader, m.formerLeader = startLeader(m), nil
	}
}

func (m *machine) StopLeading() {
	m.isLeading = false
	if m.leader != nil {
		m.leader.stop()
		m.leader, m.formerLeader = nil, m.leader
	}
}

func (m *machine) Close() {
	m.isClosed = true
	m.server.machine.CompareAndSwap(m, nil)
}

// publishHint passes this replica's knowledge of its group to the locator.
func (m *machine) publishHint() {
	descriptor := m.group.Descriptor()
	hint := leaderHint{ClusterID: m.server.GetClusterID(), Epoch: descriptor.Epoch}
	if hint.Leader, hint.Term = m.group.Leader(); hint.Leader == "" {
		// The disk may have another history, whose epoch every process would keep. These members rank below all others.
		hint.Epoch = 1
	}
	for _, member := range descriptor.Replicas {
		hint.Members = append(hint.Members, member.Address)
	}
	m.server.client.locator.observe(hint)
}

// handleRequest runs on the group's loop.
func (m *machine) handleRequest(from keyspace.Address, r request) {
	respond := func(answer reply) { m.server.sendReply(from, r, answer) }
	if !m.isClosed {
		m.publishHint()
	}
	switch {
	case r.Locate != nil:
		respond(reply{})
	case r.Probe:
		respond(m.server.newProbeReply(&m.state))
	case r.Initialize != nil && m.isLeading:
		m.initialize(r.Initialize, respond)
	case m.leader != nil:
		m.leader.handleRequest(from, r, respond)
	default:
		respond(newErrorReply(errNotLeader))
	}
}

func (m *machine) initialize(proposal *initialization, respond func(reply)) {
	if m.state.ClusterID == 0 {
		m.group.Propose(encode(command{Initialize: proposal, Versions: latestVersion}))
	}
	m.group.Confirm(func() {
		respond(reply{AlreadyInitialized: m.state.InitCallID != proposal.CallID, Status: m.leader.getStatus()})
	})
}
