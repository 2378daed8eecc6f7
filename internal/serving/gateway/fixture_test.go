package gateway

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/runbook"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/network/security"
	"github.com/jorvik-market/jorvik/internal/orders/order"
	"github.com/jorvik-market/jorvik/internal/serving/gateway/budget"
	"github.com/jorvik-market/jorvik/internal/testkit/freeporttest"
)

const (
	waitTimeout = time.Minute

	committed = jorvikv1.OutcomeStatus_OUTCOME_STATUS_COMMITTED
	rejected  = jorvikv1.OutcomeStatus_OUTCOME_STATUS_REJECTED
	aborted   = jorvikv1.OutcomeStatus_OUTCOME_STATUS_ABORTED
)

// fixture is a gateway, and clients of it that use the standard codec.
type fixture struct {
	jorvikv1.OrderServiceClient
	jorvikv1.CatalogServiceClient
	jorvikv1.AdminServiceClient
	t            *testing.T
	ctx          context.Context
	gateway      *Gateway
	closeGateway func() error
	connection   *grpc.ClientConn
	baseURL      string
	// cursorClusterID is the cluster_id that requireCursorCode sends.
	cursorClusterID string
}

// startFixture starts a gateway on a new cluster of one node.
func startFixture(t *testing.T) *fixture {
	t.Parallel()
	return startGateway(t, startCluster(t, 1), func(*Config) {})
}

func startGateway(t *testing.T, cluster testCluster, configure func(*Config)) *fixture {
	config := Config{Listener: freeporttest.Listen(t), HTTPListener: freeporttest.Listen(t), ClusterID: cluster.id, Seeds: cluster.seeds, Authenticator: new(security.Authenticator), Logger: testLogger}
	config.MemoryBudget = budget.MaxScaledMemory
	configure(&config)
	f := &fixture{t: t, ctx: t.Context(), gateway: Start(config), baseURL: "http://" + config.HTTPListener.Addr().String()}
	f.closeGateway = sync.OnceValue(f.gateway.Close)
	t.Cleanup(func() {
		require.NoError(t, f.closeGateway())
		waitUntil(t, func() bool { return f.getUsage().UsedBytes == 0 && !f.getUsage().HasOversizedGrant })
	})

	var err error
	f.connection, err = grpc.NewClient(config.Listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithUnaryInterceptor(repeatWhileBusy))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, f.connection.Close()) })
	f.OrderServiceClient = jorvikv1.NewOrderServiceClient(f.connection)
	f.CatalogServiceClient = jorvikv1.NewCatalogServiceClient(f.connection)
	f.AdminServiceClient = jorvikv1.NewAdminServiceClient(f.connection)
	waitUntil(t, func() bool {
		warningCounts := make(chan int, 1)
		f.gateway.getStatus(&jorvikv1.GetStatusRequest{}, func(response *jorvikv1.GetStatusResponse, _ error) {
			if len(response.GetShards()) == 0 {
				warningCounts <- -1
				return
			}
			warningCounts <- len(slices.DeleteFunc(response.Warnings, func(warning string) bool {
				return warning == runbook.RestoreUnfinished.Format(restoreNotice)
			}))
		})
		return <-warningCounts == 0 && f.gateway.CheckReady() == nil
	})
	return f
}

func (f *fixture) getUsage() budget.Usage { return f.gateway.budget.Memory.GetUsage() }

// withoutRetries lets a call end with the refusal that repeatWhileBusy retries.
type withoutRetries struct{ grpc.EmptyCallOption }

// isOverloadRefusal reports whether an overload has refused a call, or the rest of its rows.
func isOverloadRefusal(err error) bool {
	return errors.Is(err, order.ErrOverloaded) ||
		status.Code(err) == codes.Unavailable && strings.Contains(err.Error(), "repeat the call: "+txn.ErrOverloaded.Error())
}

// repeatWhileBusy retries only a refusal for overload, which a machine without spare cores can cause in a
// healthy cluster. Every other error reaches the test, including an unknown outcome.
func repeatWhileBusy(ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	for deadline := time.Now().Add(waitTimeout); ; time.Sleep(100 * time.Millisecond) {
		err := invoke(ctx, method, request, response, connection, options...)
		if !isOverloadRefusal(err) || slices.Contains(options, grpc.CallOption(withoutRetries{})) || time.Now().After(deadline) {
			return err
		}
	}
}

func waitUntil(t *testing.T, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, waitTimeout, 10*time.Millisecond)
}

// callOK calls a unary method that must succeed.
func callOK[Request, Response any](f *fixture, method func(context.Context, Request, ...grpc.CallOption) (Response, error), request Request) Response {
	f.t.Helper()
	response, err := method(f.ctx, request)
	require.NoError(f.t, err)
	return response
}

// requireCode calls a unary method that must end with the expected code.
func requireCode[Request, Response any](f *fixture, expected codes.Code, method func(context.Context, Request, ...grpc.CallOption) (Response, error), request Request) {
	f.t.Helper()
	var options []grpc.CallOption
	if expected == codes.ResourceExhausted || expected == codes.Unavailable {
		options = append(options, withoutRetries{})
	}
	_, err := method(f.ctx, request, options...)
	require.Equal(f.t, expected.String(), status.Code(err).String(), "request: %v, error: %v", request, err)
}

func requireEqualMessages(t *testing.T, expected, actual proto.Message) {
	t.Helper()
	require.True(t, proto.Equal(expected, actual), "expected: %v\nactual:   %v", expected, actual)
}

func (f *fixture) createItem(itemID string, stock int64) {
	callOK(f, f.CreateItems, &jorvikv1.CreateItemsRequest{Items: []*jorvikv1.Item{{ItemId: itemID, Stock: stock}}})
}

func (f *fixture) createAccount(shopperID string, balance int64) {
	callOK(f, f.CreateAccounts, &jorvikv1.CreateAccountsRequest{Accounts: []*jorvikv1.Account{{ShopperId: shopperID, Balance: balance}}})
}

// createCatalog creates what newOrder refers to, and the coupon "coupon".
func (f *fixture) createCatalog(stock, balance int64) {
	f.createItem("lamp", stock)
	f.createAccount("alice", balance)
	callOK(f, f.CreateCoupons, &jorvikv1.CreateCouponsRequest{CouponCodes: []string{"coupon"}})
}

// newOrder returns alice's order for one lamp at a price of 10.
func newOrder(orderID string) *jorvikv1.PlaceOrderRequest {
	return &jorvikv1.PlaceOrderRequest{OrderId: orderID, ShopperId: "alice", Amount: 10, Lines: []*jorvikv1.OrderLine{{ItemId: "lamp", Quantity: 1}}}
}

func newOrders(prefix string, count int) []*jorvikv1.PlaceOrderRequest {
	orders := make([]*jorvikv1.PlaceOrderRequest, count)
	for index := range orders {
		orders[index] = newOrder(fmt.Sprint(prefix, index))
	}
	return orders
}

func (f *fixture) placeOrder(request *jorvikv1.PlaceOrderRequest) *jorvikv1.Outcome {
	f.t.Helper()
	return callOK(f, f.PlaceOrder, request).Outcome
}

// readBackup joins the pages of a backup, which a slow machine makes short.
func (f *fixture) readBackup(request *jorvikv1.BackupRequest) *jorvikv1.BackupResponse {
	backup := callOK(f, f.Backup, request)
	for request.PageToken = backup.NextPageToken; request.PageToken != ""; {
		page := callOK(f, f.Backup, request)
		backup.Rows, request.PageToken = append(backup.Rows, page.Rows...), page.NextPageToken
	}
	return backup
}

// streamOrders sends orders in one message, and returns the results by sequence.
func (f *fixture) streamOrders(orders []*jorvikv1.PlaceOrderRequest, options ...grpc.CallOption) []*jorvikv1.PlaceOrderResult {
	stream, err := f.PlaceOrders(f.ctx, options...)
	require.NoError(f.t, err)
	require.NoError(f.t, stream.Send(&jorvikv1.PlaceOrdersRequest{Orders: orders}))
	require.NoError(f.t, stream.CloseSend())
	results, code := receiveResults(f.t, stream)
	require.Equal(f.t, codes.OK, code)
	require.Len(f.t, results, len(orders))
	return results
}

// placeOrders places orders concurrently, repeats those without an outcome, and
// returns the outcomes in the same order.
func (f *fixture) placeOrders(orders []*jorvikv1.PlaceOrderRequest) []*jorvikv1.Outcome {
	outcomes := make([]*jorvikv1.Outcome, len(orders))
	for deadline := time.Now().Add(waitTimeout); time.Now().Before(deadline); {
		var indexes []int
		var undecided []*jorvikv1.PlaceOrderRequest
		for index, outcome := range outcomes {
			if outcome == nil {
				indexes, undecided = append(indexes, index), append(undecided, orders[index])
			}
		}
		if len(undecided) == 0 {
			return outcomes
		}
		for index, result := range f.streamOrders(undecided) {
			require.Contains(f.t, []codes.Code{codes.OK, codes.ResourceExhausted, codes.Unavailable}, codes.Code(result.ErrorCode), result.ErrorMessage)
			outcomes[indexes[index]] = result.Outcome
		}
	}
	require.FailNow(f.t, "some orders have no outcome")
	return nil
}

func countCommitted(outcomes []*jorvikv1.Outcome) (count int) {
	for _, outcome := range outcomes {
		if outcome.Status == committed {
			count++
		}
	}
	return count
}

// requireCatalog checks the lamp's stock and alice's balance at a fresh snapshot.
func (f *fixture) requireCatalog(expectedStock, expectedBalance int64) {
	f.t.Helper()
	snapshot := callOK(f, f.ReadSnapshot, &jorvikv1.ReadSnapshotRequest{ItemIds: []string{"lamp"}, ShopperIds: []string{"alice"}})
	require.Equal(f.t, expectedStock, snapshot.Items[0].Stock, "stock")
	require.Equal(f.t, expectedBalance, snapshot.Accounts[0].Balance, "balance")
}
