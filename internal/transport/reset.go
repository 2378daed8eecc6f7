package transport

import (
	"errors"

	"github.com/jorvik-market/jorvik/internal/keyspace"
)

var errNoReplies = errors.New("the connection delivers no replies")

// ConnectionResetter is a Network whose connections can stall without failing, as
// behind a proxy that acknowledges data and passes none on.
type ConnectionResetter interface {
	// ResetConnection closes the connections for requests to peer and for its replies.
	// The next message opens new ones.
	ResetConnection(peer keyspace.Address)
}

// ResetConnection implements ConnectionResetter.
func (t *TCP) ResetConnection(peer keyspace.Address) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if queue := t.queues[route{peer: peer}]; queue != nil {
		if dialed := queue.dialed.Load(); dialed != nil {
			dialed.close(errNoReplies)
		}
	}
	if accepted := t.accepted[route{peer: peer}]; accepted != nil {
		accepted.close(errNoReplies)
	}
}
