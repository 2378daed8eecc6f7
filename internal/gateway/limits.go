package gateway

import (
	"net"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// The limits that docs/api.md states. The coordinator limits the transactions.
const (
	maxConnectionCount = 16_384 // Per listener.
	maxStreamCount     = 4_096
	maxCallCount       = 65_536 // Unary calls, over gRPC and HTTP.
	// The rows of the pages being filled, and of the Create and Restore calls in
	// progress. Further calls wait, rather than overflow the coordinator's queues
	// and fail halfway.
	maxPageRowCount    = 320_000
	maxWrittenRowCount = 60_000
)

var (
	errDraining       = status.Error(codes.Unavailable, "the gateway is shutting down; use another")
	errTooManyCalls   = status.Errorf(codes.ResourceExhausted, "the gateway has %d calls in progress; nothing was changed", maxCallCount)
	errTooManyStreams = status.Errorf(codes.ResourceExhausted, "the gateway has %d open streams", maxStreamCount)
)

// admitCall increments count, which the caller decrements later, unless it is at limit.
func admitCall(count *atomic.Int64, limit int64) bool {
	if count.Add(1) <= limit {
		return true
	}
	count.Add(-1)
	refusedCalls.Inc()
	return false
}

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

func limitConnections(listener net.Listener, limit int64) net.Listener {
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
