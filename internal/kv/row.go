package kv

import "github.com/jorvik-market/jorvik/internal/base/keyspace"

// RowKind says what a key holds.
type RowKind uint8

// The kinds of rows.
const (
	RowAbsent RowKind = iota
	RowValue
	RowCounter
	RowFence
)

// Row is a key's content at a snapshot.
type Row struct {
	Key  []byte
	Kind RowKind
	// CommitTS is that of the version of a RowValue.
	CommitTS keyspace.Timestamp
	// Value is the content of a RowValue or a RowFence, or the encoded Gate of a RowCounter, if it has had one.
	Value   []byte
	Counter int64
}
