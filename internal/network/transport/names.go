package transport

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// attemptDelay is the head start of each address of a name before the next is dialed too (RFC 8305).
const attemptDelay = 250 * time.Millisecond

// lookupLifetime is how long a name that fails to resolve keeps its IP addresses, which another cluster
// may reuse. It outlasts aliasLifetime and a probe, so the name still has them when that is answered.
const lookupLifetime = 5 * time.Second

// Resolver is the part of a Network that resolves host names. One name may stand for several servers.
type Resolver interface {
	// ExpandSeed returns the IP addresses that seed had at its last dial, if it
	// had several of one family, and otherwise seed itself.
	ExpandSeed(seed keyspace.Address) []keyspace.Address
	// HasFirstLookup reports whether messages wait for the first lookup of some name.
	HasFirstLookup() bool
}

// lookupResult is the last successful lookup of an address.
type lookupResult struct {
	addresses  []string
	resolvedAt time.Time
	// rotation counts the dials that have reached a server with another advertised address.
	rotation int
}

// dialAttempt is the result of dialing one IP address.
type dialAttempt struct {
	connection *connection
	acceptor   endpoint
	err        error
}

// ExpandSeed implements Resolver.
func (t *TCP) ExpandSeed(seed keyspace.Address) (expanded []keyspace.Address) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	ipv6Count := 0
	for _, address := range t.lookups[seed].addresses {
		if expanded = append(expanded, keyspace.Address(address)); strings.HasPrefix(address, "[") {
			ipv6Count++
		}
	}
	if max(ipv6Count, len(expanded)-ipv6Count) < 2 {
		return []keyspace.Address{seed}
	}
	return expanded
}

// HasFirstLookup implements Resolver.
func (t *TCP) HasFirstLookup() bool { return t.firstLookupCount.Load() > 0 }

// dial resolves address anew, and returns a connection to whichever server answers first.
// The dials of one name for several servers start at each of them in turn.
func (t *TCP) dial(address keyspace.Address, own Hello) (*connection, endpoint, error) {
	candidates, err := t.resolveAddress(address)
	if err != nil {
		return nil, endpoint{}, fmt.Errorf("%w: %w", errNotConnected, err)
	}
	first := t.dialCandidates(candidates, own)
	if first.err == nil && first.acceptor.address != address {
		t.updateLookup(address, func(result *lookupResult) { result.rotation++ })
	}
	return first.connection, first.acceptor, first.err
}

// resolveAddress returns the IP addresses of address in the order in which to dial them.
func (t *TCP) resolveAddress(address keyspace.Address) ([]string, error) {
	t.mutex.RLock()
	_, hasLookup := t.lookups[address]
	t.mutex.RUnlock()
	if !hasLookup {
		t.firstLookupCount.Add(1)
		defer t.firstLookupCount.Add(-1)
	}
	addresses, err := t.config.Resolve(t.context, string(address))
	t.updateLookup(address, func(result *lookupResult) {
		if err == nil {
			offset := result.rotation % len(addresses)
			result.addresses, addresses = addresses, slices.Concat(addresses[offset:], addresses[:offset])
			result.resolvedAt = time.Now()
		} else if time.Since(result.resolvedAt) > lookupLifetime {
			result.addresses = nil
		}
	})
	return addresses, err
}

func (t *TCP) updateLookup(address keyspace.Address, update func(*lookupResult)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	result := t.lookups[address]
	update(&result)
	t.lookups[address] = result
}

// dialCandidates starts each attempt attemptDelay after the previous one, or when one fails.
// It returns the first that completes its handshake, since a paused server accepts connections.
func (t *TCP) dialCandidates(candidates []string, own Hello) (result dialAttempt) {
	ctx, cancel := context.WithCancel(t.context)
	defer cancel()
	attempts, returned := make(chan dialAttempt), make(chan struct{})
	defer close(returned)
	for openCount := 0; openCount+len(candidates) > 0; {
		var nextStart <-chan time.Time
		if len(candidates) > 0 {
			candidate := candidates[0]
			candidates, openCount, nextStart = candidates[1:], openCount+1, time.After(attemptDelay)
			t.goroutines.Go(func() {
				attempt := t.dialCandidate(ctx, candidate, own)
				select {
				case attempts <- attempt:
				case <-returned:
					if attempt.err == nil {
						attempt.connection.close(nil)
					}
				}
			})
		}
		select {
		case <-nextStart:
		case attempt := <-attempts:
			if openCount--; attempt.err == nil {
				return attempt
			}
			// A failed handshake says more than a closed port.
			if result.connection == nil {
				result = attempt
			}
		}
	}
	return result
}

func (t *TCP) dialCandidate(ctx context.Context, candidate string, own Hello) dialAttempt {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	socket, err := t.config.Dial(ctx, "tcp", candidate)
	if err != nil {
		return dialAttempt{err: fmt.Errorf("%w: %w", errNotConnected, err)}
	}
	c := t.newConnection(socket)
	acceptor, err := c.runClientHandshake(own)
	return dialAttempt{c, acceptor, err}
}
