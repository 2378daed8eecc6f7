package recoverymodel

import "fmt"

// In these scenarios no disk fails, and the operator names any servers, running ones too, any number of times (S33).

var (
	mutualDeclarations = newScenario("mutual_declarations", 2, 0, 4, 3, counts{entries: 3, runs: 2},
		withAllFaults|withOperator|withTwoNames|withAtomicRuns|withExactReach)
	learnerDeclarations = newScenario("learner_declarations", 2, 1, 3, 4, counts{entries: 4, runs: 3},
		withAllFaults|withOperator|withAtomicRuns|withExactReach)
)

func newDeclarationWalks(voterCount int) scenario {
	limits := counts{entries: 22, changes: 12, restarts: 4, runs: 10, delays: 4}
	name := fmt.Sprintf("walks_%d_voters_declarations", voterCount)
	return newWalks(name, voterCount, maxServerCount, limits, withAllFaults|withTwoNames|withExactReach)
}

func (s scenario) useAtomicRuns() scenario {
	s.features |= withAtomicRuns
	return s.omitFeatures(withSlowSurveys | withOverlappingRuns)
}
