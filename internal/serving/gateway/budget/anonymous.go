package budget

import (
	"cmp"
	"sync/atomic"

	"github.com/jorvik-market/jorvik/internal/network/connlimit"
	"github.com/jorvik-market/jorvik/internal/network/security"
)

// With tokens, a connection is anonymous until one of its calls has a valid token, and again once all its tokens are revoked.
// It takes neither a listener's slot nor the pool's memory: a connlimit.Pool is charged for it, and for its calls.

// anonymousConnectionCost is above that of an idle connection, so that the anonymous ones never outnumber the listeners' slots.
const anonymousConnectionCost = 56 << 10

// newAnonymousPool returns nil without tokens. The capacity shrinks as other callers use the memory
// pool, so the two together stay within 9/8 of the latter's.
func (b *Budget) newAnonymousPool() *connlimit.Pool {
	if !b.authenticator.IsEnabled() {
		return nil
	}
	scale := min(b.Memory.Capacity, int64(MaxScaledMemory/2))
	return &connlimit.Pool{GetCapacity: func() int64 {
		return scale/8 + min(max(b.Memory.Capacity-b.Memory.usedBytes.Load(), 0), scale)*3/4
	}}
}

// AnonymousEntry is charged for one period in which a connection is anonymous, and for the calls that began in it.
// The mutex of the connection's budget guards reservedBytes and successor.
type AnonymousEntry struct {
	*connlimit.Entry
	// InputSize counts the bytes that the connection has read in this period.
	InputSize     atomic.Int64
	reservedBytes int64
	// successor is charged for those calls once the connection has authenticated.
	successor *Reservation
}

func (e *AnonymousEntry) tryReserveLocked(growth int64) bool {
	if e.successor != nil {
		return e.successor.tryResizeLocked(e.successor.size + growth)
	}
	e.addReservedLocked(growth)
	return true
}

func (e *AnonymousEntry) addReservedLocked(growth int64) {
	if e.successor != nil {
		e.successor.addLocked(growth)
		return
	}
	e.reservedBytes += growth
	e.Charge(growth)
}

// tryMoveToBudget removes the entry if a can hold its open calls. class is that of the connection's first token.
func (e *AnonymousEntry) tryMoveToBudget(a *ConnectionBudget, class Class) bool {
	// No other connection's calls can take the memory of a client's own health check and its reply.
	const healthCheckCost = CallCost + 2*UsualHTTPHeaderCost
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if e.reservedBytes > healthCheckCost {
		class = ClassPublic
	}
	successor := &Reservation{Owner: Owner{Class: class}, Budget: a}
	if !successor.tryResizeLocked(e.reservedBytes) {
		return false
	}
	e.successor = successor
	e.Remove()
	return true
}

func (c *Connection) makeAnonymousLocked() {
	entry := &AnonymousEntry{Entry: c.limiter.anonymous.Add(c.RemoteAddr(), anonymousConnectionCost, func() {
		evictedAnonymousConnections.Inc()
		c.Budget.Evict()
	})}
	c.class.Store(int32(ClassPublic))
	c.anonymousEntry.Store(entry)
	c.Input.changeOwner(Owner{AnonymousEntry: entry})
}

// AdmitCaller gives the connection the lowest class of its callers. It returns the Owner of one
// call, and its Caller, which is nil without a valid token.
func (c *Connection) AdmitCaller(authenticator *security.Authenticator, authorization []string) (Owner, *Caller) {
	token, role := authenticator.IdentifyToken(cmp.Or(authorization...))
	class := classifyRole(role)
	var caller *Caller
	if !authenticator.IsEnabled() {
		caller = &c.caller
	} else if class != ClassPublic {
		c.addToken(token, class)
		caller = c.limiter.callers.getCaller(authenticator, token)
	}
	return Owner{Class: class, AnonymousEntry: c.GetAnonymousEntry()}, caller
}

func (c *Connection) addToken(token security.TokenID, class Class) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed || c.IsHealthOnly.Load() {
		return
	}
	c.tokens[token] = struct{}{}
	if class >= c.GetClass() {
		return
	}
	entry := c.GetAnonymousEntry()
	if entry != nil && !entry.tryMoveToBudget(c.Budget, class) {
		c.restrictToHealthChecksLocked() // Only the connection's end frees unread replies.
		return
	}
	c.setClassLocked(class)
	if entry != nil {
		c.anonymousEntry.Store(nil)
		c.takeSlotLocked(class)
		c.limiter.authenticated.Store(c, nil)
	}
}

func (c *Connection) setClassLocked(class Class) {
	c.buffers.changeOwner(Owner{Class: class})
	c.Input.changeOwner(Owner{Class: class})
	c.class.Store(int32(class))
}

// GetAnonymousEntry returns nil unless the connection is anonymous.
func (c *Connection) GetAnonymousEntry() *AnonymousEntry { return c.anonymousEntry.Load() }

// ChargeInput records readSize more bytes of input. getCost returns the memory that the period's first size bytes hold.
func (e *AnonymousEntry) ChargeInput(readSize int64, getCost func(size int64) int64) {
	size := e.InputSize.Add(readSize)
	e.Charge(getCost(size) - getCost(size-readSize))
}
