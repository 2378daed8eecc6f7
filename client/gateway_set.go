package client

import (
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"github.com/jorvik-market/jorvik/internal/network/dialing"
	"github.com/jorvik-market/jorvik/internal/serving/balancer"
)

// listGateways returns an immutable slice, which is not empty once New has returned.
func (c *Client) listGateways() []*gateway { return c.gateways.List() }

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
	c.gateways.Add(g)
	c.goroutines.Go(g.monitorHealth)
	c.goroutines.Go(g.sender.run)
}

// removeGateway closes g. A request that has just selected it is retried.
func (c *Client) removeGateway(g *gateway) {
	c.gateways.Remove(g)
	g.close()
}

// selectGateway returns previous, which may be nil, only if no other is available, and an unavailable gateway only if all are.
func (c *Client) selectGateway(now time.Time, kind balancer.RequestKind, previous *gateway) *gateway {
	if selected, exists := c.gateways.Select(now, kind, previous); exists {
		return selected
	}
	if previous != nil && previous.IsSelectable() {
		return previous
	}
	gateways := c.listGateways()
	startIndex := rand.IntN(len(gateways))
	for offset := range gateways {
		if candidate := gateways[(startIndex+offset)%len(gateways)]; !candidate.isAvoided.Load() {
			return candidate
		}
	}
	return gateways[startIndex]
}

// hasAlternative reports whether a request that leaves g would find an available gateway.
func (c *Client) hasAlternative(g *gateway) bool {
	return slices.ContainsFunc(c.listGateways(), func(other *gateway) bool { return other != g && other.IsSelectable() })
}
