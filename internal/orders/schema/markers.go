package schema

import (
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// The control character keeps these keys apart from every identifier's.
var (
	// RestoreMarkerKey is decided once, as an order ID is: a restore inserts its
	// snapshot_ts there, or the first write fences it.
	RestoreMarkerKey = AppendKey(nil, TableAdjustment, "\x00restore")
	// A fence at any of OpenMarkerKeys proves restore.PhaseOpen. They are on different
	// shards, so that a gateway can start while one has no leader. All fences hold the same restore.ClusterState.
	OpenMarkerKeys = [][]byte{
		AppendKey(nil, TableStock, "\x00open"),
		AppendKey(nil, TableCoupon, "\x00open"),
		AppendKey(nil, TableShopper, "\x00open"),
	}
	MarkerKeys = append([][]byte{RestoreMarkerKey}, OpenMarkerKeys...)
)

// IsMarkerKey also matches the keys of receipts and of the expiry's suspension. A backup omits them all.
func IsMarkerKey(key []byte) bool { return key[keyspace.PrefixSize] == 0 }

// A hold in a backup may have been captured afterwards, so a restore suspends the expiry of the holds that it writes.
// The suspension is a counter with an open gate. Each late capture decrements it, and the resumption closes the
// gate. So late captures run concurrently, and all commit below the resumption.
var (
	SuspensionKey = AppendKey(nil, TableAdjustment, "\x00suspension")
	// ResumptionKey is the primary of the resumption.
	ResumptionKey = AppendKey(nil, TableAdjustment, "\x00resumption")
)
