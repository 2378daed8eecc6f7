package client

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/jorvik-market/jorvik/internal/base/flow"
)

const (
	maxCoalescedCount = 256
	// A message is answered with its slowest part. After coalescedTimeout each caller sends its own
	// request, so an unavailable shard delays the calls that avoid it by no more. A shorter time
	// would also end under overload, which the far costlier single calls then prolong.
	coalescedTimeout = time.Second
	// soloDuration follows that timeout, so that a slow cluster does not get every call twice. It also
	// follows a refusal of the shared call itself, as for a narrow role.
	soloDuration = 2 * time.Second
)

// coalescer lets concurrent calls of one kind share a message, which costs a gateway far less than
// one each. The shared send is never retried: a call that it does not settle is sent alone.
type coalescer[Request, Response any] struct {
	client *Client
	// writeMethod is the method of sendAlone, or empty for a read.
	writeMethod string
	// sendAlone has the retries of any other call.
	sendAlone func(context.Context, Request) (Response, error)
	// sendTogether returns one answer per request.
	sendTogether func(context.Context, []Request) ([]answer[Response], error)

	callCount atomic.Int64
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
	// answers or err is set once done is closed.
	answers []answer[Response]
	err     error
	done    chan struct{}
}

func (c *coalescer[Request, Response]) initialize(client *Client, writeMethod string, sendAlone func(context.Context, Request) (Response, error),
	sendTogether func(context.Context, []Request) ([]answer[Response], error),
) {
	c.client, c.writeMethod, c.sendAlone, c.sendTogether = client, writeMethod, sendAlone, sendTogether
}

func (c *coalescer[Request, Response]) call(ctx context.Context, request Request) (Response, error) {
	delay := flow.GetClientGatherTime(c.callCount.Add(1))
	defer c.callCount.Add(-1)
	if soloUntil := c.soloUntil.Load(); delay == 0 || c.client.config.DisableRetries || ctx.Err() != nil || soloUntil != nil && time.Now().Before(*soloUntil) {
		return c.sendAlone(ctx, request)
	}
	ctx, cancel := context.WithTimeout(ctx, c.client.config.Timeout)
	defer cancel()
	shared, index := c.join(request, delay)
	var first answer[Response]
	select {
	case <-shared.done:
		if first.err = shared.err; first.err == nil {
			if first = shared.answers[index]; first.err == nil || isFinalAnswer(status.Code(first.err)) {
				return first.response, first.err
			}
		}
	case <-ctx.Done():
		first.err = status.FromContextError(ctx.Err()).Err()
	}
	code := status.Code(first.err)
	if code == codes.ResourceExhausted {
		sleep(ctx, getBackoff(code, 1))
	}
	response, err := c.sendAlone(ctx, request)
	if c.writeMethod != "" && mayTakeEffect(code) {
		err = wrapUnlessSettled(c.writeMethod, err)
	}
	return response, err
}

func (c *coalescer[Request, Response]) join(request Request, delay time.Duration) (shared *sharedSend[Request, Response], index int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.open == nil || len(c.open.requests) == maxCoalescedCount {
		created := &sharedSend[Request, Response]{done: make(chan struct{})}
		c.open = created
		time.AfterFunc(delay, func() { c.send(created) })
	}
	c.open.requests = append(c.open.requests, request)
	return c.open, len(c.open.requests) - 1
}

func (c *coalescer[Request, Response]) send(shared *sharedSend[Request, Response]) {
	defer close(shared.done)
	c.mutex.Lock()
	if c.open == shared {
		c.open = nil
	}
	c.mutex.Unlock()
	ctx, cancel := context.WithTimeout(c.client.lifetime, coalescedTimeout)
	defer cancel()
	shared.answers, shared.err = c.sendTogether(ctx, shared.requests)
	switch code := status.Code(shared.err); {
	case code == codes.DeadlineExceeded || code == codes.Unimplemented || code == codes.PermissionDenied:
		c.soloUntil.Store(new(time.Now().Add(soloDuration)))
	case code == codes.OK && len(shared.answers) != len(shared.requests):
		shared.err = newResultCountError(len(shared.answers), len(shared.requests))
	}
}

// sendOnce sends a unary call without retries.
func (c *Client) sendOnce(ctx context.Context, method string, request, response proto.Message) error {
	return c.selectGateway(nil).sendCall(ctx, &unaryCall{method: method, request: request, response: response})
}
