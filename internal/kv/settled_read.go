package kv

import (
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
)

// MaxKeyListSize keeps the Value of an OpReadSettled within MaxValueSize, and its work to a fraction of a millisecond.
const MaxKeyListSize = 8 << 10

// KeyList is the keys of an OpReadSettled. Consecutive keys with one position are read at one snapshot.
type KeyList []byte

// Append returns the list with key added.
func (l KeyList) Append(key []byte) KeyList { return wire.AppendBytes(l, key) }

// GetFirstKey takes a list that is not empty.
func (l KeyList) GetFirstKey() []byte {
	reader := wire.NewReader(l)
	return reader.Bytes()
}

// Encode returns the Value of the list's command.
func (l KeyList) Encode(pushTS keyspace.Timestamp) []byte {
	return append(AppendPushTS(make([]byte, 0, 8+len(l)), pushTS), l...)
}

// DecodeKeyList decodes the Value of an OpReadSettled, and appends its keys to keys.
func (c *Command) DecodeKeyList(keys [][]byte) (extended [][]byte, pushTS keyspace.Timestamp, err error) {
	reader := wire.NewReader(c.Value)
	if pushTS = keyspace.Timestamp(reader.Uint64()); pushTS <= c.StartTS {
		reader.Fail()
	}
	for reader.Len() > 0 {
		keys = append(keys, readKey(&reader))
	}
	return keys, pushTS, reader.Err()
}

// SettledRow is the answer to one key of an OpReadSettled. It has no Key.
type SettledRow struct {
	// SnapshotTS is zero if only an OpRead can give the row.
	SnapshotTS keyspace.Timestamp
	Row
}

// Append appends the row's encoding.
func (r *SettledRow) Append(buffer []byte) []byte {
	return r.Row.Append(wire.AppendUint64(buffer, r.SnapshotTS))
}

// Decode replaces the row with the next one in reader, whose input it aliases.
func (r *SettledRow) Decode(reader *wire.Reader) {
	r.SnapshotTS = keyspace.Timestamp(reader.Uint64())
	r.Row = readRow(nil, reader)
}
