package recoverymodel

import (
	"fmt"
	"strings"
)

// A command names a voter that runs, and that alone knows a membership without one of the other members.
// No breadth-first search gets that far from the first state, so these start later, and are always exhaustive.
var (
	// B has forced {BD}, because its log removes C.
	droppedVoter = newScenario("dropped_voter", 4, 0, 4, 3, counts{entries: 4, changes: 1, restarts: 1, erasures: 1, runs: 2}, withRemoval|withOperator|withSlowSurveys).startAfter(`
		A proposes the removal of C
		A replicates to B through index 2
		A restarts on an empty disk
		A joins through A
		run 1 is a server's, and reaches {ABCD}
		run 1 stops B
		run 1 stops C
		run 1 stops D
		run 1 surveys B
		run 1 confirms its plan
		run 1 forces its membership
		run 1 names {B}, and reaches {ACD}
		run 1 stops C
		run 1 stops D`)
	// B has forced a membership with a spare on D, and the stores of A and C read again.
	droppedDamagedVoters = newScenario("dropped_damaged_voters", 3, 0, 4, 3, counts{entries: 4, restarts: 2, damages: 2, runs: 2}, withOperator|withUncountedDamage|withDiskFaults|withAtomicRuns).startAfter(`
		A finds its store corrupt and its log whole
		C finds its store corrupt and its log whole
		run 1 is a server's, and reaches {ABCD}
		A restarts and misses its damage
		C restarts and misses its damage`)
	// Only A knows that the removal of B has committed.
	leavingVoter = newScenario("leaving_voter", 5, 0, 5, 1, counts{entries: 3, changes: 1, runs: 1}, withRemoval|withOperator|withTwoNames|withTwoFaults).startAfter(`
		A proposes the removal of B
		A replicates to B through index 2
		A replicates to C through index 2
		A replicates to E through index 2
		A commits index 2
		run 1 names {A}, and reaches {BCDE}
		run 1 stops B
		run 1 stops C
		run 1 stops D
		run 1 stops E
		run 1 confirms its plan
		D resumes
		E resumes
		D asks A
		E asks A
		D asks E
		E asks D`)
)

func (s scenario) startAfter(steps string) scenario {
	s.initialSteps = steps
	return s
}

// takeInitialSteps panics if one of scenario.initialSteps is not enabled.
func (m *model) takeInitialSteps() {
	for line := range strings.Lines(strings.TrimSpace(m.initialSteps)) {
		if taken, _ := m.replay(1, func(_ int, candidate step) bool { return candidate.String() == strings.TrimSpace(line) }); len(taken) == 0 {
			panic(fmt.Sprintf("initial step %q of %s is not enabled", line, m.name))
		}
	}
}
