package txn

import (
	"github.com/jorvik-market/jorvik/internal/base/coverage"
	"github.com/jorvik-market/jorvik/internal/kv"
)

// A check finds a failed condition without a lock. So a transaction that cannot commit
// stays out of a contended key's queue, and never holds what the others wait for.

var (
	pathExhaustedCheck = coverage.NewPath("exhausted_key_checked")
	pathGuardedCheck   = coverage.NewPath("guarded_keys_checked")
	pathCheckFailed    = coverage.NewPath("check_failed")
)

// checkScarceKeys reports whether it has sent checks, because a key has lacked units.
func (a *attempt) checkScarceKeys() bool {
	w, isGuarded, exhaustedCount, exhaustedIndex := a.worker, false, 0, 0
	if w.scarceKeys.count == 0 {
		return false
	}
	for i := range a.keys {
		known := w.scarceKeys.find(&a.mutations, i)
		if !known.isScarce(w.now) {
			continue
		}
		a.hasScarceKey, isGuarded = true, isGuarded || known.isGuarded(w.now)
		if known.isExhausted {
			exhaustedCount, exhaustedIndex = exhaustedCount+1, i
		}
		// The key's own check would only answer StatusBlocked.
		if a.firstKey == noKey && (known.isExhausted || isGuarded) &&
			w.router.MayBeContended(a.keys[i].position) && w.router.HasRecentWaiter(a.getKey(i)) {
			a.firstKey = i
		}
	}
	switch {
	case !a.hasScarceKey:
	case a.firstKey != noKey:
		a.checkOtherKeys()
	case isGuarded:
		pathGuardedCheck.Record()
		a.checkKeysExcept(0) // The primary's condition is no business rule.
	case exhaustedCount == 1 && a.mayBeFast() && w.admitLeadingPrewrite():
		a.leadingIndex = uint16(exhaustedIndex) // Its logged failure takes one round, where a check and a fence take two.
	default:
		a.checkExhaustedKeys()
	}
	return a.missingChecks > 0
}

func (a *attempt) checkExhaustedKeys() {
	for i := range a.keys {
		if known := a.worker.scarceKeys.find(&a.mutations, i); known != nil && known.isExhausted {
			pathExhaustedCheck.Record()
			a.sendCheck(i)
		}
	}
}

// checkOtherKeys reports whether it has sent checks of the keys besides firstKey, whose
// own prewrite fails at once if its condition does.
func (a *attempt) checkOtherKeys() bool {
	if a.firstKey == noKey || a.missingChecks > 0 {
		return false
	}
	a.checkKeysExcept(a.firstKey)
	return a.missingChecks > 0
}

func (a *attempt) checkKeysExcept(skippedIndex int) {
	a.hasCheckedAll = true
	for i := range a.keys {
		if i != skippedIndex && a.keys[i].kind != kv.InsertDependent {
			a.sendCheck(i)
		}
	}
}

func (a *attempt) sendCheck(index int) {
	if a.missingChecks == 0 {
		a.checkedAt = a.worker.now
	}
	a.missingChecks++
	a.send(kv.OpCheck, index, a.getDeadline())
}

func (a *attempt) handleCheck(index int, reply *kv.Reply) {
	a.missingChecks--
	switch reply.Status {
	case kv.StatusOK, kv.StatusBlocked:
		if reply.Status == kv.StatusOK {
			a.worker.scarceKeys.markAvailable(&a.mutations, index)
			a.isPrimaryFree = a.isPrimaryFree || index == 0
		} else if a.firstKey == noKey { // Prewriting every key would only find the same lock.
			a.firstKey = index
		}
		if !a.hasCheckedAll {
			a.checkOtherKeys()
		}
		if a.state == stateChecking && a.missingChecks == 0 {
			a.takeStartTS()
		}
	case kv.StatusTimeout:
		a.abort(Result{Err: a.describeTimeout("check", index)})
	case kv.StatusOutOfBounds:
		a.recordBoundFailure(index, a.checkedAt)
		fallthrough
	default:
		pathCheckFailed.Record()
		a.handleFailedCondition(index, reply)
	}
}
