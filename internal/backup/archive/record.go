package archive

import (
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/kv"
)

// AppendRecord appends the encoding of change.
func AppendRecord(buffer []byte, change *kv.Change) []byte {
	buffer = wire.AppendBytes(wire.AppendUint64(append(buffer, byte(change.Kind)), change.Timestamp), change.Key)
	if change.Kind == kv.ChangeDelta {
		return wire.AppendVarint(buffer, change.Amount)
	}
	return wire.AppendBytes(buffer, change.Value)
}

// ReadRecord replaces change with the next one in reader, whose input it aliases. A malformed record fails the reader.
func ReadRecord(reader *wire.Reader, change *kv.Change) {
	change.Kind, change.Timestamp = kv.ChangeKind(reader.Byte()), keyspace.Timestamp(reader.Uint64())
	if change.Key = reader.Bytes(); change.Kind == kv.ChangeDelta {
		change.Value, change.Amount = nil, reader.Varint()
	} else {
		change.Value, change.Amount = reader.Bytes(), 0
	}
	if change.Kind < kv.ChangeValue || change.Kind > kv.ChangeGate || !kv.IsValidKey(change.Key) {
		reader.Fail()
	}
}
