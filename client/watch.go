package client

import (
	"cmp"
	"context"
	"errors"
	"io"
	"iter"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/serving/balancer"
)

// maxFeedSilence exceeds the 20 s within which a running gateway continues or ends a feed. Behind a load
// balancer, health checks may reach another gateway than the stream's.
const maxFeedSilence = 25 * time.Second

// WatchOrders yields the orders that change after request.AfterTs, until ctx ends. Every change up to a
// response's ResolvedTs has been yielded, so store it with the response's effects and resume from it. An
// order may come again, but never in an earlier state.
//
// It continues on another gateway after a failure, also within a long catch-up. Store ResumeToken beside the cursor
// to do that in a later call too. It waits while a shard is unavailable. It ends with an error once no ready gateway
// has accepted it for Config.Timeout, and with codes.OutOfRange if a restore has invalidated the cursor or replaced the cluster.
// A cursor without its cluster's tag, such as a commit timestamp, needs request.ClusterId.
func (c *Client) WatchOrders(ctx context.Context, request *jorvikv1.WatchOrdersRequest) iter.Seq2[*jorvikv1.WatchOrdersResponse, error] {
	return func(yield func(*jorvikv1.WatchOrdersResponse, error) bool) {
		resumed := proto.CloneOf(request)
		resumed.ClusterId = getCursorClusterID(request.ClusterId)
		open := func(ctx context.Context, g *gateway) (grpc.ClientStream, func() (*jorvikv1.WatchOrdersResponse, error), error) {
			ctx, cancel := context.WithCancel(ctx)
			stream, err := jorvikv1.NewOrderServiceClient(g.connection).WatchOrders(ctx, resumed)
			return stream, func() (*jorvikv1.WatchOrdersResponse, error) { return receiveInTime(stream, cancel) }, err
		}
		if err := runWatch(ctx, c, open, func(response *jorvikv1.WatchOrdersResponse) bool {
			resumed.AfterTs, resumed.ResumeToken = response.ResolvedTs, response.ResumeToken
			resumed.ClusterId = c.pin.GetID()
			return yield(response, nil)
		}); err != nil {
			yield(nil, c.convertCursorError(err))
		}
	}
}

// WatchItems yields those of the items that exist, at once and after each change, until ctx ends. It
// fails like WatchOrders, and repeats the items when it continues on another gateway.
func (c *Client) WatchItems(ctx context.Context, itemIDs []string) iter.Seq2[*jorvikv1.WatchItemsResponse, error] {
	return func(yield func(*jorvikv1.WatchItemsResponse, error) bool) {
		open := func(ctx context.Context, g *gateway) (grpc.ClientStream, func() (*jorvikv1.WatchItemsResponse, error), error) {
			ctx, cancel := context.WithCancel(metadata.AppendToOutgoingContext(ctx, jorvikv1.HeartbeatHeader, "1"))
			stream, err := jorvikv1.NewCatalogServiceClient(g.connection).WatchItems(ctx, &jorvikv1.WatchItemsRequest{ItemIds: itemIDs})
			return stream, func() (*jorvikv1.WatchItemsResponse, error) {
				for {
					if response, err := receiveInTime(stream, cancel); err != nil || !response.IsHeartbeat() {
						return response, err
					}
				}
			}, err
		}
		if err := runWatch(ctx, c, open, func(response *jorvikv1.WatchItemsResponse) bool { return yield(response, nil) }); err != nil {
			yield(nil, err)
		}
	}
}

// receiveInTime returns the next response of stream. It calls cancel, which ends the stream, after maxFeedSilence.
func receiveInTime[Response any](stream grpc.ServerStreamingClient[Response], cancel context.CancelFunc) (*Response, error) {
	defer time.AfterFunc(maxFeedSilence, cancel).Stop()
	return stream.Recv()
}

// watchOpener starts a stream of responses on one gateway.
type watchOpener[Response any] func(context.Context, *gateway) (stream grpc.ClientStream, receive func() (*Response, error), err error)

// runWatch opens a new stream after each failure. It returns nil once consume has returned false.
func runWatch[Response any](ctx context.Context, c *Client, open watchOpener[Response], consume func(*Response) bool) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(c.lifetime, func() { cancel(nil) })()
	go c.cancelAfterOutage(ctx, cancel)
	var gateway *gateway
	var deadline time.Time
	for failureCount := 0; ; {
		gateway = c.selectGateway(time.Now(), balancer.KindStream, gateway)
		isAccepted, err := receiveResponses(ctx, gateway, open, func(response *Response) bool {
			failureCount = 0
			return consume(response)
		})
		if failureCount == 0 || isAccepted {
			deadline = time.Now().Add(c.config.Timeout)
		}
		if err == nil || ctx.Err() == nil && c.lifetime.Err() == nil && (!c.canRetry(status.Code(err), 1) || time.Now().After(deadline)) {
			return err
		}
		failureCount++
		isActive := sleep(ctx, getBackoff(status.Code(err), failureCount))
		if c.lifetime.Err() != nil {
			return ErrClosed
		}
		if errors.Is(context.Cause(ctx), errNoGatewayResponds) {
			return errNoGatewayResponds
		}
		if !isActive {
			return ctx.Err()
		}
	}
}

var errNoGatewayResponds = status.Error(codes.Unavailable, "no gateway has responded within Config.Timeout")

// cancelAfterOutage ends a watch whose stream stays open, or does not open, on a gateway that has stopped responding.
func (c *Client) cancelAfterOutage(ctx context.Context, cancel context.CancelCauseFunc) {
	for delay := c.config.Timeout; sleep(ctx, delay); {
		outage := c.config.Timeout
		for _, gateway := range c.listGateways() {
			outage = min(outage, time.Since(*cmp.Or(gateway.silentSince.Load(), new(time.Now()))))
		}
		// A health check in progress may yet show that an outage has begun.
		if delay = min(c.config.Timeout-outage, c.config.FailoverTimeout); delay == 0 {
			cancel(errNoGatewayResponds)
		}
	}
}

// receiveResponses returns the error that ends one stream. isAccepted means that its gateway has sent a header.
func receiveResponses[Response any](ctx context.Context, g *gateway, open watchOpener[Response], consume func(*Response) bool) (isAccepted bool, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(g.getSession(), cancel)()
	g.watchCount.Add(1)
	defer g.watchCount.Add(-1)
	stream, receive, err := open(ctx, g)
	if err != nil {
		return false, g.convertError(err)
	}
	for err == nil {
		var response *Response
		startTime := time.Now()
		if response, err = receive(); err != nil {
			break
		}
		// gRPC buffers responses, so only one that had to be awaited shows that the gateway still runs.
		if time.Since(startTime) > g.client.config.FailoverTimeout/32 {
			g.hasResponded.Store(true)
		}
		if !consume(response) {
			return true, nil
		}
		err = status.FromContextError(cmp.Or(ctx.Err(), g.client.lifetime.Err())).Err()
	}
	header, _ := stream.Header() // It does not wait, because the stream has ended or has had a response.
	if errors.Is(err, io.EOF) {
		return header != nil, status.Errorf(codes.Unavailable, "the gateway at %s ended the stream", g.address)
	}
	return header != nil, g.convertError(err)
}
