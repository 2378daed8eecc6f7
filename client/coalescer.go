package client

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/jorvik-market/jorvik/internal/base/flow"
	"github.com/jorvik-market/jorvik/internal/serving/balancer"
)

const (
	maxCoalescedCount = 256
	// A message costs both ends as much as 30 captures, so calls gather for 1 ms for every callsPerMillisecond open ones.
	callsPerMillisecond = 512
	maxGatherTime       = 2 * time.Millisecond
	// A message is answered with its slowest part. After coalescedTimeout each caller sends its own
	// request, so an unavailable shard delays the calls that avoid it by no more. A shorter time
	// would also end under overload, which the far costlier single calls then prolong.
	coalescedTimeout = time.Second
	// soloDuration follows that timeout, so that a slow cluster does not get every call twice. It also
	// follows a refusal of the shared call itself, as for a narrow role.
	soloDuration = 2 * time.Second
	// Above maxSoloCount open calls, single ones would take a core at both ends. Calls then wait for their
	// message however slow it is, and repeat in another.
	maxSoloCount = 16_384
)

var errTooManyCalls = status.Error(codes.ResourceExhausted, "the client has Config.MaxPendingOrders calls of this kind pending")

// coalescer lets concurrent calls of one kind share a message, which costs a gateway far less than
// one each. The shared send is never retried: each call that it does not settle repeats by itself.
type coalescer[Request, Response any] struct {
	client *Client
	// writeMethod is the method of sendAlone, or empty for a read.
	writeMethod string
	// sendAlone has the retries of any other call.
	sendAlone func(context.Context, Request) (Response, error)
	// sendTogether returns one answer per request.
	sendTogether func(context.Context, []Request) ([]answer[Response], error)

	callCount atomic.Int64
	latency   flow.CallLatency
	soloUntil atomic.Pointer[time.Time]
	mutex     sync.Mutex
	open      *sharedSend[Request, Response]
}

type answer[Response any] struct {
	response Response
	err      error
}

type sharedSend[Request, Response any] struct {
	requests []Request
	// callbacks belong to the asynchronous calls among requests.
	callbacks []callback[Response]
	// deadline is that of the first call, and serves for all.
	deadline time.Time
	// answers or err is set once done is closed.
	answers []answer[Response]
	err     error
	done    chan struct{}
}

type callback[Response any] struct {
	index int
	done  func(Response, error)
}

// getAnswer also reports whether the call is over. An error of the whole message never describes one of its calls.
func (s *sharedSend[Request, Response]) getAnswer(index int) (result answer[Response], isSettled bool) {
	if s.err != nil {
		return answer[Response]{err: s.err}, false
	}
	result = s.answers[index]
	return result, result.err == nil || isFinalAnswer(status.Code(result.err))
}

// awaitAnswer is getAnswer once the message has ended, or returns the error of ctx.
func (s *sharedSend[Request, Response]) awaitAnswer(ctx context.Context, index int) (result answer[Response], isSettled bool) {
	select {
	case <-s.done:
		return s.getAnswer(index)
	case <-ctx.Done():
		return answer[Response]{err: status.FromContextError(ctx.Err()).Err()}, false
	}
}

func (c *coalescer[Request, Response]) initialize(client *Client, writeMethod string, sendAlone func(context.Context, Request) (Response, error),
	sendTogether func(context.Context, []Request) ([]answer[Response], error),
) {
	c.client, c.writeMethod, c.sendAlone, c.sendTogether = client, writeMethod, sendAlone, sendTogether
}

func (c *coalescer[Request, Response]) call(ctx context.Context, request Request) (Response, error) {
	delay := c.getGatherTime(c.callCount.Add(1))
	defer c.callCount.Add(-1)
	if delay == 0 || ctx.Err() != nil {
		return c.sendAlone(ctx, request)
	}
	shared, index := c.join(request, delay, nil)
	first, isSettled := shared.awaitAnswer(ctx, index)
	if isSettled {
		return first.response, first.err
	}
	return c.repeatCall(ctx, shared.deadline, request, first.err)
}

// start is call without a goroutine that waits for the shared message. It never runs done itself.
func (c *coalescer[Request, Response]) start(request Request, done func(Response, error)) {
	callCount := c.callCount.Add(1)
	if delay := c.getGatherTime(callCount); delay > 0 && callCount <= int64(c.client.config.MaxPendingOrders) {
		c.join(request, delay, done)
		return
	}
	go func() {
		result := answer[Response]{err: errTooManyCalls}
		if callCount <= int64(c.client.config.MaxPendingOrders) {
			result.response, result.err = c.sendAlone(context.Background(), request)
		}
		c.callCount.Add(-1)
		done(result.response, result.err)
	}()
}

// getGatherTime returns 0 if a call that makes callCount open ones is to be sent alone.
func (c *coalescer[Request, Response]) getGatherTime(callCount int64) time.Duration {
	soloUntil := c.soloUntil.Load()
	if c.client.config.DisableRetries || soloUntil != nil && callCount <= maxSoloCount && time.Now().Before(*soloUntil) {
		return 0
	}
	minTime := flow.GetClientGatherTime(callCount)
	if minTime == 0 {
		return 0
	}
	return max(minTime, min(time.Duration(callCount/callsPerMillisecond)*time.Millisecond, maxGatherTime), c.latency.GetGatherTime())
}

// repeatCall completes a call whose shared message gave it lastError.
func (c *coalescer[Request, Response]) repeatCall(ctx context.Context, deadline time.Time, request Request, lastError error) (Response, error) {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	var result answer[Response]
	isAmbiguous := false
	for failureCount := 1; ; failureCount++ {
		code := status.Code(lastError)
		isAmbiguous = isAmbiguous || mayTakeEffect(code)
		isShared := c.callCount.Load() > maxSoloCount && c.client.canRetry(code, 1) && !errors.Is(lastError, errUncached)
		if isShared || code == codes.ResourceExhausted {
			sleep(ctx, getBackoff(code, failureCount))
		}
		if !isShared || ctx.Err() != nil || c.client.lifetime.Err() != nil {
			result.response, result.err = c.sendAlone(ctx, request)
			break
		}
		shared, index := c.join(request, flow.GetClientGatherTime(maxSoloCount), nil)
		var isSettled bool
		if result, isSettled = shared.awaitAnswer(ctx, index); isSettled {
			break
		}
		lastError = result.err
	}
	if c.writeMethod != "" && isAmbiguous {
		result.err = wrapUnlessSettled(c.writeMethod, result.err)
	}
	return result.response, result.err
}

// join adds request to the open message. done is nil unless the call is asynchronous.
func (c *coalescer[Request, Response]) join(request Request, delay time.Duration, done func(Response, error)) (*sharedSend[Request, Response], int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.open == nil || len(c.open.requests) == maxCoalescedCount {
		created := &sharedSend[Request, Response]{done: make(chan struct{}), deadline: time.Now().Add(c.client.config.Timeout)}
		c.open = created
		time.AfterFunc(delay, func() {
			c.send(created)
			c.runCallbacks(created)
		})
	}
	index := len(c.open.requests)
	if c.open.requests = append(c.open.requests, request); done != nil {
		c.open.callbacks = append(c.open.callbacks, callback[Response]{index, done})
	}
	return c.open, index
}

func (c *coalescer[Request, Response]) send(shared *sharedSend[Request, Response]) {
	defer close(shared.done)
	c.mutex.Lock()
	if c.open == shared {
		c.open = nil
	}
	c.mutex.Unlock()
	ctx, cancel := context.WithDeadline(c.client.lifetime, shared.deadline)
	defer cancel()
	timer := time.AfterFunc(coalescedTimeout, func() {
		if c.callCount.Load() <= maxSoloCount {
			c.beginSoloPeriod()
			cancel()
		}
	})
	defer timer.Stop()
	sentAt := time.Now()
	shared.answers, shared.err = c.sendTogether(ctx, shared.requests)
	c.latency.Record(time.Since(sentAt))
	switch code := status.Code(shared.err); {
	case code == codes.Unimplemented || code == codes.PermissionDenied:
		c.beginSoloPeriod()
	case code == codes.OK && len(shared.answers) != len(shared.requests):
		shared.err = newResultCountError(len(shared.answers), len(shared.requests))
	}
}

func (c *coalescer[Request, Response]) beginSoloPeriod() {
	c.soloUntil.Store(new(time.Now().Add(soloDuration)))
}

func (c *coalescer[Request, Response]) runCallbacks(shared *sharedSend[Request, Response]) {
	for _, each := range shared.callbacks {
		first, isSettled := shared.getAnswer(each.index)
		if isSettled {
			c.callCount.Add(-1)
			each.done(first.response, first.err)
			continue
		}
		go func() {
			response, err := c.repeatCall(context.Background(), shared.deadline, shared.requests[each.index], first.err)
			c.callCount.Add(-1)
			each.done(response, err)
		}()
	}
}

// sendOnce sends a unary call without retries.
func (c *Client) sendOnce(ctx context.Context, method string, request proto.Message, response resettable) error {
	gateway := c.selectGateway(time.Now(), balancer.KindCall, nil)
	return gateway.sendCall(ctx, &unaryCall{method: method, request: request, response: response})
}
