package transport

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	mathrand "math/rand/v2"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/jorvik-market/jorvik/internal/base/bufferpool"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/network/dialing"
)

// clientPrefix starts the name of a process that has no listener.
const clientPrefix = "client/"

// DialFunc opens a socket to address.
type DialFunc func(ctx context.Context, network, address string) (net.Conn, error)

// Config configures a TCP network. Zero sizes and durations get defaults.
type Config struct {
	// Listener accepts peers, and is closed by TCP.Close. If it is nil, the process
	// gets a unique name and receives replies over the connections that it opens.
	Listener net.Listener
	// Advertise is the address that peers dial. The default is the listener's.
	Advertise keyspace.Address
	// OnAddressInUse reports an ErrAddressInUse, after which the process should exit.
	// It may be called repeatedly and must not block. The default logs.
	OnAddressInUse func(error)
	// Dial defaults to net.Dialer.DialContext.
	Dial DialFunc
	// Resolve defaults to dialing.ResolveAddress. If only Dial is set, that receives the names.
	Resolve dialing.ResolveFunc
	// TLS serves both ends of a connection. Nil means plaintext.
	TLS    *tls.Config
	Logger *slog.Logger
	// QueueSize bounds the bytes that wait for one connection. Default 32 MiB.
	QueueSize int
	// DeferWrite calls start, which does not block. It may do so a little later, so that more messages share the write.
	DeferWrite func(start func())
	// UsesDirectSockets saves a gateway up to a tenth of a core (NewDirectSocket). It is off for servers, which gained nothing,
	// and whose threads in fsync need the runtime's monitor to give up their processors (journal/gateway-batches.md).
	UsesDirectSockets bool
	// IdleTimeout closes a connection after between one and two such periods
	// without a message. Default 60 s.
	IdleTimeout time.Duration
}

// TCP is the production Network. Each peer has its own queue and goroutines, so
// a slow peer delays no other. A process sends on connections that it dials,
// except to peers without a listener. A dialer verifies the address of the server
// that it reached, and an acceptor that the dialer's address leads to the dialer.
type TCP struct {
	config     Config
	address    keyspace.Address
	clusterID  atomic.Uint64
	handlers   [ChannelCount]atomic.Pointer[Handler]
	warnings   rate.Sometimes
	context    context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	incarnation       incarnation
	ownAddressChecked chan struct{}
	firstLookupCount  atomic.Int64
	advertiseFailure  atomic.Pointer[advertiseFailure]

	mutex               sync.RWMutex
	queues              map[route]*sendQueue
	accepted            map[route]*connection
	disconnectCallbacks []func(keyspace.Address)
	// owners has the process that the last dial of each server's address reached.
	owners  map[keyspace.Address]incarnation
	aliases map[keyspace.Address]alias
	lookups map[keyspace.Address]lookupResult

	certificateFailures map[keyspace.Address]certificateFailure
}

// route identifies one of the at most two connections to a peer in one direction.
type route struct {
	peer   keyspace.Address
	isBulk bool
}

// NewTCP starts a network, and accepts connections if config has a listener.
func NewTCP(config Config) *TCP {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	config.QueueSize = cmp.Or(config.QueueSize, 32<<20)
	config.IdleTimeout = cmp.Or(config.IdleTimeout, time.Minute)
	if config.Resolve == nil && config.Dial == nil {
		config.Resolve = dialing.ResolveAddress
	} else if config.Resolve == nil {
		config.Resolve = func(_ context.Context, address string) ([]string, error) { return []string{address}, nil }
	}
	if config.Dial == nil {
		config.Dial = new(net.Dialer).DialContext
	}
	if config.DeferWrite == nil {
		config.DeferWrite = func(start func()) { start() }
	}
	if config.OnAddressInUse == nil {
		config.OnAddressInUse = func(err error) { config.Logger.Error("peers refuse this process", "error", err) }
	}
	t := &TCP{
		config:   config,
		address:  newClientAddress(),
		warnings: rate.Sometimes{First: 3, Interval: 10 * time.Second},
		queues:   map[route]*sendQueue{},
		accepted: map[route]*connection{},
		owners:   map[keyspace.Address]incarnation{},
		aliases:  map[keyspace.Address]alias{},
		lookups:  map[keyspace.Address]lookupResult{},

		certificateFailures: map[keyspace.Address]certificateFailure{},

		incarnation:       incarnation(mathrand.Uint64() | 1),
		ownAddressChecked: make(chan struct{}),
	}
	t.context, t.cancel = context.WithCancel(context.Background())
	if config.Listener == nil {
		close(t.ownAddressChecked)
		return t
	}
	t.address = cmp.Or(config.Advertise, keyspace.Address(config.Listener.Addr().String()))
	t.goroutines.Go(t.acceptConnections)
	t.goroutines.Go(t.checkOwnAddress)
	return t
}

// Close drops queued messages, closes every connection and waits for running handlers.
func (t *TCP) Close() error {
	t.mutex.Lock()
	t.cancel()
	t.mutex.Unlock()
	var err error
	if t.config.Listener != nil {
		err = t.config.Listener.Close()
	}
	t.goroutines.Wait()
	if errors.Is(err, net.ErrClosed) {
		return nil
	}
	return err
}

// SetClusterID implements Network.
func (t *TCP) SetClusterID(id uint64) { t.clusterID.Store(id) }

// checkClusterID fails if remote is the ID of another cluster.
func (t *TCP) checkClusterID(remote uint64) error {
	if local := t.clusterID.Load(); areDifferentClusters(local, remote) {
		return fmt.Errorf("%w: it belongs to cluster %016x, this process to cluster %016x", errProtocol, remote, local)
	}
	return nil
}

// LocalAddress implements Network.
func (t *TCP) LocalAddress() keyspace.Address { return t.address }

// Handle implements Network.
func (t *TCP) Handle(channel Channel, handler Handler) { t.handlers[channel].Store(&handler) }

// OnDisconnect implements Network.
func (t *TCP) OnDisconnect(callback func(peer keyspace.Address)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.disconnectCallbacks = append(t.disconnectCallbacks, callback)
}

// Send implements Network.
func (t *TCP) Send(to keyspace.Address, channel Channel, parts ...[]byte) {
	t.sendMessage(to, channel, toExactAddress, parts...)
}

// Release implements Network.
func (t *TCP) Release(message []byte) { bufferpool.Put(message) }

func (t *TCP) sendMessage(to keyspace.Address, channel Channel, mode addressing, parts ...[]byte) {
	if size, limit := getTotalSize(parts), channel.getSizeLimit(); size > limit {
		droppedTooLarge.Inc()
		t.logWarning(to, fmt.Errorf("dropped a message of %d bytes on channel %d, the limit is %d", size, channel, limit))
		return
	}
	f := encodeFrame(t.clusterID.Load(), channel, parts...)
	f.addressing = mode
	t.sendFrame(to, f)
}

func (t *TCP) sendFrame(to keyspace.Address, f encodedFrame) {
	r := route{peer: to, isBulk: f.getChannel() == ChannelSnapshot && hasListener(to) && hasListener(t.address)}
	for {
		queue := t.getQueue(r)
		if queue == nil {
			droppedUnreachable.Inc()
			return
		}
		isOpen, wasEmpty := queue.push(f, t.config.QueueSize)
		switch {
		case !isOpen:
			continue
		case wasEmpty && to == t.address:
			queue.signal()
		case wasEmpty:
			t.config.DeferWrite(queue.signal)
		}
		return
	}
}

// getQueue returns the queue of r, and starts its sender if there is none. It
// returns nil if the peer cannot be dialed.
func (t *TCP) getQueue(r route) *sendQueue {
	t.mutex.RLock()
	queue := t.queues[r]
	t.mutex.RUnlock()
	if queue != nil {
		return queue
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	isLocal := r.peer == t.address
	if queue = t.queues[r]; queue != nil || t.context.Err() != nil || (!isLocal && !hasListener(r.peer)) {
		return queue
	}
	queue = newSendQueue()
	t.queues[r] = queue
	if isLocal {
		t.goroutines.Go(func() { t.deliverLocally(queue) })
	} else {
		t.goroutines.Go(func() { t.runDialer(r, queue) })
	}
	return queue
}

// deliverLocally keeps handlers off the sender's stack, which may hold their locks.
func (t *TCP) deliverLocally(queue *sendQueue) {
	var frames []encodedFrame
	for {
		select {
		case <-t.context.Done():
			return
		case <-queue.wake:
		}
		frames = queue.takeAll(frames)
		for _, f := range frames {
			t.deliver(t.address, frame{f.getChannel(), f.bytes[frameHeaderSize:]})
		}
		clear(frames)
	}
}

func (t *TCP) deliver(from keyspace.Address, f frame) {
	if f.channel >= ChannelCount {
		return
	}
	if handler := t.handlers[f.channel].Load(); handler != nil && *handler != nil {
		(*handler)(from, f.message)
	}
}

func (t *TCP) reportDisconnect(peer keyspace.Address, err error) {
	if t.context.Err() != nil {
		return
	}
	disconnects.Inc()
	t.logFailure(peer, err)
	t.mutex.RLock()
	callbacks := t.disconnectCallbacks
	t.mutex.RUnlock()
	for _, callback := range callbacks {
		callback(peer)
	}
}

// logFailure warns of misconfiguration. Lost peers are routine, and reported by
// the layers that know whether they matter.
func (t *TCP) logFailure(peer keyspace.Address, err error) {
	if errors.Is(err, errProtocol) {
		refusals.Inc()
		t.logWarning(peer, err)
	} else {
		t.config.Logger.Debug("connection failed", "peer", peer, "error", err)
	}
}

func (t *TCP) logWarning(peer keyspace.Address, err error) {
	t.warnings.Do(func() { t.config.Logger.Warn("cluster network error", "peer", peer, "error", err) })
}

func newClientAddress() keyspace.Address { return keyspace.Address(clientPrefix + rand.Text()) }

func hasListener(address keyspace.Address) bool {
	return !strings.HasPrefix(string(address), clientPrefix)
}
