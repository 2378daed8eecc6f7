package dialing

import (
	"context"
	"net"
	"slices"
	"sync/atomic"

	"google.golang.org/grpc"
)

// Name is the host name of a gRPC connection.
type Name struct {
	address  string
	options  []grpc.DialOption
	resolver atomic.Pointer[grpcResolver] // gRPC builds another after an idle period.
}

// LeaveRemovedAddress resolves the name. If the result lacks peer's IP address, the connection moves to those addresses
// whose separate connection isAcceptable approves, if any. Calls in progress stay on the previous connection.
func (n *Name) LeaveRemovedAddress(ctx context.Context, peer net.Addr, isAcceptable func(*grpc.ClientConn) bool) {
	addresses, err := ResolveAddress(ctx, n.address)
	peerHost, _, _ := splitHostName(peer.String())
	if err != nil || slices.ContainsFunc(addresses, func(address string) bool {
		host, _, _ := splitHostName(address)
		return host == peerHost
	}) {
		return
	}
	addresses = slices.DeleteFunc(addresses, func(address string) bool {
		// The target keeps the name, which TLS verifies.
		probe, _, err := dialName(n.address, func(context.Context, string) ([]string, error) { return []string{address}, nil }, n.options)
		if err != nil {
			return true
		}
		defer func() { _ = probe.Close() }() // It fails only when called twice.
		return !isAcceptable(probe)
	})
	if len(addresses) > 0 {
		_ = n.resolver.Load().publishAddresses(addresses) // gRPC rejects only an empty list.
	}
}
