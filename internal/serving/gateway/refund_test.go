package gateway

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

func newRefund(requestID string, amount, quantity int64) *jorvikv1.RefundOrderRequest {
	request := &jorvikv1.RefundOrderRequest{RequestId: requestID, OrderId: "o", Amount: amount}
	if quantity != 0 {
		request.ReturnedLines = []*jorvikv1.ReturnedLine{{ItemId: "lamp", Quantity: quantity}}
	}
	return request
}

// newLimitedOrder takes 100 of the balance, and 5 units, which is its limit.
func newLimitedOrder(orderID string) *jorvikv1.PlaceOrderRequest {
	request := newOrder(orderID)
	request.Amount, request.HoldTimeoutMs, request.Lines[0].Quantity, request.Lines[0].PerShopperLimit = 100, 3_600_000, 5, 5
	return request
}

func (f *fixture) captureLimitedOrder() *jorvikv1.Order {
	f.placeOrder(newLimitedOrder("o"))
	return callOK(f, f.CaptureOrder, &jorvikv1.CaptureOrderRequest{OrderId: "o"}).Order
}

func TestRefundsAddUpToTheOrder(t *testing.T) {
	f := startFixture(t)
	f.createCatalog(10, 1000)
	expected := f.captureLimitedOrder()
	first := callOK(f, f.RefundOrder, newRefund("1", 30, 2))
	f.requireCatalog(7, 930)
	require.Contains(t, f.sendHTTP("POST", "/v1/orders:refund", `{"request_id": "2", "order_id": "o", "amount": 70}`).body, `"refunded_amount":"100"`)
	last := callOK(f, f.RefundOrder, newRefund("3", 0, 3))
	f.requireCatalog(10, 1000)
	require.EqualValues(t, 10, callOK(f, f.GetItem, &jorvikv1.GetItemRequest{ItemId: "lamp"}).TotalSupplied)

	expected.RefundedAmount, expected.ReturnedLines, expected.RefundCommitTs = 100, newRefund("", 0, 5).ReturnedLines, last.CommitTs
	requireEqualMessages(t, &jorvikv1.RefundOrderResponse{Order: expected, CommitTs: first.CommitTs}, callOK(f, f.RefundOrder, newRefund("1", 30, 2)))
	requireEqualMessages(t, expected, callOK(f, f.ListOrders, &jorvikv1.ListOrdersRequest{ChangedAfterTs: first.CommitTs, ClusterId: f.gateway.policy.ClusterID}).Orders[0])
	require.Equal(t, expected.CommitTs, f.placeOrder(newLimitedOrder("o")).CommitTs)
	require.NotZero(t, f.placeOrder(newLimitedOrder("within-returned-allowance")).CommitTs)
	callOK(f, f.AdjustStock, &jorvikv1.AdjustStockRequest{RequestId: "1", ItemId: "lamp", Delta: 1})
}

func TestFailedRefundIsFinalAndChangesNothing(t *testing.T) {
	f := startFixture(t)
	f.createCatalog(10, 1000)
	requireCode(f, codes.NotFound, f.RefundOrder, newRefund("absent", 1, 0))
	f.placeOrder(newLimitedOrder("o"))
	requireCode(f, codes.FailedPrecondition, f.RefundOrder, newRefund("held", 1, 0))
	f.captureLimitedOrder()
	requireCode(f, codes.NotFound, f.RefundOrder, newRefund("absent", 1, 0))
	otherItem, repeatedItem := newRefund("other", 1, 1), newRefund("repeated", 1, 1)
	otherItem.ReturnedLines[0].ItemId, repeatedItem.ReturnedLines = "rug", append(repeatedItem.ReturnedLines, repeatedItem.ReturnedLines[0])
	callOK(f, f.RefundOrder, newRefund("applied", 1, 1))
	for code, requests := range map[codes.Code][]*jorvikv1.RefundOrderRequest{
		codes.FailedPrecondition: {newRefund("held", 1, 0), newRefund("amount", 100, 0), newRefund("units", 0, 5), newRefund("overflow", 1<<63-1, 1<<63-1), otherItem},
		codes.AlreadyExists:      {newRefund("held", 2, 0), newRefund("applied", 1, 2)},
		codes.InvalidArgument:    {newRefund("", 1, 0), newRefund("empty", 0, 0), newRefund("negative", -1, 1), newRefund("negative", 1, -1), repeatedItem},
	} {
		for _, request := range requests {
			requireCode(f, code, f.RefundOrder, request)
		}
	}
	f.requireCatalog(6, 901)
}

func TestConcurrentRefundsStopAtTheOrder(t *testing.T) {
	f := startFixture(t)
	f.createCatalog(10, 1000)
	f.captureLimitedOrder()
	store := f.newClient()
	var callers sync.WaitGroup
	var appliedCount atomic.Int64
	for index := range 16 {
		callers.Go(func() {
			if _, err := store.RefundOrder(f.ctx, newRefund(fmt.Sprint(index/2), 10, 1)); err == nil {
				appliedCount.Add(1)
			} else {
				assert.Equal(t, codes.FailedPrecondition, status.Code(err), err)
			}
		})
	}
	callers.Wait()
	require.EqualValues(t, 2*5, appliedCount.Load())
	f.requireCatalog(10, 950)
}

func TestRestoreKeepsRefundsAndTheirRequestIDs(t *testing.T) {
	source := startFixture(t)
	source.createCatalog(10, 1000)
	requireCode(source, codes.NotFound, source.RefundOrder, newRefund("failed", 1, 0))
	source.captureLimitedOrder()
	expected := callOK(source, source.RefundOrder, newRefund("applied", 30, 2))
	backup := source.readBackup(&jorvikv1.BackupRequest{})

	f := startGateway(t, startCluster(t, 1), func(*Config) {})
	callOK(f, f.Restore, &jorvikv1.RestoreRequest{SnapshotTs: backup.SnapshotTs, Rows: backup.Rows, Finish: true})
	requireEqualMessages(t, expected, callOK(f, f.RefundOrder, newRefund("applied", 30, 2)))
	requireCode(f, codes.NotFound, f.RefundOrder, newRefund("failed", 1, 0))
	f.requireCatalog(7, 930)
}
