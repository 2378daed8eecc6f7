package flow

import "time"

// ResendInterval recovers from a lost message, and keeps a waiter in its queue.
const ResendInterval = time.Second

const probeIntervalPerShard = time.Millisecond

// IsResendDue counts ResendInterval from when the backlog should have let the
// command through. An earlier resend would lengthen the backlog that delays it.
func (w *Window) IsResendDue(now, sentAt time.Duration) bool {
	return now-sentAt >= ResendInterval+w.getBacklog(now)
}

// IsAbortDue reports whether a fast attempt gives up on a silent shard. An abort and
// a retry cost more commands than the attempt, so neither a failover nor a backlog may cause them.
func (w *Window) IsAbortDue(now, sentAt time.Duration) bool {
	return w.isSuspect && now-sentAt >= FailoverTimeout+backlogMemory*w.getBacklog(now)
}

// GetMinProbeInterval limits the probes of a shard while silentCount shards need them.
// An overload makes shards silent, and probes would keep them overloaded.
func (w *Window) GetMinProbeInterval(now time.Duration, silentCount int) time.Duration {
	return max(time.Duration(silentCount)*probeIntervalPerShard, w.getBacklog(now)/2)
}

func (w *Window) getBacklog(now time.Duration) time.Duration {
	return max(w.backlogEnd-now, 0) / backlogMemory
}

// GetRetryDelay returns a client's longest delay after a request's failureCount-th
// failure. It starts low after a lost request, which another gateway can serve at
// once, and high after a refusal.
func GetRetryDelay(wasRefused bool, failureCount int) time.Duration {
	initialDelay := time.Millisecond
	if wasRefused {
		initialDelay = 25 * time.Millisecond
	}
	return min(initialDelay<<min(failureCount, 10), time.Second)
}
