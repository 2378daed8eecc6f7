package txn

import (
	"github.com/jorvik-market/jorvik/internal/base/coverage"
	"github.com/jorvik-market/jorvik/internal/kv"
)

// A check finds a failed condition without a lock. So a transaction that cannot commit
// stays out of a contended key's queue, and never holds what the others wait for.

var (
	pathExhaustedCheck = coverage.NewPath("exhausted_key_checked")
	pathCheckFailed    = coverage.NewPath("check_failed")
)

// checkExhaustedKey reports whether it has sent checks, because a key was at its bound.
func (a *attempt) checkExhaustedKey() bool {
	index := a.worker.exhausted.find(a.Mutations)
	if index == noKey || !a.worker.hasVersion2() {
		return false
	}
	if a.worker.router.HasRecentWaiter(a.Mutations[index].Key) { // Its own check would only answer StatusBlocked.
		a.firstKey = index
		return a.checkOtherKeys()
	}
	pathExhaustedCheck.Record()
	a.sendCheck(index)
	return true
}

// checkOtherKeys reports whether it has sent checks of the keys besides firstKey, whose
// own prewrite fails at once if its condition does.
func (a *attempt) checkOtherKeys() bool {
	if a.firstKey == noKey || a.missingChecks > 0 || !a.worker.hasVersion2() {
		return false
	}
	for i := range a.Mutations {
		if i != a.firstKey && a.Mutations[i].Kind != kv.InsertDependent {
			a.sendCheck(i)
		}
	}
	return a.missingChecks > 0
}

func (a *attempt) sendCheck(index int) {
	if a.missingChecks == 0 {
		a.checkedAt = a.worker.now
	}
	a.missingChecks++
	a.send(kv.OpCheck, index, a.getDeadline())
}

func (a *attempt) handleCheck(index int, reply kv.Reply) {
	a.missingChecks--
	switch reply.Status {
	case kv.StatusOK, kv.StatusBlocked:
		if reply.Status == kv.StatusOK {
			a.worker.exhausted.remove(&a.Mutations[index])
		} else if a.firstKey == noKey { // Prewriting every key would only find the same lock.
			a.firstKey = index
			a.checkOtherKeys()
		}
		if a.state == stateChecking && a.missingChecks == 0 {
			a.takeStartTS()
		}
	case kv.StatusTimeout:
		a.abort(Result{Err: a.describeTimeout("check", index)})
	case kv.StatusOutOfBounds:
		a.worker.failures.add(&a.Mutations[index], a.checkedAt)
		fallthrough
	default:
		pathCheckFailed.Record()
		a.handleFailedCondition(index, reply)
	}
}
