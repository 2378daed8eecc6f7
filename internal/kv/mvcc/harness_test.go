package mvcc

import (
	"bytes"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/disk/storage"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/resident"
)

const testTable keyspace.Table = 1

func makeKey(identifier string) []byte {
	return append(keyspace.AppendPrefix(nil, testTable, identifier), identifier...)
}

// harness is one shard: a leader's Evaluator and the State that it feeds.
type harness struct {
	// lastSlot is the Slot of the last reply, which evaluate leaves out.
	lastSlot kv.LockSlot
	// residentBudget is nil unless the next open keeps rows resident.
	residentBudget *resident.Budget
	t              require.TestingT
	store          storage.Store
	state          *State
	evaluator      *Evaluator
	unapplied      []*Entry
	index          uint64
	now            time.Duration
}

func newHarness(t require.TestingT) *harness {
	return newHarnessOnEngine(t, storage.NewMemoryEngine(vfs.NewMem()))
}

// newRunEngine returns the production engine, which here merges inside Commit.
func newRunEngine(fileSystem vfs.FS) storage.Engine {
	return storage.NewEngine(storage.Config{FS: fileSystem, IsSynchronous: true})
}

func newHarnessOnEngine(t require.TestingT, engine storage.Engine) *harness {
	store, err := engine.Open("/store", storage.Owner{})
	require.NoError(t, err)
	h := &harness{t: t, store: store}
	h.open()
	return h
}

func (h *harness) open() {
	record, view, err := h.store.Load()
	require.NoError(h.t, err)
	h.state, err = OpenState(testTable.Range(), record, view)
	require.NoError(h.t, err)
	if h.residentBudget != nil {
		h.state.KeepResident(isResidentInTests, h.residentBudget)
	}
	h.evaluator = NewEvaluator(h.state, h.now)
}

// isResidentInTests selects every counter, and some of the values of a key.
func isResidentInTests(_, value []byte) bool { return !bytes.HasSuffix(value, []byte("4")) }

// evaluate sends command through its encoding and leaves its effects unapplied.
func (h *harness) evaluate(command kv.Command) kv.Reply {
	reader := wire.NewReader(command.Append(nil))
	require.NoError(h.t, command.Decode(&reader))
	row := h.evaluator.Pin(command.Key)
	defer h.evaluator.Unpin(row)
	if h.evaluator.NeedsHistory(row, &command) {
		histories, err := h.state.NewReader([][]byte{row.Key()}).Load()
		require.NoError(h.t, err)
		row.SetHistory(&histories[0])
	}
	var reply kv.Reply
	h.evaluator.Evaluate(row, &command, h.now, &reply)
	h.lastSlot, reply.Slot = reply.Slot, 0
	return reply
}

func (h *harness) propose() {
	if h.evaluator.EntrySize() > 0 {
		h.unapplied = append(h.unapplied, h.evaluator.TakeEntry())
	}
}

func (h *harness) apply() {
	h.propose()
	for _, entry := range h.unapplied {
		h.index++
		h.state.Apply(entry)
		h.evaluator.FinishEntry()
	}
	h.unapplied = nil
}

// beginCheckpoint returns the function that finishes the checkpoint.
func (h *harness) beginCheckpoint() (finish func()) {
	checkpoint := h.state.BeginCheckpoint(h.index, CheckpointID(h.index+1))
	return func() {
		view, err := h.store.Commit(checkpoint)
		require.NoError(h.t, err)
		h.state.FinishCheckpoint(view)
	}
}

func (h *harness) checkpoint() {
	h.apply()
	h.beginCheckpoint()()
}

func (h *harness) changeLeader() {
	h.apply()
	h.evaluator = NewEvaluator(h.state, h.now)
}

func (h *harness) restart() {
	h.checkpoint()
	h.state.Close()
	h.open()
}

func (h *harness) read(key []byte, snapshotTS keyspace.Timestamp) kv.Row {
	h.apply()
	rows, err := h.state.NewReader([][]byte{key}).Read([]keyspace.Timestamp{snapshotTS})
	require.NoError(h.t, err)
	if inMemory, isKnown := h.state.ReadInMemory(key, snapshotTS); isKnown {
		require.Equal(h.t, rows[0], inMemory)
	}
	return rows[0]
}

func (h *harness) scan(snapshotTS keyspace.Timestamp, limit int) []kv.Row {
	h.apply()
	var rows []kv.Row
	end := testTable.Range().End.Key()
	for start := testTable.Range().Start.Key(); string(start) < string(end); {
		page, err := decodePage(h.state.NewScanner(start, kv.ScanBounds{End: end, Limit: limit}).Scan(snapshotTS))
		require.NoError(h.t, err)
		require.LessOrEqual(h.t, len(page.Rows), limit)
		rows, start = append(rows, page.Rows...), page.Resume
	}
	return rows
}

// runBetweenSteps runs test once for each thing that can happen between two commands.
func runBetweenSteps(t *testing.T, test func(t *testing.T, between func(*harness))) {
	for name, between := range map[string]func(*harness){
		"unapplied":     (*harness).propose,
		"applied":       (*harness).apply,
		"checkpoint":    (*harness).checkpoint,
		"leader change": (*harness).changeLeader,
		"restart":       (*harness).restart,
	} {
		t.Run(name, func(t *testing.T) { test(t, between) })
	}
}

func newCommand(op kv.Op, key []byte, startTS keyspace.Timestamp) kv.Command {
	return kv.Command{Op: op, Lock: kv.Lock{Mutation: kv.Mutation{Key: key}, Attempt: kv.Attempt{StartTS: startTS, Priority: startTS}}}
}

func newPrewrite(startTS keyspace.Timestamp, mutation kv.Mutation) kv.Command {
	command := newCommand(kv.OpPrewriteFirst, nil, startTS)
	command.Mutation = mutation
	return command
}

func newCommit(op kv.Op, key []byte, startTS, commitTS keyspace.Timestamp) kv.Command {
	command := newCommand(op, key, startTS)
	command.CommitTS = commitTS
	return command
}

// decodePage takes the results of Scanner.Scan.
func decodePage(encoded []byte, nextExpiry keyspace.Timestamp, err error) (page kv.Page, _ error) {
	if err == nil {
		page, err = kv.DecodePage(encoded)
	}
	for i := range page.Rows {
		if row := &page.Rows[i]; row.Kind == kv.RowCounter && len(row.Value) == 0 {
			row.Value = nil // As a Reader returns it.
		}
	}
	page.NextExpiry = nextExpiry
	return page, err
}
