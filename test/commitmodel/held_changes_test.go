package commitmodel

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// period numbers the time before the original deadline, between the two deadlines, and after the extended one.
// A deadline is the first period in which it has passed.
type period uint8

const (
	originalDeadline period = 1
	extendedDeadline period = 2
	// The order has two units, of which a release returns one.
	orderUnitCount = 2
)

// call is one of the changes of a held order.
type call uint8

const (
	callCapture call = iota + 1
	callCancellation
	callExpiry
	callExtension
	callRelease
	callLimit
)

func (c call) String() string {
	return [...]string{"", "capture", "cancellation", "expiry", "extension", "release"}[c]
}

type heldRecord struct {
	// finishedBy is zero while the order is held.
	finishedBy    call
	isExtended    bool
	releasedCount uint8
}

func (r heldRecord) getDeadline() period {
	if r.isExtended {
		return extendedDeadline
	}
	return originalDeadline
}

type callPhase uint8

const (
	callIdle callPhase = iota
	callHasRead
	callHasLock
	callHasTimestamp
	callMissedDeadline
	callDone
)

type callState struct {
	phase    callPhase
	expected heldRecord
	commitAt period
}

// holdState is one held order, the calls that change it, and the expirer of its shard (S42).
type holdState struct {
	now           period
	record        heldRecord
	lockOwner     call
	calls         [callLimit]callState
	returnedCount uint8
	// isQueued has the deadlines under which the expirer has queued the order.
	isQueued [extendedDeadline + 1]bool
	// isFollowed is set while the expirer's scans have seen the latest version.
	isFollowed, wasEverFollowed bool
	followedAt, cursor          period
	violation                   string
}

const (
	changeIgnoresRecord      weakening = "a change does not compare the record"
	conflictIsRefused        weakening = "a capture that meets a change is refused"
	firstDeadlineRefuses     weakening = "a late capture is refused without the current deadline"
	extensionHasNoDeadline   weakening = "an extension commits after the old deadline"
	expiryUsesQueuedTime     weakening = "an expiry trusts its queued deadline"
	expiryDropsConflict      weakening = "an expiry that meets a change leaves the queue"
	followerIgnoresChanges   weakening = "the expirer follows only placements"
	cursorIgnoresFollower    weakening = "the cursor passes the expirer's last scan"
	cancellationReturnsWhole weakening = "a cancellation returns released units again"
)

const (
	unitsAreMiscounted    = "the returned units differ from the record's"
	timelyCaptureRefused  = "a capture is refused while the order is held and not due"
	dueHoldIsExtended     = "a hold that was due is extended"
	expiryIsEarly         = "an order expires before its deadline"
	cursorPassesHeldOrder = "the cursor passes a held order"
)

func (s *holdState) findViolation() string {
	expectedCount := s.record.releasedCount
	if s.record.finishedBy == callCancellation || s.record.finishedBy == callExpiry {
		expectedCount = orderUnitCount
	}
	switch {
	case s.returnedCount != expectedCount:
		return unitsAreMiscounted
	case s.record.finishedBy == 0 && s.cursor >= s.record.getDeadline():
		return cursorPassesHeldOrder
	}
	return s.violation
}

type holdModel struct {
	holdState
	weakening weakening
	visit     visitor[holdState]
}

func (m *holdModel) addStep(isEnabled bool, description string, change func(next *holdState)) {
	if next := m.holdState; isEnabled {
		change(&next)
		m.visit(&next, next.findViolation() != "", func() string {
			return strings.TrimSuffix(description+": "+next.findViolation(), ": ")
		})
	}
}

// addCallSteps lets any lock be rolled back, and any call start again. A lookup does not wait for a lock.
func (m *holdModel) addCallSteps(c call) {
	phase := m.calls[c].phase
	addStep := func(isEnabled bool, description string, change func(*holdState, *callState)) {
		m.addStep(isEnabled, fmt.Sprint("the ", c, " ", description), func(s *holdState) { change(s, &s.calls[c]) })
	}
	addStep(phase == callIdle && c != callExpiry && m.record.finishedBy == 0, "reads", func(s *holdState, own *callState) {
		*own = callState{phase: callHasRead, expected: s.record}
	})
	addStep(phase == callHasRead && m.lockOwner == 0, "prewrites", func(s *holdState, own *callState) {
		switch {
		case s.record == own.expected || m.weakening == changeIgnoresRecord:
			s.lockOwner, own.phase = c, callHasLock
		case c == callCapture && m.weakening == conflictIsRefused:
			s.refuseCapture()
		case c == callExpiry && m.weakening == expiryDropsConflict:
			s.isQueued, *own = [extendedDeadline + 1]bool{}, callState{}
		default:
			*own = callState{}
		}
	})
	addStep(phase == callHasLock, "gets its timestamp", func(s *holdState, own *callState) {
		own.phase, own.commitAt = callHasTimestamp, s.now
	})
	addStep(m.lockOwner == c, "is rolled back", func(s *holdState, own *callState) { s.lockOwner, *own = 0, callState{} })
	addStep(phase == callHasTimestamp, "decides", func(s *holdState, own *callState) {
		hasDeadline := c == callCapture || c == callExtension && m.weakening != extensionHasNoDeadline
		if s.lockOwner, own.phase = 0, callMissedDeadline; !hasDeadline || own.commitAt < own.expected.getDeadline() {
			m.commitChange(s, c)
		}
	})
	addStep(phase == callMissedDeadline && m.lockOwner == 0, "reads a snapshot", func(s *holdState, own *callState) {
		if *own = (callState{}); c == callCapture && (s.now >= s.record.getDeadline() || m.weakening == firstDeadlineRefuses) {
			s.refuseCapture()
		}
	})
	// A fast capture knows a timestamp before its lock, so it may miss the deadline of a record that has been replaced.
	addStep(phase == callHasRead && c == callCapture && m.now >= m.calls[c].expected.getDeadline(), "misses its deadline",
		func(_ *holdState, own *callState) { own.phase = callMissedDeadline })
}

func (s *holdState) refuseCapture() {
	if s.calls[callCapture] = (callState{phase: callDone}); s.record.finishedBy == 0 && s.now < s.record.getDeadline() {
		s.violation = timelyCaptureRefused
	}
}

func (m *holdModel) commitChange(s *holdState, c call) {
	record, isDue := s.calls[c].expected, s.calls[c].commitAt >= s.record.getDeadline()
	switch c {
	case callExtension:
		if record.isExtended = true; isDue {
			s.violation = dueHoldIsExtended
		}
	case callRelease:
		record.releasedCount++
		s.returnedCount++
	case callCapture:
		record.finishedBy = c
	default:
		if record.finishedBy = c; c == callExpiry && !isDue {
			s.violation = expiryIsEarly
		}
		if s.returnedCount += orderUnitCount; m.weakening != cancellationReturnsWhole {
			s.returnedCount -= record.releasedCount
		}
	}
	s.record, s.calls[c], s.isFollowed = record, callState{phase: callDone}, false
}

// addExpirerSteps has snapshot reads, which wait for the lock.
func (m *holdModel) addExpirerSteps() {
	m.addStep(m.lockOwner == 0, "the expirer follows the changes", func(s *holdState) {
		if !s.isFollowed && s.record.finishedBy == 0 && (!s.wasEverFollowed || m.weakening != followerIgnoresChanges) {
			s.isQueued[s.record.getDeadline()] = true
		}
		s.isFollowed, s.wasEverFollowed, s.followedAt = true, true, s.now
	})
	cursor := m.followedAt
	if m.weakening == cursorIgnoresFollower && m.wasEverFollowed {
		cursor = m.now
	}
	for deadline := originalDeadline; deadline <= extendedDeadline; deadline++ {
		if !m.isQueued[deadline] {
			continue
		}
		cursor = min(cursor, deadline-1)
		isReadable := m.now >= deadline && m.lockOwner == 0 && m.calls[callExpiry].phase == callIdle
		m.addStep(isReadable, "the expirer reads a queued order", func(s *holdState) {
			if s.record.finishedBy == 0 && (s.now >= s.record.getDeadline() || m.weakening == expiryUsesQueuedTime) {
				s.calls[callExpiry] = callState{phase: callHasRead, expected: s.record}
			} else {
				s.isQueued[deadline] = false
			}
		})
	}
	m.addStep(true, "the expirer records its cursor", func(s *holdState) { s.cursor = max(s.cursor, cursor) })
	m.addStep(true, "another server becomes the expirer", func(s *holdState) {
		s.isQueued, s.isFollowed, s.wasEverFollowed, s.followedAt = [extendedDeadline + 1]bool{}, false, false, 0
	})
}

func findHoldCounterexample(weakened weakening) (stateCount int, trace []string) {
	return search(func(current *holdState, visit visitor[holdState]) {
		m := holdModel{holdState: *current, weakening: weakened, visit: visit}
		m.addStep(m.now < extendedDeadline, "a deadline passes", func(s *holdState) { s.now++ })
		for c := callCapture; c < callLimit; c++ {
			m.addCallSteps(c)
		}
		m.addExpirerSteps()
	})
}

func TestHeldOrderMayChangeSeveralTimes(t *testing.T) {
	stateCount, trace := findHoldCounterexample("")
	require.Empty(t, trace)
	t.Logf("%d states", stateCount)
}

func TestEachWeakenedRuleOfHeldChangesBreaksAProperty(t *testing.T) {
	for weakened, expected := range map[weakening]string{
		changeIgnoresRecord:      unitsAreMiscounted,
		conflictIsRefused:        timelyCaptureRefused,
		firstDeadlineRefuses:     timelyCaptureRefused,
		extensionHasNoDeadline:   dueHoldIsExtended,
		expiryUsesQueuedTime:     expiryIsEarly,
		expiryDropsConflict:      cursorPassesHeldOrder,
		followerIgnoresChanges:   cursorPassesHeldOrder,
		cursorIgnoresFollower:    cursorPassesHeldOrder,
		cancellationReturnsWhole: unitsAreMiscounted,
	} {
		t.Run(string(weakened), func(t *testing.T) {
			_, trace := findHoldCounterexample(weakened)
			require.Contains(t, strings.Join(trace, "\n"), expected)
		})
	}
}
