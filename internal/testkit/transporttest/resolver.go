// Package transporttest provides name resolution that a test controls.
package transporttest

import (
	"context"
	"net"
	"sync"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// Resolver maps names to listeners. Its zero value knows no name.
type Resolver struct {
	mutex      sync.Mutex
	targets    map[keyspace.Address]string
	dialCounts map[keyspace.Address]int
}

// SetTarget makes name resolve to target, and resets its dial count.
func (r *Resolver) SetTarget(name keyspace.Address, target net.Addr) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.targets == nil {
		r.targets, r.dialCounts = map[keyspace.Address]string{}, map[keyspace.Address]int{}
	}
	r.targets[name], r.dialCounts[name] = target.String(), 0
}

// GetDialCount returns how often name has been resolved to its present target.
func (r *Resolver) GetDialCount(name keyspace.Address) int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.dialCounts[name]
}

// Dial is a transport.DialFunc. It fails for a name without a target.
func (r *Resolver) Dial(ctx context.Context, network, name string) (net.Conn, error) {
	r.mutex.Lock()
	target, isKnown := r.targets[keyspace.Address(name)]
	if isKnown {
		r.dialCounts[keyspace.Address(name)]++
	}
	r.mutex.Unlock()
	if !isKnown {
		return nil, &net.DNSError{Err: "no such host", Name: name, IsNotFound: true}
	}
	return new(net.Dialer).DialContext(ctx, network, target)
}
