// Package feed streams the orders that change after a cursor (docs/sales.md).
package feed

import (
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/loop"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/orders/query"
)

// Scanner is the part of *txn.Coordinator that a Feed uses.
type Scanner interface {
	Scan(request txn.ScanRequest, done func(txn.ReadResult))
}

// Metadata is the part of *meta.Client that a Feed uses.
type Metadata interface {
	GetClusterID() meta.ClusterID
	GetRoutes() (routes []keyspace.Route, version uint64)
}

// Feed implements OrderService.WatchOrders. All its state is in each OrderWatch.
type Feed struct {
	Runtime     loop.Runtime
	Coordinator Scanner
	Metadata    Metadata
	// Reader selects the snapshots, and decodes large responses.
	Reader *query.Reader
	// MaxScanRows, if positive, shortens the pages of scans, so that a simulation reaches their ends.
	MaxScanRows int
}
