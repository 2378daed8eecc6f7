package fault

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
	"github.com/jorvik-market/jorvik/internal/tools/bench"
	"github.com/jorvik-market/jorvik/internal/tools/localcluster"
)

const shopperCount = 100

// createCatalog creates the item and the accounts of newOrder, and one coupon.
func (c *testCluster) createCatalog(prefix string, stock int64) {
	var accounts []*jorvikv1.Account
	for shopper := range shopperCount {
		accounts = append(accounts, &jorvikv1.Account{ShopperId: fmt.Sprint(prefix, "-shopper-", shopper), Balance: 1 << 40})
	}
	_, err := c.store.CreateAccounts(c.t.Context(), accounts)
	require.NoError(c.t, err)
	_, err = c.store.CreateItems(c.t.Context(), []*jorvikv1.Item{{ItemId: prefix + "-item", Stock: stock}})
	require.NoError(c.t, err)
	_, err = c.store.CreateCoupons(c.t.Context(), []string{prefix + "-coupon"})
	require.NoError(c.t, err)
}

func newOrder(prefix string, number int) *jorvikv1.PlaceOrderRequest {
	return &jorvikv1.PlaceOrderRequest{
		OrderId: fmt.Sprint(prefix, "-order-", number), ShopperId: fmt.Sprint(prefix, "-shopper-", number%shopperCount),
		Lines: []*jorvikv1.OrderLine{{ItemId: prefix + "-item", Quantity: 1}}, Amount: 10,
	}
}

// placeConcurrently sends all orders at once, alternately through the two gateways.
func (c *testCluster) placeConcurrently(count int, getOrder func(index int) *jorvikv1.PlaceOrderRequest) []*jorvikv1.Outcome {
	var stores []*client.Client
	for _, address := range c.GatewayAddresses() {
		store, err := client.New(client.Config{Addresses: []string{address}, Timeout: recoveryTimeout})
		require.NoError(c.t, err)
		defer store.Close()
		stores = append(stores, store)
	}
	start, outcomes := time.Now(), make([]*jorvikv1.Outcome, count)
	var group sync.WaitGroup
	group.Add(count)
	for index := range count {
		stores[index%len(stores)].PlaceOrderAsync(getOrder(index), func(result client.Result) {
			outcomes[index] = result.Outcome
			group.Done()
		})
	}
	group.Wait()
	c.logf("%d concurrent orders took %v", count, time.Since(start).Round(time.Millisecond))
	return outcomes
}

// countOutcomes counts by reason. A commit has the reason "committed".
func countOutcomes(outcomes []*jorvikv1.Outcome) map[string]int {
	counts := map[string]int{}
	for _, outcome := range outcomes {
		if outcome.GetCommitTs() != 0 {
			counts["committed"]++
		} else {
			counts[outcome.GetRejectReason().String()]++
		}
	}
	return counts
}

func (c *testCluster) readStock(prefix string) int64 {
	response, err := c.store.ReadSnapshot(c.t.Context(), &jorvikv1.ReadSnapshotRequest{ItemIds: []string{prefix + "-item"}})
	require.NoError(c.t, err)
	require.Len(c.t, response.Items, 1)
	return response.Items[0].Stock
}

func (c *testCluster) runWorkload(name string) *bench.Report {
	spec, err := bench.LoadSpec(name)
	require.NoError(c.t, err)
	spec.Accounts, spec.Items, spec.RetryRefused = 5000, min(spec.Items, 50), true
	report, err := bench.Run(c.t.Context(), bench.Config{
		Spec: spec.Scale(selectBySize(1000, *loadRate), selectBySize(2*time.Second, 20*time.Second)), Interface: bench.InterfaceStream,
		Connection: c.getConnection(), Prefix: name, WorkerCount: 1, Logf: c.logf,
	}, nil)
	require.NoError(c.t, err)
	c.logf("%s: %+v, %v", name, report.Summary.Counts, report.Summary.WithoutUnknown)
	assert.Empty(c.t, report.Violations)
	return report
}

func TestContention(t *testing.T) {
	for _, abandonRate := range []string{"0", "0.01"} {
		t.Run("abandon_rate_"+abandonRate, func(t *testing.T) {
			c := startCluster(t, localcluster.Config{GatewayFlags: []string{"--fault-abandon-rate=" + abandonRate}})
			c.checkLastUnits()
			c.checkSharedCoupon()
			c.checkDuplicates()

			sellout := c.runWorkload("sellout")
			assert.Zero(t, sellout.Stock.Final[0], "the stock of the most popular item")
			hot := c.runWorkload("hot").Summary.Counts
			assert.Equal(t, hot.Scheduled, hot.Committed)
			if abandonRate != "0" {
				assert.Positive(t, hot.RetriedUnknown, "no attempt was abandoned")
			}
			c.waitUntilUnlocked()
			c.checkAudit()
		})
	}
}

func (c *testCluster) checkLastUnits() {
	c.createCatalog("units", 4)
	outcomes := c.placeConcurrently(10_000, func(index int) *jorvikv1.PlaceOrderRequest { return newOrder("units", index) })
	assert.Equal(c.t, map[string]int{"committed": 4, "REJECT_REASON_SOLD_OUT": 9996}, countOutcomes(outcomes))
	assert.Zero(c.t, c.readStock("units"))
}

func (c *testCluster) checkSharedCoupon() {
	c.createCatalog("shared", 1000)
	outcomes := c.placeConcurrently(1000, func(index int) *jorvikv1.PlaceOrderRequest {
		order := newOrder("shared", index)
		order.CouponCode = "shared-coupon"
		return order
	})
	assert.Equal(c.t, map[string]int{"committed": 1, "REJECT_REASON_COUPON_REDEEMED": 999}, countOutcomes(outcomes))
	assert.EqualValues(c.t, 999, c.readStock("shared"))
}

// checkDuplicates sends each order through both gateways, with stock for half of the orders.
func (c *testCluster) checkDuplicates() {
	c.createCatalog("duplicates", 250)
	outcomes := c.placeConcurrently(1000, func(index int) *jorvikv1.PlaceOrderRequest { return newOrder("duplicates", index/2) })
	for index := 0; index < len(outcomes); index += 2 {
		assert.True(c.t, proto.Equal(outcomes[index], outcomes[index+1]), "order %d has the outcomes {%v} and {%v}", index/2, outcomes[index], outcomes[index+1])
	}
	counts := countOutcomes(outcomes)
	assert.Equal(c.t, len(outcomes), counts["committed"]+counts["REJECT_REASON_SOLD_OUT"]+counts["REJECT_REASON_STOCK_RESERVED"])
	// An attempt that is rolled back after it has reserved a unit may leave that to a new order. Nearly all runs leave none.
	unsoldCount := 250 - counts["committed"]/2
	assert.LessOrEqual(c.t, unsoldCount, 5, "unsold units")
	assert.EqualValues(c.t, unsoldCount, c.readStock("duplicates"))
	later := c.placeConcurrently(unsoldCount, func(index int) *jorvikv1.PlaceOrderRequest { return newOrder("duplicates", 500+index) })
	assert.Equal(c.t, unsoldCount, countOutcomes(later)["committed"])
	assert.Zero(c.t, c.readStock("duplicates"))
}
