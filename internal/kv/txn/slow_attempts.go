package txn

import (
	"slices"
	"time"
)

// reviewInterval is how often a waiting attempt reconsiders its wait.
const reviewInterval = 100 * time.Millisecond

// slowAttempts holds the attempts that may wait for long, under one timer.
type slowAttempts struct {
	// An attempt is reviewed once it has passed from recent to watched.
	recent, watched []*attempt
}

func (w *worker) watchAttempt(a *attempt) {
	if len(w.recent)+len(w.watched) == 0 {
		w.loop.After(reviewInterval, func() { w.run(w.reviewAttempts) })
	}
	w.recent = append(w.recent, a)
}

func (w *worker) reviewAttempts() {
	w.watched = append(slices.DeleteFunc(w.watched, (*attempt).reviewWait), w.recent...)
	clear(w.recent)
	if w.recent = w.recent[:0]; len(w.watched) > 0 {
		w.loop.After(reviewInterval, func() { w.run(w.reviewAttempts) })
	}
}

// reviewWait checks a queued attempt's conditions again. Otherwise each waiter whose
// other keys have run out meanwhile would take the contended key in turn.
func (a *attempt) reviewWait() (hasEnded bool) {
	if a.awaitsRollback {
		return a.reviewRollback()
	}
	if a.state != stateLockingFirst || a.isFinished {
		return true
	}
	if a.applySharedFailure() {
		return true
	}
	a.checkOtherKeys()
	return false
}
