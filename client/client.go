package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/serving/balancer"
	"github.com/jorvik-market/jorvik/internal/serving/clusterpin"
)

var (
	// ErrUnknown matches the error of a write that may have taken effect. Repeating the call with the
	// same IDs is safe.
	ErrUnknown = errors.New("outcome unknown")
	// ErrClosed matches the error of a call that was interrupted by Close or made after it.
	ErrClosed = errors.New("client is closed")
)

// Config configures a Client. Only Addresses is required.
type Config struct {
	// Addresses lists the gRPC addresses of gateways, as HOST:PORT. Each IP address of a name is one gateway.
	Addresses []string
	// TLS enables TLS. Without it, all traffic is plaintext.
	TLS *tls.Config
	// Token is the bearer token, if the gateways require one. Without TLS it is sent only over loopback.
	Token string
	// AllowPlaintextToken sends Token without TLS to any address, which saves certificates. It is off
	// because anyone on the path can then copy the token. Turn it on if the network is isolated or
	// encrypts by itself, as a service mesh does. See journal/tokens.md.
	AllowPlaintextToken bool
	// Timeout bounds each order, call or page, including its retries. The default is 30 s.
	Timeout time.Duration
	// FailoverTimeout is how long a gateway may respond to neither requests nor health checks before
	// its requests move to another gateway. The default is 1 s.
	FailoverTimeout time.Duration
	// MaxPendingOrders bounds memory: further orders are refused with codes.ResourceExhausted. Asynchronous
	// captures and cancellations each have the same limit.
	// The default is 262,144, which is about 70 MB of typical orders.
	MaxPendingOrders int
	// ListConcurrency is how many parts of a table an iterator reads at once, up to 256. The default
	// of 1 loads the cluster least and yields rows in hash order. Raise it to read whole tables
	// several times faster. See journal/bulk-reads.md.
	ListConcurrency int
	// DisableRetries sends each request at most once, which exposes every refusal and lost reply. It
	// is off because retries are safe and hide failovers. Turn it on to measure a gateway's own
	// behavior, or if the caller has its own retry policy. See journal/client-batching.md.
	DisableRetries bool

	// extraDialOptions let a test connect in memory, which a simulated clock requires.
	extraDialOptions []grpc.DialOption
}

// Client is a connection to a cluster's gateways. It is safe for concurrent use.
type Client struct {
	config  Config
	pin     *clusterpin.Pin
	retries *retryQueue

	gateways *balancer.Balancer[*gateway]

	orderService   jorvikv1.OrderServiceClient
	catalogService jorvikv1.CatalogServiceClient
	adminService   jorvikv1.AdminServiceClient

	captures      coalescer[string, *jorvikv1.Order]
	cancellations coalescer[string, *jorvikv1.CancelOrderResponse]
	reads         coalescer[*jorvikv1.ReadSnapshotRequest, *jorvikv1.ReadSnapshotResponse]
	itemReads     coalescer[string, *jorvikv1.Item]
	// A read that cachedItemReads cannot answer moves to uncachedItemReads, so that no other waits for a shard with it.
	cachedItemReads, uncachedItemReads coalescer[recentItemRead, *jorvikv1.Item]

	pendingOrderCount atomic.Int64
	// inlineRefusalCount counts the running callbacks of orders that were refused before they were queued.
	inlineRefusalCount atomic.Int64

	lifetime   context.Context // Cancelled by Close.
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	closeOnce  sync.Once
}

// New returns a client. It connects in the background, so it succeeds even if no gateway is running.
func New(config Config) (*Client, error) {
	if len(config.Addresses) == 0 {
		return nil, errors.New("client: Config.Addresses is empty")
	}
	if config.Timeout < 0 || config.FailoverTimeout < 0 || config.MaxPendingOrders < 0 {
		return nil, fmt.Errorf("client: Timeout (%v), FailoverTimeout (%v) and MaxPendingOrders (%d) must not be negative",
			config.Timeout, config.FailoverTimeout, config.MaxPendingOrders)
	}
	if config.ListConcurrency < 0 || config.ListConcurrency > jorvikv1.MaxPartitionCount {
		return nil, fmt.Errorf("client: ListConcurrency is %d, expected 0 to %d", config.ListConcurrency, jorvikv1.MaxPartitionCount)
	}
	if err := config.CheckTokenTransport(); err != nil {
		return nil, fmt.Errorf("client: %w; set Config.TLS or Config.AllowPlaintextToken", err)
	}
	config.Timeout = cmp.Or(config.Timeout, 30*time.Second)
	config.FailoverTimeout = cmp.Or(config.FailoverTimeout, time.Second)
	config.MaxPendingOrders = cmp.Or(config.MaxPendingOrders, 1<<18)

	c := &Client{config: config, pin: clusterpin.New(config.FailoverTimeout)}
	c.lifetime, c.cancel = context.WithCancel(context.Background())
	c.retries = newRetryQueue(c)
	c.orderService = jorvikv1.NewOrderServiceClient(retryingConnection{c})
	c.catalogService = jorvikv1.NewCatalogServiceClient(retryingConnection{c})
	c.adminService = jorvikv1.NewAdminServiceClient(retryingConnection{c})
	c.captures.initialize(c, jorvikv1.OrderService_CaptureOrder_FullMethodName, c.captureAlone, c.captureTogether)
	c.cancellations.initialize(c, jorvikv1.OrderService_CancelOrder_FullMethodName, c.cancelAlone, c.cancelTogether)
	c.reads.initialize(c, "", c.readAlone, c.readTogether)
	c.itemReads.initialize(c, "", c.getItemAlone, c.getItemsTogether)
	c.cachedItemReads.initialize(c, "", c.uncachedItemReads.call, c.getCachedItemsTogether)
	c.uncachedItemReads.initialize(c, "", c.getRecentItemAlone, c.getUncachedItemsTogether)
	c.gateways = balancer.New[*gateway](time.Now())
	var names []*hostName
	for _, address := range config.Addresses {
		name, err := c.addAddress(address)
		if err != nil {
			c.Close()
			return nil, fmt.Errorf("client: gateway address %q: %w", address, err)
		}
		if name != nil {
			names = append(names, name)
		}
	}
	for _, name := range names {
		c.goroutines.Go(name.run)
	}
	c.goroutines.Go(c.retries.run)
	c.goroutines.Go(c.runExpiry)
	return c, nil
}

// Close ends every pending order as unknown or refused, waits for their callbacks and closes the
// connections. It must not be called from a callback.
func (c *Client) Close() {
	c.closeOnce.Do(func() {
		c.cancel()
		c.goroutines.Wait()
		for _, gateway := range c.listGateways() {
			gateway.close()
		}
	})
}

// runExpiry enforces the deadlines of all orders with one ticker.
func (c *Client) runExpiry() {
	ticker := time.NewTicker(min(100*time.Millisecond, c.config.Timeout))
	defer ticker.Stop()
	for {
		select {
		case <-c.lifetime.Done():
			return
		case now := <-ticker.C:
			for _, gateway := range c.listGateways() {
				gateway.sender.expireOrders(now)
			}
		}
	}
}

// sleep waits for duration and reports whether ctx is still active.
func sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}

// sendSignal wakes the goroutine that receives from signal, a channel of capacity 1.
func sendSignal(signal chan struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}
