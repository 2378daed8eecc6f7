package mvcc

import (
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/kv"
)

// RestoreListed restores the next GroupSize rows of a kv.RestoreList. The result has a bit for each of them that needs a
// command of its own: those of another shard, and those that need the disk, wait for a lock or are malformed.
func (e *Evaluator) RestoreListed(list *wire.Reader) (skippedMask uint64) {
	var keys, encodedRows [GroupSize][]byte
	var hashes [GroupSize]uint64
	count := 0
	for ; count < GroupSize && list.Len() > 0; count++ {
		keys[count], encodedRows[count] = kv.ReadListedRow(list)
		if !e.state.keys.Contains(keyspace.GetPosition(keys[count])) {
			skippedMask |= 1 << count
			continue
		}
		hashes[count] = hashKey(keys[count])
		e.rows.prefetchSlot(hashes[count])
		e.state.queueLookupPrefetch(keys[count], hashes[count])
	}
	e.state.prefetchLookups()
	for index, key := range keys[:count] {
		if skippedMask&(1<<index) == 0 && !e.tryRestore(key, hashes[index], encodedRows[index]) {
			skippedMask |= 1 << index
		}
	}
	return skippedMask
}

// tryRestore reports whether key exists afterwards. It expects an absent key, which the resident rows cannot prove.
func (e *Evaluator) tryRestore(key []byte, hash uint64, encoded []byte) bool {
	row := e.PinHashed(key, hash)
	defer e.Unpin(row)
	if !row.isLoaded && !row.IsLoadQueued {
		e.state.loadBuffered(row)
	}
	if !row.isLoaded {
		return false
	}
	status := e.restore(row, encoded)
	return status == kv.StatusOK || status == kv.StatusExists
}

// restore writes a row of a backup at its CommitTS, unless the key exists.
func (e *Evaluator) restore(row *Row, encoded []byte) kv.Status {
	restored, err := kv.DecodeRow(row.key, encoded)
	if err == nil && restored.Kind == kv.RowCounter && len(restored.Value) > 0 {
		_, err = kv.DecodeGate(restored.Value)
	}
	switch {
	case err != nil || restored.Kind != kv.RowFence && restored.CommitTS == 0:
		return kv.StatusMismatch
	case row.isFenced || row.hasVersion() || row.counter.maxCommitTS != 0:
		return kv.StatusExists
	case row.locks.first != nil:
		return MustWait
	}
	commitTS := restored.CommitTS
	switch restored.Kind {
	case kv.RowFence:
		e.fence(row, 0, restored.Value)
	case kv.RowValue:
		row.addVersion(decision{commitTS, commitTS}, restored.Value)
		e.scratch = appendVersion(e.scratch[:0], commitTS, commitTS, restored.Value)
		e.writeCell(row, uint64(commitTS), e.scratch)
	case kv.RowCounter:
		row.counter = counterState{value: restored.Counter, maxCommitTS: commitTS, gate: append([]byte(nil), restored.Value...)}
		creation := delta{commitTS: commitTS, amount: restored.Counter, creates: true}
		e.writeCell(row, 0, row.counter.appendDelta(row.counter.appendHeader(nil), creation))
	case kv.RowAbsent:
	}
	return kv.StatusOK
}
