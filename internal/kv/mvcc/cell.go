package mvcc

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/disk/storage"
	"github.com/jorvik-market/jorvik/internal/kv"
)

// The first byte of a cell's value is its kind. docs/format.md has the layouts.
const (
	// cellVersion is a committed value, stored at its commit_ts.
	cellVersion byte = iota + 1
	// cellRollback is a rollback record, stored at its start_ts.
	cellRollback
	// cellFence is a fence, stored at the result of getFenceVersion.
	cellFence
	// cellCounter is a run of deltas, stored at the index of its checkpoint or one below.
	cellCounter
)

// cellHasGate is set in the kind of a counter that has ever had a gate.
const cellHasGate byte = 0x80

// maxVersionHeaderSize bounds a version's bytes before its value.
const maxVersionHeaderSize = 1 + binary.MaxVarintLen64

// undatedFenceVersion is that of every fence of format version 1.
const undatedFenceVersion = math.MaxUint64

// getFenceVersion returns the version of a fence that is written after timestamp, which
// is zero if unknown. It lets a later release delete fences by age. Readers recognize a
// fence by its kind, and need only that it sorts before the key's other cells.
func getFenceVersion(timestamp keyspace.Timestamp) uint64 {
	if timestamp == 0 {
		return undatedFenceVersion
	}
	return storage.FirstUncommittedVersion | uint64(timestamp)
}

// getCellKind returns zero, which is no kind, for an empty value.
func getCellKind(cell storage.Cell) byte { return getValueKind(cell.Value) }

// getValueKind is getCellKind for inner loops: the compiler keeps no storage.Cell in registers.
func getValueKind(value []byte) byte {
	if len(value) == 0 {
		return 0
	}
	return value[0] &^ cellHasGate
}

// skipVarint returns what follows the first varint of data, or nothing if that is truncated.
func skipVarint(data []byte) []byte {
	for index, value := range data {
		if value < 0x80 {
			return data[index+1:]
		}
	}
	return nil
}

// splitCounter returns a counter cell's max_commit_ts and what follows it, or zeros if the cell is truncated.
func splitCounter(value []byte) (maxCommitTS keyspace.Timestamp, rest []byte) {
	const timestampSize = 8
	if rest = skipVarint(value[1:]); len(rest) < timestampSize {
		return 0, nil
	}
	return keyspace.Timestamp(binary.LittleEndian.Uint64(rest)), rest[timestampSize:]
}

func newMalformedCellError(cell storage.Cell) error {
	return fmt.Errorf("%w: cell of key %q at version %d has the malformed value %.32x", storage.ErrCorrupt, cell.Key, cell.Version, cell.Value)
}

func appendVersion(buffer []byte, startTS, commitTS keyspace.Timestamp, value []byte) []byte {
	return append(wire.AppendUvarint(append(buffer, cellVersion), commitTS-startTS), value...)
}

func decodeVersion(cell storage.Cell) (startTS keyspace.Timestamp, value []byte, err error) {
	reader := wire.NewReader(cell.Value[1:])
	age := reader.Uvarint()
	if reader.Err() != nil || age > cell.Version {
		return 0, nil, newMalformedCellError(cell)
	}
	return keyspace.Timestamp(cell.Version - age), reader.Rest(), nil
}

// counterState is a counter after some delta.
type counterState struct {
	value int64
	// maxCommitTS is the highest commit_ts of that delta and all before it. It is
	// zero if the counter does not exist.
	maxCommitTS keyspace.Timestamp
	// gate is an encoded kv.Gate, or nil if there has never been one.
	gate []byte
}

// delta is the sum of the changes to a counter at one commit_ts (S10).
type delta struct {
	commitTS keyspace.Timestamp
	amount   int64
	// creates is set if the counter does not exist below commitTS.
	creates bool
	// formerGate is set if the gate has changed at commitTS.
	formerGate []byte
}

func (c counterState) appendHeader(buffer []byte) []byte {
	if c.gate == nil {
		return wire.AppendUint64(wire.AppendVarint(append(buffer, cellCounter), c.value), c.maxCommitTS)
	}
	return wire.AppendBytes(wire.AppendUint64(wire.AppendVarint(append(buffer, cellCounter|cellHasGate), c.value), c.maxCommitTS), c.gate)
}

func (c counterState) appendDelta(buffer []byte, d delta) []byte {
	age := uint64(c.maxCommitTS-d.commitTS) << 1
	if d.creates {
		age |= 1
	}
	buffer = wire.AppendVarint(wire.AppendUvarint(buffer, age), d.amount)
	if c.gate != nil && d.amount == 0 {
		buffer = wire.AppendBytes(buffer, d.formerGate)
	}
	return buffer
}

// decodeCounter returns a counter cell's header and a reader of its deltas, which
// has failed if the header is malformed.
func decodeCounter(value []byte) (counterState, wire.Reader) {
	reader := wire.NewReader(value[1:])
	state := counterState{value: reader.Varint(), maxCommitTS: keyspace.Timestamp(reader.Uint64())}
	if value[0]&cellHasGate != 0 {
		if state.gate = readGate(&reader); state.gate == nil {
			reader.Fail()
		}
	}
	return state, reader
}

// readGate returns nil for an empty field.
func readGate(reader *wire.Reader) []byte {
	encoded := reader.Bytes()
	if len(encoded) == 0 {
		return nil
	}
	if _, err := kv.DecodeGate(encoded); err != nil {
		reader.Fail()
	}
	return encoded
}

func (c counterState) readDelta(reader *wire.Reader) delta {
	age := reader.Uvarint()
	if age>>1 > uint64(c.maxCommitTS) {
		reader.Fail()
	}
	change := delta{commitTS: c.maxCommitTS - keyspace.Timestamp(age>>1), creates: age&1 != 0, amount: reader.Varint()}
	if c.gate != nil && change.amount == 0 {
		change.formerGate = readGate(reader)
	}
	return change
}

// appendDeltasOf appends the deltas in the value of an older cell of the counter.
func (c *counterState) appendDeltasOf(buffer, olderValue []byte) []byte {
	// Most cells are one plain delta at their max_commit_ts, whose amount needs no decoding.
	if commitTS, rest := splitCounter(olderValue); c.gate == nil && len(rest) > 1 && rest[0] == 0 && len(skipVarint(rest[1:])) == 0 {
		return append(binary.AppendUvarint(buffer, uint64(c.maxCommitTS-commitTS)<<1), rest[1:]...)
	}
	older, deltas := decodeCounter(olderValue)
	for deltas.Len() > 0 {
		buffer = c.appendDelta(buffer, older.readDelta(&deltas))
	}
	return buffer
}
