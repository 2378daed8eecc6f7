package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/network/transport"
	"github.com/jorvik-market/jorvik/internal/orders/order"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

func (o *overload) findStockShard(itemID string) keyspace.ShardID {
	routes, _ := o.gateways[0].metaClient.GetRoutes()
	position := keyspace.GetPosition(keyspace.AppendPrefix(nil, schema.TableStock, itemID))
	return routes[slices.IndexFunc(routes, func(route keyspace.Route) bool { return route.Range.Contains(position) })].ID
}

// measureExpiryDelays waits until every hold has expired, and returns the longest delay of each item.
func (o *overload) measureExpiryDelays() map[string]time.Duration {
	delays := map[string]time.Duration{}
	for _, stored := range callService(o, concatenatePages((*order.Service).ListOrders), &jorvikv1.ListOrdersRequest{PageSize: 5000}).Orders {
		require.NotZero(o.t, stored.StateCommitTs, "order {%v} has not expired", stored)
		itemID := stored.Lines[0].ItemId
		delays[itemID] = max(delays[itemID], keyspace.Timestamp(stored.StateCommitTs).Time().Sub(stored.ExpiresAt.AsTime()))
	}
	return delays
}

func (o *overload) enableExpiry(holdTimeout time.Duration) {
	o.holdTimeout = holdTimeout
	_, err := waitForResult(o.simulation, o.gateways[0].service.OpenCluster)
	require.NoError(o.t, err)
}

func TestUnavailableShardDelaysNoExpiryThatAvoidsIt(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		unavailableShare float64
		orderCount       int
		duration         time.Duration
	}{
		"few holds need it":  {0.01, 40_000, time.Second},
		"most holds need it": {0.9, 70_000, 7 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			runLongTrace(t, func(o *overload) {
				o.enableExpiry(test.duration + time.Second)
				unavailableItem, healthyItem := formatID("item", 0), formatID("item", 1)
				unavailableShard := o.findStockShard(unavailableItem)
				for index := 2; o.findStockShard(healthyItem) == unavailableShard; index++ {
					healthyItem = formatID("item", index)
				}
				o.startStream(func(o *overload) []*jorvikv1.OrderLine {
					if o.Random().Float64() < test.unavailableShare {
						return newItemShape(unavailableItem)(o)
					}
					return newItemShape(healthyItem)(o)
				}, test.orderCount, test.duration).requireUnaffected(0, time.Second/2)
				o.Intercept(func(message simenv.Message) bool {
					if message.Channel != transport.ChannelShardReply {
						return true
					}
					header, _, err := kv.DecodeReplyHeader(message.Data)
					require.NoError(o.t, err)
					return header.Shard != unavailableShard
				})
				o.RunFor(test.duration + 4*time.Second)
				o.Intercept(nil)
				o.RunFor(15 * time.Second)
				delays := o.measureExpiryDelays()
				o.t.Log(delays)
				require.Greater(o.t, delays[unavailableItem], 2*time.Second, "longest delay on the unavailable shard")
				require.Less(o.t, delays[healthyItem], 2*time.Second, "longest delay on a healthy shard")
			})
		})
	}
}

func TestHoldDoesNotWaitForTheNextScan(t *testing.T) {
	runOverload(t, 3, 1, time.Microsecond, func(o *overload) {
		o.enableExpiry(time.Second)
		o.startStream(newItemShape("item-0"), 200, time.Second).waitForAnswers()
		o.RunFor(2 * time.Second)
		require.Less(o.t, o.measureExpiryDelays()["item-0"], 100*time.Millisecond)
	})
}

func TestExpiriesKeepThePromisedRateOnASlowNetwork(t *testing.T) {
	runLongTrace(t, func(o *overload) {
		const orderCount, promisedRate, saleDuration = 100_000, 250_000, 4 * time.Second
		o.enableExpiry(0)
		nextDeadline := o.Now() + saleDuration + time.Second
		o.startStream(func(o *overload) []*jorvikv1.OrderLine {
			nextDeadline += time.Second / promisedRate
			o.holdTimeout = nextDeadline - o.Now()
			return newItemShape("item-0")(o)
		}, orderCount, saleDuration).waitForAnswers()
		o.SetNetworkConditions(simenv.NetworkConditions{MaxDelay: 25 * time.Millisecond})
		o.RunFor(5 * time.Second)
		o.SetNetworkConditions(simenv.NetworkConditions{})
		o.RunFor(5 * time.Second)
		longestDelay := o.measureExpiryDelays()["item-0"]
		o.t.Logf("expiry delay %v", longestDelay)
		require.Less(o.t, longestDelay, 2*time.Second, "longest delay of an expiry")
	})
}
