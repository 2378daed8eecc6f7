package kv

import (
	"github.com/jorvik-market/jorvik/internal/keyspace"
	"github.com/jorvik-market/jorvik/internal/wire"
)

// ScanFilter narrows a scan of values. A shard's work then follows the number of
// selected rows. Any but the zero filter needs keyspace.ClusterVersion2.
type ScanFilter struct {
	// ChangedAfter selects the rows whose version at the snapshot has a higher commit_ts.
	ChangedAfter keyspace.Timestamp
	// MaxBytes, if positive, ends a page once its keys and values have that size.
	MaxBytes int
}

func (f ScanFilter) append(buffer []byte) []byte {
	return wire.AppendUvarint(wire.AppendUint64(buffer, f.ChangedAfter), f.MaxBytes)
}

func readScanFilter(reader *wire.Reader) ScanFilter {
	return ScanFilter{ChangedAfter: keyspace.Timestamp(reader.Uint64()), MaxBytes: int(min(reader.Uvarint(), MaxPageBytes))}
}
