package gateway

import (
	"cmp"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jorvik-market/jorvik/internal/network/connlimit"
	"github.com/jorvik-market/jorvik/internal/network/security"
	"github.com/jorvik-market/jorvik/internal/network/transport"
	"github.com/jorvik-market/jorvik/internal/serving/process"
)

const (
	// A connection above the limit lasts for healthOnlyTimeout, or less while more than healthOnlyCount are open.
	healthOnlyCount   = 128
	healthOnlyTimeout = 5 * time.Second
	// After it has refused a gRPC call, it lasts only for refusalFlushTimeout.
	refusalFlushTimeout = 100 * time.Millisecond

	// net/http parses a whole header before it calls a handler, into a map that
	// can take httpHeaderByteCost times as much while it grows. httpConnectionCost covers a usual header.
	usualHTTPHeaderSize, usualHTTPHeaderCost = 512, 2 << 10
	// The first read may be a health check or its TLS handshake. Without memory it makes the connection health-only.
	firstHTTPReadSize  = 4 << 10
	maxHTTP2HeaderSize = process.MaxHeaderSize + 4<<10
	httpHeaderByteCost = 40

	// gRPC queues a status for each call that it reads while a write is blocked, without a bound.
	// Reads therefore stop after maxBlockedInputSize bytes, which hold up to 2,000 calls.
	maxBlockedInputSize = 64 << 10
	blockedInputCost    = 2 << 20
	// grpcConnectionCost covers usualBlockedInputSize.
	usualBlockedInputSize = 512
)

// limitedListener gives each connection a memory account. A connection above the limit serves
// only health checks, and briefly, so that its client tries another gateway.
// netutil.LimitListener would leave both waiting.
type limitedListener struct {
	net.Listener
	memory *memoryPool
	limit  int64
	isGRPC bool
	// anonymous is nil without tokens.
	anonymous *connlimit.Pool
	// openCount excludes the connections of healthOnly and of anonymous.
	openCount  atomic.Int64
	healthOnly connlimit.Pool // Each connection costs 1.
	// authenticated has a *limitedConnection as a key for each open connection that has tokens.
	authenticated sync.Map
}

func newLimitedListener(listener net.Listener, memory *memoryPool, limit int64, isGRPC bool) *limitedListener {
	return &limitedListener{Listener: listener, memory: memory, limit: limit, isGRPC: isGRPC, healthOnly: connlimit.Pool{GetCapacity: func() int64 { return healthOnlyCount }}}
}

func (l *limitedListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := &limitedConnection{Conn: socket, listener: l, acceptedAt: time.Now()}
	c.account = l.memory.openAccount(func() {
		c.isEvicted.Store(true)
		_ = socket.Close()
	})
	c.buffers, c.input = reservation{account: c.account}, reservation{account: c.account, needsFullMargin: true}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if l.anonymous == nil {
		c.takeSlotLocked(classWriter)
		return c, nil
	}
	c.tokens = map[security.TokenID]struct{}{}
	c.makeAnonymousLocked()
	return c, nil
}

func (c *limitedConnection) takeSlotLocked(class callerClass) {
	l, cost := c.listener, int64(httpConnectionCost)
	if l.isGRPC {
		cost = grpcConnectionCost
	}
	if l.openCount.Add(1) > class.scaleLimit(l.limit) || !c.buffers.tryResize(cost) {
		c.restrictToHealthChecks()
	}
}

// limitedConnection is charged until its server closes it. An eviction closes only the socket,
// because the connection's goroutine holds its memory until it runs again.
type limitedConnection struct {
	net.Conn
	listener     *limitedListener
	account      *account
	acceptedAt   time.Time
	isHealthOnly atomic.Bool
	expiry       *time.Timer
	buffers      reservation
	// input pays for inputSize bytes that no call accounts for: an incomplete HTTP
	// header, or what gRPC has read during the current write.
	input     reservation
	inputSize atomic.Int64

	// class is a callerClass. While it is classPublic, anonymousEntry pays for the connection.
	class              atomic.Int32
	anonymousEntry     atomic.Pointer[anonymousEntry]
	anonymousInputSize atomic.Int64

	httpRequestCount, healthCallCount atomic.Int64
	isHTTP2, isEvicted                atomic.Bool
	// unfinishedRequest is the HTTP/1 request that net/http still holds. Only the connection's goroutine uses it.
	unfinishedRequest *httpRequest
	// writeMutex is held during a write to a gRPC connection.
	writeMutex sync.Mutex
	isWriting  atomic.Bool

	mutex                     sync.Mutex
	isClosed, hasBlockedInput bool
	healthOnlyEntry           *connlimit.Entry
	// tokens has those of the connection's calls, until they are revoked.
	tokens map[security.TokenID]struct{}
}

// restrictToHealthChecks needs c.mutex.
func (c *limitedConnection) restrictToHealthChecks() {
	if c.isClosed || c.isHealthOnly.Load() {
		return
	}
	refusedConnections.Inc()
	c.expiry = time.AfterFunc(healthOnlyTimeout, c.account.evict)
	c.isHealthOnly.Store(true)
	if c.getAnonymousEntry() == nil {
		c.listener.openCount.Add(-1)
	}
	c.healthOnlyEntry = c.listener.healthOnly.Add(c.RemoteAddr(), 1, c.account.evict)
}

// connectionAddress leads from a call to its connection, which neither server exposes otherwise.
type connectionAddress struct {
	net.Addr
	connection *limitedConnection
}

func (c *limitedConnection) LocalAddr() net.Addr { return connectionAddress{c.Conn.LocalAddr(), c} }

func getConnection(localAddress net.Addr) *limitedConnection {
	return localAddress.(connectionAddress).connection
}

func (c *limitedConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if entry := c.getAnonymousEntry(); entry != nil {
		c.chargeAnonymousInput(entry, int64(count))
	}
	if c.listener.isGRPC {
		c.waitForBlockedWrite(count)
		return count, err
	}
	if headerError := c.chargeHTTPHeader(count); headerError != nil {
		return 0, cmp.Or(err, headerError)
	}
	return count, err
}

func (c *limitedConnection) chargeHTTPHeader(readSize int) error {
	if c.httpRequestCount.Load() > 0 || c.getAnonymousEntry() != nil {
		return nil
	}
	size := c.inputSize.Add(int64(readSize))
	if size <= usualHTTPHeaderSize {
		return nil
	}
	if c.isHTTP2.Load() {
		size = min(size, maxHTTP2HeaderSize)
	}
	if !c.input.tryResize(httpHeaderByteCost * size) {
		if size > firstHTTPReadSize {
			return errNoMemory
		}
		c.mutex.Lock()
		c.restrictToHealthChecks() // Such connections are too few to need a charge.
		c.mutex.Unlock()
	}
	c.input.beginClientWait()
	return nil
}

// beginHTTPRequest increments httpRequestCount, which the caller decrements later.
func (c *limitedConnection) beginHTTPRequest() (requestCount int64) {
	requestCount = c.httpRequestCount.Add(1)
	if c.inputSize.Swap(0) > usualHTTPHeaderSize {
		c.input.release()
	}
	return requestCount
}

func (c *limitedConnection) waitForBlockedWrite(readSize int) {
	if !c.isWriting.Load() {
		return
	}
	if size := c.inputSize.Add(int64(readSize)); size > usualBlockedInputSize && !c.chargeBlockedInput(size) {
		c.writeMutex.Lock()
		defer c.writeMutex.Unlock()
	}
}

// chargeBlockedInput reports whether gRPC may read more during the current write.
func (c *limitedConnection) chargeBlockedInput(size int64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isWriting.Load() {
		return true
	}
	c.hasBlockedInput = true
	c.input.beginClientWait()
	return c.input.tryResize(min(size, maxBlockedInputSize)*(blockedInputCost/maxBlockedInputSize)) && size <= maxBlockedInputSize
}

func (c *limitedConnection) endWrite() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isWriting.Store(false)
	if c.hasBlockedInput {
		c.hasBlockedInput = false
		c.input.release()
	}
}

func (c *limitedConnection) Write(data []byte) (int, error) {
	if c.listener.isGRPC {
		c.writeMutex.Lock()
		defer c.writeMutex.Unlock()
		c.inputSize.Store(0)
		c.isWriting.Store(true)
		defer c.endWrite()
	}
	return c.Conn.Write(data)
}

func (c *limitedConnection) Close() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isClosed {
		c.isClosed = true
		c.account.close()
		c.buffers.release()
		c.input.release()
		c.listener.authenticated.Delete(c)
		if entry := c.getAnonymousEntry(); entry != nil {
			entry.Remove()
		} else if !c.isHealthOnly.Load() {
			c.listener.openCount.Add(-1)
		}
		if c.isHealthOnly.Load() {
			c.expiry.Stop()
			c.healthOnlyEntry.Remove()
		}
	}
	return c.Conn.Close()
}

// grpcListener adapts connections to the gRPC server.
type grpcListener struct{ net.Listener }

func (l grpcListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	// gRPC sets TCP_USER_TIMEOUT only on a bare *net.TCPConn.
	if socket, isTCP := connection.(*net.TCPConn); isTCP {
		// An error would end Serve. Without the option, the keepalive ping detects a dead client.
		_ = transport.SetUserTimeout(socket, keepaliveTimeout)
	}
	return &yieldingConnection{Conn: connection}, nil
}

// readQuantum holds about 50 unary calls.
const readQuantum = 8 << 10

// yieldingConnection lets the calls already read run before it reads more of a backlog.
// gRPC starts a goroutine per call, and tens of thousands of runnable ones would
// starve the coordinator's loops (journal/tail-latency.md).
type yieldingConnection struct {
	net.Conn
	hasBacklog bool
}

func (c *yieldingConnection) Read(buffer []byte) (int, error) {
	if c.hasBacklog {
		runtime.Gosched()
	}
	count, err := c.Conn.Read(buffer[:min(len(buffer), readQuantum)])
	c.hasBacklog = count == readQuantum
	return count, err
}
