package txn

import (
	"fmt"
	"slices"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/loop"
	"github.com/jorvik-market/jorvik/internal/base/prefetch"
)

const (
	// maxPrefetchAge limits how stale a first attempt's start_ts may be. A stale one makes more
	// readers wait for its locks, and a gate's check relies on this limit (mvcc.closingMargin).
	maxPrefetchAge = 200 * time.Millisecond
	// A prefetch covers several times the recent use, and a burst from idle.
	minPrefetchCount = 2048
	maxPrefetchCount = 1 << 16
	// Calls of the oracle that overlap are at least this far apart.
	oraclePipelineDelay = time.Millisecond
	maxOracleCalls      = 64
)

// timestamps batches a worker's calls of the oracle.
type timestamps struct {
	waiting        timestampBatch
	callCount      int
	lastCallAt     time.Duration
	isCallTimerSet bool
	prefetchEnd    keyspace.Timestamp
	// prefetched is the next unused start_ts, from a call made at prefetchedAt.
	prefetched   keyspace.Timestamp
	prefetchedAt loop.Instant
	// prefetchUses counts the start_ts taken since then.
	prefetchUses  int
	isPrefetching bool
}

// timestampBatch is everything that waits for one oracle call. All of it was
// queued before the call began, as S1 and S11 require.
type timestampBatch struct {
	commits []*attempt
	starts  []*attempt
	reads   []*snapshotRead
	lookups []*startTimestamps
	// lookupCount sums their counts.
	lookupCount int
}

// startTimestamps is a range that is requested beside a group of lookups, and so after their calls were sent.
type startTimestamps struct {
	// next is zero until the oracle has answered.
	next keyspace.Timestamp
	// count is the number that no attempt has claimed.
	count   int
	waiting []*attempt
}

// assign gives a its start_ts once the oracle has answered. s.count must be positive.
func (s *startTimestamps) assign(a *attempt) {
	if s.count--; s.next == 0 {
		s.waiting = append(s.waiting, a)
		return
	}
	s.next++
	a.handleStartTS(s.next - 1)
}

// receive takes the range from first on, and returns its end.
func (s *startTimestamps) receive(first keyspace.Timestamp) (end keyspace.Timestamp) {
	waiting := s.waiting
	s.next, s.waiting = first+keyspace.Timestamp(len(waiting)), nil
	end = s.next + keyspace.Timestamp(s.count)
	for i, starting := range waiting {
		starting.handleStartTS(first + keyspace.Timestamp(i))
	}
	return end
}

// takePrefetched returns an unused start_ts, or zero.
func (w *worker) takePrefetched() keyspace.Timestamp {
	w.prefetchUses++
	if w.prefetched == w.prefetchEnd || w.instant.Since(w.prefetchedAt) > maxPrefetchAge {
		return 0
	}
	w.prefetched++
	return w.prefetched - 1
}

// getPrefetchCount returns how many start_ts to add to the next call: none while
// enough fresh ones remain.
func (w *worker) getPrefetchCount() int {
	remaining := int(w.prefetchEnd - w.prefetched)
	if w.isPrefetching || w.prefetchUses == 0 || remaining > w.prefetchUses && w.instant.Since(w.prefetchedAt) < maxPrefetchAge/8 {
		return 0
	}
	return min(4*w.prefetchUses+minPrefetchCount, maxPrefetchCount)
}

// requestTimestamps calls the oracle for all that waits, at once if no call is in flight, and otherwise
// interval after the last call.
func (w *worker) requestTimestamps(interval time.Duration) {
	batch, prefetchCount := w.waiting, w.getPrefetchCount()
	if len(batch.commits)+len(batch.starts)+len(batch.reads)+batch.lookupCount+prefetchCount == 0 || w.callCount >= maxOracleCalls {
		return
	}
	if remaining := w.lastCallAt + max(interval, oraclePipelineDelay) - w.now; w.callCount > 0 && remaining > 0 {
		if !w.isCallTimerSet {
			w.isCallTimerSet = true
			w.loop.After(remaining, func() { w.run(func() { w.isCallTimerSet = false }) })
		}
		return
	}
	w.waiting = timestampBatch{commits: make([]*attempt, 0, len(batch.commits))}
	w.callCount++
	w.lastCallAt = w.now
	calledAt := w.instant
	w.isPrefetching = w.isPrefetching || prefetchCount > 0
	count := 2 + len(batch.reads) + len(batch.starts) + batch.lookupCount + prefetchCount
	w.config.Oracle.GetTimestamps(count, func(first keyspace.Timestamp, err error) {
		w.post(func() {
			w.callCount--
			w.isPrefetching = w.isPrefetching && prefetchCount == 0
			if err != nil {
				w.prefetchUses = 0 // Otherwise an idle worker would keep asking.
				w.failTimestamps(batch, fmt.Errorf("%w: %w", ErrUnavailable, err))
				return
			}
			if prefetchCount > 0 {
				w.prefetchEnd = first + keyspace.Timestamp(count)
				w.prefetched, w.prefetchedAt, w.prefetchUses = w.prefetchEnd-keyspace.Timestamp(prefetchCount), calledAt, 0
			}
			w.assignTimestamps(batch, first)
		})
	})
}

// assignTimestamps gives the batch's commits the first timestamp, and each read
// and attempt one of its own. The reads' push_ts lies between those.
func (w *worker) assignTimestamps(batch timestampBatch, first keyspace.Timestamp) {
	for i, committing := range batch.commits {
		prefetch.Element(batch.commits, i+prefetch.GroupSize)
		if ahead := i + prefetch.GroupSize/2; ahead < len(batch.commits) {
			prefetch.Object(batch.commits[ahead].transaction)
		}
		committing.commitPrimary(first)
	}
	pushTS := first + 1 + keyspace.Timestamp(len(batch.reads))
	w.startReads(batch.reads, first, pushTS)
	for i, starting := range batch.starts {
		starting.handleStartTS(pushTS + 1 + keyspace.Timestamp(i))
	}
	next := pushTS + 1 + keyspace.Timestamp(len(batch.starts))
	for _, group := range batch.lookups {
		next = group.receive(next)
	}
}

// failTimestamps ends everything that waits for the oracle, which has already
// retried for seconds.
func (w *worker) failTimestamps(batch timestampBatch, err error) {
	waiting := w.waiting
	w.waiting = timestampBatch{}
	for _, failed := range [...]timestampBatch{batch, waiting} {
		for _, committing := range failed.commits {
			committing.abort(Result{Err: err})
		}
		for _, group := range failed.lookups {
			failed.starts = append(failed.starts, group.waiting...)
			*group = startTimestamps{}
		}
		for _, starting := range failed.starts {
			starting.abort(Result{Err: err})
		}
		for _, read := range failed.reads {
			read.fail(err)
		}
	}
	w.unprovenReads = slices.DeleteFunc(w.unprovenReads, func(read *snapshotRead) bool { return read.hasStarted })
}
