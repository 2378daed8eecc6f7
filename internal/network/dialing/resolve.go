// Package dialing resolves host names outside the timeout of a connection attempt. With a
// silent nameserver a lookup takes longer than that timeout, and would never finish within it.
package dialing

import (
	"context"
	"net"
	"net/netip"
)

// ResolveFunc returns at least one address to connect to for a host:port, or an error.
type ResolveFunc func(ctx context.Context, address string) ([]string, error)

// ResolveAddress is the system's ResolveFunc. Only ctx and the resolver's own timeouts bound it.
func ResolveAddress(ctx context.Context, address string) ([]string, error) {
	host, port, isName := splitHostName(address)
	if !isName {
		return []string{address}, nil
	}
	ips, err := net.DefaultResolver.LookupIPAddr(ctx, host)
	var addresses []string
	for _, ip := range ips {
		addresses = append(addresses, net.JoinHostPort(ip.String(), port))
	}
	return addresses, err
}

// splitHostName reports false for an IP address, an empty host and a malformed address.
func splitHostName(address string) (host, port string, isName bool) {
	host, port, _ = net.SplitHostPort(address)
	_, err := netip.ParseAddr(host)
	return host, port, host != "" && err != nil
}
