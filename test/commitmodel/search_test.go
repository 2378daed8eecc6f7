package commitmodel

import (
	"flag"
	"fmt"
	"hash/maphash"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var longFlag = flag.Bool("long", false, "also search with three other keys, and with two attempts")

// weakening replaces one rule with a plausible but wrong one.
type weakening string

const (
	classicLockVotes          weakening = "a classic lock counts as a vote"
	classicPrimaryVotes       weakening = "the primary's lock may be classic"
	closedAttemptVotes        weakening = "a closed attempt's failure is logged"
	withdrawalAfterAnswer     weakening = "a coordinator withdraws after it has answered"
	abortAfterAnswer          weakening = "a coordinator aborts after it has answered"
	anyFailureAnswers         weakening = "a coordinator does not wait for earlier keys"
	earlierKeysReleased       weakening = "earlier keys are released with the answer"
	failedKeyReleased         weakening = "the failed key is released with the later ones"
	unloggedFailureReleases   weakening = "an unlogged failure releases later keys"
	anyNoneRollsBack          weakening = "recovery rolls back on any none"
	anyFailureFences          weakening = "recovery fences on any failure"
	recoveryFencesWithoutLock weakening = "recovery fences after the lock has gone"
	failureInMemory           weakening = "a leader change loses failures"
	failureIsReevaluated      weakening = "a repeated prewrite replaces a failure"
	failureTimesOut           weakening = "a failure is dropped after a timeout"
	leaderForgetsClosure      weakening = "a new leader has no start floor"
	fenceIgnoresFastLock      weakening = "another fence rolls back a fast lock"
	lookupIgnoresFastLock     weakening = "a lookup ignores a fast lock"
)

func TestRulesKeepEveryProperty(t *testing.T) {
	models := []model{{keyCount: 2, attemptCount: 1}}
	if *longFlag {
		models = append(models, model{keyCount: 3, attemptCount: 1}, model{keyCount: 1, attemptCount: 2})
	}
	for _, m := range models {
		t.Run(fmt.Sprintf("keyCount=%d,attemptCount=%d", m.keyCount, m.attemptCount), func(t *testing.T) {
			t.Parallel()
			stateCount, trace := findCounterexample(&m, ^property(0))
			require.Empty(t, trace)
			require.Equal(t, allEvents, m.events)
			t.Logf("%d states", stateCount)
		})
	}
}

func TestEachWeakenedRuleBreaksAProperty(t *testing.T) {
	for expected, weakenings := range map[property][]weakening{
		oneOutcome: {
			classicLockVotes, classicPrimaryVotes, closedAttemptVotes, withdrawalAfterAnswer, abortAfterAnswer,
			anyFailureAnswers, earlierKeysReleased, failedKeyReleased, anyNoneRollsBack, anyFailureFences,
			failureInMemory, failureIsReevaluated, failureTimesOut, leaderForgetsClosure, fenceIgnoresFastLock,
		},
		atomicity:          {unloggedFailureReleases},
		linearizableLookup: {lookupIgnoresFastLock},
		finalRollback:      {recoveryFencesWithoutLock},
	} {
		for _, weakened := range weakenings {
			t.Run(string(weakened), func(t *testing.T) {
				t.Parallel()
				_, trace := findCounterexample(&model{weakening: weakened, keyCount: 2, attemptCount: 1}, expected)
				require.NotEmpty(t, trace)
				t.Log("\n" + strings.Join(trace, "\n"))
			})
		}
	}
}

// findCounterexample returns a shortest trace that violates one of properties.
func findCounterexample(m *model, properties property) (stateCount int, trace []string) {
	return search(func(current *state, visit visitor[state]) {
		m.visit = func(next *state, describe func() string) {
			isViolation := m.findViolations(next)&properties != 0
			m.clearDeadFields(next)
			visit(next, isViolation, describe)
		}
		m.generateSuccessors(current)
	})
}

// visitor receives a successor of a state, and a function that describes the step to it.
type visitor[State comparable] func(next *State, isViolation bool, describe func() string)

type searchNode[State comparable] struct {
	state       State
	parentIndex int32
}

// search visits the states breadth-first from the zero State, and returns a shortest trace to a violation.
// It tells visited states by a 64-bit hash.
func search[State comparable](expand func(*State, visitor[State])) (stateCount int, trace []string) {
	seed := maphash.MakeSeed()
	nodes, visited := []searchNode[State]{{}}, map[uint64]struct{}{}
	parentIndex, lastStep := 0, ""
	visit := func(next *State, isViolation bool, describe func() string) {
		if lastStep == "" && isViolation {
			lastStep = describe()
		}
		formerCount := len(visited)
		if visited[maphash.Comparable(seed, *next)] = struct{}{}; len(visited) > formerCount {
			nodes = append(nodes, searchNode[State]{*next, int32(parentIndex)})
		}
	}
	for ; parentIndex < len(nodes); parentIndex++ {
		if expand(&nodes[parentIndex].state, visit); lastStep != "" {
			return len(nodes), append(describePath(expand, nodes, parentIndex), lastStep)
		}
	}
	return len(nodes), nil
}

// describePath returns the steps from the initial state to nodes[index].
func describePath[State comparable](expand func(*State, visitor[State]), nodes []searchNode[State], index int) (trace []string) {
	for ; index != 0; index = int(nodes[index].parentIndex) {
		var step string
		expand(&nodes[nodes[index].parentIndex].state, func(next *State, _ bool, describe func() string) {
			if *next == nodes[index].state {
				step = describe()
			}
		})
		trace = append(trace, step)
	}
	slices.Reverse(trace)
	return trace
}
