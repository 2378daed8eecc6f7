package client

import (
	"container/heap"
	"math/rand/v2"
	"regexp"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/jorvik-market/jorvik/internal/base/flow"
)

// brokenStreamPattern matches gRPC's own errors for a stream that ended without a status, as when a proxy
// loses its gateway. Only their messages tell them from a gateway's answers with the same codes.
var brokenStreamPattern = regexp.MustCompile(`^(server closed the stream without sending trailers|stream terminated by RST_STREAM|unexpected EOF$)`)

// convertError returns the error of a send to g, with the code that says what is known of its effect.
func (g *gateway) convertError(err error) error {
	failure := status.Convert(err)
	if code := failure.Code(); code != codes.DeadlineExceeded && code != codes.Canceled && brokenStreamPattern.MatchString(failure.Message()) {
		return status.Errorf(codes.Unavailable, "gateway %s: %s", g.address, failure.Message())
	}
	return g.convertClusterRefusal(err)
}

// isRefusal reports whether a request that failed with code had no effect.
func isRefusal(code codes.Code) bool {
	switch code {
	case codes.InvalidArgument, codes.AlreadyExists, codes.ResourceExhausted, codes.FailedPrecondition,
		codes.PermissionDenied, codes.Unauthenticated, codes.Unimplemented:
		return true
	default:
		return false
	}
}

// canRetry reports whether a request that failed with code after sendCount sends may be sent again.
func (c *Client) canRetry(code codes.Code, sendCount int) bool {
	switch code {
	case codes.Unavailable, codes.DeadlineExceeded, codes.ResourceExhausted, codes.Aborted, codes.Canceled:
		return sendCount == 0 || !c.config.DisableRetries
	default:
		return false
	}
}

// getBackoff returns the delay after a request's failureCount-th failure: exponential, with jitter.
func getBackoff(code codes.Code, failureCount int) time.Duration {
	delay := flow.GetRetryDelay(code == codes.ResourceExhausted, failureCount)
	return delay/2 + rand.N(delay/2)
}

// retryQueue holds the orders that are in backoff, with one timer for all of them.
type retryQueue struct {
	client *Client
	wakeup chan struct{}

	mutex    sync.Mutex
	retries  retryHeap
	isClosed bool
}

func newRetryQueue(client *Client) *retryQueue {
	return &retryQueue{client: client, wakeup: make(chan struct{}, 1)}
}

func (q *retryQueue) schedule(order *pendingOrder, delay time.Duration) {
	dueTime := time.Now().Add(delay)
	if dueTime.After(order.deadline) {
		dueTime = order.deadline
	}
	q.mutex.Lock()
	if q.isClosed {
		q.mutex.Unlock()
		q.client.failOrder(order, ErrClosed)
		return
	}
	heap.Push(&q.retries, scheduledRetry{dueTime, order})
	isEarliest := q.retries[0].order == order
	q.mutex.Unlock()
	if isEarliest {
		sendSignal(q.wakeup)
	}
}

func (q *retryQueue) run() {
	defer q.close()
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-q.client.lifetime.Done():
			return
		case <-q.wakeup:
		case <-timer.C:
		}
		now := time.Now()
		dueOrders, nextDelay := q.removeDueOrders(now)
		timer.Reset(nextDelay)
		for _, order := range dueOrders {
			if !now.Before(order.deadline) {
				q.client.expireOrder(order)
			} else if !q.client.dispatchOrder(now, order) {
				q.client.failOrder(order, ErrClosed)
			}
		}
	}
}

func (q *retryQueue) removeDueOrders(now time.Time) (dueOrders []*pendingOrder, nextDelay time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.retries) > 0 {
		if delay := q.retries[0].dueTime.Sub(now); delay > 0 {
			return dueOrders, max(delay, time.Millisecond) // Retries are batched too.
		}
		dueOrders = append(dueOrders, heap.Pop(&q.retries).(scheduledRetry).order)
	}
	return dueOrders, time.Hour
}

func (q *retryQueue) close() {
	q.mutex.Lock()
	retries := q.retries
	q.retries, q.isClosed = nil, true
	q.mutex.Unlock()
	for _, retry := range retries {
		q.client.failOrder(retry.order, ErrClosed)
	}
}

type scheduledRetry struct {
	dueTime time.Time
	order   *pendingOrder
}

// retryHeap implements heap.Interface, earliest first.
type retryHeap []scheduledRetry

func (h retryHeap) Len() int           { return len(h) }
func (h retryHeap) Less(i, j int) bool { return h[i].dueTime.Before(h[j].dueTime) }
func (h retryHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *retryHeap) Push(value any)    { *h = append(*h, value.(scheduledRetry)) }

func (h *retryHeap) Pop() any {
	lastIndex := len(*h) - 1
	retry := (*h)[lastIndex]
	(*h)[lastIndex] = scheduledRetry{}
	*h = (*h)[:lastIndex]
	return retry
}
