// Package merge adds up the changes of a backup to the rows of a snapshot, in bounded memory. It sorts
// what is unsorted, with a temporary file if necessary. Its methods block, and start no goroutine.
package merge

import (
	"fmt"

	"github.com/jorvik-market/jorvik/internal/backup/archive"
	"github.com/jorvik-market/jorvik/internal/kv"
)

// keySum is the sum of some changes of one key. It aliases them.
type keySum struct {
	// total is the latest value, the fence, or the sum of the deltas. Its Kind is zero if there is only a gate.
	total kv.Change
	gate  kv.Change
}

func (s *keySum) add(change *kv.Change) error {
	switch total := &s.total; {
	case change.Kind == kv.ChangeGate:
		if s.gate.Kind == 0 || change.Timestamp > s.gate.Timestamp {
			s.gate = *change
		}
	case total.Kind == 0:
		*total = *change
	case total.Kind != change.Kind:
		return fmt.Errorf("%w: the key %q has changes of the kinds %d and %d", ErrInconsistent, change.Key, total.Kind, change.Kind)
	case change.Kind == kv.ChangeDelta:
		total.Amount += change.Amount
	case change.Timestamp > total.Timestamp:
		*total = *change
	}
	return nil
}

// appendRecords appends up to two records that have the same sum.
func (s *keySum) appendRecords(buffer []byte) []byte {
	for _, change := range [...]*kv.Change{&s.total, &s.gate} {
		if change.Kind != 0 {
			buffer = archive.AppendRecord(buffer, change)
		}
	}
	return buffer
}

// getRow needs all changes of the key.
func (s *keySum) getRow() (kv.Row, error) {
	switch total := &s.total; {
	case total.Kind == kv.ChangeDelta:
		return kv.Row{Key: total.Key, Kind: kv.RowCounter, Counter: total.Amount, Value: s.gate.Value}, nil
	case s.gate.Kind != 0:
		return kv.Row{}, fmt.Errorf("%w: the key %q has a gate, and is no counter", ErrInconsistent, s.gate.Key)
	case total.Kind == kv.ChangeFence:
		return kv.Row{Key: total.Key, Kind: kv.RowFence, Value: total.Value}, nil
	default:
		return kv.Row{Key: total.Key, Kind: kv.RowValue, CommitTS: total.Timestamp, Value: total.Value}, nil
	}
}
