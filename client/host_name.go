package client

import (
	"maps"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/resolver"
	"google.golang.org/grpc/resolver/manual"

	"github.com/jorvik-market/jorvik/internal/network/dialing"
)

const (
	// lookupInterval applies while a name has an available gateway. Otherwise the delay between
	// lookups doubles from minLookupDelay to maxLookupDelay.
	lookupInterval = 30 * time.Second
	minLookupDelay = 250 * time.Millisecond
	maxLookupDelay = 5 * time.Second
)

// hostName keeps one gateway for each IP address of an entry of Config.Addresses. Only run accesses its fields.
type hostName struct {
	client  *Client
	address string
	// gateways is keyed by IP:PORT. listedAddresses has the keys that the last successful lookup returned.
	gateways        map[string]*gateway
	listedAddresses []string
	// unresolved receives the name's requests before the first successful lookup, and then gets its first address.
	// Requests wait for a lookup in progress, and fail with the error of a failed one.
	unresolved         *gateway
	unresolvedResolver *manual.Resolver
}

func newHostName(client *Client, address string) (name *hostName, err error) {
	name = &hostName{client: client, address: address, gateways: map[string]*gateway{}}
	name.unresolved, name.unresolvedResolver, err = name.newGateway()
	return name, err
}

// newGateway returns a gateway that connects to the address that its resolver is given. TLS verifies the name.
func (n *hostName) newGateway() (*gateway, *manual.Resolver, error) {
	addressResolver := manual.NewBuilderWithScheme("jorvik")
	// An idle connection would close its resolver.
	g, err := newGateway(n.client, addressResolver.Scheme(), n.address, grpc.WithResolvers(addressResolver), grpc.WithIdleTimeout(0))
	return g, addressResolver, err
}

func (n *hostName) run() {
	for retryDelay := minLookupDelay; ; {
		n.resolveAddresses()
		for lookupTime := time.Now(); ; {
			if !sleep(n.client.lifetime, minLookupDelay) {
				return
			}
			isAvailable := n.hasAvailableGateway()
			n.preferListedGateways(isAvailable)
			if elapsed := time.Since(lookupTime); elapsed >= lookupInterval {
				retryDelay = minLookupDelay
				break
			} else if !isAvailable && elapsed >= retryDelay {
				retryDelay = min(2*retryDelay, maxLookupDelay)
				break
			}
		}
	}
}

// resolveAddresses adds a gateway for each new address of the name. A failed lookup changes no gateway.
func (n *hostName) resolveAddresses() {
	addresses, err := dialing.ResolveAddress(n.client.lifetime, n.address)
	if err != nil {
		if n.unresolved != nil {
			n.unresolvedResolver.CC().ReportError(err)
		}
		return
	}
	n.listedAddresses = addresses
	isFirstResult := n.unresolved != nil
	if isFirstResult {
		n.gateways[addresses[0]], n.unresolved = n.unresolved, nil
		// The waiting requests proceed last, so that their survey of the clusters includes the other addresses.
		defer setResolverAddress(n.unresolvedResolver, addresses[0])
	}
	for _, address := range addresses {
		if n.gateways[address] != nil {
			continue
		}
		// It cannot fail, because it has succeeded with the same target and options.
		if g, addressResolver, err := n.newGateway(); err == nil {
			setResolverAddress(addressResolver, address)
			// A later address gets no request before a health check has shown that it is of the client's cluster.
			g.isAvailable.Store(isFirstResult)
			g.isAvoided.Store(!isFirstResult)
			n.gateways[address] = g
			n.client.addGateway(g)
		}
	}
}

func setResolverAddress(addressResolver *manual.Resolver, address string) {
	addressResolver.UpdateState(resolver.State{Addresses: []resolver.Address{{Addr: address}}})
}

func (n *hostName) hasAvailableGateway() bool {
	return slices.ContainsFunc(n.listedAddresses, func(address string) bool {
		return n.gateways[address] != nil && n.gateways[address].isAvailable.Load()
	})
}

// preferListedGateways directs new requests to the gateways that the name lists, and removes each other one after its
// last request. While no listed gateway is available, it prefers the others that accept connections, which may recover.
func (n *hostName) preferListedGateways(hasAvailableGateway bool) {
	// This precedes the removals. A request that found every gateway avoided would go to a random one, even of another cluster.
	if hasAvailableGateway {
		n.setListedAvoided(false)
	}
	hasUsableUnlisted := false
	maps.DeleteFunc(n.gateways, func(address string, g *gateway) bool {
		if slices.Contains(n.listedAddresses, address) {
			return false
		}
		isUsable := !hasAvailableGateway && g.connection.GetState() != connectivity.TransientFailure
		hasUsableUnlisted = hasUsableUnlisted || isUsable
		if g.isAvoided.Store(!isUsable); isUsable || g.isInUse() {
			return false
		}
		n.client.removeGateway(g)
		return true
	})
	n.setListedAvoided(hasUsableUnlisted)
}

func (n *hostName) setListedAvoided(isAvoided bool) {
	for _, address := range n.listedAddresses {
		if g := n.gateways[address]; g != nil {
			g.isAvoided.Store(isAvoided)
		}
	}
}
