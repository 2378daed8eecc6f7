package gateway

import (
	"cmp"
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/network/security"
	"github.com/jorvik-market/jorvik/internal/serving/gateway/admission"
	"github.com/jorvik-market/jorvik/internal/serving/gateway/budget"
	"github.com/jorvik-market/jorvik/internal/serving/gateway/traffic"
)

const overloadedWatchDelay = 200 * time.Millisecond

func (s orderServer) WatchOrders(request *jorvikv1.WatchOrdersRequest, stream jorvikv1.OrderService_WatchOrdersServer) error {
	return s.watchOrders(stream.Context(), request, stream.Send)
}

func (g *Gateway) watchOrders(ctx context.Context, request *jorvikv1.WatchOrdersRequest, send func(*jorvikv1.WatchOrdersResponse) error) error {
	if err := g.policy.AdmitStream(ctx, security.RoleRead); err != nil {
		return err
	}
	defer g.budget.StreamCount.Add(-1)
	g.confirmWatch(ctx)
	if err := g.phase.checkCursor(ctx, request.AfterTs, request.ClusterId); err != nil {
		return err
	}
	watch, err := g.orders.WatchOrders(request)
	if err != nil {
		return err
	}
	defer watch.Close()
	progress := traffic.OpenFeed(request.AfterTs)
	defer progress.Close()
	memory := budget.GetCall(ctx)
	callCost, window := memory.FixedCost, &watchWindow{gateway: g, watch: watch}
	defer window.releaseSlot()
	readNext := func(_ *watchWindow, done func(*jorvikv1.WatchOrdersResponse, error)) {
		watch.ReadNext(done)
	}
	for cursor := request.AfterTs; ; {
		window.cursor = cursor
		// runMethod reserves the window before ReadNext fills it.
		memory.FixedCost = callCost + window.resize()
		response, err := runMethod(ctx, g, readNext, window)
		if err != nil {
			return err
		}
		// On a cluster that was empty, a restore may have overlapped the read.
		ownID := g.policy.ClusterID
		if err := cmp.Or(g.phase.checkCursor(ctx, cursor, ownID), g.phase.checkCursor(ctx, response.ResolvedTs, ownID)); err != nil {
			return err
		}
		response.ResolvedTs = g.phase.roundEmptyCursor(response.ResolvedTs, cursor)
		watch.LowerCursor(response.ResolvedTs)
		memory.RetainedCost = window.finishRead()
		cursor = response.ResolvedTs // The response is garbage once send has encoded it.
		if err := send(response); err != nil {
			return err
		}
		progress.RecordCursor(cursor)
		// A revoked token ends its stream.
		if err := cmp.Or(g.pauseWatch(ctx, watch.GetDelay()), g.policy.AuthorizeContext(ctx, security.RoleRead)); err != nil {
			return err
		}
	}
}

// confirmWatch sends the header of a gRPC stream that a ready gateway has admitted. If a shard then fails the
// stream before its first response, the header tells the client that the gateway works, so it keeps trying.
func (g *Gateway) confirmWatch(ctx context.Context) {
	if g.CheckReady() == nil {
		_ = grpc.SendHeader(ctx, nil) // It fails over HTTP, and for a client that has gone.
	}
}

// pauseWatch waits for delay without the memory of a read, and returns the error that ends the stream, if any.
func (g *Gateway) pauseWatch(ctx context.Context, delay time.Duration) error {
	if delay > 0 {
		budget.GetCall(ctx).ReleaseRead()
		select {
		case <-time.After(delay):
		case <-ctx.Done():
		case <-g.policy.Draining.Done():
		}
	}
	if g.policy.Draining.Err() != nil {
		return admission.ErrDraining
	}
	return status.FromContextError(ctx.Err()).Err()
}
