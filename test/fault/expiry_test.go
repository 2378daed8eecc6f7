package fault

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/tools/localcluster"
)

// Every server and a gateway die between the placements and their deadline. One stream of the
// Go client outlasts that, and must show every order as expired in the end.
func TestHoldsExpireAndTheFeedResumesAfterEveryServerIsKilled(t *testing.T) {
	const orderCount = 5000
	c := startCluster(t, localcluster.Config{})
	c.createCatalog("sale", orderCount)
	ctx, cancel := context.WithTimeout(t.Context(), 2*recoveryTimeout)
	defer cancel()

	states, heldCount, hasFailed := map[string]jorvikv1.OrderState{}, 0, false
	for response, err := range c.store.WatchOrders(ctx, &jorvikv1.WatchOrdersRequest{}) {
		require.NoError(t, err)
		if !hasFailed {
			outcomes := c.placeConcurrently(orderCount, func(index int) *jorvikv1.PlaceOrderRequest {
				request := newOrder("sale", index)
				request.HoldTimeoutMs = 1500 + uint32(index)
				return request
			})
			require.Equal(t, map[string]int{"committed": orderCount}, countOutcomes(outcomes))
			killed := append(c.listServers(), "gateway-1")
			c.kill(killed...)
			c.restart(killed...)
			hasFailed = true
		}
		for _, order := range response.Orders {
			if states[order.OrderId] == jorvikv1.OrderState_ORDER_STATE_HELD {
				heldCount--
			}
			require.False(t, states[order.OrderId].IsReleased() && !order.State.IsReleased(), "{%v} has gone backward", order)
			if states[order.OrderId] = order.State; order.State == jorvikv1.OrderState_ORDER_STATE_HELD {
				heldCount++
			}
		}
		if len(states) == orderCount && heldCount == 0 {
			break
		}
	}
	require.EqualValues(t, orderCount, c.readStock("sale"))
	c.waitUntilUnlocked()
	c.checkAudit()
}
