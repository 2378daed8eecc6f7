package bench

import (
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/jorvik-market/jorvik/internal/serving/balancer"
	"github.com/jorvik-market/jorvik/internal/tools/gatewaypool"
)

// failurePause is how long a gateway is avoided after its stream has failed or begun to drain.
const failurePause = time.Second

// route is one address of Config.Connection, which the Go client's balancer chooses among.
type route struct {
	run   *run
	index int // In Config.Connection.Addresses and run.routes.List.
	meter balancer.Meter
	// avoidedUntil is a time.Duration from run.start, or zero.
	avoidedUntil atomic.Int64
}

func (r *run) createRoutes() {
	r.routes = balancer.New[*route](time.Now())
	for index := range r.Connection.Addresses {
		r.routes.Add(&route{run: r, index: index})
	}
}

// GetMeter implements balancer.Gateway.
func (t *route) GetMeter() *balancer.Meter { return &t.meter }

// IsSelectable implements balancer.Gateway.
func (t *route) IsSelectable() bool {
	avoidedUntil := time.Duration(t.avoidedUntil.Load())
	return (avoidedUntil == 0 || t.run.getElapsed() >= avoidedUntil) && t.getConnection(0).IsReady()
}

func (t *route) beginFailurePause() { t.avoidedUntil.Store(int64(t.run.getElapsed() + failurePause)) }

// getConnection returns one of the pool's connections to this address, which number selects.
func (t *route) getConnection(number int) *gatewaypool.Gateway {
	return t.run.gateways.Get(t.index + number*len(t.run.Connection.Addresses))
}

// selectRoute returns previous, which may be nil, only if no other gateway is selectable.
func (r *run) selectRoute(kind balancer.RequestKind, previous *route) *route {
	if selected, exists := r.routes.Select(time.Now(), kind, previous); exists {
		return selected
	}
	routes := r.routes.List()
	if previous != nil && previous.IsSelectable() {
		return previous
	}
	return routes[r.gateways.Pick().Index%len(routes)]
}

// callGateway passes a connection for one message to send, which reports whether it was answered.
func (r *run) callGateway(send func(*gatewaypool.Gateway) (isAnswered bool)) {
	selected, sentAt := r.selectRoute(balancer.KindCall, nil), time.Now()
	selected.meter.RequestCount.Add(1)
	defer selected.meter.RequestCount.Add(-1)
	if send(selected.getConnection(rand.IntN(maxSenderCount))) {
		selected.meter.RecordCall(time.Since(sentAt), r.routes.GetLateLimit())
	}
}
