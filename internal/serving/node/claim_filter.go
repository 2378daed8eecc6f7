package node

import (
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/network/monitor"
	"github.com/jorvik-market/jorvik/internal/network/transport"
)

// claimFilter is the node's network, without the messages that arrive while meta.Server.CheckClaim fails.
type claimFilter struct {
	*monitor.Monitor
	metaServer *meta.Server
}

func (f claimFilter) Handle(channel transport.Channel, handler transport.Handler) {
	f.Monitor.Handle(channel, func(from keyspace.Address, message []byte) {
		if f.metaServer.CheckClaim() == nil {
			handler(from, message)
		}
	})
}
