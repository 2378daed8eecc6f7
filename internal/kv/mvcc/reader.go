package mvcc

import (
	"bytes"
	"cmp"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/disk/storage"
	"github.com/jorvik-market/jorvik/internal/kv"
)

// Reader reads a fixed set of keys from State as it was when the Reader was
// made. It may block on the disk, runs on any goroutine, and is used once.
type Reader struct {
	keys    [][]byte
	buffers [2]records
	heads   [2][]recordNumber
	view    storage.View
}

// NewReader returns a Reader of keys.
func (s *State) NewReader(keys [][]byte) *Reader {
	r := &Reader{keys: keys, view: s.view}
	hashes := make([]uint64, len(keys))
	for i, key := range keys {
		hashes[i] = hashKey(key)
	}
	for i, buffer := range [...]*writeBuffer{s.active, s.frozen} {
		buffer.updateIndex()
		r.buffers[i], r.heads[i] = buffer.records, make([]recordNumber, len(keys))
		for j := range keys {
			r.heads[i][j] = buffer.findHead(hashes[j])
		}
	}
	r.view.Retain()
	return r
}

// visitCells visits each key's cells until visit needs no more of them. A
// counter's cells come newest first; versions may come in any order.
func (r *Reader) visitCells(visit func(keyIndex int, cell storage.Cell) (needsMore bool, err error)) error {
	defer r.view.Release()
	var cellErr error
	visitCell := func(keyIndex int, cell storage.Cell) (needsMore bool) {
		if cellErr == nil {
			needsMore, cellErr = visit(keyIndex, cell)
		}
		return needsMore
	}
	storedKeys, keyIndexes := make([][]byte, 0, len(r.keys)), make([]int, 0, len(r.keys))
	for i, key := range r.keys {
		visitKey := func(cell storage.Cell) bool { return visitCell(i, cell) }
		if r.buffers[0].visitChain(r.heads[0][i], key, visitKey) && r.buffers[1].visitChain(r.heads[1][i], key, visitKey) {
			storedKeys, keyIndexes = append(storedKeys, key), append(keyIndexes, i)
		}
	}
	if len(storedKeys) == 0 {
		return cellErr
	}
	lookupErr := r.view.Lookup(storedKeys, func(i int, cell storage.Cell) bool { return visitCell(keyIndexes[i], cell) })
	return cmp.Or(cellErr, lookupErr)
}

// Load returns what the per-key rules need to know of each key.
func (r *Reader) Load() ([]History, error) {
	histories := make([]History, len(r.keys))
	return histories, r.visitCells(func(i int, cell storage.Cell) (bool, error) { return histories[i].addCell(cell) })
}

// Read returns each key's row at its snapshot. Fences are invisible.
func (r *Reader) Read(snapshots []keyspace.Timestamp) ([]kv.Row, error) {
	rows := make([]kv.Row, len(r.keys))
	err := r.visitCells(func(i int, cell storage.Cell) (bool, error) { return addVisibleCell(&rows[i], cell, snapshots[i]) })
	return rows, err
}

// addVisibleCell is addCellAt for a read, which sees no fence.
func addVisibleCell(row *kv.Row, cell storage.Cell, snapshotTS keyspace.Timestamp) (needsMore bool, err error) {
	if getCellKind(cell) == cellFence {
		return false, nil
	}
	return addCellAt(row, cell, snapshotTS)
}

// addCellAt folds a key's next cell into its row at snapshotTS, and reports
// whether further cells can matter. It copies the value into the memory of row.Value.
func addCellAt(row *kv.Row, cell storage.Cell, snapshotTS keyspace.Timestamp) (needsMore bool, err error) {
	switch getCellKind(cell) {
	case cellFence:
		row.Kind, row.Value = kv.RowFence, cloneInto(row.Value, cell.Value[1:])
		return false, nil
	case cellVersion:
		if commitTS := keyspace.Timestamp(cell.Version); commitTS <= snapshotTS && commitTS > row.CommitTS {
			_, value, err := decodeVersion(cell)
			if err != nil {
				return false, err
			}
			row.Kind, row.CommitTS, row.Value = kv.RowValue, commitTS, cloneInto(row.Value, value)
		}
		return true, nil
	case cellCounter:
		return undoDeltas(row, cell, snapshotTS)
	case cellRollback:
		return true, nil
	}
	return false, newMalformedCellError(cell)
}

// undoDeltas starts from a counter's latest value and subtracts the deltas
// above snapshotTS, so a fresh read visits only the newest cells (S10).
func undoDeltas(row *kv.Row, cell storage.Cell, snapshotTS keyspace.Timestamp) (needsMore bool, err error) {
	state, deltas := decodeCounter(cell.Value)
	if row.Kind == kv.RowAbsent {
		row.Kind, row.Counter, row.Value = kv.RowCounter, state.value, cloneInto(row.Value, state.gate)
	}
	needsMore = state.maxCommitTS > snapshotTS
	for needsMore && deltas.Len() > 0 {
		switch change := state.readDelta(&deltas); {
		case change.commitTS <= snapshotTS:
		case change.creates:
			row.Kind, row.Counter, row.Value, needsMore = kv.RowAbsent, 0, nil, false
		case change.formerGate != nil: // Changes of the gate are exclusive, so they come newest first.
			row.Value = cloneInto(row.Value, change.formerGate)
		default:
			row.Counter -= change.amount
		}
	}
	if deltas.Err() != nil {
		return false, newMalformedCellError(cell)
	}
	return needsMore, nil
}

// cloneInto is bytes.Clone in the memory of buffer, if that has any.
func cloneInto(buffer, value []byte) []byte {
	if cap(buffer) == 0 {
		return bytes.Clone(value)
	}
	return append(buffer[:0], value...)
}
