package txn

import (
	"fmt"

	"github.com/jorvik-market/jorvik/internal/base/coverage"
	"github.com/jorvik-market/jorvik/internal/kv"
)

// step is a group of an attempt's commands.
type step uint8

const (
	stepNone step = iota
	stepPrewrite
	stepPrimary
	stepSecondaries
)

var (
	errAbandoned          = fmt.Errorf("%w: the attempt was abandoned by fault injection", ErrUnavailable)
	pathAbandoned         = coverage.NewPath("attempt_abandoned")
	pathAnswerAbandoned   = coverage.NewPath("attempt_abandoned_after_answer")
	pathBatchAbandoned    = coverage.NewPath("attempt_abandoned_before_batch_request")
	pathRecoveryAbandoned = coverage.NewPath("fast_attempt_recovery_abandoned")
)

// abandonment is the fault that Config.AbandonRate injects. It acts as a crash of the
// coordinator would, and only on commands and replies: the attempt does not know of it.
type abandonment struct {
	// step, unless stepNone, is the last whose commands are sent, each by chance.
	step     step
	hasBegun bool
}

func getStep(op kv.Op) step {
	switch {
	case op == kv.OpCheck || op == kv.OpPrewriteFirst:
		return stepNone
	case op.IsPrewrite():
		return stepPrewrite
	case op.IsSecondary():
		return stepSecondaries
	default:
		return stepPrimary
	}
}

// drawAbandonment decides the fault of the transaction's next attempt.
func (t *transaction) drawAbandonment() {
	rate := t.worker.config.AbandonRate
	if rate == 0 || t.Class != ClassFaultInjected || t.abandonment.hasBegun {
		return
	}
	if t.abandonment.step = stepNone; t.worker.random.Float64() < rate {
		t.abandonment.step = stepPrewrite + step(t.worker.random.IntN(int(stepSecondaries)))
	}
}

// dropsCommand reports whether the fault keeps a command from being sent.
func (a *attempt) dropsCommand(op kv.Op, index int) bool {
	current := getStep(op)
	if !a.abandonment.hasBegun && current == a.abandonment.step {
		a.beginAbandonment(op)
	}
	// One prewrite is certain, or the fault would leave nothing behind.
	isCertain := current == stepPrewrite && index == int(uint64(a.startTS)%uint64(len(a.states)))
	return a.abandonment.hasBegun && (current != a.abandonment.step || !isCertain && a.worker.random.IntN(2) == 0)
}

// beginAbandonment stops the attempt at op. A fast attempt also requests its batch_ts with
// its prewrites, and answers with its primary's commit or rejection; each of those happens by chance.
func (a *attempt) beginAbandonment(op kv.Op) {
	pathAbandoned.Record()
	a.abandonment.hasBegun = true
	switch {
	case (op == kv.OpCommitAnswered || op == kv.OpReject) && a.worker.random.IntN(2) == 0:
		pathAnswerAbandoned.Record()
		return
	case op == kv.OpPrewriteFast && a.worker.random.IntN(2) == 0:
		// No one requests this ID, unless it remains the highest of the open batch.
		pathBatchAbandoned.Record()
		a.batch = &batch{id: a.startTS}
	}
	a.finish(Result{Err: errAbandoned})
}

// abandonsRecovery reports whether the fault strikes a recovery, which then fails and closes only some keys.
func (w *worker) abandonsRecovery() bool {
	if w.config.AbandonRate == 0 || w.random.Float64() >= w.config.AbandonRate {
		return false
	}
	pathRecoveryAbandoned.Record()
	return true
}
