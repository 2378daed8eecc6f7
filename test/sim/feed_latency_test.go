package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

// startSlowCluster starts three servers and a gateway with settings, whose messages each take oneWayDelay.
func startSlowCluster(t *testing.T, oneWayDelay time.Duration, settings scenario) *overload {
	if quickSeedCount < coverageSeedCount {
		t.Skip("the trace has one thread, so the race detector would only slow it")
	}
	settings.serverCount, settings.gatewayCount, settings.usesMemoryEngine = 3, 1, true
	settings.memoryBudget, settings.segmentSize, settings.logSizeBudget = 256<<20, 256<<10, 64<<20
	s := &simulation{Simulator: simenv.New(1, simenv.Config{}), scenario: settings}
	s.logger = s.NewLogger("test")
	t.Cleanup(s.closeExports)
	o := &overload{cluster: startCluster(s), t: t}
	o.loadCatalog()
	for _, each := range o.servers {
		each.Degrade(simenv.Degradation{Delay: oneWayDelay})
	}
	o.gateways[0].Degrade(simenv.Degradation{Delay: oneWayDelay})
	return o
}

// followFeed reports, for each order that the first gateway's feed sends, the time since its placement.
func (o *overload) followFeed(addLatency func(time.Duration)) {
	service := o.gateways[0].service
	watch, err := service.WatchOrders(new(jorvikv1.WatchOrdersRequest))
	require.NoError(o.t, err)
	consumerLoop := service.Feed.Runtime.NewLoop("consumer")
	var receive func(*jorvikv1.WatchOrdersResponse, error)
	receive = func(response *jorvikv1.WatchOrdersResponse, err error) {
		require.NoError(o.t, err)
		for _, changed := range response.Orders {
			addLatency(service.Feed.Runtime.WallTime().Sub(keyspace.Timestamp(max(changed.CommitTs, changed.StateCommitTs)).Time()))
		}
		consumerLoop.After(watch.GetDelay(), func() { watch.ReadNext(receive) })
	}
	watch.ReadNext(receive)
}

func TestFeedOfManyShardsKeepsUpOnASlowNetwork(t *testing.T) {
	t.Parallel()
	const orderCount = 20_000
	o := startSlowCluster(t, 10*time.Millisecond, scenario{shardsPerNode: 128})
	routes, _ := o.gateways[0].metaClient.GetRoutes()
	require.Len(t, slices.DeleteFunc(slices.Clone(routes), func(route keyspace.Route) bool {
		return !schema.TableOrder.Range().Contains(route.Range.Start)
	}), 96, "order shards")

	var latencies []time.Duration
	o.followFeed(func(latency time.Duration) { latencies = append(latencies, latency) })
	o.RunFor(2 * time.Second)
	stream := o.startStream(newCartShape(1), orderCount, 2*time.Second).waitForAnswers()
	o.RunFor(time.Second)

	require.Equal(t, orderCount, stream.committedCount)
	require.Len(t, latencies, orderCount)
	slices.Sort(latencies)
	t.Logf("latency: p50 %v, p99 %v", getPercentile(latencies, 50), getPercentile(latencies, 99))
	require.Less(t, getPercentile(latencies, 99), 350*time.Millisecond)
}
