package fault

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/tools/localcluster"
)

// The Go client batches the captures and repeats every call that the kill interrupts. The returned units must not be sold again.
func TestCapturesRefundsAndPauseSurviveKillingEveryServer(t *testing.T) {
	const orderCount, callerCount = 1000, 64
	c := startCluster(t, localcluster.Config{})
	c.createCatalog("sale", orderCount)
	outcomes := c.placeConcurrently(orderCount, func(index int) *jorvikv1.PlaceOrderRequest { return newOrder("sale", index) })
	require.Equal(t, map[string]int{"committed": orderCount}, countOutcomes(outcomes))
	_, err := c.store.SetAvailability(t.Context(), &jorvikv1.SetAvailabilityRequest{RequestId: "pause", ItemIds: []string{"sale-item"}, Paused: new(true)})
	require.NoError(t, err)

	var callers errgroup.Group
	var startedCount atomic.Int64
	for range callerCount {
		callers.Go(func() error {
			for index := startedCount.Add(1) - 1; index < orderCount; index = startedCount.Add(1) - 1 {
				orderID := newOrder("sale", int(index)).OrderId
				if _, err := c.store.CaptureOrder(t.Context(), orderID); err != nil {
					return err
				}
				// Applying it twice would exceed the order, and fail.
				request := &jorvikv1.RefundOrderRequest{RequestId: orderID, OrderId: orderID, Amount: 6, ReturnedLines: []*jorvikv1.ReturnedLine{{ItemId: "sale-item", Quantity: 1}}}
				if _, err := c.store.RefundOrder(t.Context(), request); err != nil {
					return err
				}
			}
			return nil
		})
	}
	c.waitUntil("refunds are under way", func() (bool, string) { return startedCount.Load() > 2*callerCount, fmt.Sprint(startedCount.Load()) })
	killed := append(c.listServers(), "gateway-1")
	c.kill(killed...)
	c.logf("%d of %d orders had started", startedCount.Load(), orderCount)
	c.restart(killed...)
	require.NoError(t, callers.Wait())

	require.EqualValues(t, orderCount, c.readStock("sale"))
	require.Equal(t, jorvikv1.RejectReason_REJECT_REASON_NOT_ON_SALE, c.placeOrder(newOrder("sale", orderCount), recoveryTimeout).Outcome.GetRejectReason())
	c.waitUntilUnlocked()
	c.checkAudit()
}
