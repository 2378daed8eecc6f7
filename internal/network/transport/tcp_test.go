package transport

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"log/slog"
	"math/rand/v2"
	"net"
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/network/security"
	"github.com/jorvik-market/jorvik/internal/testkit/freeporttest"
)

const testTimeout = 20 * time.Second

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

type receivedMessage struct {
	from    keyspace.Address
	channel Channel
	data    []byte
}

type testPeer struct {
	*TCP
	messages      chan receivedMessage
	disconnects   chan keyspace.Address
	addressErrors chan error
}

func openListener(t testing.TB, address keyspace.Address) net.Listener {
	listener, err := net.Listen("tcp", string(address))
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

func startServer(t testing.TB, config Config) *testPeer {
	config.Listener = freeporttest.Listen(t)
	return startPeer(t, config)
}

func startPeer(t testing.TB, config Config) *testPeer {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	p := &testPeer{messages: make(chan receivedMessage, 1000), disconnects: make(chan keyspace.Address, 1000), addressErrors: make(chan error, 1000)}
	config.OnAddressInUse = func(err error) { p.addressErrors <- err }
	p.TCP = NewTCP(config)
	for channel := range ChannelCount {
		p.Handle(channel, func(from keyspace.Address, data []byte) { p.messages <- receivedMessage{from, channel, data} })
	}
	p.OnDisconnect(func(peer keyspace.Address) { p.disconnects <- peer })
	t.Cleanup(func() { require.NoError(t, p.Close()) })
	return p
}

func (p *testPeer) countRoutes() int {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	return len(p.queues) + len(p.accepted)
}

func receiveValue[T any](t testing.TB, values <-chan T) T {
	t.Helper()
	select {
	case value := <-values:
		return value
	case <-time.After(testTimeout):
		require.FailNow(t, "timeout while receiving")
		panic("unreachable")
	}
}

func requireDelivery(t *testing.T, from, to *testPeer, channel Channel) {
	t.Helper()
	from.Send(to.LocalAddress(), channel, []byte("message"))
	require.Equal(t, receivedMessage{from.LocalAddress(), channel, []byte("message")}, receiveValue(t, to.messages))
}

func readCounter(t *testing.T, counter prometheus.Counter) float64 {
	var metric dto.Metric
	require.NoError(t, counter.Write(&metric))
	return metric.GetCounter().GetValue()
}

func createMemberTLS(t testing.TB, caDirectory string) *tls.Config {
	directory := filepath.Join(t.TempDir(), "certs")
	require.NoError(t, security.CreateCertificate(security.CertificateRequest{CADirectory: caDirectory, Directory: directory, Lifetime: time.Hour}))
	credentials, err := security.Options{CertDirectory: directory}.Load()
	require.NoError(t, err)
	return credentials.Member
}

func TestMessagesOfAnySizeArriveIntactAndInOrder(t *testing.T) {
	for name, tlsConfig := range map[string]*tls.Config{"plaintext": nil, "TLS": createMemberTLS(t, t.TempDir())} {
		t.Run(name, func(t *testing.T) {
			sender, receiver := startServer(t, Config{TLS: tlsConfig}), startServer(t, Config{TLS: tlsConfig})
			source := rand.NewChaCha8([32]byte{})
			random, expected := rand.New(source), make([][]byte, 300)
			for i := range expected {
				expected[i] = make([]byte, random.IntN(1<<random.IntN(20)))
				_, _ = source.Read(expected[i])
				sender.Send(receiver.LocalAddress(), ChannelRaft, expected[i])
			}
			for i := range expected {
				require.True(t, bytes.Equal(expected[i], receiveValue(t, receiver.messages).data), "message %d", i)
			}
		})
	}
}

func TestProcessWithoutListenerReceivesReplies(t *testing.T) {
	server, first, second := startServer(t, Config{}), startPeer(t, Config{}), startPeer(t, Config{})
	require.NotEqual(t, first.LocalAddress(), second.LocalAddress())
	for _, channel := range []Channel{ChannelShardRequest, ChannelSnapshot} {
		for _, client := range []*testPeer{first, second} {
			requireDelivery(t, client, server, channel)
			requireDelivery(t, server, client, channel)
			requireDelivery(t, client, client, channel)
		}
	}
	require.NoError(t, first.Close())
	require.Equal(t, first.LocalAddress(), receiveValue(t, server.disconnects))
	server.Send(first.LocalAddress(), ChannelShardReply, nil)
	require.Equal(t, 2, server.countRoutes(), "only those of the second client")
}

func TestDisconnectIsReportedAndReplacementIsReached(t *testing.T) {
	sender, receiver := startServer(t, Config{}), startServer(t, Config{})
	address := receiver.LocalAddress()
	requireDelivery(t, sender, receiver, ChannelRaft)
	require.NoError(t, receiver.Close())
	require.Equal(t, address, receiveValue(t, sender.disconnects), "a reset, without another send")

	sender.Send(address, ChannelRaft, []byte("lost"))
	require.Equal(t, address, receiveValue(t, sender.disconnects), "a refused dial")
	requireDelivery(t, sender, startPeer(t, Config{Listener: openListener(t, address)}), ChannelRaft)
}

func TestIdleConnectionClosesSilentlyAndReopens(t *testing.T) {
	sender, receiver := startPeer(t, Config{IdleTimeout: 10 * time.Millisecond}), startServer(t, Config{})
	for range 3 {
		requireDelivery(t, sender, receiver, ChannelRaft)
		require.Eventually(t, func() bool { return sender.countRoutes()+receiver.countRoutes() == 0 }, testTimeout, time.Millisecond)
	}
	require.Empty(t, sender.disconnects)
	require.Empty(t, receiver.disconnects)
}

func TestBlockedConnectionDelaysNoOther(t *testing.T) {
	sender, slow, other := startServer(t, Config{QueueSize: 1 << 20}), startServer(t, Config{}), startServer(t, Config{})
	isBlocked, release := make(chan struct{}, 1000), make(chan struct{})
	defer close(release)
	slow.Handle(ChannelSnapshot, func(keyspace.Address, []byte) {
		isBlocked <- struct{}{}
		<-release
	})
	droppedBefore, chunk := readCounter(t, droppedQueueFull), make([]byte, 256<<10)
	for range 1000 {
		sender.Send(slow.LocalAddress(), ChannelSnapshot, chunk)
	}
	receiveValue(t, isBlocked)
	require.Greater(t, readCounter(t, droppedQueueFull), droppedBefore)
	requireDelivery(t, sender, slow, ChannelRaft)
	requireDelivery(t, sender, other, ChannelSnapshot)
}

func TestOversizedMessageIsDropped(t *testing.T) {
	sender, receiver := startPeer(t, Config{}), startServer(t, Config{})
	sender.Send(receiver.LocalAddress(), ChannelShardRequest, make([]byte, MaxMessageSize+1))
	requireDelivery(t, sender, receiver, ChannelShardRequest)
	require.Empty(t, sender.disconnects)
}

func TestOversizedRaftEntryOfAnEarlierVersionIsCarried(t *testing.T) {
	sender, receiver := startServer(t, Config{}), startServer(t, Config{})
	sizes := make(chan int, 1)
	receiver.Handle(ChannelRaft, func(_ keyspace.Address, message []byte) { sizes <- len(message) })
	sender.Send(receiver.LocalAddress(), ChannelRaft, make([]byte, MaxMessageSize+1))
	require.Equal(t, MaxMessageSize+1, receiveValue(t, sizes))
}

func TestForeignClusterReachesOnlyMetadataChannels(t *testing.T) {
	sender, receiver := startServer(t, Config{}), startServer(t, Config{})
	receiver.SetClusterID(1)
	requireDelivery(t, sender, receiver, ChannelRaft)
	sender.SetClusterID(1)
	requireDelivery(t, sender, receiver, ChannelRaft)

	sender.SetClusterID(2)
	sender.Send(receiver.LocalAddress(), ChannelRaft, []byte("foreign"))
	requireDelivery(t, sender, receiver, ChannelMetaRequest)
}

func TestOnlyMembersSpeakTheProtocol(t *testing.T) {
	memberTLS := createMemberTLS(t, t.TempDir())
	withoutCertificate, withForeignCertificate := memberTLS.Clone(), memberTLS.Clone()
	withoutCertificate.Certificates = nil
	withForeignCertificate.Certificates = createMemberTLS(t, t.TempDir()).Certificates
	server := startServer(t, Config{TLS: memberTLS})
	for name, tlsConfig := range map[string]*tls.Config{"plaintext": nil, "API client": withoutCertificate, "another CA": withForeignCertificate} {
		var warnings bytes.Buffer
		client := startPeer(t, Config{TLS: tlsConfig, Logger: slog.New(slog.NewTextHandler(&warnings, nil))})
		client.Send(server.LocalAddress(), ChannelRaft, []byte(name))
		require.Equal(t, server.LocalAddress(), receiveValue(t, client.disconnects), name)
		if tlsConfig == nil {
			require.Contains(t, warnings.String(), "--cert-dir")
		}
	}
	requireDelivery(t, startPeer(t, Config{TLS: memberTLS}), server, ChannelRaft)
}

func TestSendCopiesAndJoinsItsParts(t *testing.T) {
	sender, receiver := startPeer(t, Config{}), startServer(t, Config{})
	for _, to := range []*testPeer{receiver, sender} {
		received := make(chan string, 2)
		to.Handle(ChannelMonitor, func(_ keyspace.Address, message []byte) {
			received <- string(message)
			to.Release(message)
		})
		reused := []byte("first")
		sender.Send(to.LocalAddress(), ChannelMonitor, reused, nil, []byte(" part"))
		copy(reused, "later")
		sender.Send(to.LocalAddress(), ChannelMonitor, reused)
		require.Equal(t, "first part", receiveValue(t, received))
		require.Equal(t, "later", receiveValue(t, received))
	}
}
