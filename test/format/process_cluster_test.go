package format

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"iter"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/tools/audit"
	"github.com/jorvik-market/jorvik/internal/tools/localcluster"
)

const pollInterval = 50 * time.Millisecond

// processCluster is a cluster of real processes, which a test reaches only through the public API.
type processCluster struct {
	*localcluster.Cluster
	t          *testing.T
	store      *client.Client
	connection *grpc.ClientConn
}

func buildBinary(t *testing.T) string {
	binary, err := localcluster.BuildBinary(t.TempDir())
	require.NoError(t, err)
	return binary
}

func startProcessCluster(t *testing.T, config localcluster.Config, options ...grpc.DialOption) *processCluster {
	config.ServerFlags = append([]string{"--memory=128MiB"}, config.ServerFlags...)
	config.GatewayFlags = append(config.GatewayFlags, "--drain-delay=0")
	t.Cleanup(func() {
		if t.Failed() {
			printLogs(t, config.Directory)
		}
	})
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	cluster, err := localcluster.Start(ctx, config)
	require.NoError(t, err)
	t.Cleanup(cluster.Stop)
	c := &processCluster{Cluster: cluster, t: t}
	c.store, err = client.New(c.getClientConfig())
	require.NoError(t, err)
	t.Cleanup(c.store.Close)
	options = append(options, grpc.WithTransportCredentials(insecure.NewCredentials()))
	c.connection, err = grpc.NewClient(c.GatewayAddresses()[0], options...)
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, c.connection.Close()) })
	return c
}

// printLogs prints the end of each process's log, without the stack traces of a crash.
func printLogs(t *testing.T, directory string) {
	const maxSize = 4 << 10
	paths, err := filepath.Glob(filepath.Join(directory, "*.log"))
	require.NoError(t, err)
	for _, path := range paths {
		log, err := os.ReadFile(path)
		require.NoError(t, err)
		log, _, _ = bytes.Cut(log, []byte("\ngoroutine "))
		t.Logf("%s ends with:\n%s", filepath.Base(path), log[max(0, len(log)-maxSize):])
	}
}

func (c *processCluster) getClientConfig() client.Config {
	return client.Config{Addresses: c.GatewayAddresses(), Timeout: waitTimeout}
}

func (c *processCluster) checkAudit() {
	report, err := audit.Run(c.t.Context(), audit.Config{Connection: c.getClientConfig(), Concurrency: 2})
	require.NoError(c.t, err)
	require.Empty(c.t, report.Violations)
}

// repeatCall sends the request of original until it gets a final answer, or until waitTimeout.
func (c *processCluster) repeatCall(original *recordedCall) *recordedCall {
	repeated := &recordedCall{method: original.method, request: original.request}
	repeated.response = original.response.ProtoReflect().New().Interface()
	for deadline := time.Now().Add(waitTimeout); ; time.Sleep(pollInterval) {
		err := c.connection.Invoke(c.t.Context(), repeated.method, repeated.request, repeated.response)
		repeated.code = status.Code(err)
		if repeated.isAnswered() || !assert.True(c.t, time.Now().Before(deadline), "{%v}: %v", repeated.request, err) {
			return repeated
		}
	}
}

// tables has the rows of one snapshot, each under its ID.
type tables struct {
	orders   map[string]*jorvikv1.Order
	items    map[string]*jorvikv1.Item
	accounts map[string]*jorvikv1.Account
	coupons  map[string]*jorvikv1.Coupon
	// ledger is filled only from an export.
	ledger map[string]*jorvikv1.LedgerEntry
}

func newTables() *tables {
	return &tables{
		orders: map[string]*jorvikv1.Order{}, items: map[string]*jorvikv1.Item{},
		accounts: map[string]*jorvikv1.Account{}, coupons: map[string]*jorvikv1.Coupon{},
		ledger: map[string]*jorvikv1.LedgerEntry{},
	}
}

func (c *processCluster) getSnapshotTimestamp() uint64 {
	snapshotTS, err := c.store.GetSnapshotTimestamp(c.t.Context())
	require.NoError(c.t, err)
	return snapshotTS
}

func (c *processCluster) readTables() *tables {
	ctx, ts := c.t.Context(), c.getSnapshotTimestamp()
	return &tables{
		orders:   collectRows(c.t, c.store.ListOrders(ctx, ts, client.OrderFilter{}), (*jorvikv1.Order).GetOrderId),
		items:    collectRows(c.t, c.store.ListItems(ctx, ts), (*jorvikv1.Item).GetItemId),
		accounts: collectRows(c.t, c.store.ListAccounts(ctx, ts), (*jorvikv1.Account).GetShopperId),
		coupons:  collectRows(c.t, c.store.ListCoupons(ctx, ts), (*jorvikv1.Coupon).GetCouponCode),
	}
}

func (c *processCluster) readLedger() map[string]*jorvikv1.LedgerEntry {
	return collectRows(c.t, c.store.ListLedgerEntries(c.t.Context(), 0, client.LedgerFilter{}), getLedgerEntryID)
}

func getLedgerEntryID(entry *jorvikv1.LedgerEntry) string {
	return fmt.Sprint(entry.Kind, "/", entry.RequestId, "/", entry.ShopperId, "/", entry.ItemId)
}

func collectRows[Row any](t *testing.T, rows iter.Seq2[Row, error], getID func(Row) string) map[string]Row {
	rowsByID := map[string]Row{}
	for row, err := range rows {
		require.NoError(t, err)
		require.NotContains(t, rowsByID, getID(row), "a row is listed twice")
		rowsByID[getID(row)] = row
	}
	return rowsByID
}

func getTime(timestamp uint64) time.Time { return keyspace.Timestamp(timestamp).Time() }

// applyExpiries expires each held order of e that has expired in actual, which must not be before its deadline.
// Which holds of a fixture have expired depends on the date of the test.
func (e *tables) applyExpiries(t *testing.T, actual *tables) {
	for id, order := range e.orders {
		if order.State != jorvikv1.OrderState_ORDER_STATE_HELD || order.ExpiresAt == nil ||
			actual.orders[id].GetState() != jorvikv1.OrderState_ORDER_STATE_EXPIRED {
			continue
		}
		order.State, order.StateCommitTs = jorvikv1.OrderState_ORDER_STATE_EXPIRED, actual.orders[id].StateCommitTs
		require.False(t, getTime(order.StateCommitTs).Before(order.ExpiresAt.AsTime()), "{%v} expired early", order)
		e.accounts[order.ShopperId].Balance += order.Amount - order.ReleasedAmount
		for _, line := range order.Lines {
			e.items[line.ItemId].Stock += line.Quantity - countReturnedUnits(order, line)
		}
	}
}

// checkTables requires that the cluster has exactly the rows of expected, apart from expiries.
func (c *processCluster) checkTables(expected *tables) {
	actual := c.readTables()
	expected.applyExpiries(c.t, actual)
	for _, item := range expected.items {
		unitCount := item.Stock - item.Shortfall
		item.Stock, item.Shortfall = max(unitCount, 0), max(-unitCount, 0)
	}
	requireSameRows(c.t, expected.orders, actual.orders)
	requireSameRows(c.t, expected.items, actual.items)
	requireSameRows(c.t, expected.accounts, actual.accounts)
	requireSameRows(c.t, expected.coupons, actual.coupons)
	if len(expected.ledger) > 0 {
		requireSameRows(c.t, expected.ledger, c.readLedger())
	}
}

func requireSameRows[Row proto.Message](t *testing.T, expected, actual map[string]Row) {
	t.Helper()
	require.NotEmpty(t, expected)
	for id, row := range expected {
		requireEqualMessages(t, row, actual[id])
	}
	for id, row := range actual {
		_, isExpected := expected[id]
		require.True(t, isExpected, "unexpected row {%v}", row)
	}
}

func requireEqualMessages(t *testing.T, expected, actual proto.Message) {
	t.Helper()
	if !proto.Equal(expected, actual) {
		t.Fatalf("expected: %v\nactual:   %v", expected, actual)
	}
}

// checkPurchaseCounter requires that shopperID has exactly unitCount units of itemID that count against limits
// in saleID. The counter shows only through a limit, so this places an order.
func (c *processCluster) checkPurchaseCounter(shopperID, saleID, itemID string, unitCount int64) {
	var actual []jorvikv1.RejectReason
	for range 2 {
		result := c.store.PlaceOrder(c.t.Context(), &jorvikv1.PlaceOrderRequest{
			OrderId: rand.Text(), ShopperId: shopperID, SaleId: saleID, Amount: 1,
			Lines: []*jorvikv1.OrderLine{{ItemId: itemID, Quantity: 1, PerShopperLimit: unitCount + 1}},
		})
		require.NoError(c.t, result.Err)
		actual = append(actual, result.Outcome.RejectReason)
	}
	expected := []jorvikv1.RejectReason{0, jorvikv1.RejectReason_REJECT_REASON_LIMIT_EXCEEDED}
	require.Equal(c.t, expected, actual, "%s must have %d units of %s", shopperID, unitCount, itemID)
}
