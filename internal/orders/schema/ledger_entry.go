package schema

import (
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/orders/apierror"
)

// A ledger entry is stored in TableAdjustment, once under each of its subjects, so a filter reads one range of keys.
//
//	key    = subject_id TagEntry subject_table:u8 rank:u8 request_tag:u8 request_id
//	value  = the LedgerEntry message, without the fields that the key and the version give
//	record = listedMarker checksum:u64 result...
//
// The checksum in the request's record is the sum of HashEntryRow over all rows of its entries.

// listedMarker starts the record of a request that has rows of entries. Those of directory formats 1 to 3 have none.
const listedMarker = 0x80

// EntryRank is part of an entry's key.
type EntryRank byte

const (
	// RankFirst marks an adjustment whose call found no earlier one of its subject. So an adjusted
	// subject has such an entry unless it has adjustments without entries.
	RankFirst EntryRank = iota + 1
	// RankLater is that of every other entry.
	RankLater
)

// Subject is an order, a shopper or an item that an entry names.
type Subject struct {
	Table keyspace.Table
	ID    string
}

// ListSubjects returns the subjects of entry. A listing without a filter uses the row of the first.
func ListSubjects(entry *jorvikv1.LedgerEntry) []Subject {
	subjects := []Subject{{TableOrder, entry.OrderId}, {TableShopper, entry.ShopperId}, {TableStock, entry.ItemId}}
	for _, line := range entry.ReturnedLines {
		subjects = append(subjects, Subject{TableStock, line.ItemId})
	}
	return slices.DeleteFunc(subjects, func(subject Subject) bool { return subject.ID == "" })
}

// BuildEntryPrefix returns the start of the keys of the subject's entries with rank.
func (s Subject) BuildEntryPrefix(rank EntryRank) []byte {
	return append(AppendKey(nil, TableAdjustment, s.ID), byte(TagEntry), byte(s.Table), byte(rank))
}

// BuildEntryKey returns the key of the subject's entry for the request whose record is at requestKey.
func (s Subject) BuildEntryKey(rank EntryRank, requestKey []byte) []byte {
	requestID, requestTag, _ := SplitKey(requestKey)
	return append(append(s.BuildEntryPrefix(rank), byte(requestTag)), requestID...)
}

// HashEntryRow returns a row's part of the checksum in its request's record.
func HashEntryRow(key, value []byte) uint64 { return xxhash.Sum64(key) ^ xxhash.Sum64(value) }

// EncodeListedRecord returns the stored form of record, whose entries have checksum.
func EncodeListedRecord(record []byte, checksum uint64) []byte {
	return append(wire.AppendUint64([]byte{listedMarker}, checksum), record...)
}

// GetRequestResult returns a request's stored record or fence without what EncodeListedRecord has added.
func GetRequestResult(stored []byte) []byte {
	result, _, _ := splitListedRecord(stored)
	return result
}

func splitListedRecord(stored []byte) (record []byte, checksum uint64, isListed bool) {
	reader := wire.NewReader(stored)
	if reader.Byte() != listedMarker {
		return stored, 0, false
	}
	checksum = reader.Uint64()
	return reader.Rest(), checksum, true
}

// StoredEntry is a ledger entry in one of its rows.
type StoredEntry struct {
	*jorvikv1.LedgerEntry
	// IsCopy is set in the rows of all subjects but the first.
	IsCopy     bool
	requestTag KeyTag
}

// DecodeLedgerRow decodes a value of TableAdjustment. The entry is nil for a marker, and for a record that has rows of entries.
func DecodeLedgerRow(row kv.Row) (stored StoredEntry, err error) {
	if IsMarkerKey(row.Key) {
		return StoredEntry{}, nil
	}
	if _, tag, _ := SplitKey(row.Key); tag == TagEntry {
		stored, err = decodeEntryRow(row)
	} else if _, _, isListed := splitListedRecord(row.Value); !isListed {
		stored.LedgerEntry, err = decodeRequestRecord(row)
	}
	if stored.LedgerEntry != nil {
		stored.CommitTs, stored.CommittedAt = uint64(row.CommitTS), FormatTime(row.CommitTS.Time())
	}
	return stored, err
}

func decodeEntryRow(row kv.Row) (StoredEntry, error) {
	subjectID, _, suffix := SplitKey(row.Key)
	reader, entry := wire.NewReader(suffix), new(jorvikv1.LedgerEntry)
	subject, rank, requestTag := Subject{keyspace.Table(reader.Byte()), string(subjectID)}, EntryRank(reader.Byte()), KeyTag(reader.Byte())
	err := entry.UnmarshalVT(row.Value)
	entry.RequestId = string(reader.Rest())
	// Directory format 4 has entries whose token file was not UTF-8. No encoder of a reply accepts such a name.
	entry.TokenName = strings.ToValidUTF8(entry.TokenName, "\ufffd")
	subjectIndex := slices.Index(ListSubjects(entry), subject)
	if err != nil || subjectIndex < 0 || rank != RankFirst && rank != RankLater || findIdentifierDefect(entry.RequestId) != "" {
		return StoredEntry{}, apierror.NewCorruptionError("ledger entry of", subject.ID)
	}
	return StoredEntry{entry, subjectIndex > 0, requestTag}, nil
}

// decodeRequestRecord returns as much of an entry as the record of an applied request has.
func decodeRequestRecord(row kv.Row) (*jorvikv1.LedgerEntry, error) {
	requestID, tag, _ := SplitKey(row.Key)
	entry, reader := &jorvikv1.LedgerEntry{RequestId: string(requestID)}, wire.NewReader(GetRequestResult(row.Value))
	reader.Byte() // Only an applied request has a value.
	target := reader.Byte()
	switch table := keyspace.Table(target &^ flagAllowsShortfall); {
	case tag != TagNone:
		entry.Kind = jorvikv1.LedgerEntryKind_LEDGER_ENTRY_KIND_REFUND
	case table == TableStock:
		entry.Kind, entry.Delta = jorvikv1.LedgerEntryKind_LEDGER_ENTRY_KIND_STOCK_ADJUSTMENT, reader.Varint()
		entry.ItemId, entry.AllowShortfall = string(reader.Rest()), target&flagAllowsShortfall != 0
	case table == TableShopper:
		entry.Kind, entry.Delta = jorvikv1.LedgerEntryKind_LEDGER_ENTRY_KIND_BALANCE_ADJUSTMENT, reader.Varint()
		entry.ShopperId = string(reader.Rest())
	default: // A change of gates has only a hash. Those without entries are all of availability.
		entry.Kind = jorvikv1.LedgerEntryKind_LEDGER_ENTRY_KIND_AVAILABILITY
	}
	if reader.Err() != nil {
		return nil, apierror.NewCorruptionError("record of request_id", entry.RequestId)
	}
	return entry, nil
}
