package budget

import (
	"context"
	"time"

	"github.com/jorvik-market/jorvik/internal/network/security"
)

// applyRevocations takes from connections the slots to which their tokens no longer entitle them, until ctx ends.
func (b *Budget) applyRevocations(ctx context.Context) {
	for b.authenticator.IsEnabled() {
		select {
		case <-time.After(TokenCheckInterval):
		case <-ctx.Done():
			return
		}
		for _, limiter := range []*ConnectionLimiter{b.GRPCConnections, b.HTTPConnections} {
			for connection := range limiter.authenticated.Range {
				connection.(*Connection).applyRoles(b.authenticator.SnapshotRoles())
			}
		}
	}
}

// applyRoles leaves a connection without valid tokens open, since its client may be about to send a new one.
func (c *Connection) applyRoles(getRole func(security.TokenID) security.Role) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	class := ClassPublic
	for token := range c.tokens {
		role := getRole(token)
		if role == 0 {
			delete(c.tokens, token)
		}
		class = min(class, classifyRole(role))
	}
	if c.isClosed || c.IsHealthOnly.Load() || class <= c.GetClass() {
		return
	}
	if class == ClassPublic {
		c.limiter.authenticated.Delete(c)
		c.buffers.Release()
		c.makeAnonymousLocked()
		c.limiter.OpenCount.Add(-1)
		return
	}
	c.setClassLocked(class)
	if c.limiter.OpenCount.Load() > class.scaleLimit(c.limiter.limit) {
		c.restrictToHealthChecksLocked()
	}
}
