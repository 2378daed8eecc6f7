package commitmodel

import "fmt"

const (
	maxAttemptCount = 2
	maxKeyCount     = 3
	// Only key 0 has both reasons, as a stock key has SOLD_OUT and STOCK_RESERVED.
	reasonCount = 2
	// noIndex is the attempt or the key of a step that concerns none.
	noIndex = -1
)

// vote is what a key holds for an attempt, or a reply about it.
type vote uint8

const (
	voteNone vote = iota
	voteFastLock
	voteClassicLock
	voteFailure // A logged failure.
	voteOtherFailure
	voteUnloggedFailure // Only in the coordinator's choice of a fence.
	voteCommitted       // Only at a key.
	// voteMissing is a reply that has not arrived.
	voteMissing
)

func (v vote) String() string {
	return [...]string{"none", "fast lock", "classic lock", "logged failure A", "logged failure B", "unlogged failure", "committed"}[v]
}

func (v vote) isLock() bool          { return v == voteFastLock || v == voteClassicLock }
func (v vote) isLoggedFailure() bool { return v == voteFailure || v == voteOtherFailure }

// bitSet holds key indexes or votes.
type bitSet uint8

func hasBit[T vote | int](set bitSet, index T) bool { return set&(1<<index) != 0 }

// closure is what a leader's memory holds for an attempt (S20, S24, S30).
type closure uint8

const (
	closureOpen closure = iota
	closureClosed
	closureWithdrawn
)

// outcome is 0 for none, outcomeAborted, outcomeCommitted plus an attempt index, or a rejection.
type outcome uint8

const (
	outcomeAborted   outcome = 1
	outcomeCommitted outcome = 2
	outcomeRejected  outcome = 8
)

func newCommit(attemptIndex int) outcome { return outcomeCommitted + outcome(attemptIndex) }

func newRejection(keyIndex int, failure vote) outcome {
	rejection := outcomeRejected + outcome(keyIndex*reasonCount)
	if failure == voteOtherFailure {
		rejection++
	}
	return rejection
}

func (o outcome) String() string {
	switch {
	case o == outcomeAborted:
		return "aborted"
	case o >= outcomeRejected:
		return fmt.Sprintf("rejected at key %d with reason %c", (o-outcomeRejected)/reasonCount, 'A'+(o-outcomeRejected)%reasonCount)
	}
	return "committed"
}

// phase is the last request that a coordinator has sent to the primary.
type phase uint8

const (
	phaseIdle phase = iota
	phasePrewriting
	phaseCommitSent
	// phaseRejectionSent follows an answer, and phaseFenceSent precedes one.
	phaseRejectionSent
	phaseFenceSent
	phaseAbortSent
)

// attemptState has no padding, so its bytes identify it.
type attemptState struct {
	phase    phase
	fence    outcome
	sentKeys bitSet
	// rollbackKeys have been sent a rollback before the primary's reply.
	rollbackKeys bitSet

	primaryLock    vote
	primaryReplies bitSet
	isRolledBack   bool

	votes           [maxKeyCount]vote
	closures        [maxKeyCount]closure
	prewriteReplies [maxKeyCount]bitSet
	checkReplies    [maxKeyCount]bitSet
	isRecovering    bool
}

type state struct {
	attempts [maxAttemptCount]attemptState
	// outcome is the primary's, and answer the first that a coordinator has given from votes.
	outcome, answer outcome
	violated        property
}

type property uint8

const (
	oneOutcome property = 1 << iota
	atomicity
	linearizableLookup
	// finalRollback means that an attempt writes no fence after the primary has reported its rollback,
	// after which its call may be refused as one without any effect.
	finalRollback
)

func (s *state) isCommitted(attemptIndex int) bool { return s.outcome == newCommit(attemptIndex) }

// isDecided reports whether the primary has permanently committed or refused the attempt.
func (s *state) isDecided(attemptIndex int) bool {
	return s.outcome != 0 || s.attempts[attemptIndex].isRolledBack
}

func (s *state) findLockOwner() (attemptIndex int) {
	for index := range s.attempts {
		if s.attempts[index].primaryLock != voteNone {
			return index
		}
	}
	return noIndex
}

func (s *state) rollBackPrimary(attemptIndex int) {
	if attempt := &s.attempts[attemptIndex]; !s.isCommitted(attemptIndex) {
		attempt.primaryLock, attempt.isRolledBack = voteNone, true
	}
}

// decidePrimary replaces the attempt's lock with result. Without that lock it has no effect.
func (s *state) decidePrimary(attemptIndex int, result outcome) {
	if attempt := &s.attempts[attemptIndex]; attempt.primaryLock != voteNone {
		attempt.primaryLock, s.outcome = voteNone, result
	}
}

func (s *state) recordAnswer(answer outcome) {
	if s.answer != 0 && s.answer != answer {
		s.violated |= oneOutcome
	}
	s.answer = answer
}

// findViolations treats the primary's outcome as an answer, because any later call may return it.
func (m *model) findViolations(s *state) property {
	violated := s.violated
	if s.answer != 0 && s.outcome != 0 && s.answer != s.outcome {
		violated |= oneOutcome
	}
	owner := s.findLockOwner()
	lookupWaits := owner != noIndex && s.attempts[owner].primaryLock == voteFastLock && m.weakening != lookupIgnoresFastLock
	if s.answer != 0 && s.outcome == 0 && !lookupWaits {
		violated |= linearizableLookup
	}
	for index := range m.attemptCount {
		isCommitted := s.isCommitted(index) || s.answer == newCommit(index)
		for _, stored := range s.attempts[index].votes[:m.keyCount] {
			if isCommitted && !stored.isLock() && stored != voteCommitted || !isCommitted && stored == voteCommitted {
				violated |= atomicity
			}
		}
	}
	return violated
}

// clearDeadFields clears what no later step or check reads.
func (m *model) clearDeadFields(s *state) {
	for index := range m.attemptCount {
		attempt := &s.attempts[index]
		if attempt.phase > phasePrewriting {
			attempt.prewriteReplies, attempt.primaryReplies = [maxKeyCount]bitSet{}, 0
		}
		if !s.isDecided(index) || m.weakening == recoveryFencesWithoutLock {
			continue
		}
		attempt.checkReplies = [maxKeyCount]bitSet{}
		// The secondaries of a refused attempt matter only while its coordinator reads their replies.
		if !s.isCommitted(index) && s.answer != newCommit(index) && attempt.phase > phasePrewriting {
			*attempt = attemptState{phase: attempt.phase, fence: attempt.fence, isRolledBack: true}
		}
	}
}
