package client

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/serving/balancer"
)

// retryingConnection gives the generated stubs retries and failover.
type retryingConnection struct{ client *Client }

// writeCall marks a call whose failure may leave its effect unknown.
type writeCall struct {
	grpc.EmptyCallOption
	// isAmbiguous, unless nil, is set if a send without an answer may take effect, even if a later one succeeded.
	isAmbiguous *bool
}

func (r retryingConnection) Invoke(ctx context.Context, method string, request, response any, options ...grpc.CallOption) error {
	call := unaryCall{method: method, request: request.(proto.Message), response: response.(resettable)}
	err := r.client.runCall(ctx, &call)
	for _, option := range options {
		if write, isWrite := option.(writeCall); isWrite && call.isAmbiguous {
			if write.isAmbiguous != nil {
				*write.isAmbiguous = true
			}
			if err == nil {
				return checkResponseIsFinal(response)
			}
			return wrapUnlessSettled(method, err)
		}
	}
	return err
}

func (retryingConnection) NewStream(context.Context, *grpc.StreamDesc, string, ...grpc.CallOption) (grpc.ClientStream, error) {
	return nil, errors.ErrUnsupported
}

// A request of minLargeRequestBytes leaves only one silent gateway. On a slow link it delays the health checks itself,
// which the client cannot observe, and would never arrive. Keepalive still ends a dead connection.
const minLargeRequestBytes = 16 << 10

type unaryCall struct {
	method      string
	request     proto.Message
	response    resettable
	sendCount   int
	isAmbiguous bool // A send was neither refused nor answered, and so may take effect.
	requestSize int
	// hasLeftGateway is set once the call has been cancelled on a gateway that seemed silent.
	hasLeftGateway bool
}

func (c *Client) runCall(ctx context.Context, call *unaryCall) error {
	if request, hasSize := call.request.(interface{ SizeVT() int }); hasSize {
		call.requestSize = request.SizeVT()
	}
	if call.requestSize > jorvikv1.MaxMessageSize { // A gateway's refusal would look like overload, and be retried.
		return status.Errorf(codes.ResourceExhausted, "the request has %d bytes; the maximum is %d", call.requestSize, jorvikv1.MaxMessageSize)
	}
	ctx, cancel := context.WithTimeout(ctx, c.config.Timeout)
	defer cancel()
	defer context.AfterFunc(c.lifetime, cancel)()
	var gateway *gateway
	var lastError error
	for failureCount := 1; ; failureCount++ {
		gateway = c.selectGateway(time.Now(), balancer.KindCall, gateway)
		err := gateway.sendCall(ctx, call)
		if err == nil {
			return nil
		}
		if ctx.Err() == nil && c.lifetime.Err() == nil {
			if !c.canRetry(status.Code(err), call.sendCount) {
				return err
			}
			// gRPC refuses a send after the deadline even if the timer of ctx has not fired yet.
			if deadline, _ := ctx.Deadline(); time.Now().Before(deadline) {
				lastError = err
			}
		}
		isActive := sleep(ctx, getBackoff(status.Code(err), failureCount))
		if c.lifetime.Err() != nil {
			return ErrClosed
		}
		if !isActive {
			return wrapInterruption(ctx.Err(), lastError)
		}
	}
}

func (g *gateway) sendCall(ctx context.Context, call *unaryCall) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	session := g.getSession()
	if call.hasLeftGateway && call.requestSize >= minLargeRequestBytes {
		session = g.lifetime
	}
	defer context.AfterFunc(session, cancel)()
	g.meter.RequestCount.Add(1)
	defer g.meter.RequestCount.Add(-1)

	call.response.Reset() // The codec merges into it.
	var remote peer.Peer
	sentAt := time.Now()
	err := g.connection.Invoke(ctx, call.method, call.request, call.response, grpc.Peer(&remote))
	if err == nil {
		g.hasResponded.Store(true)
		g.meter.RecordCall(time.Since(sentAt), g.client.gateways.GetLateLimit())
		return nil
	}
	err, call.hasLeftGateway = g.convertError(err), call.hasLeftGateway || session.Err() != nil
	// gRPC sets the peer only if it opened a stream for the request.
	if remote.Addr != nil {
		call.sendCount++
		call.isAmbiguous = call.isAmbiguous || mayTakeEffect(status.Code(err))
	} else if status.Code(err) == codes.Unavailable {
		g.isAvailable.Store(false)
	}
	return err
}

// resettable is a response that jorvikv1.Codec can decode.
type resettable interface{ Reset() }
