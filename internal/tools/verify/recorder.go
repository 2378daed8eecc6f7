package verify

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/tools/gatewaypool"
)

// recorder makes calls and records them. It is safe for concurrent use.
type recorder struct {
	gateways *gatewaypool.Pool
	epoch    time.Time
	catalog  Catalog
	// allowsVersion1 means that the cluster still accepted gateways of version 1 at the start.
	allowsVersion1 bool

	mutex sync.Mutex
	calls []*Call
}

func (r *recorder) newCall(gateway int, request proto.Message) *Call {
	return &Call{Request: request, Gateway: gateway, Start: time.Since(r.epoch)}
}

func (r *recorder) finishCall(call *Call, response proto.Message, err error) *Call {
	call.End = time.Since(r.epoch)
	if err == nil {
		call.Response = response
		if r.allowsVersion1 {
			completeDates(response)
		}
	} else {
		failure := status.Convert(err)
		call.Code, call.Message = failure.Code(), failure.Message()
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.calls = append(r.calls, call)
	return call
}

// readGatewayVersion returns the version below which the cluster refuses gateways.
func (r *recorder) readGatewayVersion(ctx context.Context) (version keyspace.ClusterVersion, err error) {
	err = r.gateways.Retry(ctx, func(ctx context.Context, gateway *gatewaypool.Gateway) error {
		cluster, err := gateway.GetAdminService().GetStatus(ctx, &jorvikv1.GetStatusRequest{})
		version = keyspace.ClusterVersion(cluster.GetGatewayVersion())
		return err
	})
	return version, err
}

// completeDates adds the placed_at that a gateway of version 1 omits, so that all answers compare equal.
func completeDates(response proto.Message) {
	var records []*jorvikv1.Order
	switch response := response.(type) {
	case *jorvikv1.Order:
		records = append(records, response)
	case interface{ GetOrder() *jorvikv1.Order }:
		records = append(records, response.GetOrder())
	case interface{ GetOrders() []*jorvikv1.Order }:
		records = response.GetOrders()
	}
	for _, record := range records {
		if record != nil && record.PlacedAt == nil {
			record.PlacedAt = timestamppb.New(keyspace.Timestamp(record.CommitTs).Time())
		}
	}
}

// listCalls returns the finished calls in order of End.
func (r *recorder) listCalls() []*Call {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.SortedStableFunc(slices.Values(r.calls), func(a, b *Call) int { return cmp.Compare(a.End, b.End) })
}

// invoke sends request once, through the gateway at the given index.
func (r *recorder) invoke(ctx context.Context, gateway int, request proto.Message) *Call {
	call := r.newCall(gateway, request)
	response, err := invokeMethod(ctx, r.gateways.Get(gateway), request)
	if listing, ok := response.(*jorvikv1.ListItemsResponse); ok && err == nil {
		listing.Items = r.catalog.selectItems(listing.Items)
	}
	return r.finishCall(call, response, err)
}

// invokeUntilAnswered repeats request through all gateways until it gets a definite reply.
func (r *recorder) invokeUntilAnswered(ctx context.Context, request proto.Message) (call *Call, err error) {
	timeout := time.Second // Short at first, to leave a paused gateway quickly.
	err = r.gateways.Retry(ctx, func(ctx context.Context, gateway *gatewaypool.Gateway) error {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		call = r.invoke(ctx, gateway.Index, request)
		timeout = min(2*timeout, gatewaypool.CallTimeout)
		if gatewaypool.IsTransient(call.Code) {
			return status.Error(call.Code, call.Message)
		}
		return nil
	})
	if err != nil {
		err = fmt.Errorf("%s{%.200v} got no answer: %w", call.getMethod(), request, err)
	}
	return call, err
}

func invokeMethod(ctx context.Context, gateway *gatewaypool.Gateway, request proto.Message) (proto.Message, error) {
	switch request := request.(type) {
	case *jorvikv1.PlaceOrderRequest:
		return gateway.PlaceOrder(ctx, request)
	case *jorvikv1.ResolveOrderRequest:
		return gateway.ResolveOrder(ctx, request)
	case *jorvikv1.GetOutcomeRequest:
		return gateway.GetOutcome(ctx, request)
	case *jorvikv1.CaptureOrderRequest:
		return gateway.CaptureOrder(ctx, request)
	case *jorvikv1.CancelOrderRequest:
		return gateway.CancelOrder(ctx, request)
	case *jorvikv1.ReleaseOrderRequest:
		return gateway.ReleaseOrder(ctx, request)
	case *jorvikv1.ExtendHoldRequest:
		return gateway.ExtendHold(ctx, request)
	case *jorvikv1.GetSaleSummaryRequest:
		return gateway.GetSaleSummary(ctx, request)
	case *jorvikv1.ReadSnapshotRequest:
		return gateway.ReadSnapshot(ctx, request)
	case *jorvikv1.ListOrdersRequest:
		return listAllOrders(ctx, gateway, request)
	case *jorvikv1.ListItemsRequest:
		return listAllItems(ctx, gateway, request)
	case *jorvikv1.GetOrderRequest:
		return gateway.GetOrder(ctx, request)
	case *jorvikv1.GetItemRequest:
		return gateway.GetItem(ctx, request)
	case *jorvikv1.AdjustStockRequest:
		return gateway.AdjustStock(ctx, request)
	case *jorvikv1.AdjustBalanceRequest:
		return gateway.AdjustBalance(ctx, request)
	case *jorvikv1.SetAccountsBlockedRequest:
		return gateway.SetAccountsBlocked(ctx, request)
	case *jorvikv1.RevokeCouponsRequest:
		return gateway.RevokeCoupons(ctx, request)
	case *jorvikv1.ListLedgerEntriesRequest:
		return listAllEntries(ctx, gateway, request)
	case *jorvikv1.CreateItemsRequest:
		return gateway.CreateItems(ctx, request)
	case *jorvikv1.CreateAccountsRequest:
		return gateway.CreateAccounts(ctx, request)
	case *jorvikv1.CreateCouponsRequest:
		return gateway.CreateCoupons(ctx, request)
	default:
		panic(fmt.Sprintf("no method takes %T", request))
	}
}

// placeOnStream sends orders on a new stream, and records each as a call.
func (r *recorder) placeOnStream(ctx context.Context, gateway int, orders []*jorvikv1.PlaceOrderRequest) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	pending := map[uint64]*Call{}
	for sequence, order := range orders {
		pending[uint64(sequence)] = r.newCall(gateway, order)
	}
	err := r.exchangeResults(ctx, gateway, orders, pending)
	if status.Code(err) == codeProtocolError {
		r.finishCall(r.newCall(gateway, orders[0]), nil, err)
	}
	for _, call := range pending {
		// Whatever closed the stream, the outcome of its unanswered orders is unknown.
		r.finishCall(call, nil, status.Errorf(codes.Unavailable, "the stream failed: %v", err))
	}
}

func (r *recorder) exchangeResults(ctx context.Context, gateway int, orders []*jorvikv1.PlaceOrderRequest, pending map[uint64]*Call) error {
	stream, err := r.gateways.Get(gateway).PlaceOrders(ctx)
	if err != nil {
		return err
	}
	// If a send fails, Recv returns the cause.
	for batch := range slices.Chunk(orders, (len(orders)+1)/2) {
		_ = stream.Send(&jorvikv1.PlaceOrdersRequest{Orders: batch})
	}
	_ = stream.CloseSend()
	for {
		response, err := stream.Recv()
		if errors.Is(err, io.EOF) && len(pending) > 0 {
			return status.Errorf(codeProtocolError, "the stream ended without an error, and %d orders have no result", len(pending))
		}
		if err != nil {
			return err
		}
		for _, result := range response.Results {
			call := pending[result.Sequence]
			if call == nil || orders[result.Sequence].OrderId != result.OrderId {
				return status.Errorf(codeProtocolError, "the result {%v} matches no unanswered order", result)
			}
			delete(pending, result.Sequence)
			r.finishCall(call, &jorvikv1.PlaceOrderResponse{Outcome: result.Outcome, State: result.State}, status.Error(codes.Code(result.ErrorCode), result.ErrorMessage))
		}
	}
}
