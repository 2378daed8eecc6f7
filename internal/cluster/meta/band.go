package meta

import (
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// SetTimestampBand durably keeps every later timestamp in band.
func (c *Client) SetTimestampBand(band keyspace.Band, done func(error)) {
	c.callLeader(request{TimestampBand: band}, done)
}

func (l *leader) setTimestampBand(band keyspace.Band) {
	l.propose(command{TimestampBand: band})
	l.oracle.SetBand(band)
}
