package kv

import (
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
)

// ExpiryFunc returns the timestamp at which a key falls due, or zero if it never does. No version of a key
// gives an earlier expiry than the one before it. isPending says whether this one still waits for it.
type ExpiryFunc func(key, value []byte, commitTS keyspace.Timestamp) (expiry keyspace.Timestamp, isPending bool)

// SummaryFunc condenses the first rowCount of rows, at least one, for a scan with ScanFilter.SummarySeed.
type SummaryFunc func(seed uint64, rows []Row) (summary []byte, rowCount int)

// Grouping assigns values to groups, of which a scan with ScanFilter.SummaryGroup summarizes one.
type Grouping struct {
	// GetGroup returns a part of value, or nothing if the key has no group. Every version of a key gives the same
	// group. State records depend on it, so a later release must give the same for the same value.
	GetGroup func(key, value []byte) []byte
	// Summarize is a SummaryFunc for the rows that belong to group.
	Summarize func(group string, rows []Row) (summary []byte, rowCount int)
}

// ScanFilter narrows a scan of values, so that a shard can skip most of the others.
type ScanFilter struct {
	// ChangedAfter selects the rows whose version at the snapshot has a higher commit_ts.
	ChangedAfter keyspace.Timestamp
	// ExpiresBy, if set, selects the pending rows whose expiry is at most that, and above both
	// ExpiresAfter and the shard's expiry cursor. The page then has a NextExpiry.
	// A key whose expiry has moved beyond ExpiresBy may appear with an earlier version.
	ExpiresAfter, ExpiresBy keyspace.Timestamp
	// IncludesFinished adds the rows with such an expiry that are no longer pending.
	IncludesFinished bool
	// MaxBytes, if positive, ends a page once its keys and values have that size.
	MaxBytes int
	// SummarySeed, unless zero, replaces a page's rows with one, at the first key. Its Value is from the shard's SummaryFunc.
	SummarySeed uint64
	// SummaryGroup, unless empty, does the same with the shard's Grouping. It skips the rows that precede the group's first.
	SummaryGroup string
}

func (f ScanFilter) append(buffer []byte) []byte {
	for _, timestamp := range [...]keyspace.Timestamp{f.ChangedAfter, f.ExpiresAfter, f.ExpiresBy} {
		buffer = wire.AppendUvarint(buffer, timestamp)
	}
	buffer = wire.AppendBytes(buffer, f.SummaryGroup)
	return append(wire.AppendUvarint(wire.AppendUvarint(buffer, f.MaxBytes), f.SummarySeed), encodeFlag(1, f.IncludesFinished))
}

func readScanFilter(reader *wire.Reader) (f ScanFilter) {
	for _, timestamp := range [...]*keyspace.Timestamp{&f.ChangedAfter, &f.ExpiresAfter, &f.ExpiresBy} {
		*timestamp = keyspace.Timestamp(reader.Uvarint())
	}
	f.SummaryGroup = string(reader.Bytes())
	f.MaxBytes = int(min(reader.Uvarint(), MaxPageBytes))
	f.SummarySeed = reader.Uvarint()
	f.IncludesFinished = reader.Byte() != 0
	return f
}
