package txn

import (
	"fmt"

	"github.com/jorvik-market/jorvik/internal/coverage"
	"github.com/jorvik-market/jorvik/internal/kv"
)

// step is a point of the protocol at which Config.AbandonRate stops an attempt,
// as a crash of its coordinator would.
type step uint8

const (
	stepNone step = iota
	stepPrewrite
	stepGetCommitTS
	stepCommitPrimary
	stepCommitSecondaries
	// stepFence replaces all steps after stepPrewrite when a condition fails.
	stepFence
	stepAbandoned
)

var (
	errAbandoned  = fmt.Errorf("%w: the attempt was abandoned by fault injection", ErrUnavailable)
	pathAbandoned = coverage.NewPath("attempt_abandoned")
)

func (w *worker) chooseAbandonStep(class Class) step {
	if class != ClassFaultInjected || w.config.AbandonRate == 0 || w.random.Float64() >= w.config.AbandonRate {
		return stepNone
	}
	return stepPrewrite + step(w.random.IntN(int(stepCommitSecondaries)))
}

// abandonAt reports whether the attempt stops at next. If so, it has sent a random
// part of that step's commands, and ignores all replies.
func (a *attempt) abandonAt(next step) bool {
	if a.abandonStep == stepNone || a.abandonStep != next && next != stepFence {
		return false
	}
	pathAbandoned.Record()
	a.abandonStep = stepAbandoned
	random, deadline := a.worker.random, a.getDeadline()
	certainIndex := random.IntN(len(a.keys))
	for i := range a.keys {
		isChosen := random.IntN(2) == 0
		switch {
		case next == stepPrewrite && (isChosen || i == certainIndex):
			a.send(kv.OpPrewrite, i, deadline)
		case next == stepCommitPrimary && isChosen && i == 0:
			a.send(kv.OpCommitPrimary, i, deadline)
		case next == stepCommitSecondaries && isChosen && i > 0:
			a.send(kv.OpCommitSecondary, i, deadline)
		case next == stepFence && isChosen && i == 0:
			a.send(kv.OpFence, i, deadline)
		}
	}
	a.finish(Result{Err: errAbandoned})
	return true
}
