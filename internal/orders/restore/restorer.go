package restore

import (
	"sync/atomic"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/loop"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/orders/query"
)

// Coordinator is the part of *txn.Coordinator that this package uses.
type Coordinator interface {
	Submit(transactions []txn.Transaction)
	Fence(key, fence []byte, done func(txn.Result))
	Inspect(key []byte, done func(txn.Result))
	Read(snapshotTS keyspace.Timestamp, keys [][]byte, done func(txn.ReadResult))
	Scan(request txn.ScanRequest, done func(txn.ReadResult))
	Restore(rows []kv.Row, counterTS keyspace.Timestamp, done func(error))
}

// Metadata is the part of *meta.Client that this package uses.
type Metadata interface {
	AdvanceTimestamps(above keyspace.Timestamp, done func(error))
	SetTimestampBand(band keyspace.Band, done func(error))
	// IsForRestore is valid once Coordinator has reached a shard, whose route comes with it.
	IsForRestore() bool
	GetClusterID() meta.ClusterID
	GetStatus(done func(meta.Status, error))
}

// Tracker reads and advances the markers: the cluster's phase, and the suspension of expiry.
type Tracker struct {
	Coordinator Coordinator
	Metadata    Metadata
	// openState is nil until a marker has shown PhaseOpen.
	openState atomic.Pointer[ClusterState]
}

// Restorer implements AdminService.Backup and AdminService.Restore.
type Restorer struct {
	*Tracker
	Runtime loop.Runtime
	Reader  *query.Reader
}
