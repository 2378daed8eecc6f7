package tso

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/jorvik-market/jorvik/internal/base/coverage"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/loop"
	"github.com/jorvik-market/jorvik/internal/base/metrics"
	"github.com/jorvik-market/jorvik/internal/network/transport"
)

const (
	// maxInFlight bounds the unanswered requests. Calls beyond it wait and share a request, so
	// it is far above the flushes of a gateway during one reply's latency.
	maxInFlight = 256
	// checkInterval is the period of the timer that runs while calls are open.
	checkInterval = 20 * time.Millisecond
	// resendDelay is the age at which a request is resent and the leader is searched.
	resendDelay    = 40 * time.Millisecond
	maxResendDelay = 500 * time.Millisecond
	callTimeout    = 5 * time.Second
)

// ErrUnavailable reports that no oracle answered within the timeout.
var ErrUnavailable = errors.New("timestamp oracle unavailable")

var (
	pathResend = coverage.NewPath("oracle_request_resent")

	requestSeconds = promauto.NewHistogram(prometheus.HistogramOpts{
		Name: "jorvik_oracle_request_seconds", Help: "Time from the first call of a timestamp request to its reply.",
		Buckets: metrics.LatencyBuckets,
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
	// IsServer makes the client share the servers' smaller budget of requests, and back off while the oracle is silent.
	IsServer bool
}

// Client implements txn.Oracle. All calls of the process share requests, which it sends no more often
// than the oracle asks. The call of an idle client or of a new batch is sent from the caller's goroutine,
// with those that wait, and any other from the client's loop. Calls complete on the network's goroutine.
type Client struct {
	config ClientConfig
	loop   loop.Loop

	mutex sync.Mutex
	// lastID starts at a random value, so a reply to an earlier process matches nothing.
	lastID         uint64
	inFlight       []openRequest
	waiting        []call
	isTimerRunning bool
	// requestInterval is that of the last reply, and counts from lastRequestAt.
	requestInterval, lastRequestAt time.Duration
	isSendScheduled                bool
	// lastReplyAt is the time of the last reply, and answeredOpenedAt the latest openedAt of an answered request.
	lastReplyAt, answeredOpenedAt time.Duration
	// maxLag is that of the last reply.
	maxLag time.Duration
	// nextRetryAt is the earliest time at which a server searches and resends again.
	nextRetryAt time.Duration
	// isLeaderNew is set from a change of the leader until the next reply. A leader drops requests until it has started its oracle.
	isLeaderNew bool
}

type call struct {
	// count is zero if the call is for batch.
	count     int
	batch     batchQuery
	startedAt time.Duration
	done      func(keyspace.Timestamp, error)
}

type openRequest struct {
	request
	// openedAt is when the first copy was sent, and sentAt when the last one was.
	openedAt, sentAt time.Duration
	calls            []call
}

// NewClient returns the process's client, which takes transport.ChannelOracleReply.
func NewClient(config ClientConfig) *Client {
	c := &Client{config: config, loop: config.Runtime.NewLoop("tso-client"), lastID: config.Runtime.Uint64()}
	config.Network.Handle(transport.ChannelOracleReply, c.handleReply)
	config.Locator.OnLeaderChange(func() { c.loop.Post(c.handleLeaderChange) })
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
	c.startCall(call{count: count, done: done})
}

// GetBatchTimestamp implements txn.Oracle (S17). Zero with a nil error means that batchID has
// expired (S25) or, unless isRecovery, that the records are at their limit.
// done must not block.
func (c *Client) GetBatchTimestamp(batchID keyspace.Timestamp, isRecovery bool, done func(batchTS keyspace.Timestamp, err error)) {
	c.startCall(call{batch: batchQuery{id: batchID, isRecovery: isRecovery}, done: done})
}

// GetMaxLag returns how far the dates of the oracle's last reply may have trailed synchronized clocks.
func (c *Client) GetMaxLag() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.maxLag
}

func (c *Client) startCall(started call) {
	started.startedAt = c.config.Runtime.Now()
	c.mutex.Lock()
	c.waiting = append(c.waiting, started)
	if !c.isTimerRunning {
		c.isTimerRunning = true
		c.loop.After(checkInterval, c.checkProgress)
	}
	isNewBatch := started.count == 0 && !started.batch.isRecovery
	sendsNow := len(c.inFlight) == 0 && c.requestInterval == 0 || isNewBatch && c.getDelayLocked(started.startedAt) <= 0
	if !sendsNow {
		c.scheduleSendLocked(started.startedAt)
	}
	c.mutex.Unlock()
	if sendsNow {
		c.sendWaiting(started.startedAt)
	}
}

// getDelayLocked returns the time until the next request may be sent.
func (c *Client) getDelayLocked(now time.Duration) time.Duration {
	return c.lastRequestAt + c.requestInterval - now
}

// scheduleSendLocked makes the loop send the waiting calls, and those that join them, once requestInterval allows it.
func (c *Client) scheduleSendLocked(now time.Duration) {
	if c.isSendScheduled || len(c.waiting) == 0 || len(c.inFlight) == maxInFlight {
		return
	}
	c.isSendScheduled = true
	if delay := c.getDelayLocked(now); delay > 0 {
		c.loop.After(delay, c.sendOnSchedule)
	} else {
		c.loop.Post(c.sendOnSchedule)
	}
}

func (c *Client) sendOnSchedule() {
	c.mutex.Lock()
	c.isSendScheduled = false
	c.mutex.Unlock()
	c.sendWaiting(c.config.Runtime.Now())
}

func (c *Client) sendWaiting(now time.Duration) {
	for next, isOpened := c.openNextRequest(now); isOpened; next, isOpened = c.openNextRequest(now) {
		c.send(next)
	}
}

// openNextRequest moves as many waiting calls as fit into a new request in flight.
func (c *Client) openNextRequest(now time.Duration) (next openRequest, isOpened bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.waiting) == 0 || len(c.inFlight) == maxInFlight {
		return next, false
	}
	c.lastID++
	next.id, next.isFromServer = c.lastID, c.config.IsServer
	next.openedAt, next.sentAt, c.lastRequestAt = now, now, now
	callCount := 0
	for _, waiting := range c.waiting {
		// Each call must start within the oracle's band.
		if next.count > 0 && next.count+uint64(waiting.count) > keyspace.MaxBandCount || len(next.batches) == maxBatchQueries {
			break
		}
		if waiting.count == 0 {
			next.batches = append(next.batches, waiting.batch)
		}
		next.count, callCount = next.count+uint64(waiting.count), callCount+1
	}
	next.calls, c.waiting = c.waiting[:callCount:callCount], c.waiting[callCount:]
	c.inFlight = append(c.inFlight, next)
	return next, true
}

// send runs without the mutex: the network may call a local handler directly.
func (c *Client) send(open openRequest) {
	leader, clusterID := c.config.Locator.GetLeader()
	if leader == "" {
		c.config.Locator.Search()
		return
	}
	open.clusterID = clusterID
	c.config.Network.Send(leader, transport.ChannelOracleRequest, encodeRequest(open.request))
}

func (c *Client) handleReply(_ keyspace.Address, message []byte) {
	decoded, err := decodeReply(message)
	if err != nil {
		return
	}
	now := c.config.Runtime.Now()
	c.mutex.Lock()
	index := slices.IndexFunc(c.inFlight, func(open openRequest) bool { return open.id == decoded.id })
	if index < 0 || len(decoded.batchTimestamps) != len(c.inFlight[index].batches) {
		c.mutex.Unlock()
		return
	}
	calls := c.inFlight[index].calls
	c.lastReplyAt, c.answeredOpenedAt = now, max(c.answeredOpenedAt, c.inFlight[index].openedAt)
	if sentAt := c.inFlight[index].sentAt; c.isLeaderNew {
		c.isLeaderNew = false
		c.loop.Post(func() { c.resend(func(_ int, open *openRequest, _ time.Duration) bool { return open.sentAt < sentAt }) })
	}
	c.inFlight = slices.Delete(c.inFlight, index, index+1)
	c.requestInterval = decoded.requestInterval
	c.maxLag = decoded.maxLag
	c.scheduleSendLocked(now)
	c.mutex.Unlock()

	requestSeconds.Observe((now - calls[0].startedAt).Seconds())
	for _, completed := range calls {
		if completed.count == 0 {
			completed.done(decoded.batchTimestamps[0], nil)
			decoded.batchTimestamps = decoded.batchTimestamps[1:]
			continue
		}
		completed.done(decoded.first, nil)
		decoded.first += keyspace.Timestamp(completed.count)
	}
}

func (c *Client) checkProgress() {
	now := c.config.Runtime.Now()
	var expired []call
	c.mutex.Lock()
	c.inFlight = slices.DeleteFunc(c.inFlight, func(open openRequest) bool {
		// The newest call decides, so that each call gets the whole timeout.
		isExpired := now-open.calls[len(open.calls)-1].startedAt >= callTimeout
		if isExpired {
			expired = append(expired, open.calls...)
		}
		return isExpired
	})
	isStalled := c.isStalledLocked(now) && now >= c.nextRetryAt
	// A cluster has many servers, whose searches and resends would keep a late oracle late.
	if isStalled && c.config.IsServer {
		c.nextRetryAt = now + getResendDelay(now-c.inFlight[0].openedAt)
	}
	c.isTimerRunning = len(c.inFlight)+len(c.waiting) > 0
	if c.isTimerRunning {
		c.loop.After(checkInterval, c.checkProgress)
	}
	c.scheduleSendLocked(now)
	c.mutex.Unlock()

	if isStalled {
		c.config.Locator.Search()
		c.resend(isOverdue)
	}
	for _, failed := range expired {
		failed.done(0, fmt.Errorf("%w: no reply within %v", ErrUnavailable, callTimeout))
	}
}

// isStalledLocked reports that the oldest request may be lost. An oracle that still answers
// earlier requests in order is only slow, and resends and searches would add to its load.
func (c *Client) isStalledLocked(now time.Duration) bool {
	if len(c.inFlight) == 0 || now-c.inFlight[0].openedAt < resendDelay {
		return false
	}
	return now-c.lastReplyAt >= resendDelay || c.answeredOpenedAt >= c.inFlight[0].openedAt
}

func (c *Client) handleLeaderChange() {
	c.mutex.Lock()
	c.isLeaderNew, c.nextRetryAt = len(c.inFlight) > 0, 0
	c.mutex.Unlock()
	c.resend(func(int, *openRequest, time.Duration) bool { return true })
}

// getResendDelay backs off with the age of a request.
func getResendDelay(age time.Duration) time.Duration {
	return min(max(resendDelay, age/2), maxResendDelay)
}

// isOverdue backs off for all requests but the oldest, so that a stalled oracle's load does not multiply.
func isOverdue(index int, open *openRequest, now time.Duration) bool {
	delay := resendDelay
	if index > 0 {
		delay = getResendDelay(now - open.openedAt)
	}
	return now-open.sentAt >= delay
}

// resend repeats the requests for which isDue holds. They keep their
// IDs, because a reply to any copy was produced after the first was sent.
func (c *Client) resend(isDue func(index int, open *openRequest, now time.Duration) bool) {
	var due []openRequest
	c.mutex.Lock()
	now := c.config.Runtime.Now()
	for i := range c.inFlight {
		if isDue(i, &c.inFlight[i], now) {
			c.inFlight[i].sentAt = now
			due = append(due, c.inFlight[i])
		}
	}
	c.mutex.Unlock()
	for _, open := range due {
		pathResend.Record()
		c.send(open)
	}
}
