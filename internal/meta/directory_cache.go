package meta

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/jorvik-market/jorvik/internal/keyspace"
)

const (
	directoryPollInterval = time.Second
	minRefreshInterval    = 10 * time.Millisecond
)

// directoryCache is a client's copy of the directory, kept current by fetching
// the changes after its version.
type directoryCache struct {
	published   atomic.Pointer[routeTable]
	isRequested atomic.Bool

	// The client's loop owns the remaining fields.
	routes      map[keyspace.ShardID]keyspace.Route
	version     uint64
	isFetching  bool
	nextFetchAt time.Duration
}

type routeTable struct {
	routes  []keyspace.Route
	version uint64
}

// GetRoutes implements router.Directory.
func (c *Client) GetRoutes() (routes []keyspace.Route, version uint64) {
	if table := c.directory.published.Load(); table != nil {
		return table.routes, table.version
	}
	return nil, 0
}

// Refresh implements router.Directory.
func (c *Client) Refresh() {
	if c.directory.isRequested.CompareAndSwap(false, true) {
		c.loop.Post(c.scheduleFetch)
	}
}

// CheckReady returns nil once the directory has been fetched.
func (c *Client) CheckReady() error {
	if c.directory.published.Load() == nil {
		return errors.New("the shard directory has not been fetched; check --join and that `jorvik init` has run")
	}
	return nil
}

func (c *Client) scheduleFetch() {
	cache := &c.directory
	if cache.isFetching || !cache.isRequested.Load() {
		return
	}
	cache.isFetching = true
	if delay := cache.nextFetchAt - c.config.Runtime.Now(); delay > 0 {
		c.loop.After(delay, c.fetchDirectory)
	} else {
		c.fetchDirectory()
	}
}

func (c *Client) fetchDirectory() {
	cache := &c.directory
	cache.isRequested.Store(false)
	c.startCall("", request{Directory: &directoryRequest{AfterVersion: cache.version}}, callTimeout, func(r reply, err error) {
		if err == nil {
			cache.merge(r.Directory)
			if r.Directory.HasMore {
				c.fetchDirectory()
				return
			}
		}
		cache.isFetching = false
		cache.nextFetchAt = c.config.Runtime.Now() + minRefreshInterval
		c.scheduleFetch()
	})
}

func (d *directoryCache) merge(changes directoryReply) {
	// A deposed leader may answer with an older version.
	if changes.Version <= d.version {
		return
	}
	if d.routes == nil {
		d.routes = map[keyspace.ShardID]keyspace.Route{}
	}
	for _, route := range changes.Routes {
		d.routes[route.ID] = route
	}
	d.version = changes.Version
	if !changes.HasMore {
		d.published.Store(&routeTable{routes: sortRoutes(slices.Collect(maps.Values(d.routes))), version: d.version})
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
