package gateway

import (
	"context"
	"time"

	"github.com/jorvik-market/jorvik/internal/network/security"
)

// applyRevocations takes from connections the slots to which their tokens no longer entitle them, until ctx ends.
func (b *resourceBudget) applyRevocations(ctx context.Context) {
	for b.authenticator.IsEnabled() {
		select {
		case <-time.After(tokenCheckInterval):
		case <-ctx.Done():
			return
		}
		for _, limiter := range []*connectionLimiter{b.grpcConnections, b.httpConnections} {
			for connection := range limiter.authenticated.Range {
				connection.(*limitedConnection).applyRoles(b.authenticator.SnapshotRoles())
			}
		}
	}
}

// applyRoles leaves a connection without valid tokens open, since its client may be about to send a new one.
func (c *limitedConnection) applyRoles(getRole func(security.TokenID) security.Role) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	class := classPublic
	for token := range c.tokens {
		role := getRole(token)
		if role == 0 {
			delete(c.tokens, token)
		}
		class = min(class, classifyRole(role))
	}
	if c.isClosed || c.isHealthOnly.Load() || class <= c.getClass() {
		return
	}
	if class == classPublic {
		c.listener.authenticated.Delete(c)
		c.buffers.release()
		c.makeAnonymousLocked()
		c.listener.openCount.Add(-1)
		return
	}
	c.setClassLocked(class)
	if c.listener.openCount.Load() > class.scaleLimit(c.listener.limit) {
		c.restrictToHealthChecksLocked()
	}
}
