package meta

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/loop"
	"github.com/jorvik-market/jorvik/internal/network/transport"
)

const (
	callTimeout    = 8 * time.Second
	minResendDelay = 100 * time.Millisecond
	maxResendDelay = time.Second
	maxOpenCalls   = 1 << 14
)

// ClientConfig configures a Client.
type ClientConfig struct {
	Runtime loop.Runtime
	Network transport.Network
	// ClusterID is the only cluster whose servers the client accepts (S31). It is zero in the client
	// of a Server, and in one that will create a cluster.
	ClusterID ClusterID
	// Seeds are the addresses of any servers of the cluster.
	Seeds  []keyspace.Address
	Logger *slog.Logger
	// IsDirectoryLazy fetches only the routes that Refresh names. It suits processes
	// that rarely route, and is off by default because a gateway needs every route
	// before its first order. See journal/metadata-group.md.
	IsDirectoryLazy bool
	// OnRollback, unless nil, is called once if the cluster has returned to a state before one that the
	// process has seen. The process cannot follow that, and must stop after StoreRollbackEvidence. The callback must not block.
	OnRollback func(error)
}

// Client is a process's access to the metadata group. It implements
// router.Directory. Its methods are safe for concurrent use, never block, and
// call done once on the client's loop.
type Client struct {
	config          ClientConfig
	loop            loop.Loop
	locator         *Locator
	directory       directoryCache
	clusterMismatch atomic.Pointer[error]

	// The loop owns the remaining fields. calls is sorted by ID.
	calls          []*call
	lastID         uint64
	seedCheck      seedCheck
	rollbackCheck  rollbackCheck
	commitVerifier commitVerifier
	// onAnnouncement, unless nil, receives the hints that a leader sends to a silent node.
	onAnnouncement   func(announcement reply)
	isMismatchLogged bool
}

// call is a request that is resent until it is answered or its deadline passes.
type call struct {
	request request
	// destination is empty for the leader.
	destination       keyspace.Address
	timeout, deadline time.Duration
	resendDelay       time.Duration
	timer             loop.Timer
	done              func(reply, error)
}

// NewClient returns the process's client, which takes transport.ChannelMetaReply.
func NewClient(config ClientConfig) *Client {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	c := &Client{
		config:  config,
		loop:    config.Runtime.NewLoop("meta-client"),
		locator: &Locator{runtime: config.Runtime, network: config.Network, seeds: config.Seeds, searchCount: config.Runtime.Uint64() >> 8},
		// A random first ID keeps replies to an earlier process from matching.
		lastID: config.Runtime.Uint64() >> 1,
	}
	c.locator.setCluster(config.ClusterID)
	c.locator.OnLeaderChange(func() { c.loop.Post(c.handleLeaderChange) })
	config.Network.Handle(transport.ChannelMetaReply, func(from keyspace.Address, message []byte) {
		if decoded, err := decode[reply](message); err == nil {
			c.loop.Post(func() { c.handleReply(from, decoded) })
		}
	})
	if !config.IsDirectoryLazy {
		c.requestFetch()
		loop.Every(c.loop, directoryPollInterval, c.requestFetch)
		loop.Every(c.loop, seedCheckInterval, c.checkNextSeed)
	}
	return c
}

// Locator returns the client's knowledge of the leader, for tso.NewClient.
func (c *Client) Locator() *Locator { return c.locator }

// ListMetaMembers returns the last known members of the metadata group. The slice is immutable.
func (c *Client) ListMetaMembers() []keyspace.Address { return c.locator.getHint().Members }

// Close stops the client. Open calls never complete.
func (c *Client) Close() { c.loop.Close() }

// GetStatus returns the metadata leader's view of the cluster.
func (c *Client) GetStatus(done func(Status, error)) {
	c.loop.Post(func() {
		c.startCall("", request{Status: true}, callTimeout, func(r reply, err error) { done(r.Status, err) })
	})
}

// HoldSnapshot keeps the safe point at or below snapshotTS for another
// Config.Retention. It fails with ErrSnapshotExpired if the safe point has passed.
func (c *Client) HoldSnapshot(snapshotTS keyspace.Timestamp, done func(error)) {
	c.callLeader(request{Hold: &snapshotTS}, done)
}

// AdvanceTimestamps durably makes every later timestamp exceed above.
func (c *Client) AdvanceTimestamps(above keyspace.Timestamp, done func(error)) {
	c.callLeader(request{AdvanceAbove: &above}, done)
}

// Decommission starts moving every replica off the node at address.
func (c *Client) Decommission(address keyspace.Address, done func(error)) {
	c.callLeader(request{Decommission: &decommissionRequest{Address: address}}, done)
}

// CancelDecommission lets the node at address hold replicas again.
func (c *Client) CancelDecommission(address keyspace.Address, done func(error)) {
	c.callLeader(request{Decommission: &decommissionRequest{Address: address, IsCancel: true}}, done)
}

func (c *Client) callLeader(r request, done func(error)) {
	c.loop.Post(func() { c.startCall("", r, callTimeout, func(_ reply, err error) { done(err) }) })
}

// startCall runs on the loop. An empty destination selects the leader.
func (c *Client) startCall(destination keyspace.Address, r request, timeout time.Duration, done func(reply, error)) {
	if len(c.calls) == maxOpenCalls {
		c.loop.Post(func() { done(reply{}, fmt.Errorf("%w: %d calls are open", ErrUnavailable, maxOpenCalls)) })
		return
	}
	c.lastID++
	r.ID = c.lastID
	started := &call{request: r, destination: destination, timeout: timeout, deadline: c.config.Runtime.Now() + timeout, done: done}
	started.resendDelay = c.getFirstResendDelay(started)
	c.calls = append(c.calls, started)
	c.send(started)
}

// getFirstResendDelay is long for heartbeats to a known leader. Early resends from
// every node would overload a slow leader, and a new one announces itself.
func (c *Client) getFirstResendDelay(open *call) time.Duration {
	if open.request.Heartbeat != nil && c.locator.getHint().Leader != "" {
		return (open.deadline - c.config.Runtime.Now()) / 2
	}
	return minResendDelay
}

func (c *Client) send(open *call) {
	hint := c.locator.getHint()
	destination := cmp.Or(open.destination, hint.Leader)
	open.request.ClusterID = hint.ClusterID
	switch {
	case destination == "":
		c.locator.Search()
	case hint.ClusterID == 0 && c.locator.isServer: // Every receiver would refuse it.
	case open.request.isToSeed():
		c.config.Network.SendToSeed(destination, transport.ChannelMetaRequest, encode(open.request))
	default:
		c.config.Network.Send(destination, transport.ChannelMetaRequest, encode(open.request))
	}
	delay := min(open.resendDelay, max(open.deadline-c.config.Runtime.Now(), 0))
	open.timer = c.loop.After(delay, func() { c.resend(open) })
}

func (c *Client) resend(open *call) {
	// A command makes most calls only once, so a slow nameserver must not use up their timeouts.
	if c.config.Network.HasFirstLookup() {
		open.deadline = c.config.Runtime.Now() + maxResendDelay + open.timeout
	}
	if c.config.Runtime.Now() >= open.deadline {
		c.finishCall(open, reply{}, c.newTimeoutError(open))
		return
	}
	if open.destination == "" {
		c.locator.Search()
	}
	open.resendDelay = min(2*open.resendDelay, maxResendDelay)
	c.send(open)
}

func (c *Client) newTimeoutError(open *call) error {
	if mismatch := c.GetClusterMismatch(); mismatch != nil && open.destination == "" {
		return fmt.Errorf("%w: %w", ErrUnavailable, mismatch)
	}
	if destination := cmp.Or(open.destination, c.locator.getHint().Leader); destination != "" {
		return fmt.Errorf("%w: no answer from %s", ErrUnavailable, destination)
	}
	return fmt.Errorf("%w: none of %v knows a leader; check that the servers run and that `jorvik init` has run", ErrUnavailable, c.config.Seeds)
}

func (c *Client) handleLeaderChange() {
	hint := c.locator.getHint()
	c.config.Logger.Info("metadata leader", "address", hint.Leader, "term", hint.Term)
	for _, open := range c.calls {
		if open.destination == "" {
			open.timer.Stop()
			open.resendDelay = c.getFirstResendDelay(open)
			c.send(open)
		}
	}
	if !c.config.IsDirectoryLazy {
		// The reply names a commit of the new term, which a rollback within the next poll interval would otherwise undo unseen.
		c.requestFetch()
	}
}

func (c *Client) findCall(id uint64) (index int, isFound bool) {
	return slices.BinarySearchFunc(c.calls, id, func(open *call, id uint64) int { return cmp.Compare(open.request.ID, id) })
}

func (c *Client) finishCall(open *call, r reply, err error) {
	index, _ := c.findCall(open.request.ID)
	c.calls = slices.Delete(c.calls, index, index+1)
	open.timer.Stop()
	if open.destination == "" && err == nil {
		c.setClusterMismatch(nil)
	} else if open.destination == "" {
		c.logClusterMismatch()
	}
	open.done(r, err)
}

func (c *Client) observeHint(from keyspace.Address, hint leaderHint) {
	c.locator.observe(hint)
	if known := c.locator.getHint(); from == known.Leader && hint.ClusterID == known.ClusterID && hint.Term == known.Term {
		c.rollbackCheck.leaderHeardAt = c.config.Runtime.Now()
		c.locator.setMembers(hint.Members)
	}
	c.checkRollback(hint)
}

func (c *Client) handleReply(from keyspace.Address, r reply) {
	switch {
	case r.AnnouncedTo == 0:
		c.observeHint(from, r.Hint)
	case c.onAnnouncement != nil:
		c.onAnnouncement(r)
	}
	if r.Error != nil && errors.Is(r.Error, ErrWrongCluster) && !errors.Is(c.GetClusterMismatch(), ErrClusterReplaced) {
		c.setClusterMismatch(r.Error)
	}
	index, isFound := c.findCall(r.ID)
	if !isFound {
		return
	}
	switch open := c.calls[index]; {
	case r.Error == nil:
		c.finishCall(open, r, nil)
	case open.destination == "" && (errors.Is(r.Error, errNotLeader) || errors.Is(r.Error, ErrWrongCluster) || errors.Is(r.Error, errNoCluster)):
		// A newer leader in the hint, or else the timer, resends the call.
	default:
		c.finishCall(open, r, r.Error)
	}
}
