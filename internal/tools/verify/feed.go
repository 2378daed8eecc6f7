package verify

import (
	"cmp"
	"context"
	"slices"
	"sort"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/tools/gatewaypool"
)

// streamInterval is how long the recording's consumer stays on one gateway, and waits after a failure.
const streamInterval = 250 * time.Millisecond

// followChanges resumes the feed on one gateway after another, until ctx ends.
func (r *Recording) followChanges(ctx context.Context) {
	for gateway := 0; ctx.Err() == nil; gateway++ {
		if r.watchOnce(ctx, gateway%len(r.config.Connection.Addresses), streamInterval).Code != codes.OK {
			gatewaypool.Sleep(ctx, streamInterval)
		}
	}
}

// watchOnce reads a stream until minDuration has passed and the cursor has advanced. It records one
// call, with the recording's orders and the last resolved_ts, also if the stream fails after a response.
func (r *Recording) watchOnce(ctx context.Context, gateway int, minDuration time.Duration) *Call {
	ctx, cancel := context.WithTimeout(ctx, sessionCallTimeout)
	defer cancel()
	request, all := &jorvikv1.WatchOrdersRequest{AfterTs: max(r.catalogTS, r.cursor.Load())}, &jorvikv1.WatchOrdersResponse{}
	call := r.newCall(gateway, request)
	stream, err := r.gateways.Get(gateway).WatchOrders(ctx, request)
	for err == nil && (all.ResolvedTs <= request.AfterTs || time.Since(r.epoch)-call.Start < minDuration) {
		var response *jorvikv1.WatchOrdersResponse
		if response, err = stream.Recv(); err == nil {
			isForeign := func(order *jorvikv1.Order) bool { return !strings.HasPrefix(order.OrderId, r.prefix) }
			all.Orders, all.ResolvedTs = append(all.Orders, slices.DeleteFunc(response.Orders, isForeign)...), response.ResolvedTs
		}
	}
	if all.ResolvedTs > request.AfterTs {
		r.cursor.Store(all.ResolvedTs)
		r.allowsHoldTimeouts.Store(true)
		err = nil
	}
	return r.finishCall(call, all, err)
}

// isBeforeUpgrade reports a refusal of WatchOrders, or of a hold timeout, by a cluster that has a gateway of version 1.
func (c *Call) isBeforeUpgrade() bool {
	_, isWatch := c.Request.(*jorvikv1.WatchOrdersRequest)
	return (isWatch || c.hasHoldTimeout()) && (c.Code == codes.Unimplemented || c.Code == codes.FailedPrecondition)
}

type orderChange struct {
	ts      uint64
	orderID string
}

func listOrderChanges(orders []*orderCalls) (changes []orderChange) {
	for _, order := range orders {
		record := order.record
		for _, ts := range []uint64{record.GetCommitTs(), record.GetReleaseCommitTs(), record.GetExtensionCommitTs(), record.GetChangeTS()} {
			changes = append(changes, orderChange{ts, order.id})
		}
	}
	slices.SortFunc(changes, func(a, b orderChange) int { return cmp.Compare(a.ts, b.ts) })
	return changes
}

// checkFeed checks that each stream has every change up to its resolved_ts, in states that
// the orders had and that never go backward.
func checkFeed(a *analysis, result *Result) {
	changes := listOrderChanges(a.orders)
	countUpTo := func(ts uint64) int {
		return sort.Search(len(changes), func(index int) bool { return changes[index].ts > ts })
	}
	for _, call := range a.calls {
		response, isWatch := call.Response.(*jorvikv1.WatchOrdersResponse)
		if !isWatch {
			continue
		}
		afterTS, sentTS := call.Request.(*jorvikv1.WatchOrdersRequest).AfterTs, map[string]uint64{}
		for _, record := range response.Orders {
			ts := record.GetChangeTS()
			result.expect(ts > afterTS && ts >= sentTS[record.OrderId] && proto.Equal(record, a.getRecord(record.OrderId, ts)),
				"{%v} is not a state of the order, or is too old, in %v", record, call)
			sentTS[record.OrderId] = ts
		}
		for _, change := range changes[countUpTo(afterTS):countUpTo(max(afterTS, response.ResolvedTs))] {
			result.expect(sentTS[change.orderID] >= change.ts, "the change of %s at %d is missing from %v", change.orderID, change.ts, call)
		}
	}
	result.IsUnsupported = result.CheckedCount == 0 && slices.ContainsFunc(a.calls, (*Call).isBeforeUpgrade)
}
