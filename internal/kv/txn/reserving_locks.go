package txn

import (
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/coverage"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/router"
)

// A lock on scarce stock reserves its units: other orders fail instead of waiting for it (S34). So it is granted only
// after the primary has been found free, and a rejection is reported only after its reservations have ended.

var pathReservationEnded = coverage.NewPath("rejection_awaited_end_of_reservation")

// endingReservations holds a result back while OpEndReservation commands are unanswered.
type endingReservations struct {
	endingCount int32
	heldResult  *Result
}

// handleDeferredLock takes the reply to a prewrite of scarce stock that was sent before the primary was found free.
func (a *attempt) handleDeferredLock(index int) {
	a.worker.scarceKeys.markAvailable(&a.mutations, index)
	if a.hasDeferredLock = true; a.state == stateRejecting {
		a.awaitFence() // The key precedes the failure, and has not voted.
	} else {
		a.repeatDeferredPrewrites()
	}
}

// repeatDeferredPrewrites waits for all other prewrites, so that an order that fails there reserves nothing.
func (a *attempt) repeatDeferredPrewrites() {
	if !slices.ContainsFunc(a.states, func(state keyState) bool { return state != 0 && !state.mayBeLocked() }) {
		a.prewriteUnsentKeys()
	}
}

// endReservations is for a transaction that will not commit.
func (t *transaction) endReservations() {
	for i := range t.keys {
		if t.keys[i].mayBeReserved {
			t.endReservation(i, 0)
		}
	}
}

// endEarlierReservations is for a repeat that has found a fence, whose coordinator may have stopped before it ended them.
func (t *transaction) endEarlierReservations() {
	for i := range t.keys {
		if t.keys[i].mayExhaust && !t.keys[i].mayBeReserved {
			t.endReservation(i, router.ExpiresOnSilence)
		}
	}
}

func (t *transaction) endReservation(index int, options router.WriteOptions) {
	t.keys[index].mayBeReserved = false
	t.endingCount++
	t.worker.router.SendWrite(t.keys[index].position, &t.first, index<<opBits|int(kv.OpEndReservation), t.getDeadline(), options)
}

func (t *transaction) queueResultAfterReservations(result Result) {
	if result.Status == kv.StatusFenced || result.Status == kv.StatusExists {
		t.endReservations()
	}
	if t.endingCount == 0 || result.Err != nil {
		t.worker.queueResult(t.Handler, result)
		return
	}
	t.heldResult = new(result)
}

// handleEndedReservation also takes a timeout, because the outcome is final in any case.
func (t *transaction) handleEndedReservation() {
	pathReservationEnded.Record()
	if t.endingCount--; t.endingCount == 0 && t.heldResult != nil {
		t.worker.queueResult(t.Handler, *t.heldResult)
	}
}
