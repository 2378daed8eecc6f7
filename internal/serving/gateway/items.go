package gateway

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/network/security"
	"github.com/jorvik-market/jorvik/internal/serving/gateway/httpapi"
)

// itemHeartbeatInterval is far below the 25 s of silence after which the Go client replaces a stream.
const itemHeartbeatInterval = 5 * time.Second

func (s catalogServer) GetItem(ctx context.Context, request *jorvikv1.GetItemRequest) (*jorvikv1.Item, error) {
	if !s.canUseItemCache(request.MaxStalenessMs) {
		return invokeRead(ctx, s.Gateway, security.RoleStock, s.orders.GetItem, request)
	}
	var lifetime time.Duration
	item, err := invokeRead(ctx, s.Gateway, security.RoleStock, func(request *jorvikv1.GetItemRequest, done func(*jorvikv1.Item, error)) {
		s.orders.GetRecentItem(request, func(item *jorvikv1.Item, remaining time.Duration, err error) {
			lifetime = remaining
			done(item, err)
		})
	}, request)
	if _, isHTTP := runtime.HTTPPathPattern(ctx); isHTTP && err == nil {
		err = grpc.SetHeader(ctx, metadata.Pairs(httpapi.CacheControlKey, fmt.Sprintf("max-age=%d", lifetime/time.Second)))
	}
	return item, err
}

func (s catalogServer) BatchGetItems(ctx context.Context, request *jorvikv1.BatchGetItemsRequest) (*jorvikv1.BatchGetItemsResponse, error) {
	if !s.canUseItemCache(request.MaxStalenessMs) {
		return invokeRead(ctx, s.Gateway, security.RoleStock, s.orders.BatchGetItems, request)
	}
	return invokeRead(ctx, s.Gateway, security.RoleStock, s.orders.BatchGetRecentItems, request)
}

// canUseItemCache is false before the cluster is open, when a cached read could have overlapped a restore.
func (g *Gateway) canUseItemCache(maxStalenessMs uint32) bool {
	return maxStalenessMs != 0 && g.phase.openState.Load() != nil
}

func (s catalogServer) WatchItems(request *jorvikv1.WatchItemsRequest, stream jorvikv1.CatalogService_WatchItemsServer) error {
	return s.watchItems(stream.Context(), request, stream.Send)
}

func (g *Gateway) watchItems(ctx context.Context, request *jorvikv1.WatchItemsRequest, send func(*jorvikv1.WatchItemsResponse) error) error {
	if err := g.policy.AdmitStream(ctx, security.RoleStock); err != nil {
		return err
	}
	defer g.budget.StreamCount.Add(-1)
	g.confirmWatch(ctx)
	isEqual := func(a, b *jorvikv1.Item) bool { return proto.Equal(a, b) }
	needsHeartbeats := slices.Contains(metadata.ValueFromIncomingContext(ctx, jorvikv1.HeartbeatHeader), "1")
	var sendTime time.Time
	for sent := (*jorvikv1.WatchItemsResponse)(nil); ; {
		// Each read authorizes again, so a revoked token ends its stream.
		response, err := invokeRead(ctx, g, security.RoleStock, g.orders.PollItems, request)
		switch {
		case err == nil && (sent == nil || !slices.EqualFunc(sent.Items, response.Items, isEqual)):
			sent, sendTime, err = response, time.Now(), send(response)
		case err == nil && needsHeartbeats && time.Since(sendTime) >= itemHeartbeatInterval:
			sendTime, err = time.Now(), send(new(jorvikv1.WatchItemsResponse))
		case sent != nil && status.Code(err) == codes.ResourceExhausted:
			// Callers that reconnect would add to the overload.
			err = g.pauseWatch(ctx, overloadedWatchDelay)
		}
		if err := cmp.Or(err, g.pauseWatch(ctx, 0)); err != nil {
			return err
		}
	}
}
