package gateway

import (
	"net"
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

// userTimeoutListener sets TCP_USER_TIMEOUT. gRPC does so only on a bare
// *net.TCPConn, which limitedListener hides.
type userTimeoutListener struct{ net.Listener }

func (l userTimeoutListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if socket, isTCP := connection.(*net.TCPConn); isTCP {
		// An error would end Serve. Without the option, the keepalive ping detects a dead client.
		_ = transport.SetUserTimeout(socket, keepaliveTimeout)
	}
	return connection, err
}
