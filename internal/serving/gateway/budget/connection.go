package budget

import (
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jorvik-market/jorvik/internal/network/connlimit"
	"github.com/jorvik-market/jorvik/internal/network/security"
)

const (
	// A connection above the limit lasts for healthOnlyTimeout, or less while more than HealthOnlyCount are open.
	HealthOnlyCount   = 128
	healthOnlyTimeout = 5 * time.Second
	// After it has refused a gRPC call, it lasts only for refusalFlushTimeout.
	refusalFlushTimeout = 100 * time.Millisecond
)

// ConnectionLimiter admits the connections of one listener. A connection above the limit serves
// only health checks, and briefly, so that its client tries another gateway.
// netutil.LimitListener would leave both waiting.
type ConnectionLimiter struct {
	memory *Pool
	limit  int64
	// idleCost is the memory of a connection without calls.
	idleCost int64
	// anonymous is nil without tokens.
	anonymous *connlimit.Pool
	callers   *callerTable
	// OpenCount excludes the connections of healthOnly and of anonymous.
	OpenCount  atomic.Int64
	healthOnly connlimit.Pool // Each connection costs 1.
	// authenticated has a *Connection as a key for each open connection that has tokens.
	authenticated sync.Map
}

// AdmitConnection charges socket until the result is closed.
func (l *ConnectionLimiter) AdmitConnection(socket net.Conn) *Connection {
	c := &Connection{Conn: socket, limiter: l, AcceptedAt: time.Now()}
	c.caller.others, c.caller.decoderSlots = &l.callers.protected, newDecoderSlots()
	c.Budget = l.memory.OpenConnectionBudget(func() {
		c.IsEvicted.Store(true)
		_ = socket.Close()
	})
	c.buffers, c.Input = Reservation{Budget: c.Budget}, Reservation{Budget: c.Budget, needsFullMargin: true}
	c.Backlog = Reservation{Budget: c.Budget, Owner: Owner{Class: ClassReader}}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if l.anonymous == nil {
		c.takeSlotLocked(ClassWriter)
	} else {
		c.tokens = map[security.TokenID]struct{}{}
		c.makeAnonymousLocked()
	}
	return c
}

func (c *Connection) takeSlotLocked(class Class) {
	if l := c.limiter; l.OpenCount.Add(1) > class.scaleLimit(l.limit) || !c.buffers.TryResize(l.idleCost) {
		c.restrictToHealthChecksLocked()
	}
}

// Connection is charged until its server closes it. An eviction closes only the socket,
// because the connection's goroutine holds its memory until it runs again.
type Connection struct {
	net.Conn
	limiter    *ConnectionLimiter
	Budget     *ConnectionBudget
	AcceptedAt time.Time
	buffers    Reservation
	// caller is that of every call, on a gateway without tokens.
	caller Caller
	// Input is for bytes that no call accounts for, such as an incomplete HTTP header.
	Input Reservation
	// Backlog is for input that is read only so that the client's write ends.
	Backlog Reservation

	// Class is a Class. While it is ClassPublic, AnonymousEntry is charged for the connection.
	class                   atomic.Int32
	anonymousEntry          atomic.Pointer[AnonymousEntry]
	IsHealthOnly, IsEvicted atomic.Bool

	mutex           sync.Mutex
	isClosed        bool
	expiry          *time.Timer
	healthOnlyEntry *connlimit.Entry
	// tokens has those of the connection's calls, until they are revoked.
	tokens map[security.TokenID]struct{}
}

// GetClass returns the lowest class of the connection's callers.
func (c *Connection) GetClass() Class { return Class(c.class.Load()) }

// RestrictToHealthChecks makes the connection refuse every other call, and closes it after healthOnlyTimeout.
func (c *Connection) RestrictToHealthChecks() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.restrictToHealthChecksLocked()
}

// CloseAfterRefusal closes a connection that serves only health checks, once its refusal of a call has been written.
func (c *Connection) CloseAfterRefusal() { c.expiry.Reset(refusalFlushTimeout) }

func (c *Connection) restrictToHealthChecksLocked() {
	if c.isClosed || c.IsHealthOnly.Load() {
		return
	}
	refusedConnections.Inc()
	c.expiry = time.AfterFunc(healthOnlyTimeout, c.Budget.Evict)
	c.IsHealthOnly.Store(true)
	if c.GetAnonymousEntry() == nil {
		c.limiter.OpenCount.Add(-1)
	}
	c.healthOnlyEntry = c.limiter.healthOnly.Add(c.RemoteAddr(), 1, c.Budget.Evict)
}

func (c *Connection) Close() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isClosed {
		c.isClosed = true
		c.Budget.close()
		c.buffers.Release()
		c.Input.Release()
		c.Backlog.Release()
		c.limiter.authenticated.Delete(c)
		if entry := c.GetAnonymousEntry(); entry != nil {
			entry.Remove()
		} else if !c.IsHealthOnly.Load() {
			c.limiter.OpenCount.Add(-1)
		}
		if c.IsHealthOnly.Load() {
			c.expiry.Stop()
			c.healthOnlyEntry.Remove()
		}
	}
	return c.Conn.Close()
}
