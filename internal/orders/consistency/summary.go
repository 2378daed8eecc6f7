package consistency

import (
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/kv"
)

// A summary is counts:uvarint{5} sum:u64 violation_count:uvarint entry*, with
//
//	entry = 1 key:bytes quantity:varint limit:varint | 2 commit_ts:u64 order_id:bytes contents_hash:bytes
//	      | 3 item_id:bytes units:varint
const (
	entryPurchase byte = iota + 1
	entryRefund
	entryShortfall
)

// maxEntryBytes ends a summary. One more order adds at most 100 lines.
const maxEntryBytes = 256 << 10

// Summary stands for some rows. Those of a consistent snapshot merge into one that IsConsistent.
type Summary struct {
	Counts RowCounts
	// sum has weight × hash(seed, relation, key) of every term, negated on the right side, modulo 2^64. The hash
	// is odd, so one wrong key always leaves a remainder, and several cancel only by chance.
	sum uint64
	// violationCount counts the violations of single rows.
	violationCount uint64
}

// Merge adds the rows of other, which must have the same seed.
func (s *Summary) Merge(other Summary) {
	s.Counts.Merge(other.Counts)
	s.sum, s.violationCount = s.sum+other.sum, s.violationCount+other.violationCount
}

// IsConsistent reports whether the rows obey every rule but those of a BoundCollector.
func (s *Summary) IsConsistent() bool { return s.sum == 0 && s.violationCount == 0 }

func (s *Summary) listCounts() [5]*int64 {
	return [...]*int64{&s.Counts.Orders, &s.Counts.Holds, &s.Counts.Items, &s.Counts.Accounts, &s.Counts.Coupons}
}

// summarizer is the Collector and the BoundCollector of a Summary.
type summarizer struct {
	Summary
	seed            uint64
	hashed, entries []byte
}

func (s *summarizer) AddTerm(r Relation, side Side, key []byte, weight int64) {
	if side == Right {
		weight = -weight
	}
	s.hashed = append(append(wire.AppendUint64(s.hashed[:0], s.seed), byte(r)), key...)
	s.sum += uint64(weight) * (xxhash.Sum64(s.hashed) | 1)
}

func (s *summarizer) AddPurchase(key string, entry PurchaseEntry) {
	s.entries = wire.AppendVarint(wire.AppendVarint(wire.AppendBytes(append(s.entries, entryPurchase), key), entry.Quantity), entry.Limit)
}

func (s *summarizer) AddRefund(commitTS keyspace.Timestamp, entry RefundEntry) {
	s.entries = wire.AppendUint64(append(s.entries, entryRefund), commitTS)
	s.entries = wire.AppendBytes(wire.AppendBytes(s.entries, entry.OrderID), entry.ContentsHash)
}

func (s *summarizer) AddShortfall(itemID string, units int64) {
	s.entries = wire.AppendVarint(wire.AppendBytes(append(s.entries, entryShortfall), itemID), units)
}

// SummarizeRows is the kv.SummaryFunc of the cluster.
func SummarizeRows(seed uint64, rows []kv.Row) (summary []byte, rowCount int) {
	s := &summarizer{seed: seed}
	visitor := Visitor{Collector: s, Bounds: s}
	for ; rowCount < len(rows) && len(s.entries) < maxEntryBytes; rowCount++ {
		if visitor.visitStoredRow(rows[rowCount]) != nil {
			s.violationCount++
		}
	}
	s.Counts = visitor.Counts
	for _, count := range s.listCounts() {
		summary = wire.AppendUvarint(summary, uint64(*count))
	}
	summary = wire.AppendUvarint(wire.AppendUint64(summary, s.sum), s.violationCount+uint64(len(visitor.Violations.Messages)))
	return append(summary, s.entries...), rowCount
}

// DecodeSummary decodes a result of SummarizeRows, and passes its entries to bounds.
func DecodeSummary(encoded []byte, bounds BoundCollector) (summary Summary, err error) {
	reader := wire.NewReader(encoded)
	for _, count := range summary.listCounts() {
		*count = int64(reader.Uvarint())
	}
	summary.sum, summary.violationCount = reader.Uint64(), reader.Uvarint()
	for reader.Len() > 0 {
		switch reader.Byte() {
		case entryPurchase:
			bounds.AddPurchase(string(reader.Bytes()), PurchaseEntry{reader.Varint(), reader.Varint()})
		case entryRefund:
			bounds.AddRefund(keyspace.Timestamp(reader.Uint64()), RefundEntry{string(reader.Bytes()), string(reader.Bytes())})
		case entryShortfall:
			bounds.AddShortfall(string(reader.Bytes()), reader.Varint())
		default:
			reader.Fail()
		}
	}
	if err := reader.Err(); err != nil {
		return Summary{}, fmt.Errorf("summary of %d bytes: %w", len(encoded), err)
	}
	return summary, nil
}
