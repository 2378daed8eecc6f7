package router

import "github.com/jorvik-market/jorvik/internal/base/keyspace"

// Directory is a process's cache of the shard directory. It is safe for
// concurrent use and never blocks.
type Directory interface {
	// GetRoutes returns the data shards' routes, disjoint and sorted by range,
	// and a version that changes whenever they do. The slice is immutable, and
	// may have gaps or be empty while the cache is stale.
	GetRoutes() (routes []keyspace.Route, version uint64)
	// Refresh requests an update soon, at least of the route of position. Frequent
	// calls are coalesced.
	Refresh(position keyspace.Position)
}
