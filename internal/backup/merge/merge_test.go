package merge

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/backup/archive"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
)

var testWindow = archive.Window{AfterTS: 100, UntilTS: 900}

func encodeRecords(changes ...kv.Change) (records []byte) {
	for index := range changes {
		records = archive.AppendRecord(records, &changes[index])
	}
	return records
}

func getBlock(block []byte) ([]byte, error) { return block, nil }

func newSorter(runBytes int, fileCount *int) *Sorter {
	return &Sorter{Keys: keyspace.Range{Start: 2, End: 18}, RunBytes: runBytes, CreateFile: func() (vfs.File, error) {
		*fileCount++
		return vfs.NewMem().OpenReadWrite("runs", vfs.WriteCategoryUnspecified)
	}}
}

func readAllRows(sorter *Sorter, sorted Source) (all []kv.Row, err error) {
	defer sorter.Close()
	merger, err := sorter.Merge(sorted)
	for err == nil {
		var rows []kv.Row
		if rows, err = merger.ReadRows(7, 50); len(rows) == 0 {
			break
		}
		all = append(all, rows...)
	}
	return all, err
}

// Each position has a counter with a gate, a value and a fence. Timestamps ascend, so the last change of a key wins.
func TestRowsAreTheSumsOfTheChanges(t *testing.T) {
	for _, runBytes := range []int{1, 2000, 1 << 20} {
		random, fileCount := rand.New(rand.NewPCG(1, uint64(runBytes))), 0
		sorter, expected := newSorter(runBytes, &fileCount), map[string]kv.Row{}
		var base [][]byte
		for position := range keyspace.Position(20) {
			key := append(position.Key(), 'c')
			if base = append(base, encodeRecords(kv.Change{Key: key, Kind: kv.ChangeDelta, Amount: 7})); sorter.Keys.Contains(position) {
				expected[string(key)] = kv.Row{Key: key, Kind: kv.RowCounter, Counter: 7}
			}
		}
		var changes []kv.Change
		for timestamp := range keyspace.Timestamp(1000) {
			position, kind := keyspace.Position(random.IntN(20)), kv.ChangeKind(1+random.IntN(4))
			change := kv.Change{Key: append(position.Key(), " vfcc"[kind]), Kind: kind, Timestamp: timestamp, Value: fmt.Append(nil, timestamp)}
			row := expected[string(change.Key)]
			switch row.Key = change.Key; kind {
			case kv.ChangeValue:
				row.Kind, row.CommitTS, row.Value = kv.RowValue, timestamp, change.Value
			case kv.ChangeFence:
				row.Kind, row.Value = kv.RowFence, change.Value
			case kv.ChangeDelta:
				change.Amount = random.Int64N(9) - 4
				row.Counter += change.Amount
			case kv.ChangeGate:
				row.Value = change.Value
			}
			if changes = append(changes, change); sorter.Keys.Contains(position) && timestamp > 100 && timestamp <= 900 {
				expected[string(change.Key)] = row
			}
		}
		random.Shuffle(len(changes), func(a, b int) { changes[a], changes[b] = changes[b], changes[a] })
		for chunk := range slices.Chunk(changes, 33) {
			require.NoError(t, sorter.Add(encodeRecords(chunk...), testWindow))
		}
		actual, err := readAllRows(sorter, NewSource(base, getBlock))
		require.NoError(t, err)
		require.Equal(t, slices.SortedFunc(maps.Values(expected), func(a, b kv.Row) int { return bytes.Compare(a.Key, b.Key) }), actual)
		require.Equal(t, runBytes < 1<<20, fileCount == 1)
	}
}

func TestInconsistentRecordsAreRefused(t *testing.T) {
	newChange := func(position keyspace.Position, kind kv.ChangeKind) kv.Change {
		return kv.Change{Key: position.Key(), Kind: kind, Timestamp: 500, Value: []byte("value")}
	}
	value := encodeRecords(newChange(5, kv.ChangeValue))
	for name, records := range map[string][]byte{
		"fence and value": encodeRecords(newChange(5, kv.ChangeValue), newChange(5, kv.ChangeFence)),
		"gate alone":      encodeRecords(newChange(5, kv.ChangeGate)),
		"unsorted":        encodeRecords(newChange(6, kv.ChangeValue), newChange(5, kv.ChangeValue)),
		"unknown kind":    encodeRecords(newChange(5, 9)),
		"truncated":       value[:len(value)-1],
	} {
		_, err := readAllRows(newSorter(1<<20, new(int)), NewSource([][]byte{records}, getBlock))
		require.ErrorIs(t, err, ErrInconsistent, name)
	}
	require.ErrorIs(t, newSorter(1<<20, new(int)).Add(value[:len(value)-1], testWindow), ErrInconsistent)
}

// A broken connection reports io.EOF, which must not pass for the end of the base.
func TestSourceErrorIsNotItsEnd(t *testing.T) {
	_, err := readAllRows(newSorter(1<<20, new(int)), NewSource([]int{1}, func(int) ([]byte, error) { return nil, io.EOF }))
	require.ErrorIs(t, err, io.EOF)
}
