package commitmodel

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	reductionIgnoresLocks weakening = "a reduction does not wait for the locks in place"
	placementPassesLock   weakening = "a placement is granted beside a reduction's lock"
	reductionIsForgotten  weakening = "a leader does not remember a reduction's commit"
	soldOutIgnoresRestock weakening = "a negative counter is sold out whatever is locked"
	shortfallCountsAsZero weakening = "the escrow table uses the stock, not the signed counter"
	lastCommitIsNotAFloor weakening = "a fast lock may commit below the counter's last commit"
	placementOversells              = "a placement has left the counter below zero"
	soldOutIsFalse                  = "the item was not sold out"
	reservedIsFalse                 = "no lock could have freed a unit"
	reductionAppliesTwice           = "the reduction is locked again after its commit"
	initialStock                    = 1
	reductionIndex                  = 2
	stockTransactionCount           = 5
)

// stockDeltas has two fast placements, a reduction with allow_shortfall, and two restocks.
var stockDeltas = [stockTransactionCount]int8{-1, -1, -2, +1, +1}

// stockTransaction is one transaction as the counter's leader and the oracle see it.
type stockTransaction struct {
	// batchTS and minCommitTS are those of a placement. commitTS is set once the transaction has committed.
	batchTS, minCommitTS, commitTS int8
	isLocked, isEnded              bool
}

type stockState struct {
	transactions [stockTransactionCount]stockTransaction
	// settledSum is the sum of the deltas that the leader has committed, and lastCommitTS their highest commit_ts.
	settledSum, lastCommitTS, lastIssuedTS int8
}

func (s *stockState) issueTimestamp() int8 {
	s.lastIssuedTS++
	return s.lastIssuedTS
}

func (s *stockState) getValueAt(snapshotTS int8) int8 {
	value := int8(initialStock)
	for index, each := range s.transactions {
		if each.commitTS != 0 && each.commitTS <= snapshotTS {
			value += stockDeltas[index]
		}
	}
	return value
}

func (s *stockState) sumEscrowLocks() (decrements, increments int8) {
	for index, each := range s.transactions {
		if each.isLocked && index != reductionIndex {
			decrements, increments = decrements-min(stockDeltas[index], 0), increments+max(stockDeltas[index], 0)
		}
	}
	return decrements, increments
}

func (s *stockState) hasOversold() bool {
	for _, placement := range s.transactions[:reductionIndex] {
		if placement.commitTS != 0 && s.getValueAt(placement.commitTS) < 0 {
			return true
		}
	}
	return false
}

type stockModel struct {
	stockState
	weakening weakening
	visit     visitor[stockState]
}

// addStep visits the result of change, which returns a violation or an empty string.
func (m *stockModel) addStep(isEnabled bool, index int, action string, change func(*stockState, *stockTransaction) string) {
	if !isEnabled {
		return
	}
	next := m.stockState
	violation := change(&next, &next.transactions[index])
	if next.hasOversold() {
		violation = placementOversells
	}
	m.visit(&next, violation != "", func() string {
		return fmt.Sprintf("transaction %d, of %+d, %s. %s", index, stockDeltas[index], action, violation)
	})
}

func (m *stockModel) addPlacementSteps(index int) {
	current := m.transactions[index]
	m.addStep(current.batchTS == 0 && !current.isEnded, index, "gets its batch_ts", func(s *stockState, t *stockTransaction) string {
		t.batchTS = s.issueTimestamp()
		return ""
	})
	if current.isLocked || current.isEnded || m.transactions[reductionIndex].isLocked && m.weakening != placementPassesLock {
		return
	}
	decrements, increments := m.sumEscrowLocks()
	value := initialStock + m.settledSum
	if m.weakening == shortfallCountsAsZero {
		value = max(value, 0)
	}
	switch {
	case value-decrements >= 1:
		m.addStep(true, index, "is locked", func(s *stockState, t *stockTransaction) string {
			if t.isLocked = true; m.weakening != lastCommitIsNotAFloor {
				t.minCommitTS = s.lastCommitTS
			}
			return ""
		})
	case value+increments < 1 || value < 0 && m.weakening == soldOutIgnoresRestock:
		m.addRejection(index, "is sold out", m.getValueAt(m.lastIssuedTS) < 1, soldOutIsFalse)
	default:
		m.addRejection(index, "is reserved", initialStock+m.settledSum+increments >= 1 && decrements+increments > 0, reservedIsFalse)
	}
}

func (m *stockModel) addRejection(index int, action string, isTrue bool, violation string) {
	m.addStep(true, index, action, func(_ *stockState, t *stockTransaction) string {
		if *t = (stockTransaction{isEnded: true}); isTrue {
			return ""
		}
		return violation
	})
}

// addClassicLockStep lets the prewrite arrive at any time, also after its commit.
func (m *stockModel) addClassicLockStep(index int) {
	current := m.transactions[index]
	mayLock := !current.isLocked && !current.isEnded && !m.transactions[reductionIndex].isLocked
	if index == reductionIndex {
		decrements, increments := m.sumEscrowLocks()
		mayLock = mayLock || !current.isLocked && current.commitTS != 0 && m.weakening == reductionIsForgotten
		mayLock = mayLock && (decrements+increments == 0 || m.weakening == reductionIgnoresLocks)
	}
	m.addStep(mayLock, index, "is locked", func(_ *stockState, t *stockTransaction) string {
		if t.isLocked = true; t.commitTS != 0 {
			return reductionAppliesTwice
		}
		return ""
	})
}

func (m *stockModel) addSettlementSteps(index int) {
	current, isFast := m.transactions[index], index < reductionIndex
	isUndecided := current.isLocked && current.commitTS == 0
	m.addStep(isUndecided && (!isFast || current.batchTS != 0), index, "commits", func(s *stockState, t *stockTransaction) string {
		if t.commitTS = max(t.batchTS, t.minCommitTS); !isFast {
			t.commitTS = s.issueTimestamp()
		}
		return ""
	})
	m.addStep(isUndecided, index, "rolls back", func(_ *stockState, t *stockTransaction) string {
		*t = stockTransaction{isEnded: true}
		return ""
	})
	m.addStep(current.isLocked && current.commitTS != 0, index, "settles", func(s *stockState, t *stockTransaction) string {
		s.settledSum, s.lastCommitTS = s.settledSum+stockDeltas[index], max(s.lastCommitTS, t.commitTS)
		*t = stockTransaction{commitTS: t.commitTS, isEnded: true}
		return ""
	})
}

func findStockCounterexample(weakened weakening) (stateCount int, trace []string) {
	return search(func(current *stockState, visit visitor[stockState]) {
		m := stockModel{stockState: *current, weakening: weakened, visit: visit}
		for index := range stockTransactionCount {
			if index < reductionIndex {
				m.addPlacementSteps(index)
			} else {
				m.addClassicLockStep(index)
			}
			m.addSettlementSteps(index)
		}
	})
}

func TestShortfallKeepsPlacementsAndRejectionsTrue(t *testing.T) {
	stateCount, trace := findStockCounterexample("")
	require.Empty(t, trace)
	t.Logf("%d states", stateCount)
}

func TestEachWeakenedShortfallRuleBreaksAProperty(t *testing.T) {
	for weakened, expected := range map[weakening]string{
		reductionIgnoresLocks: placementOversells,
		placementPassesLock:   placementOversells,
		lastCommitIsNotAFloor: placementOversells,
		reductionIsForgotten:  reductionAppliesTwice,
		soldOutIgnoresRestock: soldOutIsFalse,
		shortfallCountsAsZero: reservedIsFalse,
	} {
		t.Run(string(weakened), func(t *testing.T) {
			_, trace := findStockCounterexample(weakened)
			require.Contains(t, strings.Join(trace, "\n"), expected)
		})
	}
}
