package gateway

import (
	"context"
	"math"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"google.golang.org/protobuf/proto"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/network/security"
	"github.com/jorvik-market/jorvik/internal/orders/order"
	"github.com/jorvik-market/jorvik/internal/serving/gateway/budget"
	"github.com/jorvik-market/jorvik/internal/serving/gateway/traffic"
)

// The Unsafe embeddings make a new RPC without a method here a compile error.
type (
	orderServer struct {
		jorvikv1.UnsafeOrderServiceServer
		*Gateway
	}
	catalogServer struct {
		jorvikv1.UnsafeCatalogServiceServer
		*Gateway
	}
	adminServer struct {
		jorvikv1.UnsafeAdminServiceServer
		*Gateway
	}
)

func (s orderServer) PlaceOrders(stream jorvikv1.OrderService_PlaceOrdersServer) error {
	return s.orderStreams.ServeStream(stream)
}

func (s orderServer) ResolveOrder(ctx context.Context, request *jorvikv1.ResolveOrderRequest) (*jorvikv1.ResolveOrderResponse, error) {
	return invokeWrite(ctx, s.Gateway, security.RoleOrder, s.orders.ResolveOrder, request)
}

func (s orderServer) CaptureOrder(ctx context.Context, request *jorvikv1.CaptureOrderRequest) (*jorvikv1.CaptureOrderResponse, error) {
	return invokeTransition(ctx, s.Gateway, traffic.Captures, s.orders.CaptureOrder, request)
}

func (s orderServer) CancelOrder(ctx context.Context, request *jorvikv1.CancelOrderRequest) (*jorvikv1.CancelOrderResponse, error) {
	return invokeTransition(ctx, s.Gateway, traffic.Cancellations, s.orders.CancelOrder, request)
}

// getBatches limits the replies of gRPC calls. HTTP clients accept any size.
func (s orderServer) getBatches(ctx context.Context) order.Batches {
	if _, isHTTP := runtime.HTTPPathPattern(ctx); isHTTP {
		return order.Batches{Writer: s.orders.Writer, MaxReplySize: math.MaxInt}
	}
	return order.Batches{Writer: s.orders.Writer, MaxReplySize: order.MaxGRPCReplySize}
}

// buildBatchResults returns the results of an HTTP call. Those of a gRPC call need no messages: it
// encodes them into the unknown fields of response, which the codec copies as they are.
func buildBatchResults(ctx context.Context, reply *order.BatchReply, response proto.Message) []*jorvikv1.BatchResult {
	if _, isHTTP := runtime.HTTPPathPattern(ctx); isHTTP {
		return reply.ListResults()
	}
	response.ProtoReflect().SetUnknown(reply.EncodeResults())
	return nil
}

func (s orderServer) BatchCaptureOrders(ctx context.Context, request *jorvikv1.BatchCaptureOrdersRequest) (*jorvikv1.BatchCaptureOrdersResponse, error) {
	reply, err := invokeTransitionBatch(ctx, s.Gateway, traffic.Captures, s.getBatches(ctx).CaptureOrders, request)
	if err != nil {
		return nil, err
	}
	response := new(jorvikv1.BatchCaptureOrdersResponse)
	response.Results = buildBatchResults(ctx, reply, response)
	return response, nil
}

func (s orderServer) BatchCancelOrders(ctx context.Context, request *jorvikv1.BatchCancelOrdersRequest) (*jorvikv1.BatchCancelOrdersResponse, error) {
	reply, err := invokeTransitionBatch(ctx, s.Gateway, traffic.Cancellations, s.getBatches(ctx).CancelOrders, request)
	if err != nil {
		return nil, err
	}
	response := new(jorvikv1.BatchCancelOrdersResponse)
	response.Results = buildBatchResults(ctx, reply, response)
	return response, nil
}

func (s orderServer) RefundOrder(ctx context.Context, request *jorvikv1.RefundOrderRequest) (*jorvikv1.RefundOrderResponse, error) {
	return invokeWrite(ctx, s.Gateway, security.RoleOrder, s.getAuthor(ctx).RefundOrder, request)
}

func (s orderServer) ReleaseOrder(ctx context.Context, request *jorvikv1.ReleaseOrderRequest) (*jorvikv1.ReleaseOrderResponse, error) {
	return invokeWrite(ctx, s.Gateway, security.RoleOrder, s.getAuthor(ctx).ReleaseOrder, request)
}

func (s orderServer) ExtendHold(ctx context.Context, request *jorvikv1.ExtendHoldRequest) (*jorvikv1.ExtendHoldResponse, error) {
	return invokeWrite(ctx, s.Gateway, security.RoleOrder, s.orders.ExtendHold, request)
}

func (s orderServer) GetOutcome(ctx context.Context, request *jorvikv1.GetOutcomeRequest) (*jorvikv1.GetOutcomeResponse, error) {
	return invokeRead(ctx, s.Gateway, security.RoleRead, s.orders.GetOutcome, request)
}

func (s orderServer) GetOrder(ctx context.Context, request *jorvikv1.GetOrderRequest) (*jorvikv1.Order, error) {
	return invokeRead(ctx, s.Gateway, security.RoleRead, s.orders.GetOrder, request)
}

func (s orderServer) ReadSnapshot(ctx context.Context, request *jorvikv1.ReadSnapshotRequest) (*jorvikv1.ReadSnapshotResponse, error) {
	return invokeRead(ctx, s.Gateway, security.RoleRead, s.orders.ReadSnapshot, request)
}

func (s orderServer) ListOrders(ctx context.Context, request *jorvikv1.ListOrdersRequest) (*jorvikv1.ListOrdersResponse, error) {
	return invokeChangeListing(ctx, s.Gateway, s.orders.ListOrders, request)
}

func (s orderServer) ListLedgerEntries(ctx context.Context, request *jorvikv1.ListLedgerEntriesRequest) (*jorvikv1.ListLedgerEntriesResponse, error) {
	return invokeChangeListing(ctx, s.Gateway, s.orders.ListLedgerEntries, request)
}

func (s orderServer) ListHolds(ctx context.Context, request *jorvikv1.ListHoldsRequest) (*jorvikv1.ListHoldsResponse, error) {
	return invokePagedRead(ctx, s.Gateway, security.RoleRead, s.orders.ListHolds, request)
}

func (s orderServer) GetSaleSummary(ctx context.Context, request *jorvikv1.GetSaleSummaryRequest) (*jorvikv1.GetSaleSummaryResponse, error) {
	budget.GetCall(ctx).MarkAsPage()
	summarize := func(request *jorvikv1.GetSaleSummaryRequest, done func(*jorvikv1.GetSaleSummaryResponse, error)) {
		s.orders.GetSaleSummary(ctx, request, done)
	}
	return invokeRead(ctx, s.Gateway, security.RoleRead, summarize, request)
}

func (s catalogServer) CreateItems(ctx context.Context, request *jorvikv1.CreateItemsRequest) (*jorvikv1.CreateItemsResponse, error) {
	return invokeWrite(ctx, s.Gateway, security.RoleAdmin, limitRows(ctx, s.writtenRows, len(request.Items), s.orders.CreateItems), request)
}

func (s catalogServer) CreateAccounts(ctx context.Context, request *jorvikv1.CreateAccountsRequest) (*jorvikv1.CreateAccountsResponse, error) {
	return invokeWrite(ctx, s.Gateway, security.RoleAdmin, limitRows(ctx, s.writtenRows, len(request.Accounts), s.orders.CreateAccounts), request)
}

func (s catalogServer) CreateCoupons(ctx context.Context, request *jorvikv1.CreateCouponsRequest) (*jorvikv1.CreateCouponsResponse, error) {
	return invokeWrite(ctx, s.Gateway, security.RoleAdmin, limitRows(ctx, s.writtenRows, len(request.CouponCodes), s.orders.CreateCoupons), request)
}

func (s catalogServer) AdjustStock(ctx context.Context, request *jorvikv1.AdjustStockRequest) (*jorvikv1.AdjustStockResponse, error) {
	return invokeWrite(ctx, s.Gateway, security.RoleAdmin, s.getAuthor(ctx).AdjustStock, request)
}

func (s catalogServer) SetAvailability(ctx context.Context, request *jorvikv1.SetAvailabilityRequest) (*jorvikv1.SetAvailabilityResponse, error) {
	method := limitRows(ctx, s.writtenRows, len(request.ItemIds), s.getAuthor(ctx).SetAvailability)
	return invokeWrite(ctx, s.Gateway, security.RoleAdmin, method, request)
}

func (s catalogServer) SetAccountsBlocked(ctx context.Context, request *jorvikv1.SetAccountsBlockedRequest) (*jorvikv1.SetAccountsBlockedResponse, error) {
	method := limitRows(ctx, s.writtenRows, len(request.ShopperIds), s.getAuthor(ctx).SetAccountsBlocked)
	return invokeWrite(ctx, s.Gateway, security.RoleAdmin, method, request)
}

func (s catalogServer) RevokeCoupons(ctx context.Context, request *jorvikv1.RevokeCouponsRequest) (*jorvikv1.RevokeCouponsResponse, error) {
	method := limitRows(ctx, s.writtenRows, len(request.CouponCodes), s.orders.RevokeCoupons)
	return invokeWrite(ctx, s.Gateway, security.RoleAdmin, method, request)
}

func (s catalogServer) AdjustBalance(ctx context.Context, request *jorvikv1.AdjustBalanceRequest) (*jorvikv1.AdjustBalanceResponse, error) {
	return invokeWrite(ctx, s.Gateway, security.RoleAdmin, s.getAuthor(ctx).AdjustBalance, request)
}

func (s catalogServer) ListItems(ctx context.Context, request *jorvikv1.ListItemsRequest) (*jorvikv1.ListItemsResponse, error) {
	return invokePagedRead(ctx, s.Gateway, security.RoleStock, s.orders.ListItems, request)
}

func (s catalogServer) GetAccount(ctx context.Context, request *jorvikv1.GetAccountRequest) (*jorvikv1.Account, error) {
	return invokeRead(ctx, s.Gateway, security.RoleRead, s.orders.GetAccount, request)
}

func (s catalogServer) ListAccounts(ctx context.Context, request *jorvikv1.ListAccountsRequest) (*jorvikv1.ListAccountsResponse, error) {
	return invokePagedRead(ctx, s.Gateway, security.RoleRead, s.orders.ListAccounts, request)
}

func (s catalogServer) ListCoupons(ctx context.Context, request *jorvikv1.ListCouponsRequest) (*jorvikv1.ListCouponsResponse, error) {
	// Whoever knows an unredeemed code can spend it.
	return invokePagedRead(ctx, s.Gateway, security.RoleAdmin, s.orders.ListCoupons, request)
}

func (s adminServer) GetStatus(ctx context.Context, request *jorvikv1.GetStatusRequest) (*jorvikv1.GetStatusResponse, error) {
	return invokeInAnyPhase(ctx, s.Gateway, security.RoleRead, s.getStatus, request)
}

func (s adminServer) Backup(ctx context.Context, request *jorvikv1.BackupRequest) (*jorvikv1.BackupResponse, error) {
	return invokePagedRead(ctx, s.Gateway, security.RoleAdmin, s.orders.Backup, request)
}

func (s adminServer) SummarizeRows(ctx context.Context, request *jorvikv1.SummarizeRowsRequest) (*jorvikv1.SummarizeRowsResponse, error) {
	return invokePagedRead(ctx, s.Gateway, security.RoleAdmin, s.orders.SummarizeRows, request)
}

func (s adminServer) Restore(ctx context.Context, request *jorvikv1.RestoreRequest) (*jorvikv1.RestoreResponse, error) {
	const restoredRowsPerTransaction = 8 // They take as much memory.
	weight := len(request.Rows) / restoredRowsPerTransaction
	return invokeInAnyPhase(ctx, s.Gateway, security.RoleAdmin, limitRows(ctx, s.writtenRows, weight, s.orders.Restore), request)
}

func (s adminServer) ResumeExpiry(ctx context.Context, request *jorvikv1.ResumeExpiryRequest) (*jorvikv1.ResumeExpiryResponse, error) {
	// Unlike other writes, it must leave an empty cluster able to receive a restore.
	return invokeInAnyPhase(ctx, s.Gateway, security.RoleAdmin, s.orders.ResumeExpiry, request)
}
