package kv

import "github.com/jorvik-market/jorvik/internal/base/keyspace"

// ChangeKind says how a Change alters its key. The values are stored in backups.
type ChangeKind uint8

// The kinds of changes.
const (
	// ChangeValue is a committed version. The one with the highest Timestamp counts.
	ChangeValue ChangeKind = iota + 1
	// ChangeFence is a fence. Its Timestamp is not later than its write, and may be zero.
	ChangeFence
	// ChangeDelta adds Amount to a counter, which counts as 0 if it is absent.
	ChangeDelta
	// ChangeGate has a counter's encoded Gate as its Value. The one with the highest Timestamp counts.
	ChangeGate
)

// Change is one write to a key. A key's changes up to a timestamp give its Row at that snapshot, in any order.
type Change struct {
	Key       []byte
	Kind      ChangeKind
	Timestamp keyspace.Timestamp
	Value     []byte
	Amount    int64
}
