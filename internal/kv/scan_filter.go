package kv

import (
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
)

// ExpiryFunc returns the timestamp at which a key falls due, or zero if it never does. Every
// version of a key gives the same expiry. isPending says whether this one still waits for it.
type ExpiryFunc func(key, value []byte, commitTS keyspace.Timestamp) (expiry keyspace.Timestamp, isPending bool)

// SummaryFunc condenses the first rowCount of rows, at least one, for a scan with ScanFilter.SummarySeed.
type SummaryFunc func(seed uint64, rows []Row) (summary []byte, rowCount int)

// ScanFilter narrows a scan of values, so that a shard can skip most of the others.
type ScanFilter struct {
	// ChangedAfter selects the rows whose version at the snapshot has a higher commit_ts.
	ChangedAfter keyspace.Timestamp
	// ExpiresBy, if set, selects the pending rows whose expiry is at most that, and above both
	// ExpiresAfter and the shard's expiry cursor. The page then has a NextExpiry.
	ExpiresAfter, ExpiresBy keyspace.Timestamp
	// IncludesFinished adds the rows with such an expiry that are no longer pending.
	IncludesFinished bool
	// MaxBytes, if positive, ends a page once its keys and values have that size.
	MaxBytes int
	// SummarySeed, unless zero, replaces a page's rows with one, at the first key. Its Value is from the shard's SummaryFunc.
	SummarySeed uint64
}

func (f ScanFilter) append(buffer []byte) []byte {
	for _, timestamp := range [...]keyspace.Timestamp{f.ChangedAfter, f.ExpiresAfter, f.ExpiresBy} {
		buffer = wire.AppendUvarint(buffer, timestamp)
	}
	return append(wire.AppendUvarint(wire.AppendUvarint(buffer, f.MaxBytes), f.SummarySeed), encodeFlag(1, f.IncludesFinished))
}

func readScanFilter(reader *wire.Reader) (f ScanFilter) {
	for _, timestamp := range [...]*keyspace.Timestamp{&f.ChangedAfter, &f.ExpiresAfter, &f.ExpiresBy} {
		*timestamp = keyspace.Timestamp(reader.Uvarint())
	}
	f.MaxBytes = int(min(reader.Uvarint(), MaxPageBytes))
	f.SummarySeed = reader.Uvarint()
	f.IncludesFinished = reader.Byte() != 0
	return f
}
