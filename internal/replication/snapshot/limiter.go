package snapshot

import (
	"sync"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// MaxOutgoingCount lets each of a node's transfers finish before the log outgrows it.
const MaxOutgoingCount = 3

// Limiter bounds the number and the total rate of a node's outgoing transfers.
type Limiter struct {
	mutex        sync.Mutex
	activeCount  int
	nextSendTime time.Duration
}

// TryAcquire always admits the metadata group, whose snapshot is small, and without which no order commits.
func (l *Limiter) TryAcquire(shard keyspace.ShardID) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.activeCount >= MaxOutgoingCount && shard != keyspace.MetaShardID {
		return false
	}
	l.activeCount++
	return true
}

// Release ends a transfer that TryAcquire has admitted.
func (l *Limiter) Release() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.activeCount--
}

// CountActive returns the number of transfers that have been admitted and not released.
func (l *Limiter) CountActive() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.activeCount
}

// ReserveTime reserves duration of the shared rate, and returns the delay until it starts.
func (l *Limiter) ReserveTime(now, duration time.Duration) time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	// A window of credit makes up for timers that fire late.
	start := max(l.nextSendTime, now-maxWindow*duration)
	l.nextSendTime = start + duration
	return start - now
}
