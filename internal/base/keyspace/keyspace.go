// Package keyspace defines what every layer shares: keys and their positions,
// ranges, timestamps, and the descriptors of shards.
package keyspace

import (
	"encoding/binary"
	"fmt"

	"github.com/cespare/xxhash/v2"
)

// PrefixSize is the length of a key's table byte and identifier hash.
const PrefixSize = 5

// Table is the first byte of a key. A shard never spans tables.
type Table uint8

// Position is a key's prefix as an integer. Shards are ranges of positions, so
// keys built from one identifier always share a shard.
type Position uint64

// AppendPrefix appends the prefix of the keys of identifier in table. The hash
// spreads sequential identifiers over all of the table's shards.
func AppendPrefix(key []byte, table Table, identifier string) []byte {
	return binary.BigEndian.AppendUint32(append(key, byte(table)), uint32(xxhash.Sum64String(identifier)>>32))
}

// GetPosition returns the position of key, which has at least PrefixSize bytes.
func GetPosition(key []byte) Position {
	return Position(key[0])<<32 | Position(binary.BigEndian.Uint32(key[1:]))
}

// Table returns the table that holds the position.
func (p Position) Table() Table { return Table(p >> 32) }

// Key returns the smallest key at the position.
func (p Position) Key() []byte { return p.AppendKey(make([]byte, 0, PrefixSize)) }

// AppendKey appends the result of Key.
func (p Position) AppendKey(buffer []byte) []byte {
	return binary.BigEndian.AppendUint32(append(buffer, byte(p.Table())), uint32(p))
}

// Range is the half-open interval of positions [Start, End).
type Range struct {
	Start, End Position
}

// Range returns every position of the table, which must be below 255.
func (t Table) Range() Range { return Range{Position(t) << 32, (Position(t) + 1) << 32} }

// Contains reports whether position lies in the range.
func (r Range) Contains(position Position) bool { return r.Start <= position && position < r.End }

// Overlaps reports whether the ranges share a position.
func (r Range) Overlaps(other Range) bool { return r.Start < other.End && other.Start < r.End }

func (r Range) String() string { return fmt.Sprintf("[%010x, %010x)", uint64(r.Start), uint64(r.End)) }

// ListGaps returns the parts of r that are in none of ranges, which must be sorted by Start.
func (r Range) ListGaps(ranges []Range) (gaps []Range) {
	for _, keys := range ranges {
		if !keys.Overlaps(r) {
			continue
		}
		if keys.Start > r.Start {
			gaps = append(gaps, Range{Start: r.Start, End: keys.Start})
		}
		r.Start = keys.End
	}
	if r.Start < r.End {
		gaps = append(gaps, r)
	}
	return gaps
}
