package meta

import (
	"fmt"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// SetTimestampBand durably keeps every later timestamp in band. It needs cluster version 3.
func (c *Client) SetTimestampBand(band keyspace.Band, done func(error)) {
	c.callLeader(request{TimestampBand: band}, done)
}

func (l *leader) setTimestampBand(band keyspace.Band) error {
	if l.state.Versions.Cluster < keyspace.ClusterVersion3 {
		return fmt.Errorf("%w: a timestamp band needs cluster version 3", ErrRefused)
	}
	l.propose(command{TimestampBand: band})
	l.oracle.SetBand(band)
	return nil
}
