package format

import (
	"cmp"
	"encoding/json"
	"flag"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/tools/audit"
)

var writeFlag = flag.String("write", "", "keep the new fixtures in `directory` and directory-fast, which must not exist")

func TestVersion1Directory(t *testing.T) { checkFixture(t, "testdata/version1", releasedLockCount) }

func TestNewDirectory(t *testing.T) {
	directory := createFixtureDirectory(t, "")
	writeFixture(t, directory)
	checkFixture(t, directory, currentLockCount)
}

func createFixtureDirectory(t *testing.T, suffix string) string {
	directory := cmp.Or(*writeFlag, filepath.Join(t.TempDir(), "fixture")) + suffix
	require.NoError(t, os.Mkdir(directory, 0o755))
	return directory
}

// openFixture starts a server on a copy of the fixture.
func openFixture(t *testing.T, directory string) (*cluster, outcomesByID) {
	encoded, err := os.ReadFile(filepath.Join(directory, outcomesFile))
	require.NoError(t, err)
	var outcomes outcomesByID
	require.NoError(t, json.Unmarshal(encoded, &outcomes))
	copied := filepath.Join(t.TempDir(), dataDirectory)
	require.NoError(t, os.CopyFS(copied, os.DirFS(filepath.Join(directory, dataDirectory))))
	return startCluster(t, copied, meta.Config{}), outcomes
}

// checkFixture checks what writeFixture wrote.
func checkFixture(t *testing.T, directory string, expectedLockCount int) {
	c, outcomes := openFixture(t, directory)
	require.Equal(t, expectedLockCount, c.countLocks())

	// The audit's reads settle the locks. Each sale has four committed orders.
	report := c.runAudit()
	require.Empty(t, report.Violations)
	require.Equal(t, audit.RowCounts{Orders: 8, Holds: 8, Items: 1, Accounts: 1, Coupons: couponCount}, report.Rows)
	for _, s := range sales {
		c.checkSale(s, outcomes)
	}
	c.checkCounters()
	for _, outcome := range outcomes {
		require.Greater(t, report.SnapshotTS, outcome.CommitTs, "the oracle went back")
	}
	require.Zero(t, c.countLocks())
}

// checkSale repeats every request, which must find its stored result.
func (c *cluster) checkSale(s sale, outcomes outcomesByID) {
	for role := range roleCount {
		if role == roleUndecided {
			resolved := callOK(c, c.service.ResolveOrder, &jorvikv1.ResolveOrderRequest{OrderId: s.getOrderID(role)})
			require.Equal(c.t, jorvikv1.OutcomeStatus_OUTCOME_STATUS_ABORTED, resolved.Outcome.Status)
			continue
		}
		// Unlike a placement, a lookup cannot produce the outcome anew.
		requireEqualMessages(c.t, outcomes[s.getOrderID(role)], callOK(c, c.service.GetOutcome, &jorvikv1.GetOutcomeRequest{OrderId: s.getOrderID(role)}).Outcome)
		requireEqualMessages(c.t, outcomes[s.getOrderID(role)], callOK(c, c.service.PlaceOrder, s.newOrder(role)).Outcome)
	}
	for role, expected := range []jorvikv1.OrderState{
		roleHeld: jorvikv1.OrderState_ORDER_STATE_HELD, roleHalfCommitted: jorvikv1.OrderState_ORDER_STATE_HELD,
		roleCaptured: jorvikv1.OrderState_ORDER_STATE_CAPTURED, roleCancelled: jorvikv1.OrderState_ORDER_STATE_CANCELLED,
	} {
		require.Equal(c.t, expected, callOK(c, c.service.GetOrder, &jorvikv1.GetOrderRequest{OrderId: s.getOrderID(orderRole(role))}).State)
	}
	changed := s.newOrder(roleSoldOut)
	changed.Amount++
	_, err := call(c, c.service.PlaceOrder, changed)
	require.Equal(c.t, codes.AlreadyExists, status.Code(err), err)
	c.sendAdjustments(s)
}

// checkCounters expects three orders of each sale to be committed and not cancelled.
func (c *cluster) checkCounters() {
	const soldCount, suppliedCount = 2 * 3, initialStock + 2*restockDelta
	snapshot := callOK(c, c.service.ReadSnapshot, &jorvikv1.ReadSnapshotRequest{ItemIds: []string{itemID}, ShopperIds: []string{shopperID}})
	requireEqualMessages(c.t, &jorvikv1.Item{ItemId: itemID, Stock: suppliedCount - soldCount, TotalSupplied: suppliedCount}, snapshot.Items[0])
	requireEqualMessages(c.t, &jorvikv1.Account{ShopperId: shopperID, Balance: initialBalance - soldCount*orderAmount, TotalFunded: initialBalance}, snapshot.Accounts[0])

	// The purchased counter shows only through a limit.
	limited := &jorvikv1.PlaceOrderRequest{ShopperId: shopperID, SaleId: "sale", IsFree: true, Lines: []*jorvikv1.OrderLine{{ItemId: itemID, Quantity: 1, PerShopperLimit: soldCount + 1}}}
	limited.OrderId = "at the limit"
	require.Equal(c.t, jorvikv1.OutcomeStatus_OUTCOME_STATUS_COMMITTED, callOK(c, c.service.PlaceOrder, limited).Outcome.Status)
	limited.OrderId = "above the limit"
	require.Equal(c.t, jorvikv1.RejectReason_REJECT_REASON_LIMIT_EXCEEDED, callOK(c, c.service.PlaceOrder, limited).Outcome.RejectReason)
	c.RunFor(backgroundWorkTime)
}
