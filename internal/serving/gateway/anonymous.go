package gateway

import (
	"cmp"
	"runtime"

	"github.com/jorvik-market/jorvik/internal/network/connlimit"
	"github.com/jorvik-market/jorvik/internal/network/security"
)

// With tokens, a connection is anonymous until one of its calls has a valid token, and again once all its tokens are revoked.
// It takes neither a listener's slot nor the pool's memory: an connlimit.Pool pays for it, and for its calls.

const (
	// anonymousConnectionCost is above that of an idle connection, so that the anonymous ones never outnumber the listeners' slots.
	anonymousConnectionCost = 56 << 10
	// TLS and HTTP/2 keep buffers for the largest handshake message, record and header that they have read.
	bufferedByteCost, maxBufferedSize = 4, 96 << 10
	// maxAnonymousHTTPInput ends an anonymous HTTP connection gracefully, because its cost only grows.
	maxAnonymousHTTPInput = 16 << 10
	// maxAnonymousCallCount limits the open gRPC calls of one anonymous connection.
	maxAnonymousCallCount = 64
)

// newAnonymousPool returns nil without tokens. The capacity shrinks as other callers use the memory
// pool, so the two together stay within 9/8 of the latter's.
func (g *Gateway) newAnonymousPool() *connlimit.Pool {
	if !g.config.Authenticator.IsEnabled() {
		return nil
	}
	scale := min(g.memory.capacity, int64(maxScaledMemory/2))
	return &connlimit.Pool{GetCapacity: func() int64 {
		return scale/8 + min(max(g.memory.capacity-g.memory.usedBytes.Load(), 0), scale)*3/4
	}}
}

// anonymousEntry pays for one period in which a connection is anonymous, and for the calls that began in it.
// The mutex of the connection's account guards reservedBytes and successor.
type anonymousEntry struct {
	*connlimit.Entry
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
	c.anonymousInputSize.Store(0)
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
	if class >= callerClass(c.class.Load()) {
		return
	}
	entry := c.getAnonymousEntry()
	if entry != nil && !entry.tryMoveToAccount(c.account, class) {
		c.restrictToHealthChecks() // Only the connection's end frees unread replies.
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

// chargeAnonymousInput treats every byte of HTTP as one of a header that is still held: TLS hides which it is.
func (c *limitedConnection) chargeAnonymousInput(entry *anonymousEntry, readSize int64) {
	size := c.anonymousInputSize.Add(readSize)
	if c.listener.isGRPC {
		entry.Charge(bufferedByteCost * (min(size, maxBufferedSize) - min(size-readSize, maxBufferedSize)))
		return
	}
	if size > maxAnonymousHTTPInput {
		runtime.Gosched() // The handler of an HTTP/2 request with a token should admit the connection before its body is charged.
	}
	entry.Charge(httpHeaderByteCost * readSize)
}
