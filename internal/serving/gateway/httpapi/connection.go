package httpapi

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"runtime"
	"sync/atomic"

	"github.com/jorvik-market/jorvik/internal/network/transport"
	"github.com/jorvik-market/jorvik/internal/serving/gateway/budget"
	"github.com/jorvik-market/jorvik/internal/serving/process"
)

const (
	// net/http parses a whole header before it calls a handler, into a map that can take HTTPHeaderByteCost
	// times as much while it grows. budget.HTTPConnectionCost covers a header of usualHTTPHeaderSize.
	HTTPHeaderByteCost, usualHTTPHeaderSize = 40, 512
	// A connection that gets no memory for its first firstHTTPReadSize bytes stays open, because they may be
	// a health check or its TLS handshake. It then serves only health checks.
	firstHTTPReadSize  = 4 << 10
	maxHTTP2HeaderSize = process.MaxHeaderSize + 4<<10
	// maxAnonymousHTTPInput ends an anonymous connection gracefully, because its cost only grows.
	maxAnonymousHTTPInput = 16 << 10
)

// listener admits each connection to the budget.
type listener struct {
	net.Listener
	limiter *budget.ConnectionLimiter
}

func (l listener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &connection{Connection: l.limiter.AdmitConnection(transport.NewDirectSocket(socket))}, nil
}

// connection charges what net/http reads before it calls a handler.
type connection struct {
	*budget.Connection
	// headerSize counts the bytes that were read while requestCount was 0.
	headerSize, requestCount atomic.Int64
	isHTTP2, hasServed       atomic.Bool
	// unfinishedRequest is the HTTP/1 request that net/http still holds. Only the connection's goroutine uses it.
	unfinishedRequest *requestMemory
}

type connectionKey struct{}

func addConnection(ctx context.Context, socket net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, unwrapConnection(socket))
}

func getConnection(r *http.Request) *connection {
	return r.Context().Value(connectionKey{}).(*connection)
}

func unwrapConnection(socket net.Conn) *connection {
	switch socket := socket.(type) {
	case http2Input:
		return socket.connection
	case *tls.Conn:
		return socket.NetConn().(*connection)
	default:
		return socket.(*connection)
	}
}

func (c *connection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if entry := c.GetAnonymousEntry(); entry != nil {
		if entry.InputSize.Load()+int64(count) > maxAnonymousHTTPInput {
			runtime.Gosched() // The handler of an HTTP/2 request with a token should admit the connection before its body is charged.
		}
		// Every byte counts as one of a header that is still held, because TLS hides which it is.
		entry.ChargeInput(int64(count), func(size int64) int64 { return HTTPHeaderByteCost * size })
	} else if headerError := c.chargeHeader(count); headerError != nil {
		return 0, cmp.Or(err, headerError)
	}
	return count, err
}

func (c *connection) chargeHeader(readSize int) error {
	if c.requestCount.Load() > 0 {
		return nil
	}
	size := c.headerSize.Add(int64(readSize))
	if size <= usualHTTPHeaderSize {
		return nil
	}
	if c.isHTTP2.Load() {
		size = min(size, maxHTTP2HeaderSize)
	}
	// The count includes the start of a body, which a busy pool has no room for at this cost. A writer's connection must outlast that.
	isEstablished := c.hasServed.Load() && c.GetClass() == budget.ClassWriter
	if cost := HTTPHeaderByteCost * size; !c.Input.TryResize(cost) && (!isEstablished || !c.Input.TryReserveInput(cost)) {
		if size > firstHTTPReadSize {
			return budget.ErrNoMemory
		}
		c.RestrictToHealthChecks() // Such connections are too few to need a charge.
	}
	c.Input.BeginClientWait()
	return nil
}

// beginRequest increments requestCount, which the caller decrements later.
func (c *connection) beginRequest() (requestCount int64) {
	requestCount = c.requestCount.Add(1)
	c.hasServed.Store(true)
	if c.headerSize.Swap(0) > usualHTTPHeaderSize {
		c.Input.Release()
	}
	return requestCount
}

// http2Input paces the frames that the HTTP/2 server reads. One TLS record can hold hundreds of compressed
// requests of 64 KiB each, and a request is charged only once its handler runs.
type http2Input struct {
	net.Conn
	server     *Server
	connection *connection
}

func (s *Server) newHTTP2Input(secured net.Conn) net.Conn {
	connection := unwrapConnection(secured)
	connection.isHTTP2.Store(true)
	return http2Input{secured, s, connection}
}

func (i http2Input) Read(buffer []byte) (int, error) {
	if i.connection.GetClass() != budget.ClassWriter || i.server.RefusalBytes.Load() > 0 {
		runtime.Gosched()
	}
	if i.connection.IsEvicted.Load() {
		return 0, net.ErrClosed
	}
	return i.Conn.Read(buffer)
}
