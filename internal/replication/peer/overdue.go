package peer

import "github.com/jorvik-market/jorvik/internal/base/keyspace"

// Heartbeats are too rare to find a paused leader within an order's deadline, and more of them would cost
// an idle cluster CPU. A node with work therefore also checks its peers in short intervals.

const (
	// ChecksPerHeartbeat is the number of calls of CheckSilence in a heartbeat interval.
	ChecksPerHeartbeat = 8
	// From contactCheckCount on, two whole intervals have passed without a message, and the peer is asked for one.
	contactCheckCount = 3
	// overdueCheckCount spans nine whole intervals. By default that exceeds one retransmission by TCP, and a burst of CPU steal.
	overdueCheckCount = 10
)

// CheckSilence counts one check of the node at address. It reports whether that has made the node overdue.
// Any message ends the count, so a peer that is merely behind with its work is never overdue.
func (s *Sessions) CheckSilence(address keyspace.Address) (hasBecomeOverdue bool) {
	s.mutex.RLock()
	p := s.byAddress[address]
	s.mutex.RUnlock()
	if p == nil {
		return false
	}
	checkCount := p.silentCheckCount.Add(1)
	if checkCount >= contactCheckCount {
		s.Contact(address)
	}
	return checkCount == overdueCheckCount
}

// recordMessage takes a message from the session's current process.
func (p *session) recordMessage(tick int64) {
	p.lastHeardTick.Store(tick)
	p.silentCheckCount.Store(0)
}
