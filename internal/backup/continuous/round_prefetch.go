package continuous

import (
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// A round repeats a prefetch that is older than maxPrefetchAge, so one window still covers a whole outage.
const maxPrefetchAge = 3 * time.Second

// roundPrefetch is the start of a round, which seals and writes nothing: its check, and the selection of its end.
type roundPrefetch struct {
	startedAt  time.Duration
	awaitCheck func(done func(struct{}, error))
	awaitEnd   func(done func(keyspace.Timestamp, error))
}

// prefetchResult calls start, and returns a function that waits for its result.
func prefetchResult[T any](start func(done func(T, error))) func(done func(T, error)) {
	var deliver func(done func(T, error))
	var waiter func(T, error)
	start(func(result T, err error) {
		if deliver = func(done func(T, error)) { done(result, err) }; waiter != nil {
			deliver(waiter)
		}
	})
	return func(done func(T, error)) {
		if deliver == nil {
			waiter = done
			return
		}
		deliver(done)
	}
}

// prefetchRound starts the check. With includesEnd, the delay of selectEnd overlaps it. Otherwise awaitEnd starts that.
func (r *rounds) prefetchRound(includesEnd bool) *roundPrefetch {
	prefetched := &roundPrefetch{startedAt: r.service.Runtime.Now(), awaitEnd: r.selectEnd}
	if includesEnd {
		prefetched.awaitEnd = prefetchResult(r.selectEnd)
	}
	prefetched.awaitCheck = prefetchResult(func(done func(struct{}, error)) {
		r.runCheck(r.work, func(err error) { done(struct{}{}, err) })
	})
	return prefetched
}

// schedulePrefetch belongs at the start of a window's job, and finishTiming at its end. If the last job has made its round
// exceed RoundInterval, the next round's prefetch starts settleDelay before this job is expected to end.
func (r *rounds) schedulePrefetch() (finishTiming func()) {
	job, startedAt := r.work.derive(), r.service.Runtime.Now()
	if r.windowDuration > max(settleDelay, r.service.RoundInterval-settleDelay) {
		job.after(max(r.windowDuration-settleDelay, r.roundStartedAt+r.service.RoundInterval-startedAt), func() {
			if r.round.lastError == "" {
				r.prefetched = r.prefetchRound(true)
			}
		})
	}
	return func() {
		job.cancel()
		r.windowDuration = r.service.Runtime.Now() - startedAt
	}
}
