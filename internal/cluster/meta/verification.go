package meta

import (
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/replication/replica"
)

// GetTime returns the monotonic time of the client's runtime.
func (c *Client) GetTime() time.Duration { return c.config.Runtime.Now() }

// VerifyStores calls replica.Host.VerifyStores on the server at address. It must be called on the client's loop.
func (c *Client) VerifyStores(address keyspace.Address, ticket replica.VerifyTicket, done func(replica.VerifyReport, error)) {
	c.startCall(address, request{Verify: &ticket}, recoverySurveyTimeout, func(r reply, err error) { done(r.Verification, err) })
}
