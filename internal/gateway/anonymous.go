package gateway

import (
	"runtime"

	"github.com/jorvik-market/jorvik/internal/anonymous"
)

// With tokens, a connection is anonymous until one of its calls has a valid token. It takes neither a
// listener's slot nor the pool's memory: an anonymous.Pool pays for it, and for its calls.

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
func (g *Gateway) newAnonymousPool() *anonymous.Pool {
	if !g.config.Authenticator.IsEnabled() {
		return nil
	}
	scale := min(g.memory.capacity, int64(maxScaledMemory/2))
	return &anonymous.Pool{GetCapacity: func() int64 {
		return scale/8 + min(max(g.memory.capacity-g.memory.usedBytes.Load(), 0), scale)*3/4
	}}
}

// admitCaller gives the connection the lowest class of its callers, and returns the payer of one call.
func (c *limitedConnection) admitCaller(class callerClass) payer {
	if class < callerClass(c.class.Load()) {
		c.changeClass(class)
	}
	return payer{class: class, anonymousEntry: c.getAnonymousEntry()}
}

func (c *limitedConnection) changeClass(class callerClass) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed || class >= callerClass(c.class.Load()) {
		return
	}
	c.buffers.changePayer(payer{class: class})
	c.input.changePayer(payer{class: class})
	if entry := c.getAnonymousEntry(); entry != nil {
		entry.Remove()
		c.takeSlotLocked(class)
	}
	c.class.Store(int32(class))
}

// getAnonymousEntry returns nil unless the connection is anonymous.
func (c *limitedConnection) getAnonymousEntry() *anonymous.Entry {
	if callerClass(c.class.Load()) != classPublic {
		return nil
	}
	return c.anonymousEntry
}

// chargeAnonymousInput treats every byte of HTTP as one of a header that is still held: TLS hides which it is.
func (c *limitedConnection) chargeAnonymousInput(readSize int64) {
	size := c.anonymousInputSize.Add(readSize)
	if c.listener.isGRPC {
		c.anonymousEntry.Charge(bufferedByteCost * (min(size, maxBufferedSize) - min(size-readSize, maxBufferedSize)))
		return
	}
	if size > maxAnonymousHTTPInput {
		runtime.Gosched() // The handler of an HTTP/2 request with a token should admit the connection before its body is charged.
	}
	c.anonymousEntry.Charge(httpHeaderByteCost * readSize)
}
