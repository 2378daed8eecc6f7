package grpcapi

import (
	"context"
	"net"
	"runtime"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc/credentials"

	"github.com/jorvik-market/jorvik/internal/network/transport"
	"github.com/jorvik-market/jorvik/internal/serving/gateway/budget"
)

const (
	// gRPC queues a status for each call that it reads while a write is blocked, without a bound.
	// It therefore gets no more after maxBlockedInputSize bytes, which hold up to 2,000 calls.
	maxBlockedInputSize = 64 << 10
	blockedInputCost    = 2 << 20
	// budget.GRPCConnectionCost covers usualBlockedInputSize.
	usualBlockedInputSize = 512

	// TLS and HTTP/2 keep buffers for the largest handshake message, record and header that they have read.
	bufferedByteCost, maxBufferedSize = 4, 96 << 10
)

// connection charges what gRPC reads outside any call: before the client has authenticated, and during a blocked write.
type connection struct {
	*budget.Connection
	healthCallCount atomic.Int64

	// writeMutex is held during a write.
	writeMutex sync.Mutex
	isWriting  atomic.Bool
	// blockedInputSize counts the bytes that gRPC has read during the current write.
	blockedInputSize atomic.Int64
	// inputMutex orders a charge for those bytes before the end of that write, and guards the next two fields.
	inputMutex      sync.Mutex
	hasBlockedInput bool
	// endBlockedWrite, unless it is nil, wakes the reader at the end of the write.
	endBlockedWrite context.CancelFunc

	// backlog has the input that gRPC has not seen yet. It belongs to the reader.
	backlog net.Buffers
}

func (c *connection) Read(buffer []byte) (int, error) {
	count, err := c.readInput(buffer)
	if entry := c.GetAnonymousEntry(); entry != nil {
		entry.ChargeInput(int64(count), func(size int64) int64 { return bufferedByteCost * min(size, maxBufferedSize) })
	}
	if !c.isWriting.Load() {
		return count, err
	}
	if size := c.blockedInputSize.Add(int64(count)); size > usualBlockedInputSize {
		if write := c.chargeBlockedInput(size); write != nil {
			c.fillBacklog(write)
		}
	}
	return count, err
}

// chargeBlockedInput returns nil if gRPC may read more during the current write, and otherwise a context that ends with that write.
func (c *connection) chargeBlockedInput(size int64) (write context.Context) {
	c.inputMutex.Lock()
	defer c.inputMutex.Unlock()
	if !c.isWriting.Load() {
		return nil
	}
	c.hasBlockedInput = true
	c.Input.BeginClientWait()
	if !c.Input.TryResize(min(size, maxBlockedInputSize)*(blockedInputCost/maxBlockedInputSize)) || size > maxBlockedInputSize {
		write, c.endBlockedWrite = context.WithCancel(context.Background())
	}
	return write
}

func (c *connection) Write(data []byte) (int, error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.blockedInputSize.Store(0)
	c.isWriting.Store(true)
	defer c.endWrite()
	return c.Conn.Write(data)
}

func (c *connection) endWrite() {
	c.inputMutex.Lock()
	defer c.inputMutex.Unlock()
	c.isWriting.Store(false)
	if c.hasBlockedInput {
		c.hasBlockedInput = false
		c.Input.Release()
	}
	if c.endBlockedWrite != nil {
		c.endBlockedWrite()
		c.endBlockedWrite = nil
	}
}

// connectionCredentials gives each call its connection, as the AuthInfo of its peer.
type connectionCredentials struct {
	credentials.TransportCredentials
}

type connectionInfo struct {
	credentials.AuthInfo
	connection *connection
}

func (c connectionCredentials) ServerHandshake(socket net.Conn) (net.Conn, credentials.AuthInfo, error) {
	secured, info, err := c.TransportCredentials.ServerHandshake(socket)
	return secured, connectionInfo{info, socket.(*connection)}, err
}

// listener adapts connections to the gRPC server.
type listener struct {
	net.Listener
	limiter *budget.ConnectionLimiter
}

func (l listener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	// gRPC sets TCP_USER_TIMEOUT only on a bare *net.TCPConn.
	if socket, isTCP := accepted.(*net.TCPConn); isTCP {
		// An error would end Serve. Without the option, the keepalive ping detects a dead client.
		_ = transport.SetUserTimeout(socket, KeepaliveTimeout)
	}
	return &connection{Connection: l.limiter.AdmitConnection(&yieldingConnection{Conn: transport.NewDirectSocket(accepted)})}, nil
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
