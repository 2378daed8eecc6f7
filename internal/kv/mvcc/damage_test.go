package mvcc

import (
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/disk/storage"
	"github.com/jorvik-market/jorvik/internal/kv"
)

// storeCell commits one cell of ruleKey past the write buffer.
func storeCell(h *harness, version uint64, value []byte) {
	view, err := h.store.Commit(storage.Checkpoint{Cells: slices.Values([]storage.Cell{{Key: ruleKey, Version: version, Value: value}})})
	require.NoError(h.t, err)
	h.state.FinishCheckpoint(view)
}

// cellReads are the ways of reading ruleKey at a snapshot.
var cellReads = map[string]func(*State, keyspace.Timestamp) error{
	"load": func(state *State, _ keyspace.Timestamp) error {
		_, err := state.NewReader([][]byte{ruleKey}).Load()
		return err
	},
	"read": func(state *State, snapshotTS keyspace.Timestamp) error {
		_, err := state.NewReader([][]byte{ruleKey}).Read([]keyspace.Timestamp{snapshotTS})
		return err
	},
	"scan": func(state *State, snapshotTS keyspace.Timestamp) error {
		_, err := decodePage(state.NewScanner(state.keys.Start.Key(), kv.ScanBounds{End: state.keys.End.Key(), Limit: 10}).Scan(snapshotTS))
		return err
	},
}

var (
	counterAfterDelta = counterState{value: 7, maxCommitTS: 100}
	counterCellValue  = counterAfterDelta.appendDelta(counterAfterDelta.appendHeader(nil), delta{commitTS: 100, amount: 300})

	// malformedValues are malformed at version 10.
	malformedValues = map[string][]byte{
		"empty":                    {},
		"unknown kind":             {cellCounter + 1},
		"version without start_ts": {cellVersion},
		"negative start_ts":        {cellVersion, 11},
		"truncated counter header": counterCellValue[:5],
	}
)

func TestMalformedCellIsCorrupt(t *testing.T) {
	for name, value := range malformedValues {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			storeCell(h, 10, value)
			// Garbage collection must not hide the damage.
			collectGarbage(h, 20)
			for readName, read := range cellReads {
				require.ErrorIs(t, read(h.state, 50), storage.ErrCorrupt, readName)
			}
		})
	}
}

func TestMalformedDeltaIsCorrupt(t *testing.T) {
	h := newHarness(t)
	storeCell(h, 10, counterCellValue[:len(counterCellValue)-1])
	require.ErrorIs(t, cellReads["read"](h.state, 50), storage.ErrCorrupt)
	require.ErrorIs(t, cellReads["scan"](h.state, 50), storage.ErrCorrupt)
}

func TestReadErrorKeepsItsClass(t *testing.T) {
	var readErr error
	h := newHarnessOnEngine(t, newRunEngine(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt {
			return readErr
		}
		return nil
	}))))
	storeCell(h, 10, counterCellValue)
	for name, read := range cellReads {
		readErr = syscall.EIO
		err := read(h.state, 50)
		require.ErrorIs(t, err, storage.ErrUnreadable, name)
		require.NotErrorIs(t, err, storage.ErrCorrupt, name)

		readErr = syscall.ENOMEM
		err = read(h.state, 50)
		require.ErrorIs(t, err, syscall.ENOMEM, name)
		require.NotErrorIs(t, err, storage.ErrUnreadable, name)
		require.NotErrorIs(t, err, storage.ErrCorrupt, name)

		readErr = nil
		require.NoError(t, read(h.state, 50), name)
	}
}

// FuzzCell reads an arbitrary cell, and requires that garbage collection changes no answer.
func FuzzCell(f *testing.F) {
	for _, value := range malformedValues {
		f.Add(value, uint64(10), uint64(50))
	}
	for _, value := range [][]byte{counterCellValue, appendVersion(nil, 9, 10, []byte("value")), {cellRollback}, {cellFence, 1}} {
		f.Add(value, uint64(10), uint64(50))
		f.Add(value, uint64(10), uint64(100))
	}
	f.Fuzz(func(t *testing.T, value []byte, version, snapshot uint64) {
		h, snapshotTS := newHarness(t), keyspace.Timestamp(snapshot)
		storeCell(h, version, value)
		isCorrupt := false
		for name, read := range cellReads {
			if err := read(h.state, snapshotTS); err != nil {
				require.ErrorIs(t, err, storage.ErrCorrupt, name)
				isCorrupt = true
			}
		}
		if !isCorrupt {
			expected := h.read(ruleKey, snapshotTS)
			collectGarbage(h, snapshotTS)
			require.Equal(t, expected, h.read(ruleKey, snapshotTS))
		}
	})
}

// FuzzEffect requires that decoding a log entry advances, and that no effect decodes from a part of its bytes.
func FuzzEffect(f *testing.F) {
	seed := newHarness(f)
	seed.evaluate(createCounter(1, 1000))
	seed.evaluate(commit(1, 2))
	seed.evaluator.SetSafePoint(5)
	seed.evaluator.CollectGarbage(5)
	entry := seed.evaluator.TakeEntry()
	entry.addUnlock(3)
	entry.addCommit(&Lock{Slot: 4}, 9, &counterState{})
	entry.addCell(ruleKey, undatedFenceVersion, []byte{cellFence})
	f.Add(entry.data)
	granted := entry.locks[0]
	f.Add(append(appendLockFields(nil, granted.slot, &granted.Attempt, new(lockContext))[1:], granted.mutation...))
	f.Add([]byte{0})
	f.Fuzz(func(t *testing.T, entry []byte) {
		checkEffects(t, entry, func(reader *wire.Reader) { new(effect).decode(reader, new(effectContext)) })
		checkEffects(t, entry, func(reader *wire.Reader) { new(storedLock).decode(reader, new(lockContext)) })
		checkEffects(t, entry, func(reader *wire.Reader) { new(effect).decodeVersion3(reader) })
	})
}

func checkEffects(t *testing.T, entry []byte, decode func(*wire.Reader)) {
	for len(entry) > 0 {
		reader := wire.NewReader(entry)
		if decode(&reader); reader.Err() != nil {
			require.Zero(t, reader.Len())
			return
		}
		size := len(entry) - reader.Len()
		require.Positive(t, size)
		truncated := wire.NewReader(entry[:size-1])
		decode(&truncated)
		require.Error(t, truncated.Err())
		entry = entry[size:]
	}
}
