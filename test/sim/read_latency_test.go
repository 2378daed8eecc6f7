package sim

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/coverage"
	"github.com/jorvik-market/jorvik/internal/orders/order"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

// readTrace is a sale with reads beside it, in which some attempts are abandoned and half of the orders want one item.
type readTrace struct {
	*overload
	latencies            map[string][]time.Duration
	warmUpEndsAt, endsAt time.Duration
}

func startReadTrace(t *testing.T, seed uint64, abandonRate float64) *readTrace {
	s := &simulation{Simulator: simenv.New(seed, simenv.Config{}), scenario: scenario{
		serverCount: 6, gatewayCount: 3, shardsPerNode: 2, abandonRate: abandonRate, usesMemoryEngine: true,
		memoryBudget: 256 << 20, segmentSize: 256 << 10, logSizeBudget: 64 << 20,
	}}
	s.logger = s.NewLogger("test")
	t.Cleanup(s.closeExports)
	r := &readTrace{overload: &overload{cluster: startCluster(s), t: t, holdTimeout: 800 * time.Millisecond}, latencies: map[string][]time.Duration{}}
	r.loadCatalog()
	accounts := make([]*jorvikv1.Account, 0, jorvikv1.MaxBatchSize)
	for index := range cap(accounts) {
		accounts = append(accounts, &jorvikv1.Account{ShopperId: formatID("shopper", catalogSize+index), Balance: 1 << 40})
	}
	callService(r.overload, (*order.Service).CreateAccounts, &jorvikv1.CreateAccountsRequest{Accounts: accounts})
	r.shopperCount = len(accounts)
	r.SetNetworkConditions(simenv.NetworkConditions{MaxDelay: 4 * time.Millisecond})
	return r
}

// pauseHosts stops each process for up to 30 ms about once a second, as a busy hypervisor does.
func (r *readTrace) pauseHosts() {
	var hosts []*simenv.Host
	for _, each := range r.servers {
		hosts = append(hosts, each.Host)
	}
	for _, each := range r.gateways {
		hosts = append(hosts, each.Host)
	}
	for _, host := range hosts {
		r.repeatWhile(func() bool { return true }, time.Second, func() {
			if !host.Process().IsPaused() {
				host.Pause()
				r.After(r.DrawDuration(0, 30*time.Millisecond), host.Resume)
			}
		})
	}
}

func (r *readTrace) drawItemID() string {
	return formatID("item", r.Random().IntN(2)*r.Random().IntN(catalogSize))
}

// repeatCall records the latencies of a call after the warm-up.
func (r *readTrace) repeatCall(name string, interval time.Duration, gateways []*gateway, call func(*order.Service, func(error))) {
	r.repeatWhile(func() bool { return r.Now() < r.endsAt }, interval, func() {
		g, sentAt := drawElement(r.Random(), gateways...), r.Now()
		g.requestLoop.Post(func() {
			call(g.service, func(err error) {
				if require.NoError(r.t, err); sentAt >= r.warmUpEndsAt {
					r.latencies[name] = append(r.latencies[name], r.Now()-sentAt)
				}
			})
		})
	})
}

// run returns the number of recoveries for each abandoned attempt.
func (r *readTrace) run() (recoveryRatio float64) {
	const orderRate, duration = 4000, 3 * time.Second
	r.warmUpEndsAt, r.endsAt = r.Now()+1500*time.Millisecond, r.Now()+duration
	readers := r.gateways[:2]
	r.repeatCall("fresh read", 2*time.Millisecond, readers, func(service *order.Service, done func(error)) {
		service.GetItem(&jorvikv1.GetItemRequest{ItemId: r.drawItemID()}, func(_ *jorvikv1.Item, err error) { done(err) })
	})
	r.repeatCall("stale read", 200*time.Microsecond, readers, func(service *order.Service, done func(error)) {
		request := &jorvikv1.GetItemRequest{ItemId: r.drawItemID(), MaxStalenessMs: 200}
		service.GetRecentItem(request, func(_ *jorvikv1.Item, _ time.Duration, err error) { done(err) })
	})
	r.repeatCall("list", 4*time.Millisecond, readers, func(service *order.Service, done func(error)) {
		request := &jorvikv1.ListOrdersRequest{ShopperId: formatID("shopper", r.Random().IntN(r.shopperCount))}
		service.ListOrders(request, func(_ *jorvikv1.ListOrdersResponse, err error) { done(err) })
	})
	r.repeatCall("cancel", 3*time.Millisecond, r.gateways, func(service *order.Service, done func(error)) {
		// The order may be unknown or expired.
		request := &jorvikv1.CancelOrderRequest{OrderId: formatID("order", r.orderCount-orderRate/2)}
		service.CancelOrder(request, func(*jorvikv1.CancelOrderResponse, error) { done(nil) })
	})
	r.followFeed(func(latency time.Duration) { r.latencies["feed"] = append(r.latencies["feed"], latency) })
	earlierCounts := coverage.GetCounts()
	shape := func(*overload) []*jorvikv1.OrderLine {
		return []*jorvikv1.OrderLine{{ItemId: r.drawItemID(), Quantity: 1}}
	}
	r.latencies["order"] = r.startStream(shape, orderRate*int(duration/time.Second), duration).getLatencies(time.Second, 0)
	r.RunFor(time.Second)
	recoveryCount, counts := 0.0, coverage.GetCounts()
	for name, count := range counts {
		if strings.HasPrefix(name, "fast_attempt_recovered_") {
			recoveryCount += float64(count - earlierCounts[name])
		}
	}
	abandonedCount := float64(counts["attempt_abandoned"] - earlierCounts["attempt_abandoned"])
	for _, name := range slices.Sorted(maps.Keys(r.latencies)) {
		slices.Sort(r.latencies[name])
		r.t.Logf("%s: p50 %v, p99 %v", name, r.getLatency(name, 50), r.getLatency(name, 99))
	}
	r.t.Logf("%v recoveries for %v abandoned attempts", recoveryCount, abandonedCount)
	return recoveryCount / abandonedCount
}

func (r *readTrace) getLatency(name string, percent int) time.Duration {
	return getPercentile(r.latencies[name], percent).Round(time.Millisecond)
}

// The path counts are process-wide, so this test is not parallel.
func TestReadsBesideAbandonedOrders(t *testing.T) {
	if quickSeedCount < coverageSeedCount {
		t.Skip("the trace has one thread, so the race detector would only slow it")
	}
	r := startReadTrace(t, max(*firstSeedFlag, 1), 0.01)
	r.pauseHosts()
	recoveryRatio := r.run()
	require.Less(t, recoveryRatio, 1.5, "recoveries for each abandoned attempt")
	require.Less(t, r.getLatency("stale read", 99), 30*time.Millisecond, "longer than any pause")
	require.Less(t, r.getLatency("list", 50), 55*time.Millisecond)
	require.Less(t, r.getLatency("fresh read", 99), 150*time.Millisecond)
}
