package flow

import "time"

// ResendInterval recovers from a lost message, and keeps a waiter in its queue.
const ResendInterval = time.Second

// Backlog estimates how long a shard takes to reach a command: the highest recent
// latency, which decays by one second per second.
type Backlog struct{ drainedAt time.Duration }

// RecordLatency takes the latency of a command that waited for no lock.
func (b *Backlog) RecordLatency(now, latency time.Duration) {
	b.drainedAt = max(b.drainedAt, now+latency)
}

// IsResendDue counts ResendInterval from when the backlog should have let the
// command through. An earlier resend would lengthen the backlog that delays it.
func (b *Backlog) IsResendDue(now, sentAt time.Duration) bool {
	return now-sentAt >= ResendInterval+max(b.drainedAt-now, 0)
}
