package commitmodel

import (
	"fmt"
	"slices"
)

// event is a path that a search must reach, or it would prove nothing.
type event uint8

const (
	eventAnsweredCommit event = 1 << iota
	eventAnsweredRejection
	eventShortRejection
	eventRecoveredCommit
	eventRecoveredFence
	eventRecoveredRollback
	eventWithdrawal
	eventDroppedFailure
	allEvents = ^event(0)
)

type model struct {
	weakening              weakening
	keyCount, attemptCount int

	current, next state
	visit         func(next *state, describe func() string)
	events        event
}

// replies has one vote for each key.
type replies [maxKeyCount]vote

func (m *model) getAllKeys() bitSet { return 1<<m.keyCount - 1 }

func (m *model) getKeysAfter(keyIndex int) bitSet { return m.getAllKeys() &^ (2<<keyIndex - 1) }

// emitStep reports m.next as a successor of m.current, and resets it.
func (m *model) emitStep(attemptIndex, keyIndex int, description string, detail fmt.Stringer) {
	if m.next == m.current {
		return
	}
	m.visit(&m.next, func() string {
		line := description
		if attemptIndex != noIndex {
			line = fmt.Sprintf("attempt %d: %s", attemptIndex, line)
		}
		if keyIndex != noIndex {
			line += fmt.Sprintf(" [key %d]", keyIndex)
		}
		if detail != nil {
			line += ": " + detail.String()
		}
		return line
	})
	m.next = m.current
}

func (m *model) generateSuccessors(s *state) {
	m.current, m.next = *s, *s
	for index := range m.attemptCount {
		attempt := &m.current.attempts[index]
		if attempt.phase == phaseIdle {
			m.startAttempt(index)
			break
		}
		if attempt.phase == phasePrewriting {
			m.stepCoordinator(index)
		}
		m.stepPrimary(index)
		for keyIndex := range m.keyCount {
			m.deliverPrewrite(index, keyIndex)
			m.settleSecondary(index, keyIndex)
			m.closeSecondary(index, keyIndex)
		}
		if attempt.primaryLock == voteFastLock || attempt.isRecovering && m.weakening == recoveryFencesWithoutLock {
			m.visitCombinations(&attempt.checkReplies, replies{}, 0, func(chosen replies) { m.decideRecovery(index, chosen) })
		}
	}
	m.writeOutcome(outcomeAborted, noIndex)
	m.emitStep(noIndex, noIndex, "ResolveOrder arrives", nil)
	m.writeOutcome(newCommit(maxAttemptCount), noIndex)
	m.emitStep(noIndex, noIndex, "a classic retry commits", nil)
	m.writeOutcome(newRejection(m.keyCount-1, voteFailure), noIndex)
	m.emitStep(noIndex, noIndex, "a classic retry writes its fence", nil)
}

// writeOutcome is a fence, or a classic attempt. It has no effect while it waits for another attempt's fast lock (S6, S23).
func (m *model) writeOutcome(result outcome, ownIndex int) {
	owner := m.next.findLockOwner()
	mustWait := owner != noIndex && owner != ownIndex && m.next.attempts[owner].primaryLock == voteFastLock
	if m.next.outcome != 0 || mustWait && m.weakening != fenceIgnoresFastLock {
		return
	}
	if owner != noIndex {
		m.next.rollBackPrimary(owner)
	}
	m.next.outcome = result
}

// visitCombinations calls visit with every choice of at most one sent reply for each key.
func (m *model) visitCombinations(sent *[maxKeyCount]bitSet, chosen replies, keyIndex int, visit func(replies)) {
	if keyIndex == m.keyCount {
		visit(chosen)
		return
	}
	for reply := range voteMissing + 1 {
		if reply == voteMissing || hasBit(sent[keyIndex], reply) {
			chosen[keyIndex] = reply
			m.visitCombinations(sent, chosen, keyIndex+1, visit)
		}
	}
}

func (m *model) startAttempt(index int) {
	next := &m.next.attempts[index]
	next.phase, next.sentKeys = phasePrewriting, m.getAllKeys()
	m.emitStep(index, noIndex, "sends every prewrite", nil)
	next.phase, next.sentKeys = phasePrewriting, 1
	m.emitStep(index, noIndex, "sends the prewrites of the primary and key 0", nil)
}

func (m *model) stepCoordinator(index int) {
	attempt, next := &m.current.attempts[index], &m.next.attempts[index]
	if hasBit(attempt.prewriteReplies[0], voteFastLock) || hasBit(attempt.prewriteReplies[0], voteClassicLock) {
		next.sentKeys = m.getAllKeys()
		m.emitStep(index, noIndex, "sends the other prewrites", nil)
	}
	if attempt.primaryReplies != 0 { // A deferred prewrite changes nothing, like one that has not arrived (S34).
		next.sentKeys = m.getAllKeys()
		m.emitStep(index, noIndex, "sends the other prewrites after a deferred one", nil)
	}
	next.phase = phaseAbortSent
	m.emitStep(index, noIndex, "sends an abort", nil)
	for keyIndex := range m.keyCount {
		for failure := voteFailure; failure <= voteUnloggedFailure; failure++ {
			// Any sent prewrite may have had an unlogged failure, so the state omits those replies.
			if hasBit(attempt.prewriteReplies[keyIndex], failure) || failure == voteUnloggedFailure && hasBit(attempt.sentKeys, keyIndex) {
				m.handleFailure(index, keyIndex, failure)
			}
		}
	}
	m.visitCombinations(&attempt.prewriteReplies, replies{}, 0, func(chosen replies) {
		m.commitFromVotes(index, chosen[:m.keyCount])
		m.rejectFromVotes(index, chosen[:m.keyCount])
	})
}

func (m *model) handleFailure(index, keyIndex int, failure vote) {
	next := &m.next.attempts[index]
	next.phase, next.fence = phaseFenceSent, newRejection(keyIndex, failure)
	m.emitStep(index, keyIndex, "sends a fence and awaits its reply", next.fence)
	if !failure.isLoggedFailure() && m.weakening != unloggedFailureReleases {
		return
	}
	if next.rollbackKeys |= m.getKeysAfter(keyIndex); m.weakening == failedKeyReleased {
		next.rollbackKeys |= 1 << keyIndex
	}
	m.emitStep(index, keyIndex, "releases the later keys", failure)
	if failure.isLoggedFailure() && !hasBit(m.current.attempts[index].rollbackKeys, keyIndex) {
		// A coordinator reads no reply of a key that it has released. No rollback must arrive, so this covers any subset.
		next.phase, next.fence = phaseFenceSent, newRejection(keyIndex, failure)
		next.rollbackKeys |= m.getAllKeys() &^ (1 << keyIndex)
		m.emitStep(index, keyIndex, "releases the earlier keys too, and awaits the reply to its fence", next.fence)
	}
}

func (m *model) commitFromVotes(index int, votes []vote) {
	attempt, next := &m.current.attempts[index], &m.next.attempts[index]
	// A coordinator that has released a key has seen a failure.
	hasSeenFailure := attempt.rollbackKeys != 0
	if hasSeenFailure || attempt.primaryReplies == 0 || slices.ContainsFunc(votes, func(v vote) bool { return !v.isLock() }) {
		return
	}
	next.phase = phaseCommitSent
	m.emitStep(index, noIndex, "sends a classic commit", nil)
	if hasBit(attempt.primaryReplies, voteFastLock) && !slices.Contains(votes, voteClassicLock) {
		next.phase, m.events = phaseCommitSent, m.events|eventAnsweredCommit
		m.next.recordAnswer(newCommit(index))
		m.emitStep(index, noIndex, "answers from its locks", m.next.answer)
	}
}

func (m *model) rejectFromVotes(index int, votes []vote) {
	attempt, next := &m.current.attempts[index], &m.next.attempts[index]
	keyIndex := slices.IndexFunc(votes, func(v vote) bool {
		isSkipped := v == voteClassicLock && m.weakening == classicLockVotes || !v.isLoggedFailure() && m.weakening == anyFailureAnswers
		return v != voteFastLock && !isSkipped
	})
	hasPrimaryVote := hasBit(attempt.primaryReplies, voteFastLock) || m.weakening == classicPrimaryVotes && attempt.primaryReplies != 0
	// A coordinator reads no further reply of a key that it has released for an earlier key's failure.
	isReleased := keyIndex > 0 && hasBit(attempt.rollbackKeys, keyIndex) && m.weakening != failedKeyReleased
	if keyIndex < 0 || !votes[keyIndex].isLoggedFailure() || !hasPrimaryVote || isReleased {
		return
	}
	next.phase, next.fence = phaseRejectionSent, newRejection(keyIndex, votes[keyIndex])
	if m.events |= eventAnsweredRejection; attempt.sentKeys == 1 {
		m.events |= eventShortRejection
	}
	if m.weakening == earlierKeysReleased {
		next.rollbackKeys |= 1<<keyIndex - 1
	}
	m.next.recordAnswer(next.fence)
	m.emitStep(index, noIndex, "answers from the votes", next.fence)
}

func (m *model) stepPrimary(index int) {
	attempt, next := &m.current.attempts[index], &m.next.attempts[index]
	if !m.current.isDecided(index) && m.current.findLockOwner() == noIndex {
		for _, lock := range []vote{voteFastLock, voteClassicLock} {
			next.primaryLock, next.primaryReplies = lock, attempt.primaryReplies|1<<lock
			m.emitStep(index, noIndex, "the primary grants", lock)
		}
	}
	switch attempt.phase {
	case phaseCommitSent:
		m.next.decidePrimary(index, newCommit(index))
	case phaseRejectionSent:
		m.next.decidePrimary(index, attempt.fence)
	case phaseFenceSent:
		m.writeOutcome(attempt.fence, index)
	case phaseAbortSent:
		m.next.rollBackPrimary(index)
	case phaseIdle, phasePrewriting:
	}
	m.emitStep(index, noIndex, "its decision arrives at the primary", nil)
	if attempt.primaryLock != voteFastLock || attempt.phase == phaseRejectionSent && m.weakening == abortAfterAnswer {
		m.next.rollBackPrimary(index)
		m.emitStep(index, noIndex, "a request rolls it back at the primary", nil)
	}
}

func (m *model) deliverPrewrite(index, keyIndex int) {
	attempt, next := &m.current.attempts[index], &m.next.attempts[index]
	stored, isOpen := attempt.votes[keyIndex], attempt.closures[keyIndex] == closureOpen
	if !hasBit(attempt.sentKeys, keyIndex) || stored != voteNone && (!stored.isLoggedFailure() || m.weakening != failureIsReevaluated) {
		return // A repeated prewrite gets the reply that is already in the network.
	}
	for result := voteFastLock; result < voteUnloggedFailure; result++ {
		switch {
		case result == voteFastLock && !isOpen:
		case result.isLoggedFailure() && !isOpen && m.weakening != closedAttemptVotes:
		case result == voteOtherFailure && keyIndex > 0:
		default:
			next.prewriteReplies[keyIndex] |= 1 << result
			next.votes[keyIndex] = result
			m.emitStep(index, keyIndex, "prewrite is evaluated", result)
		}
	}
}

// settleSecondary treats a logged failure as it treats a lock.
func (m *model) settleSecondary(index, keyIndex int) {
	attempt, next := &m.current.attempts[index], &m.next.attempts[index]
	stored := attempt.votes[keyIndex]
	if stored.isLock() && m.current.isCommitted(index) {
		next.votes[keyIndex] = voteCommitted
		m.emitStep(index, keyIndex, "secondary commits", nil)
	}
	isReleased := m.current.isDecided(index) && !m.current.isCommitted(index) || hasBit(attempt.rollbackKeys, keyIndex)
	if isReleased && stored != voteCommitted || stored.isLoggedFailure() && m.weakening == failureTimesOut {
		if next.votes[keyIndex] = voteNone; stored.isLoggedFailure() {
			m.events |= eventDroppedFailure
		}
		m.emitStep(index, keyIndex, "secondary rolls back", nil)
	}
	mayWithdraw := attempt.phase >= phaseFenceSent || attempt.phase == phaseRejectionSent && m.weakening == withdrawalAfterAnswer
	if mayWithdraw && attempt.closures[keyIndex] != closureClosed {
		if next.closures[keyIndex], next.rollbackKeys = closureWithdrawn, m.getAllKeys(); stored != voteCommitted {
			next.votes[keyIndex] = voteNone
		}
		m.events |= eventWithdrawal
		m.emitStep(index, keyIndex, "withdrawal is accepted", nil)
	}
}

func (m *model) closeSecondary(index, keyIndex int) {
	attempt, next := &m.current.attempts[index], &m.next.attempts[index]
	stored := attempt.votes[keyIndex]
	// The new start floor covers the attempt. Eviction from the closed set has the same effect.
	if next.closures[keyIndex] = closureClosed; m.weakening == leaderForgetsClosure {
		next.closures[keyIndex] = closureOpen
	}
	if stored.isLoggedFailure() && m.weakening == failureInMemory {
		next.votes[keyIndex] = voteNone
	}
	m.emitStep(index, keyIndex, "leader changes", nil)
	if !attempt.isRecovering && attempt.primaryLock != voteFastLock {
		return
	}
	if stored != voteFastLock && !stored.isLoggedFailure() {
		stored = voteNone
	}
	if next.isRecovering = true; attempt.closures[keyIndex] == closureOpen {
		next.closures[keyIndex] = closureClosed
	}
	next.checkReplies[keyIndex] |= 1 << stored
	m.emitStep(index, keyIndex, "recovery closes it and finds", stored)
}

// decideRecovery may combine the replies of several recoveries, which covers concurrent and restarted ones.
func (m *model) decideRecovery(index int, chosen replies) {
	votes := chosen[:m.keyCount]
	keyIndex := slices.IndexFunc(votes, func(v vote) bool { return v != voteFastLock })
	if noneIndex := slices.Index(votes, voteNone); noneIndex >= 0 && m.weakening == anyNoneRollsBack {
		keyIndex = noneIndex
	}
	if failedIndex := slices.IndexFunc(votes, vote.isLoggedFailure); failedIndex >= 0 && m.weakening == anyFailureFences {
		keyIndex = failedIndex
	}
	switch {
	case keyIndex < 0:
		m.next.decidePrimary(index, newCommit(index))
		m.events |= eventRecoveredCommit
	case votes[keyIndex] == voteNone:
		m.next.rollBackPrimary(index)
		m.events |= eventRecoveredRollback
	case votes[keyIndex].isLoggedFailure():
		m.next.decidePrimary(index, newRejection(keyIndex, votes[keyIndex]))
		if m.weakening == recoveryFencesWithoutLock {
			m.writeOutcome(newRejection(keyIndex, votes[keyIndex]), index)
		}
		if m.events |= eventRecoveredFence; m.current.attempts[index].isRolledBack && m.next.outcome != m.current.outcome {
			m.next.violated |= finalRollback
		}
	}
	m.emitStep(index, keyIndex, "recovery decides", nil)
}
