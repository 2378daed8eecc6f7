package process

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"

	"github.com/jorvik-market/jorvik/internal/network/connlimit"
)

const (
	// monitoringConnectionCost is the most that a header or an unread scrape holds.
	monitoringConnectionCost = 1 * MiB
	// A connection's cost grows from silentConnectionCost to that, with each byte and each request.
	silentConnectionCost, inputByteCost, healthCheckCost = 64 << 10, 40, 48 << 10

	minMonitoringConnectionCount, maxMonitoringConnectionCount = 16, 1024
)

type monitoringConnectionKey struct{}

// ServeMonitoringHTTP is ServeHTTP for the routes of NewMux alone, within a sixteenth of budget.
func ServeMonitoringHTTP(listener net.Listener, tlsConfig *tls.Config, handler http.Handler, budget ByteSize, logger *slog.Logger) *http.Server {
	server := newServer(tlsConfig, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		cost := int64(monitoringConnectionCost)
		if r.URL.Path == "/healthz" || r.URL.Path == "/readyz" {
			cost = healthCheckCost
		}
		r.Context().Value(monitoringConnectionKey{}).(*monitoringConnection).addCost(cost)
		handler.ServeHTTP(w, r)
	}), logger)
	server.MaxHeaderBytes, server.HTTP2.MaxConcurrentStreams = 8<<10, 2
	server.ConnContext = func(ctx context.Context, connection net.Conn) context.Context {
		if secured, isTLS := connection.(*tls.Conn); isTLS {
			connection = secured.NetConn()
		}
		return context.WithValue(ctx, monitoringConnectionKey{}, connection)
	}
	capacity := min(max(budget/16, minMonitoringConnectionCount*monitoringConnectionCost), maxMonitoringConnectionCount*monitoringConnectionCost)
	return startServer(server, monitoringListener{listener, &connlimit.Pool{GetCapacity: func() int64 { return int64(capacity) }}}, logger)
}

// monitoringListener charges its connections to pool until they are closed.
type monitoringListener struct {
	net.Listener
	pool *connlimit.Pool
}

func (l monitoringListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	cost := max(silentConnectionCost, l.pool.GetCapacity()/maxMonitoringConnectionCount)
	c := &monitoringConnection{Conn: socket, entry: l.pool.Add(socket.RemoteAddr(), cost, func() { _ = socket.Close() })}
	c.uncappedCost.Store(cost)
	return c, nil
}

type monitoringConnection struct {
	net.Conn
	entry        *connlimit.Entry
	uncappedCost atomic.Int64
}

func (c *monitoringConnection) addCost(growth int64) {
	const maxCost = int64(monitoringConnectionCost)
	cost := c.uncappedCost.Add(growth)
	c.entry.Charge(min(cost, maxCost) - min(cost-growth, maxCost))
}

func (c *monitoringConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	c.addCost(inputByteCost * int64(count))
	return count, err
}

func (c *monitoringConnection) Close() error {
	c.entry.Remove()
	return c.Conn.Close()
}
