package gateway

import (
	"cmp"
	"sync/atomic"

	"github.com/jorvik-market/jorvik/internal/network/connlimit"
	"github.com/jorvik-market/jorvik/internal/network/security"
)

// With tokens, a connection is anonymous until one of its calls has a valid token, and again once all its tokens are revoked.
// It takes neither a listener's slot nor the pool's memory: an connlimit.Pool pays for it, and for its calls.

// anonymousConnectionCost is above that of an idle connection, so that the anonymous ones never outnumber the listeners' slots.
const anonymousConnectionCost = 56 << 10

// newAnonymousPool returns nil without tokens. The capacity shrinks as other callers use the memory
// pool, so the two together stay within 9/8 of the latter's.
func (b *resourceBudget) newAnonymousPool() *connlimit.Pool {
	if !b.authenticator.IsEnabled() {
		return nil
	}
	scale := min(b.memory.capacity, int64(maxScaledMemory/2))
	return &connlimit.Pool{GetCapacity: func() int64 {
		return scale/8 + min(max(b.memory.capacity-b.memory.usedBytes.Load(), 0), scale)*3/4
	}}
}

// anonymousEntry pays for one period in which a connection is anonymous, and for the calls that began in it.
// The mutex of the connection's account guards reservedBytes and successor.
type anonymousEntry struct {
	*connlimit.Entry
	// inputSize counts the bytes that the connection has read in this period.
	inputSize     atomic.Int64
	reservedBytes int64
	// successor pays for those calls once the connection has authenticated.
	successor *reservation
}

func (e *anonymousEntry) tryReserveLocked(growth int64) bool {
	if e.successor != nil {
		return e.successor.tryResizeLocked(e.successor.size + growth)
	}
	e.addReservedLocked(growth)
	return true
}

func (e *anonymousEntry) addReservedLocked(growth int64) {
	if e.successor != nil {
		e.successor.addLocked(growth)
		return
	}
	e.reservedBytes += growth
	e.Charge(growth)
}

// tryMoveToAccount removes the entry if a has room for its open calls. class is that of the connection's first token.
func (e *anonymousEntry) tryMoveToAccount(a *account, class callerClass) bool {
	// No other connection's calls can take the memory of a client's own health check and its reply.
	const healthCheckCost = callCost + 2*usualHTTPHeaderCost
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if e.reservedBytes > healthCheckCost {
		class = classPublic
	}
	successor := &reservation{payer: payer{class: class}, account: a}
	if !successor.tryResizeLocked(e.reservedBytes) {
		return false
	}
	e.successor = successor
	e.Remove()
	return true
}

func (c *limitedConnection) makeAnonymousLocked() {
	entry := &anonymousEntry{Entry: c.listener.anonymous.Add(c.RemoteAddr(), anonymousConnectionCost, func() {
		evictedAnonymousConnections.Inc()
		c.account.evict()
	})}
	c.class.Store(int32(classPublic))
	c.anonymousEntry.Store(entry)
	c.input.changePayer(payer{anonymousEntry: entry})
}

// admitCaller gives the connection the lowest class of its callers, and returns the payer of one call.
func (c *limitedConnection) admitCaller(authenticator *security.Authenticator, authorization []string) payer {
	token, role := authenticator.IdentifyToken(cmp.Or(authorization...))
	class := classifyRole(role)
	if authenticator.IsEnabled() && class != classPublic {
		c.addToken(token, class)
	}
	return payer{class: class, anonymousEntry: c.getAnonymousEntry()}
}

func (c *limitedConnection) addToken(token security.TokenID, class callerClass) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed || c.isHealthOnly.Load() {
		return
	}
	c.tokens[token] = struct{}{}
	if class >= c.getClass() {
		return
	}
	entry := c.getAnonymousEntry()
	if entry != nil && !entry.tryMoveToAccount(c.account, class) {
		c.restrictToHealthChecksLocked() // Only the connection's end frees unread replies.
		return
	}
	c.setClassLocked(class)
	if entry != nil {
		c.anonymousEntry.Store(nil)
		c.takeSlotLocked(class)
		c.listener.authenticated.Store(c, nil)
	}
}

func (c *limitedConnection) setClassLocked(class callerClass) {
	c.buffers.changePayer(payer{class: class})
	c.input.changePayer(payer{class: class})
	c.class.Store(int32(class))
}

// getAnonymousEntry returns nil unless the connection is anonymous.
func (c *limitedConnection) getAnonymousEntry() *anonymousEntry { return c.anonymousEntry.Load() }

// chargeInput records readSize more bytes of input. getCost returns the memory that the period's first size bytes hold.
func (e *anonymousEntry) chargeInput(readSize int64, getCost func(size int64) int64) {
	size := e.inputSize.Add(readSize)
	e.Charge(getCost(size) - getCost(size-readSize))
}
