package meta

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

const (
	directoryPollInterval = time.Second
	minRefreshInterval    = 10 * time.Millisecond
	// maxRequestedPositions bounds a lazy client's request. A router asks again for the rest.
	maxRequestedPositions = 64
)

// directoryCache is a client's copy of the directory, kept current by fetching
// the changes after its version. A lazy client holds only the routes that it has used.
type directoryCache struct {
	published   atomic.Pointer[routeTable]
	isRequested atomic.Bool
	// isForRestore is set before the first route is published.
	isForRestore  atomic.Bool
	firstTaggedTS atomic.Uint64

	positionMutex      sync.Mutex
	requestedPositions []keyspace.Position

	// The client's loop owns the remaining fields.
	routes map[keyspace.ShardID]keyspace.Route
	// version is comparable only within term of the metadata group, because old copies of its disks take it back.
	version, term  uint64
	publishedCount uint64
	isFetching     bool
	nextFetchAt    time.Duration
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

// IsForRestore reports whether `init --for-restore` created the cluster.
// The result is valid once GetRoutes has returned a route.
func (c *Client) IsForRestore() bool { return c.directory.isForRestore.Load() }

// GetFirstTaggedTS returns the timestamp from which on the oracle issues none with a cluster's tag, or zero
// before the first fetch. A lazy client does not learn it.
func (c *Client) GetFirstTaggedTS() keyspace.Timestamp {
	return keyspace.Timestamp(c.directory.firstTaggedTS.Load())
}

// Refresh implements router.Directory.
func (c *Client) Refresh(position keyspace.Position) {
	if c.config.IsDirectoryLazy {
		c.directory.addPosition(position)
	}
	c.requestFetch()
}

func (d *directoryCache) addPosition(position keyspace.Position) {
	d.positionMutex.Lock()
	defer d.positionMutex.Unlock()
	if len(d.requestedPositions) < maxRequestedPositions && !slices.Contains(d.requestedPositions, position) {
		d.requestedPositions = append(d.requestedPositions, position)
	}
}

func (d *directoryCache) takePositions() []keyspace.Position {
	d.positionMutex.Lock()
	defer d.positionMutex.Unlock()
	positions := d.requestedPositions
	d.requestedPositions = nil
	return positions
}

func (c *Client) requestFetch() {
	if c.directory.isRequested.CompareAndSwap(false, true) {
		c.loop.Post(c.scheduleFetch)
	}
}

// CheckReady returns nil once the directory has been fetched.
func (c *Client) CheckReady() error {
	if c.directory.published.Load() == nil {
		return fmt.Errorf("the shard directory has not been fetched; %w", c.ExplainSilence("check --join, --cluster-id and that `jorvik init` has finished"))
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
	query := directoryRequest{AfterVersion: cache.version}
	if c.config.IsDirectoryLazy {
		query = directoryRequest{IsPartial: true, Positions: cache.takePositions()}
	}
	query.ServedTerm = c.rollbackCheck.servedTerm
	c.startCall("", request{Directory: &query}, callTimeout, func(r reply, err error) {
		if err == nil {
			c.checkServedTerm(r)
			isRestarted := c.observeDirectoryTerm(r)
			if !isRestarted {
				cache.merge(r.Directory)
			}
			if isRestarted || r.Directory.HasMore {
				c.fetchDirectory()
				return
			}
		}
		cache.isFetching = false
		cache.nextFetchAt = c.config.Runtime.Now() + minRefreshInterval
		c.scheduleFetch()
	})
}

// observeDirectoryTerm resets the cache's version in each new term, and
// reports whether r holds only the changes after the former version.
func (c *Client) observeDirectoryTerm(r reply) (isRestarted bool) {
	cache := &c.directory
	isOlder := r.Directory.Version < cache.version
	if isOlder && r.Hint.Term == cache.term {
		c.ReportRollback(fmt.Errorf("the shard directory has version %d, but has had version %d in the same term %d", r.Directory.Version, cache.version, cache.term))
	}
	if r.Hint.Term <= cache.term {
		return false
	}
	if isOlder {
		c.config.Logger.Warn("the metadata group has lost changes of the shard directory, as after a start on old copies of its disks; fetching it again",
			"version", r.Directory.Version, "former_version", cache.version)
	}
	isRestarted = cache.version != 0 && !c.config.IsDirectoryLazy
	cache.version, cache.term = 0, r.Hint.Term
	return isRestarted
}

func (d *directoryCache) merge(changes directoryReply) {
	d.firstTaggedTS.Store(max(d.firstTaggedTS.Load(), uint64(changes.FirstTaggedTS)))
	// A deposed leader may answer with an older version.
	if changes.Version < d.version || changes.Version == d.version && len(changes.Routes) == 0 {
		return
	}
	if changes.IsForRestore {
		d.isForRestore.Store(true)
	}
	if d.routes == nil {
		d.routes = map[keyspace.ShardID]keyspace.Route{}
	}
	for _, route := range changes.Routes {
		d.routes[route.ID] = route
	}
	d.version = changes.Version
	if !changes.HasMore {
		d.publishRoutes()
	}
}

func (d *directoryCache) publishRoutes() {
	d.publishedCount++
	d.published.Store(&routeTable{routes: sortRoutes(slices.Collect(maps.Values(d.routes))), version: d.publishedCount})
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
