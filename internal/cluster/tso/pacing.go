package tso

import (
	"time"

	"github.com/jorvik-market/jorvik/internal/base/flow"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

const (
	// The requests per second that all gateways share, and all servers. Each costs the oracle's node
	// two packets. Orders wait for those of gateways, but seldom for those of servers.
	gatewayRequestBudget = 16_000
	serverRequestBudget  = 4_000

	pacingWindow = 100 * time.Millisecond
	// maxRequestInterval is below pacingWindow, so that every busy client appears in each window.
	maxRequestInterval = pacingWindow / 2
)

// pacer divides a budget of requests among the clients that use it. It affects only
// when a client sends its calls, and so no timestamp's order.
type pacer struct {
	// budget is in requests per second.
	budget       int
	windowStart  time.Duration
	requestCount int
	clients      map[keyspace.Address]struct{}
	// interval is the least time between two requests of a client. It is zero unless half of the budget is in use.
	interval time.Duration
}

func newPacer(budget int) pacer {
	return pacer{budget: budget, clients: map[keyspace.Address]struct{}{}}
}

// recordRequest returns the interval for the reply to client.
func (p *pacer) recordRequest(client keyspace.Address, now time.Duration) (interval time.Duration) {
	if elapsed := now - p.windowStart; elapsed >= pacingWindow {
		timePerRequest := time.Second / time.Duration(p.budget)
		p.interval = min(time.Duration(len(p.clients))*timePerRequest, maxRequestInterval)
		if time.Duration(p.requestCount)*timePerRequest < elapsed/2 || p.interval < flow.MinGatherTime {
			p.interval = 0
		}
		p.windowStart, p.requestCount = now, 0
		clear(p.clients)
	}
	p.requestCount++
	p.clients[client] = struct{}{}
	return p.interval
}
