package commitmodel

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// timing is how a timestamp compares with a capture's deadline, if it exists.
type timing int

const (
	timingNone timing = iota
	timingTimely
	timingLate
)

const (
	primaryKey = iota
	secondaryKey
	captureKeyCount
)

// captureState is one fast capture.
type captureState struct {
	isDeadlinePast, isLossAccepted bool
	isSent, wasSentLate            bool
	startTS                        timing
	// isPushed tells the keys that a snapshot at or after the deadline has read as held (S18).
	isPushed [captureKeyCount]bool
	// locks holds the min_commit_ts of each fast lock that has been granted.
	locks             [captureKeyCount]timing
	isSecondaryClosed bool
	record            timing
	// recordReplies tells the batch timestamps that the oracle has ever sent.
	recordReplies                      [timingLate + 1]bool
	isAbortSent, isAnswered, isRefused bool
	isCommitted, isRolledBack          bool
}

const (
	replacedRecordIsTrusted weakening = "recovery trusts a record from after a loss"
	lossIgnoresLateLock     weakening = "recovery commits a late lock after a loss"
	startTSIsPrefetched     weakening = "a capture uses a prefetched start_ts"
	refusalWithoutRead      weakening = "a coordinator refuses without reading the order"
)

const (
	answeredIsRolledBack = "an answered capture is rolled back"
	refusedIsCommitted   = "a refused capture commits"
	snapshotIsChanged    = "a capture commits below a snapshot that saw the order held"
	lateCallIsCommitted  = "a capture that was sent after its deadline commits"
)

func (s *captureState) findViolation() string {
	switch {
	case s.isAnswered && s.isRolledBack:
		return answeredIsRolledBack
	case s.isRefused && s.isCommitted:
		return refusedIsCommitted
	case s.isCommitted && s.isPushed != [captureKeyCount]bool{}:
		return snapshotIsChanged
	case s.isCommitted && s.wasSentLate:
		return lateCallIsCommitted
	}
	return ""
}

func (s *captureState) hasPrimaryLock() bool {
	return s.locks[primaryKey] != timingNone && !s.isCommitted && !s.isRolledBack
}

// isReadBlocked reports whether a snapshot at or after the deadline would wait for the key's lock, or see its commit.
func (s *captureState) isReadBlocked(key int) bool {
	return s.locks[key] != timingNone && !s.isRolledBack
}

// captureModel generates the successors of one captureState.
type captureModel struct {
	captureState
	weakening weakening
	visit     visitor[captureState]
}

func (m *captureModel) addStep(isEnabled bool, description string, change func(next *captureState)) {
	if next := m.captureState; isEnabled {
		change(&next)
		m.visit(&next, next.findViolation() != "", func() string {
			return strings.TrimSuffix(description+": "+next.findViolation(), ": ")
		})
	}
}

func (m *captureModel) addEnvironmentSteps() {
	m.addStep(true, "the deadline passes", func(s *captureState) { s.isDeadlinePast = true })
	m.addStep(!m.isSent, "the capture is sent", func(s *captureState) { s.isSent, s.wasSentLate = true, s.isDeadlinePast })
	mayStart := m.startTS == timingNone && (m.isSent || m.weakening == startTSIsPrefetched)
	m.addStep(mayStart, "the oracle issues start_ts", func(s *captureState) { s.startTS = getTiming(s.isDeadlinePast) })
	isStarted := m.isSent && m.startTS != timingNone
	m.addStep(m.isSent, "an accepted loss keeps the record", func(s *captureState) { s.isLossAccepted = true })
	m.addStep(m.isSent, "an accepted loss drops the record", func(s *captureState) { s.isLossAccepted, s.record = true, timingNone })
	m.addStep(isStarted && m.record == timingNone, "the oracle logs the batch", func(s *captureState) {
		s.record = getTiming(s.isDeadlinePast)
		s.recordReplies[s.record] = true
	})
	for key := range captureKeyCount {
		isReadable := m.isDeadlinePast && !m.isReadBlocked(key)
		m.addStep(isReadable, fmt.Sprintf("a snapshot reads key %d", key), func(s *captureState) { s.isPushed[key] = true })
		isOpen := isStarted && m.locks[key] == timingNone && !m.isRolledBack && (key == primaryKey || !m.isSecondaryClosed)
		m.addStep(isOpen, fmt.Sprintf("key %d is locked", key), func(s *captureState) { s.locks[key] = max(s.startTS, getTiming(s.isPushed[key])) })
	}
}

func getTiming(isLate bool) timing {
	if isLate {
		return timingLate
	}
	return timingTimely
}

func (m *captureModel) hasTimelyLocks() bool {
	return m.locks == [captureKeyCount]timing{timingTimely, timingTimely}
}

func (m *captureModel) addCoordinatorSteps() {
	isOpen := m.isSent && !m.isAnswered && !m.isAbortSent
	mayAnswer := isOpen && m.hasTimelyLocks() && m.recordReplies[timingTimely]
	m.addStep(mayAnswer, "the coordinator answers", func(s *captureState) { s.isAnswered = true })
	m.addStep(m.isAnswered && m.hasPrimaryLock(), "its commit arrives", func(s *captureState) { s.isCommitted = true })
	m.addStep(isOpen, "the coordinator sends an abort", func(s *captureState) { s.isAbortSent = true })
	m.addStep(m.isAbortSent && !m.isCommitted, "its abort arrives", func(s *captureState) { s.isRolledBack = true })
	hasSeenHeld := m.isPushed[primaryKey] || m.weakening == refusalWithoutRead && m.recordReplies[timingLate]
	m.addStep(m.isAbortSent && hasSeenHeld, "the coordinator refuses", func(s *captureState) { s.isRefused = true })
}

// addRecoverySteps uses only the present record, because an accepted loss restarts every server.
func (m *captureModel) addRecoverySteps() {
	if !m.hasPrimaryLock() {
		return
	}
	m.addStep(true, "recovery closes the attempt", func(s *captureState) { s.isSecondaryClosed = true })
	ignoresRecord := m.isLossAccepted && m.weakening != replacedRecordIsTrusted
	ignoresLateLock := m.isLossAccepted && m.weakening == lossIgnoresLateLock && m.locks[secondaryKey] != timingNone && m.startTS == timingTimely
	commits := (m.hasTimelyLocks() || ignoresLateLock) && (m.record == timingTimely || ignoresRecord)
	isDecided := m.isSecondaryClosed && (m.record != timingNone || m.locks[secondaryKey] == timingNone)
	m.addStep(isDecided, "recovery decides", func(s *captureState) { s.isCommitted, s.isRolledBack = commits, !commits })
}

func findCaptureCounterexample(weakened weakening) (stateCount int, trace []string) {
	return search(func(current *captureState, visit visitor[captureState]) {
		m := captureModel{captureState: *current, weakening: weakened, visit: visit}
		m.addEnvironmentSteps()
		m.addCoordinatorSteps()
		m.addRecoverySteps()
	})
}

func TestCaptureHasOneOutcomeAtItsDeadline(t *testing.T) {
	stateCount, trace := findCaptureCounterexample("")
	require.Empty(t, trace)
	t.Logf("%d states", stateCount)
}

func TestEachWeakenedDeadlineRuleBreaksAProperty(t *testing.T) {
	for weakened, expected := range map[weakening]string{
		replacedRecordIsTrusted: answeredIsRolledBack,
		startTSIsPrefetched:     lateCallIsCommitted,
		lossIgnoresLateLock:     snapshotIsChanged,
		refusalWithoutRead:      refusedIsCommitted,
	} {
		t.Run(string(weakened), func(t *testing.T) {
			_, trace := findCaptureCounterexample(weakened)
			require.Contains(t, strings.Join(trace, "\n"), expected)
		})
	}
}
