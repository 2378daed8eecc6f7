package tso

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/jorvik-market/jorvik/internal/coverage"
	"github.com/jorvik-market/jorvik/internal/keyspace"
	"github.com/jorvik-market/jorvik/internal/loop"
	"github.com/jorvik-market/jorvik/internal/transport"
)

const (
	// maxInFlight bounds the unanswered requests. Calls beyond it share a request.
	maxInFlight = 4
	// checkInterval is the period of the timer that runs while calls are open.
	checkInterval = 20 * time.Millisecond
	// resendDelay is the age at which a request is resent and the leader is searched.
	resendDelay = 40 * time.Millisecond
	callTimeout = 5 * time.Second
)

// ErrUnavailable reports that no oracle answered within the timeout.
var ErrUnavailable = errors.New("timestamp oracle unavailable")

var (
	pathResend = coverage.NewPath("oracle_request_resent")

	requestSeconds = promauto.NewHistogram(prometheus.HistogramOpts{
		Name: "jorvik_oracle_request_seconds", Help: "Time from the first call of a timestamp request to its reply.",
		Buckets: prometheus.ExponentialBuckets(0.0001, 2, 16),
	})
)

// Locator finds the oracle. It is safe for concurrent use.
type Locator interface {
	// GetLeader returns the last known leader, or an empty address.
	GetLeader() (leader keyspace.Address, clusterID uint64)
	// Search asks other servers for a newer leader.
	Search()
	// OnLeaderChange adds a callback, which must not block.
	OnLeaderChange(callback func())
}

// ClientConfig configures a Client.
type ClientConfig struct {
	Runtime loop.Runtime
	Network transport.Network
	Locator Locator
}

// Client implements txn.Oracle. A call is sent from the caller's goroutine and
// completed from the network's, so the client's loop is off the latency path.
type Client struct {
	config ClientConfig
	loop   loop.Loop

	mutex sync.Mutex
	// lastID starts at a random value, so a reply to an earlier process matches nothing.
	lastID         uint64
	inFlight       []batch
	waiting        []call
	isTimerRunning bool
}

type call struct {
	count     int
	startedAt time.Duration
	done      func(keyspace.Timestamp, error)
}

type batch struct {
	id, count uint64
	sentAt    time.Duration
	calls     []call
}

// NewClient returns the process's client, which takes transport.ChannelOracleReply.
func NewClient(config ClientConfig) *Client {
	c := &Client{config: config, loop: config.Runtime.NewLoop("tso-client"), lastID: config.Runtime.Uint64()}
	config.Network.Handle(transport.ChannelOracleReply, c.handleReply)
	config.Locator.OnLeaderChange(func() { c.loop.Post(c.resendAll) })
	return c
}

// Close stops resending. Open calls may never complete.
func (c *Client) Close() { c.loop.Close() }

// GetTimestamps implements txn.Oracle. done must not block.
func (c *Client) GetTimestamps(count int, done func(first keyspace.Timestamp, err error)) {
	if count < 1 || count > MaxCount {
		c.loop.Post(func() { done(0, fmt.Errorf("timestamp count %d is outside [1, %d]", count, MaxCount)) })
		return
	}
	now := c.config.Runtime.Now()
	c.mutex.Lock()
	c.waiting = append(c.waiting, call{count: count, startedAt: now, done: done})
	if !c.isTimerRunning {
		c.isTimerRunning = true
		c.loop.After(checkInterval, c.checkProgress)
	}
	c.mutex.Unlock()
	c.sendWaiting(now)
}

func (c *Client) sendWaiting(now time.Duration) {
	c.mutex.Lock()
	if len(c.waiting) == 0 || len(c.inFlight) == maxInFlight {
		c.mutex.Unlock()
		return
	}
	c.lastID++
	next := batch{id: c.lastID, sentAt: now}
	callCount := 0
	for ; callCount < len(c.waiting) && next.count+uint64(c.waiting[callCount].count) <= MaxCount; callCount++ {
		next.count += uint64(c.waiting[callCount].count)
	}
	next.calls, c.waiting = c.waiting[:callCount:callCount], c.waiting[callCount:]
	c.inFlight = append(c.inFlight, next)
	c.mutex.Unlock()
	c.send(next)
}

// send runs without the mutex: the network may call a local handler directly.
func (c *Client) send(b batch) {
	leader, clusterID := c.config.Locator.GetLeader()
	if leader == "" {
		c.config.Locator.Search()
		return
	}
	c.config.Network.Send(leader, transport.ChannelOracleRequest, encodeRequest(request{clusterID: clusterID, id: b.id, count: b.count}))
}

func (c *Client) handleReply(_ keyspace.Address, message []byte) {
	decoded, err := decodeReply(message)
	if err != nil {
		return
	}
	c.mutex.Lock()
	index := slices.IndexFunc(c.inFlight, func(b batch) bool { return b.id == decoded.id })
	if index < 0 {
		c.mutex.Unlock()
		return
	}
	calls := c.inFlight[index].calls
	c.inFlight = slices.Delete(c.inFlight, index, index+1)
	c.mutex.Unlock()

	now := c.config.Runtime.Now()
	c.sendWaiting(now)
	requestSeconds.Observe((now - calls[0].startedAt).Seconds())
	for _, completed := range calls {
		completed.done(decoded.first, nil)
		decoded.first += keyspace.Timestamp(completed.count)
	}
}

func (c *Client) checkProgress() {
	now := c.config.Runtime.Now()
	var expired []call
	c.mutex.Lock()
	c.inFlight = slices.DeleteFunc(c.inFlight, func(b batch) bool {
		// The newest call decides, so that each call gets the whole timeout.
		isExpired := now-b.calls[len(b.calls)-1].startedAt >= callTimeout
		if isExpired {
			expired = append(expired, b.calls...)
		}
		return isExpired
	})
	isStalled := len(c.inFlight) > 0 && now-c.inFlight[0].calls[0].startedAt >= resendDelay
	c.isTimerRunning = len(c.inFlight)+len(c.waiting) > 0
	if c.isTimerRunning {
		c.loop.After(checkInterval, c.checkProgress)
	}
	c.mutex.Unlock()

	if isStalled {
		c.config.Locator.Search()
		c.resend(resendDelay)
	}
	c.sendWaiting(now)
	for _, failed := range expired {
		failed.done(0, fmt.Errorf("%w: no reply within %v", ErrUnavailable, callTimeout))
	}
}

func (c *Client) resendAll() { c.resend(0) }

// resend repeats the requests last sent at least minimumAge ago. They keep their
// IDs, because a reply to any copy was produced after the first was sent.
func (c *Client) resend(minimumAge time.Duration) {
	var due []batch
	c.mutex.Lock()
	now := c.config.Runtime.Now()
	for i := range c.inFlight {
		if now-c.inFlight[i].sentAt >= minimumAge {
			c.inFlight[i].sentAt = now
			due = append(due, c.inFlight[i])
		}
	}
	c.mutex.Unlock()
	for _, b := range due {
		pathResend.Record()
		c.send(b)
	}
}
