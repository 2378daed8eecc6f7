package client

import (
	"cmp"
	"math/rand/v2"
	"net"
	"slices"

	"github.com/jorvik-market/jorvik/internal/network/dialing"
)

// listGateways returns an immutable slice, which is not empty once New has returned.
func (c *Client) listGateways() []*gateway { return *c.gateways.Load() }

// addAddress adds the gateway of an entry of Config.Addresses. The caller runs the name, which is nil if it needs no lookup.
func (c *Client) addAddress(address string) (*hostName, error) {
	if _, _, err := net.SplitHostPort(address); err != nil {
		return nil, err
	}
	if dialing.NeedsLookup(address) {
		name, err := newHostName(c, address)
		if err == nil {
			c.addGateway(name.unresolved)
		}
		return name, err
	}
	g, err := newGateway(c, "passthrough", address)
	if err == nil {
		c.addGateway(g)
	}
	return nil, err
}

func (c *Client) addGateway(g *gateway) {
	c.gatewaysMutex.Lock()
	defer c.gatewaysMutex.Unlock()
	c.gateways.Store(new(append(slices.Clone(c.listGateways()), g)))
	c.goroutines.Go(g.monitorHealth)
	c.goroutines.Go(g.sender.run)
}

// removeGateway closes g. A request that has just selected it is retried.
func (c *Client) removeGateway(g *gateway) {
	c.gatewaysMutex.Lock()
	defer c.gatewaysMutex.Unlock()
	c.gateways.Store(new(slices.DeleteFunc(slices.Clone(c.listGateways()), func(other *gateway) bool { return other == g })))
	g.close()
}

// selectGateway returns the less loaded of two available gateways, among which a slow one is drawn by its share.
// It returns previous, which may be nil, only if no other is available, and an unavailable gateway only if all are.
func (c *Client) selectGateway(previous *gateway) *gateway {
	gateways := c.listGateways()
	startIndex := rand.IntN(len(gateways))
	var selected, slow, unavailable *gateway
	for offset := range gateways {
		candidate := gateways[(startIndex+offset)%len(gateways)]
		if unavailable == nil && !candidate.isAvoided.Load() {
			unavailable = candidate
		}
		if candidate == previous || !candidate.isSelectable() {
			continue
		}
		if !candidate.latencies.drawCandidacy() {
			slow = candidate
			continue
		}
		if selected == nil {
			selected = candidate
			continue
		}
		if candidate.requestCount.Load() < selected.requestCount.Load() {
			return candidate
		}
		break
	}
	if selected == nil && slow == nil && previous != nil && previous.isSelectable() {
		return previous
	}
	return cmp.Or(selected, slow, unavailable, gateways[startIndex])
}
