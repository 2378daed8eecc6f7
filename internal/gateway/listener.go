package gateway

import (
	"net"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/jorvik-market/jorvik/internal/transport"
)

// limitedListener closes the connections above its limit at once, so that their
// clients try another gateway. netutil.LimitListener would leave them waiting.
type limitedListener struct {
	net.Listener
	limit     int64
	openCount atomic.Int64
}

type limitedConnection struct {
	net.Conn
	release func()
}

func limitConnections(listener net.Listener, limit int64) *limitedListener {
	return &limitedListener{Listener: listener, limit: limit}
}

func (l *limitedListener) Accept() (net.Conn, error) {
	for {
		connection, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if l.openCount.Load() < l.limit {
			l.openCount.Add(1)
			return &limitedConnection{Conn: connection, release: sync.OnceFunc(func() { l.openCount.Add(-1) })}, nil
		}
		refusedConnections.Inc()
		_ = connection.Close()
	}
}

func (c *limitedConnection) Close() error {
	c.release()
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
