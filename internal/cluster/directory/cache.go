package directory

import (
	"cmp"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// Cache is a copy of some or all routes of a Directory. Its zero value is empty. GetRoutes is safe
// for concurrent use, and one goroutine calls the other methods.
type Cache struct {
	published      atomic.Pointer[routeTable]
	routes         map[keyspace.ShardID]keyspace.Route
	version        uint64
	publishedCount uint64
}

type routeTable struct {
	routes  []keyspace.Route
	version uint64
}

// GetRoutes returns sorted, disjoint and immutable routes. version increases with each change, and is zero before the first.
func (c *Cache) GetRoutes() (routes []keyspace.Route, version uint64) {
	if table := c.published.Load(); table != nil {
		return table.routes, table.version
	}
	return nil, 0
}

// GetVersion returns the Version of the last Changes that Merge has taken.
func (c *Cache) GetVersion() uint64 { return c.version }

// ResetVersion makes Merge take Changes of any Version. The routes stay.
func (c *Cache) ResetVersion() { c.version = 0 }

// Merge takes changes unless they are older than the cache. GetRoutes shows them after the last page.
func (c *Cache) Merge(changes Changes) {
	// A deposed leader may answer with an older version.
	if changes.Version < c.version || changes.Version == c.version && len(changes.Routes) == 0 {
		return
	}
	if c.routes == nil {
		c.routes = map[keyspace.ShardID]keyspace.Route{}
	}
	for _, route := range changes.Routes {
		c.routes[route.ID] = route
	}
	c.version = changes.Version
	if !changes.HasMore {
		c.publishedCount++
		c.published.Store(&routeTable{routes: sortRoutes(slices.Collect(maps.Values(c.routes))), version: c.publishedCount})
	}
}

// sortRoutes orders routes by range and makes them disjoint. A split keeps the
// parent's start, so an overlap is a parent that has yet to report its new end.
func sortRoutes(routes []keyspace.Route) []keyspace.Route {
	slices.SortFunc(routes, func(a, b keyspace.Route) int { return cmp.Compare(a.Range.Start, b.Range.Start) })
	for i := 1; i < len(routes); i++ {
		routes[i-1].Range.End = min(routes[i-1].Range.End, routes[i].Range.Start)
	}
	return routes
}
