package meta

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/runbook"
	"github.com/jorvik-market/jorvik/internal/cluster/directory"
)

const (
	directoryPollInterval = time.Second
	minRefreshInterval    = 10 * time.Millisecond
	// maxRequestedPositions bounds a lazy client's request. A router asks again for the rest.
	maxRequestedPositions = 64
)

// directoryCache keeps a client's directory.Cache current by fetching
// the changes after its version. A lazy client holds only the routes that it has used.
type directoryCache struct {
	directory.Cache
	isRequested atomic.Bool
	// isForRestore is set before the first route is published.
	isForRestore  atomic.Bool
	firstTaggedTS atomic.Uint64

	positionMutex      sync.Mutex
	requestedPositions []keyspace.Position

	// The client's loop owns the remaining fields.
	// term is that of the metadata group. The cache's version is comparable only within it, because old copies of its disks take it back.
	term        uint64
	isFetching  bool
	nextFetchAt time.Duration
}

// GetRoutes implements router.Directory.
func (c *Client) GetRoutes() (routes []keyspace.Route, version uint64) {
	return c.directory.GetRoutes()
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
	if _, version := c.GetRoutes(); version == 0 {
		return runbook.ClusterUnreachable.Errorf("the shard directory has not been fetched; %w",
			c.ExplainSilence("check --join, --cluster-id and that `jorvik init` has finished"))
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
	query := directoryRequest{AfterVersion: cache.GetVersion()}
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
	isOlder := r.Directory.Version < cache.GetVersion()
	if isOlder && r.Hint.Term == cache.term {
		c.ReportRollback(fmt.Errorf("the shard directory has version %d, but has had version %d in the same term %d", r.Directory.Version, cache.GetVersion(), cache.term))
	}
	if r.Hint.Term <= cache.term {
		return false
	}
	if isOlder {
		c.config.Logger.Warn("the metadata group has lost changes of the shard directory, as after a start on old copies of its disks; fetching it again",
			"version", r.Directory.Version, "former_version", cache.GetVersion())
	}
	// A rollback shows no other sign if it has undone a split, or if the copies are from the former term.
	c.verifyAllCommits(func() {})
	isRestarted = cache.GetVersion() != 0 && !c.config.IsDirectoryLazy
	cache.ResetVersion()
	cache.term = r.Hint.Term
	return isRestarted
}

func (d *directoryCache) merge(changes directoryReply) {
	d.firstTaggedTS.Store(max(d.firstTaggedTS.Load(), uint64(changes.FirstTaggedTS)))
	if changes.IsForRestore {
		d.isForRestore.Store(true)
	}
	d.Merge(changes.Changes)
}
