package kv

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
)

// MaxRowValueSize is the largest Row.Value whose row fits the value of an OpRestore.
const MaxRowValueSize = MaxValueSize - 1 - 3*binary.MaxVarintLen64

// Append appends the row's encoding without its key.
func (r *Row) Append(buffer []byte) []byte {
	buffer = wire.AppendUvarint(append(buffer, byte(r.Kind)), r.CommitTS)
	return wire.AppendBytes(wire.AppendVarint(buffer, r.Counter), r.Value)
}

// DecodeRow decodes the result of Row.Append, which the row then aliases.
func DecodeRow(key, encoded []byte) (Row, error) {
	reader := wire.NewReader(encoded)
	row := readRow(key, &reader)
	return row, reader.Err()
}

func readRow(key []byte, reader *wire.Reader) Row {
	row := Row{Key: key, Kind: RowKind(reader.Byte()), CommitTS: keyspace.Timestamp(reader.Uvarint())}
	row.Counter, row.Value = reader.Varint(), reader.Bytes()
	if row.Kind > RowFence {
		reader.Fail()
	}
	return row
}

// ScanBounds limits an OpScan.
type ScanBounds struct {
	// End is the first key that the scan excludes.
	End           []byte
	Limit         int
	IncludeFences bool
	Filter        ScanFilter
	// SkipsStuckLocks is set by AppendStuckLockFlag, also for an OpRead.
	SkipsStuckLocks bool
}

// The flags of encoded ScanBounds.
const (
	flagIncludeFences byte = 1 << iota
	flagHasFilter
)

// Encode returns the encoding of the bounds.
func (b ScanBounds) Encode() []byte {
	var flags byte
	if b.IncludeFences {
		flags = flagIncludeFences
	}
	buffer := wire.AppendUvarint(wire.AppendBytes(nil, b.End), b.Limit)
	if b.Filter == (ScanFilter{}) {
		return append(buffer, flags)
	}
	return b.Filter.append(append(buffer, flags|flagHasFilter))
}

// These bound the work and the reply of one OpScan.
const (
	maxScanLimit = 20_000
	MaxPageBytes = 4 << 20
)

// AppendPushTS ends the Value of a read with the timestamp that later fast locks
// must commit at or above (S18).
func AppendPushTS(value []byte, pushTS keyspace.Timestamp) []byte {
	return wire.AppendUint64(value, pushTS)
}

// AppendStuckLockFlag follows AppendPushTS. If skipsStuckLocks, the read does not wait for a lock whose primary has long
// been silent. Its rows may then lack a commit of its snapshot, so they serve only as hints for a transaction that checks them.
func AppendStuckLockFlag(value []byte, skipsStuckLocks bool) []byte {
	if skipsStuckLocks {
		return append(value, 1)
	}
	return value
}

// DecodeReadValue decodes the Value of an OpRead, which has no bounds, or of an OpScan.
func (c *Command) DecodeReadValue() (bounds ScanBounds, pushTS keyspace.Timestamp, err error) {
	reader := wire.NewReader(c.Value)
	if c.Op == OpScan {
		bounds = ScanBounds{End: readKey(&reader), Limit: int(min(max(reader.Uvarint(), 1), maxScanLimit))}
		flags := reader.Byte()
		if flags&flagHasFilter != 0 {
			bounds.Filter = readScanFilter(&reader)
		}
		if bounds.IncludeFences = flags&flagIncludeFences != 0; bytes.Compare(c.Key, bounds.End) >= 0 {
			reader.Fail()
		}
	}
	if reader.Len() > 0 {
		if pushTS = keyspace.Timestamp(reader.Uint64()); pushTS <= c.StartTS {
			reader.Fail()
		}
	}
	bounds.SkipsStuckLocks = reader.Len() > 0 && reader.Byte() == 1
	return bounds, pushTS, reader.Err()
}

// Page is the result of an OpScan.
type Page struct {
	Rows []Row
	// Resume is the first key that the scan did not cover.
	Resume []byte
	// NextExpiry, unless zero, is the lowest expiry above ScanFilter.ExpiresBy among the
	// covered keys. It travels as the reply's CommitTS.
	NextExpiry   keyspace.Timestamp
	SkippedLocks SkippedLocks
}

// SkippedLocks describes the stuck locks for which a scan has not waited, from its start to the end of its bounds.
type SkippedLocks struct {
	Count      int
	MinStartTS keyspace.Timestamp
}

// Append ends an encoded Page with s, unless that is empty.
func (s SkippedLocks) Append(page []byte) []byte {
	if s.Count == 0 {
		return page
	}
	return wire.AppendUint64(wire.AppendUvarint(page, s.Count), s.MinStartTS)
}

// PageEncoder encodes a Page one row at a time, as row_count:u32 (key:bytes row)* resume:bytes.
type PageEncoder struct {
	RowCount int
	encoded  []byte
}

// Begin must be the first call. It reserves memory for rows of a typical size.
func (e *PageEncoder) Begin(expectedRowCount int) {
	const typicalRowSize = 112
	e.encoded = make([]byte, 4, (expectedRowCount+2)*typicalRowSize)
}

// Add copies row.
func (e *PageEncoder) Add(row *Row) {
	e.encoded = row.Append(wire.AppendBytes(e.encoded, row.Key))
	e.RowCount++
}

// Finish returns the page's encoding.
func (e *PageEncoder) Finish(resume []byte) []byte {
	binary.LittleEndian.PutUint32(e.encoded, uint32(e.RowCount))
	return wire.AppendBytes(e.encoded, resume)
}

// DecodePage decodes the result of PageEncoder.Finish, which the page then aliases.
func DecodePage(encoded []byte) (page Page, err error) {
	reader := wire.NewReader(encoded)
	if header := reader.Take(4); header != nil {
		rowCount := int(binary.LittleEndian.Uint32(header))
		if rowCount > reader.Len()/keyspace.PrefixSize {
			return page, wire.ErrMalformed
		}
		page.Rows = slices.Grow(page.Rows, rowCount)[:rowCount]
	}
	for i := range page.Rows {
		page.Rows[i] = readRow(readKey(&reader), &reader)
	}
	if page.Resume = readKey(&reader); reader.Len() > 0 {
		page.SkippedLocks = SkippedLocks{int(reader.Uvarint()), keyspace.Timestamp(reader.Uint64())}
	}
	return page, reader.Err()
}

// ShardStatistics describes a shard as its leader sees it.
type ShardStatistics struct {
	LockCount     int
	OldestLockAge time.Duration
}

// Encode returns the encoding of the statistics.
func (s ShardStatistics) Encode() []byte {
	return wire.AppendVarint(wire.AppendUvarint(nil, s.LockCount), int64(s.OldestLockAge))
}

// DecodeShardStatistics decodes the result of ShardStatistics.Encode.
func DecodeShardStatistics(encoded []byte) (ShardStatistics, error) {
	reader := wire.NewReader(encoded)
	statistics := ShardStatistics{LockCount: int(reader.Uvarint()), OldestLockAge: time.Duration(reader.Varint())}
	return statistics, reader.Err()
}

func readKey(reader *wire.Reader) []byte {
	key := reader.Bytes()
	if !IsValidKey(key) {
		reader.Fail()
	}
	return key
}
