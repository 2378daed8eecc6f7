package replica

import (
	"encoding/binary"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/disk/storage"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

const (
	positionCount = 8
	// bufferedValueBytes is what one applied value adds to BufferedBytes.
	bufferedValueBytes = 100
)

// listMachine keeps an append-only list of values at each position. It checks
// every call against the StateMachine contract and the cluster's history.
type listMachine struct {
	cluster *cluster
	node    *testNode
	process *simenv.Process
	group   Group
	keys    keyspace.Range

	lengths [positionCount]int
	// buffered holds the values that no checkpoint has frozen.
	buffered        []storage.Cell
	checkpointIndex uint64
	isCheckpointing bool
	isLeading       bool
	isClosed        bool
	// proposed holds this leader's unapplied values.
	proposed []uint64
}

func (n *testNode) openMachine(process *simenv.Process, group Group, _ []byte, view storage.View) (StateMachine, error) {
	defer view.Release()
	descriptor := group.Descriptor()
	m := &listMachine{cluster: n.cluster, node: n, process: process, group: group, keys: descriptor.Range}
	if !process.IsAlive() {
		return m, nil
	}
	cellCount := 0
	err := view.Scan(keyspace.Position(0).Key(), keyspace.Position(positionCount).Key(), func(cell storage.Cell) bool {
		position := keyspace.GetPosition(cell.Key)
		m.check(m.keys.Contains(position), "the store holds a cell outside the range")
		if !n.hasOtherHistory {
			m.cluster.recordValue(position, int(cell.Version), binary.LittleEndian.Uint64(cell.Value))
		}
		m.lengths[position] = max(m.lengths[position], int(cell.Version)+1)
		cellCount++
		return true
	})
	for _, length := range m.lengths {
		cellCount -= length
	}
	m.check(cellCount == 0, "the store lacks a cell")
	m.check(n.machines[descriptor.ID] == nil, "two machines of one shard are open")
	n.machines[descriptor.ID] = m
	return m, err
}

func (m *listMachine) check(condition bool, violation string) {
	if !condition && m.process.IsAlive() {
		require.FailNow(m.cluster.t, violation, "shard %d on %s at %v", m.group.Descriptor().ID, m.node.Address(), m.cluster.Now())
	}
}

func (m *listMachine) Apply(data []byte) {
	position, value := keyspace.Position(data[0]), binary.LittleEndian.Uint64(data[1:])
	m.check(!m.isClosed && m.keys.Contains(position), "Apply after Close or outside the range")
	if m.isLeading {
		m.check(len(m.proposed) > 0 && m.proposed[0] == value, "a leader applies what it did not propose")
		m.proposed = m.proposed[min(1, len(m.proposed)):]
	}
	if m.process.IsAlive() && !m.node.hasOtherHistory {
		m.cluster.recordValue(position, m.lengths[position], value)
	}
	m.buffered = append(m.buffered, storage.Cell{Key: position.Key(), Version: uint64(m.lengths[position]), Value: data[1:9]})
	m.lengths[position]++
}

func (m *listMachine) IsWarming() bool { return m.node.isWarming }

func (m *listMachine) BufferedBytes() int { return len(m.buffered) * bufferedValueBytes }

func (m *listMachine) BeginCheckpoint(index uint64) storage.Checkpoint {
	m.check(!m.isCheckpointing && !m.isClosed && index > m.checkpointIndex, "BeginCheckpoint out of order")
	cells := m.buffered
	m.buffered, m.isCheckpointing, m.checkpointIndex = nil, true, index
	slices.Reverse(cells)
	slices.SortStableFunc(cells, func(a, b storage.Cell) int { return slices.Compare(a.Key, b.Key) })
	return storage.Checkpoint{Cells: slices.Values(cells), CellCount: len(cells)}
}

func (m *listMachine) FinishCheckpoint(view storage.View) {
	m.check(m.isCheckpointing && !m.isClosed, "FinishCheckpoint without a checkpoint")
	m.isCheckpointing = false
	view.Release()
}

func (m *listMachine) ReplaceView(view storage.View) {
	m.check(!m.isCheckpointing && !m.isClosed, "ReplaceView during a checkpoint or after Close")
	view.Release()
}

func (m *listMachine) StartLeading() {
	m.check(!m.isLeading && !m.isClosed, "StartLeading twice or after Close")
	m.isLeading, m.proposed = true, nil
	if !m.process.IsAlive() || m.node.hasOtherHistory {
		return
	}
	_, term := m.group.Leader()
	key := shardTerm{m.group.Descriptor().ID, term}
	former := m.cluster.leaders[key]
	m.check(former == nil || former == m.process, "two leaders in one term")
	m.cluster.leaders[key] = m.process
}

func (m *listMachine) StopLeading() {
	m.check(m.isLeading, "StopLeading without StartLeading")
	m.isLeading = false
}

func (m *listMachine) Close() {
	m.check(!m.isLeading && !m.isClosed, "Close while leading, or twice")
	m.isClosed = true
	if m.process.IsAlive() {
		delete(m.node.machines, m.group.Descriptor().ID)
	}
}

// write proposes a new value of size bytes, and calls done once it is acknowledged.
func (m *listMachine) write(position keyspace.Position, size int, done func()) {
	m.group.Loop().Post(func() {
		if !m.isLeading {
			return
		}
		m.cluster.lastValue++
		value := m.cluster.lastValue
		data := make([]byte, max(size, 9))
		data[0] = byte(position)
		binary.LittleEndian.PutUint64(data[1:], value)
		m.proposed = append(m.proposed, value)
		m.group.Propose(data)
		m.confirm(func() {
			m.check(!slices.Contains(m.proposed, value), "Confirm precedes an earlier proposal")
			done()
		})
	})
}

// read calls done once Confirm has completed.
func (m *listMachine) read(done func()) {
	m.group.Loop().Post(func() {
		if m.isLeading {
			m.confirm(done)
		}
	})
}

// confirm checks that the machine has all that any replica had applied before the call.
func (m *listMachine) confirm(done func()) {
	var expected [positionCount]int
	for position := m.keys.Start; position < m.keys.End; position++ {
		expected[position] = len(m.cluster.history[position])
	}
	m.group.Confirm(func() {
		m.check(m.isLeading, "Confirm completes after StopLeading")
		for position, length := range expected {
			m.check(m.lengths[position] >= length, "a confirmed read is stale")
		}
		if m.process.IsAlive() {
			done()
		}
	})
}
