package mvcc

import "github.com/jorvik-market/jorvik/internal/kv"

// restore writes a row of a backup at its CommitTS, unless the key exists.
func (e *Evaluator) restore(row *Row, encoded []byte) kv.Reply {
	restored, err := kv.DecodeRow(row.key, encoded)
	if err == nil && restored.Kind == kv.RowCounter && len(restored.Value) > 0 {
		_, err = kv.DecodeGate(restored.Value)
	}
	switch {
	case err != nil || restored.Kind != kv.RowFence && restored.CommitTS == 0:
		return kv.Reply{Status: kv.StatusMismatch}
	case row.isFenced || row.hasVersion() || row.counter.maxCommitTS != 0:
		return kv.Reply{Status: kv.StatusExists}
	case row.locks.first != nil:
		return kv.Reply{Status: MustWait}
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
	return kv.Reply{Status: kv.StatusOK}
}
