package transport

import (
	"context"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/testkit/freeporttest"
	"github.com/jorvik-market/jorvik/internal/testkit/transporttest"
)

// startNamedServer publishes name, and starts a server that advertises it.
func startNamedServer(t *testing.T, resolver *transporttest.Resolver, name keyspace.Address) *testPeer {
	return startPeer(t, Config{Listener: publishListener(t, resolver, name), Advertise: name, Dial: resolver.Dial})
}

func publishListener(t *testing.T, resolver *transporttest.Resolver, name keyspace.Address) net.Listener {
	listener := freeporttest.Listen(t)
	t.Cleanup(func() { _ = listener.Close() })
	resolver.SetTarget(name, listener.Addr())
	return listener
}

// overrideDial resolves name with override, and other names with resolver.
func overrideDial(resolver *transporttest.Resolver, name string, override DialFunc) DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		if address == name {
			return override(ctx, network, address)
		}
		return resolver.Dial(ctx, network, address)
	}
}

// sendUntil repeats send until values has one.
func sendUntil[T any](t *testing.T, values chan T, send func()) T {
	t.Helper()
	require.Eventually(t, func() bool { send(); return len(values) > 0 }, testTimeout, 5*time.Millisecond)
	return <-values
}

// logRecords is an io.Writer that drops records once it is full.
type logRecords chan string

func (l logRecords) Write(record []byte) (int, error) {
	select {
	case l <- string(record):
	default:
	}
	return len(record), nil
}

func newWarningLogger() (*slog.Logger, logRecords) {
	records := make(logRecords, 10)
	return slog.New(slog.NewTextHandler(records, &slog.HandlerOptions{Level: slog.LevelWarn})), records
}

func TestStaleNameDeliversNothingAndIsResolvedAgain(t *testing.T) {
	for _, role := range []string{"server", "gateway"} {
		t.Run(role, func(t *testing.T) {
			var resolver transporttest.Resolver
			first, second := startNamedServer(t, &resolver, "db1:1"), startNamedServer(t, &resolver, "db2:1")
			logger, warnings := newWarningLogger()
			config := Config{Dial: resolver.Dial, Logger: logger}
			if role == "server" {
				config.Listener, config.Advertise = publishListener(t, &resolver, "db3:1"), "db3:1"
			}
			sender := startPeer(t, config)
			requireDelivery(t, sender, second, ChannelRaft)

			resolver.SetTarget("db1:1", second.config.Listener.Addr())
			for _, channel := range []Channel{ChannelRaft, ChannelSnapshot, ChannelMetaRequest} {
				sender.Send("db1:1", channel, []byte("for db1"))
				require.Equal(t, first.LocalAddress(), receiveValue(t, sender.disconnects))
			}
			require.Contains(t, receiveValue(t, warnings), "db1:1 leads to the server that advertises db2:1")
			requireDelivery(t, sender, second, ChannelRaft)
			requireDelivery(t, second, sender, ChannelRaft)

			resolver.SetTarget("db1:1", first.config.Listener.Addr())
			requireDelivery(t, sender, first, ChannelRaft)
			require.Empty(t, sender.disconnects)
			require.Empty(t, second.disconnects)
		})
	}
}

func TestSeedMayBeAnyNameOfAnyServer(t *testing.T) {
	var resolver transporttest.Resolver
	servers := []*testPeer{startNamedServer(t, &resolver, "db1:1"), startNamedServer(t, &resolver, "db2:1")}
	for _, sender := range []*testPeer{startPeer(t, Config{Dial: resolver.Dial}), servers[0]} {
		for _, server := range servers {
			requireDelivery(t, sender, server, ChannelRaft)
		}
		// The name moves on while its earlier server is still running.
		for _, server := range servers {
			resolver.SetTarget("all:1", server.config.Listener.Addr())
			require.Eventually(t, func() bool {
				sender.mutex.RLock()
				defer sender.mutex.RUnlock()
				return time.Now().After(sender.aliases["all:1"].expiresAt)
			}, testTimeout, 10*time.Millisecond)
			for _, seed := range []keyspace.Address{"all:1", "all:1", server.LocalAddress()} {
				sender.SendToSeed(seed, ChannelMetaRequest, []byte(seed))
				require.Equal(t, receivedMessage{sender.LocalAddress(), ChannelMetaRequest, []byte(seed)}, receiveValue(t, server.messages))
				requireDelivery(t, server, sender, ChannelMetaReply)
			}
			require.Empty(t, server.disconnects)
		}
		require.Empty(t, sender.disconnects)
	}
}

func TestSeedWithUnreachableAdvertisedAddressIsReported(t *testing.T) {
	var resolver transporttest.Resolver
	startPeer(t, Config{Listener: publishListener(t, &resolver, "seed:1"), Advertise: "db1:1", Dial: resolver.Dial})
	logger, warnings := newWarningLogger()
	startPeer(t, Config{Dial: resolver.Dial, Logger: logger}).SendToSeed("seed:1", ChannelMetaRequest, nil)
	require.Regexp(t, "peer=db1:1 .*a server in --join advertises this address", receiveValue(t, warnings))
}

func TestConnectionToForeignClusterEnds(t *testing.T) {
	sender, receiver := startPeer(t, Config{}), startServer(t, Config{})
	sender.SetClusterID(1)
	receiver.SetClusterID(2)
	sendUntil(t, sender.disconnects, func() { sender.Send(receiver.LocalAddress(), ChannelShardRequest, nil) })
	require.Empty(t, receiver.messages)
}

func dialUntilCancelled(ctx context.Context, _, _ string) (net.Conn, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestPeerRefusesDuplicateThatCannotDetectItself(t *testing.T) {
	for _, kind := range []string{"its name resolves to itself", "it cannot dial its name"} {
		t.Run(kind, func(t *testing.T) {
			var resolver, local transporttest.Resolver
			owner, peer := startNamedServer(t, &resolver, "db1:1"), startNamedServer(t, &resolver, "db2:1")
			requireDelivery(t, owner, peer, ChannelRaft)
			listener, dialOwnName := publishListener(t, &local, "db1:1"), local.Dial
			if kind == "it cannot dial its name" {
				dialOwnName = dialUntilCancelled
			}
			duplicate := startPeer(t, Config{Listener: listener, Advertise: "db1:1", Dial: overrideDial(&resolver, "db1:1", dialOwnName)})
			duplicate.Send("db2:1", ChannelRaft, make([]byte, 1<<20))
			err := receiveValue(t, duplicate.addressErrors)
			require.ErrorIs(t, err, ErrAddressInUse)
			require.ErrorContains(t, err, "db2:1 dialed --advertise db1:1")
			require.NoError(t, duplicate.Close())

			requireDelivery(t, owner, peer, ChannelRaft)
			for _, undisturbed := range []*testPeer{owner, peer} {
				require.Empty(t, undisturbed.disconnects)
				require.Empty(t, undisturbed.addressErrors)
			}
		})
	}
}

func TestDuplicateWithoutPeersDetectsItself(t *testing.T) {
	owner := startServer(t, Config{})
	duplicate := startServer(t, Config{Advertise: owner.LocalAddress()})
	require.ErrorIs(t, receiveValue(t, duplicate.addressErrors), ErrAddressInUse)
	receiveValue(t, owner.ownAddressChecked)
	require.Empty(t, owner.addressErrors)
	require.Empty(t, owner.disconnects)
}

// A listener that accepts nothing stands for a paused process.
func TestDuplicateOfPausedServerReachesNoPeer(t *testing.T) {
	t.Parallel()
	var resolver transporttest.Resolver
	paused := publishListener(t, &resolver, "db1:1")
	peer := startNamedServer(t, &resolver, "db2:1")
	duplicate := startServer(t, Config{Advertise: "db1:1", Dial: resolver.Dial})
	duplicate.Send("db2:1", ChannelRaft, nil)
	require.Equal(t, peer.LocalAddress(), receiveValue(t, duplicate.disconnects), "the peer's probe times out")

	owner := startPeer(t, Config{Listener: paused, Advertise: "db1:1", Dial: resolver.Dial})
	require.ErrorIs(t, receiveValue(t, duplicate.addressErrors), ErrAddressInUse)
	require.NoError(t, duplicate.Close())
	requireDelivery(t, owner, peer, ChannelRaft)
	require.Empty(t, peer.disconnects)
}

func TestServerBehindNATIsHeardBeforeItsOwnCheckEnds(t *testing.T) {
	var resolver transporttest.Resolver
	peer := startNamedServer(t, &resolver, "db2:1")
	// The second process replaces the first at another IP address.
	for range 2 {
		release := make(chan struct{})
		server := startPeer(t, Config{
			Listener: publishListener(t, &resolver, "db1:1"), Advertise: "db1:1",
			Dial: overrideDial(&resolver, "db1:1", func(context.Context, string, string) (net.Conn, error) {
				select {
				case <-release:
				case <-t.Context().Done():
				}
				return nil, context.DeadlineExceeded
			}),
		})
		requireDelivery(t, server, peer, ChannelRaft)
		close(release)
		receiveValue(t, server.ownAddressChecked)
		require.NoError(t, server.Close())
		require.Empty(t, server.addressErrors)
	}
}

// Two clusters use the same names, and a stale one leads from the first to the second.
func TestForeignClusterCannotStopServer(t *testing.T) {
	var ownNames, foreignNames transporttest.Resolver
	server := startNamedServer(t, &ownNames, "db1:1")
	startNamedServer(t, &foreignNames, "db1:1")
	foreign := startNamedServer(t, &foreignNames, "db2:1")
	server.SetClusterID(1)
	foreign.SetClusterID(2)
	ownNames.SetTarget("db2:1", foreign.config.Listener.Addr())
	server.Send("db2:1", ChannelMetaRequest, nil)
	receiveValue(t, server.disconnects)
	require.Empty(t, server.addressErrors)
	require.Empty(t, foreign.messages)
}
