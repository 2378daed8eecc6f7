package gateway

import (
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jorvik-market/jorvik/internal/network/connlimit"
	"github.com/jorvik-market/jorvik/internal/network/security"
)

const (
	// A connection above the limit lasts for healthOnlyTimeout, or less while more than healthOnlyCount are open.
	healthOnlyCount   = 128
	healthOnlyTimeout = 5 * time.Second
	// After it has refused a gRPC call, it lasts only for refusalFlushTimeout.
	refusalFlushTimeout = 100 * time.Millisecond
)

// connectionLimiter admits the connections of one listener. A connection above the limit serves
// only health checks, and briefly, so that its client tries another gateway.
// netutil.LimitListener would leave both waiting.
type connectionLimiter struct {
	memory *memoryPool
	limit  int64
	// idleCost is the memory of a connection without calls.
	idleCost int64
	// anonymous is nil without tokens.
	anonymous *connlimit.Pool
	// openCount excludes the connections of healthOnly and of anonymous.
	openCount  atomic.Int64
	healthOnly connlimit.Pool // Each connection costs 1.
	// authenticated has a *limitedConnection as a key for each open connection that has tokens.
	authenticated sync.Map
}

// admitConnection charges socket until the result is closed.
func (l *connectionLimiter) admitConnection(socket net.Conn) *limitedConnection {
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
	} else {
		c.tokens = map[security.TokenID]struct{}{}
		c.makeAnonymousLocked()
	}
	return c
}

func (c *limitedConnection) takeSlotLocked(class callerClass) {
	if l := c.listener; l.openCount.Add(1) > class.scaleLimit(l.limit) || !c.buffers.tryResize(l.idleCost) {
		c.restrictToHealthChecksLocked()
	}
}

// limitedConnection is charged until its server closes it. An eviction closes only the socket,
// because the connection's goroutine holds its memory until it runs again.
type limitedConnection struct {
	net.Conn
	listener   *connectionLimiter
	account    *account
	acceptedAt time.Time
	buffers    reservation
	// input is for bytes that no call accounts for, such as an incomplete HTTP header.
	input reservation

	// class is a callerClass. While it is classPublic, anonymousEntry is charged for the connection.
	class                   atomic.Int32
	anonymousEntry          atomic.Pointer[anonymousEntry]
	isHealthOnly, isEvicted atomic.Bool

	mutex           sync.Mutex
	isClosed        bool
	expiry          *time.Timer
	healthOnlyEntry *connlimit.Entry
	// tokens has those of the connection's calls, until they are revoked.
	tokens map[security.TokenID]struct{}
}

// getClass returns the lowest class of the connection's callers.
func (c *limitedConnection) getClass() callerClass { return callerClass(c.class.Load()) }

// restrictToHealthChecks makes the connection refuse every other call, and closes it after healthOnlyTimeout.
func (c *limitedConnection) restrictToHealthChecks() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.restrictToHealthChecksLocked()
}

// closeAfterRefusal closes a connection that serves only health checks, once its refusal of a call has been written.
func (c *limitedConnection) closeAfterRefusal() { c.expiry.Reset(refusalFlushTimeout) }

func (c *limitedConnection) restrictToHealthChecksLocked() {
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
