package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/network/transport"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

func TestUnsettledOrdersOfADeadGatewayDelayNoOtherExpiry(t *testing.T) {
	runOverloadOnSeeds(t, 5, 3, 2, time.Microsecond, func(o *overload) {
		const stuckCount = 30
		o.enableExpiry(time.Second)
		unavailableItem, healthyItem := formatID("item", 0), formatID("item", 1)
		unavailableShard := o.findStockShard(unavailableItem)
		for index := 2; o.findStockShard(healthyItem) == unavailableShard; index++ {
			healthyItem = formatID("item", index)
		}
		o.startStream(newItemShape(unavailableItem), 100, time.Second/2).waitForAnswers() // Both gateways learn the leaders.
		o.RunFor(3 * time.Second)
		o.Intercept(func(message simenv.Message) bool {
			header, _, _ := kv.DecodeReplyHeader(message.Data)
			return message.Channel != transport.ChannelShardReply || header.Shard != unavailableShard
		})

		// Each of these gets all its locks, so its recovery commits it once the shard answers.
		dying := o.gateways[1]
		o.gateways, o.addStream(0).committedCount = o.gateways[:1], stuckCount
		for index := range stuckCount {
			request := &jorvikv1.PlaceOrderRequest{
				OrderId: formatID("stuck", index), ShopperId: formatID("shopper", index), Amount: 1, Lines: newItemShape(unavailableItem)(o), HoldTimeoutMs: 1000,
			}
			dying.service.PlaceOrder(request, func(*jorvikv1.PlaceOrderResponse, error) {})
		}
		o.RunFor(50 * time.Millisecond)
		dying.Kill()

		o.startStream(newItemShape(healthyItem), 1000, 15*time.Second).waitForAnswers()
		o.RunFor(3 * time.Second)
		o.Intercept(nil)
		o.RunFor(5 * time.Second)
		delays := o.measureExpiryDelays()
		require.Greater(o.t, delays[unavailableItem], 15*time.Second, "longest delay of a stuck order")
		require.Less(o.t, delays[healthyItem], 2*time.Second, "longest delay of another order")
	})
}
