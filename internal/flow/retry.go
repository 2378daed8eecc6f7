package flow

import "time"

// ResendInterval recovers from a lost message, and keeps a waiter in its queue.
const ResendInterval = time.Second

// IsResendDue counts ResendInterval from when the backlog should have let the
// command through. An earlier resend would lengthen the backlog that delays it.
func (w *Window) IsResendDue(now, sentAt time.Duration) bool {
	return now-sentAt >= ResendInterval+max(w.backlogEnd-now, 0)/backlogMemory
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
