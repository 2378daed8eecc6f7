package transport

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/network/dialing"
	"github.com/jorvik-market/jorvik/internal/testkit/freeporttest"
)

const sharedName = "all:1"

// newResolveFunc resolves sharedName to addresses.
func newResolveFunc(addresses ...string) dialing.ResolveFunc {
	return func(_ context.Context, address string) ([]string, error) {
		if address == sharedName {
			return addresses, nil
		}
		return []string{address}, nil
	}
}

func TestSeedNameSkipsDeadAndPausedAddresses(t *testing.T) {
	server, paused := startServer(t, Config{}), freeporttest.Listen(t)
	defer paused.Close()
	sender := startPeer(t, Config{
		Resolve: newResolveFunc("dead:1", paused.Addr().String(), string(server.LocalAddress())),
		Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
			if address == "dead:1" {
				return dialUntilCancelled(ctx, network, address)
			}
			return new(net.Dialer).DialContext(ctx, network, address)
		},
	})
	sender.SendToSeed(sharedName, ChannelMetaRequest, nil)
	require.Equal(t, sender.LocalAddress(), receiveValue(t, server.messages).from)
}

// On a real clock, a handshake that outlasts attemptDelay lets the other server answer first.
func TestSeedNameReachesEachOfItsServersInTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listeners := map[string]channelListener{"10.0.0.1:1": make(channelListener), "10.0.0.2:1": make(channelListener)}
		dial := func(ctx context.Context, network, address string) (net.Conn, error) {
			return listeners[address].dialPipe(ctx, network, address)
		}
		first := startPeer(t, Config{Listener: listeners["10.0.0.1:1"], Advertise: "10.0.0.1:1", Dial: dial})
		second := startPeer(t, Config{Listener: listeners["10.0.0.2:1"], Advertise: "10.0.0.2:1", Dial: dial})
		sender := startPeer(t, Config{Resolve: newResolveFunc(string(first.LocalAddress()), string(second.LocalAddress())), Dial: dial})
		for _, server := range []*testPeer{first, second} {
			sender.SendToSeed(sharedName, ChannelMetaRequest, nil)
			receiveValue(t, server.messages)
			time.Sleep(aliasLifetime)
		}
		require.Equal(t, []keyspace.Address{first.LocalAddress(), second.LocalAddress()}, sender.ExpandSeed(sharedName))
	})
}

func TestNameThatNoLongerResolvesLosesItsAddresses(t *testing.T) {
	var lookupErr error
	sender := startPeer(t, Config{Resolve: func(context.Context, string) ([]string, error) {
		if lookupErr != nil {
			return nil, lookupErr
		}
		return []string{"10.0.0.1:1", "10.0.0.2:1"}, nil
	}})
	expandAfterLookup := func(previousLookupAge time.Duration) []keyspace.Address {
		sender.updateLookup(sharedName, func(result *lookupResult) { result.resolvedAt = time.Now().Add(-previousLookupAge) })
		_, err := sender.resolveAddress(sharedName)
		require.Equal(t, lookupErr, err)
		return sender.ExpandSeed(sharedName)
	}
	require.Len(t, expandAfterLookup(0), 2)
	lookupErr = &net.DNSError{Err: "no such host", IsNotFound: true}
	require.Len(t, expandAfterLookup(-time.Hour), 2, "the lookup is within lookupLifetime")
	require.Equal(t, []keyspace.Address{sharedName}, expandAfterLookup(2*lookupLifetime))
	lookupErr = nil
	require.Len(t, expandAfterLookup(2*lookupLifetime), 2)
}
