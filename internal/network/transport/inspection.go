package transport

import (
	"errors"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

var errNoReplies = errors.New("the connection delivers no replies")

// SegmentCounts are a connection's TCP segments with data since it was opened.
type SegmentCounts struct{ Sent, Retransmitted uint32 }

// ConnectionInspector is the part of a Network that reports on its connections. They can be refused, lose
// packets, or stall without failing, as behind a proxy that acknowledges data and passes none on.
type ConnectionInspector interface {
	// CheckCertificates fails if either end has rejected the other's certificate at the last dial of some peer.
	CheckCertificates() error
	// CountSegments describes the connection that carries messages to peer. It may return zero.
	CountSegments(peer keyspace.Address) SegmentCounts
	// ResetConnection closes the connections for requests to peer and for its replies.
	// The next message opens new ones.
	ResetConnection(peer keyspace.Address)
}

// findSendingConnection returns nil or a connection, which may have closed.
func (t *TCP) findSendingConnection(peer keyspace.Address) *connection {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if queue := t.queues[route{peer: peer}]; queue != nil && hasListener(peer) {
		return queue.dialed.Load()
	}
	return t.accepted[route{peer: peer}]
}

// CountSegments implements ConnectionInspector.
func (t *TCP) CountSegments(peer keyspace.Address) SegmentCounts {
	if c := t.findSendingConnection(peer); c != nil {
		return countSegments(c.socket)
	}
	return SegmentCounts{}
}

// ResetConnection implements ConnectionInspector.
func (t *TCP) ResetConnection(peer keyspace.Address) {
	if sending := t.findSendingConnection(peer); sending != nil {
		sending.close(errNoReplies)
	}
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if accepted := t.accepted[route{peer: peer}]; accepted != nil {
		accepted.close(errNoReplies)
	}
}
