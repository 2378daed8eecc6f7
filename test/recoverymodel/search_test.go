package recoverymodel

import (
	"flag"
	"math/rand/v2"
	"slices"
)

var firstWalkSeed = flag.Uint64("seed", 0, "start the walks at this `seed`")

// outcome is the result of a search.
type outcome struct {
	violated   property
	trace      []step
	stateCount int
	stepCounts [stepRunCopy + 1]int
	// isExhaustive reports that a breadth-first search has visited every state within the bounds.
	isExhaustive bool
	depth        int
}

// checkState checks reachability, which costs far more than a step, in one of reachabilityInterval states.
func (m *model) checkState(result *outcome, taken step) (isViolated bool) {
	result.stateCount++
	result.stepCounts[taken.kind]++
	if result.violated = m.findViolations(); result.violated == 0 && result.stateCount%reachabilityInterval == 0 {
		result.violated = m.findUnreachable()
	}
	return result.violated != 0
}

// searchTree holds the states of a breadth-first search as the steps that led to them, since a state takes about 2 KB.
type searchTree struct {
	// edges is in the order of discovery. Index 0 is the initial state.
	edges []edge
	// path holds, by depth, the state that loadState has last computed and its ancestors.
	path []indexedState
}

type edge struct {
	from  int32
	taken step
}

type indexedState struct {
	state
	index int32
}

// loadState sets m.state to the state at index. Consecutive indexes share most ancestors, so it repeats few steps.
func (t *searchTree) loadState(m *model, index int32, depth int) {
	if depth == len(t.path) {
		t.path = append(t.path, indexedState{})
	}
	if t.path[depth].index == index {
		m.state = t.path[depth].state
		return
	}
	t.loadState(m, t.edges[index].from, depth-1)
	if _, isWithinLimit := m.takeStep(t.edges[index].taken); !isWithinLimit {
		panic("a step is not deterministic: " + t.edges[index].taken.String())
	}
	t.path[depth] = indexedState{m.state, index}
}

// getLastTrace returns the steps that lead to the state that was discovered last.
func (t *searchTree) getLastTrace() (trace []step) {
	for index := int32(len(t.edges) - 1); index > 0; index = t.edges[index].from {
		trace = slices.Insert(trace, 0, t.edges[index].taken)
	}
	return trace
}

// searchBreadthFirst stops at a shortest counterexample, or after maxStateCount states.
func (m *model) searchBreadthFirst(maxStateCount int) (result outcome) {
	tree := searchTree{edges: []edge{{}}, path: []indexedState{{state: m.state}}}
	seen := map[uint64]struct{}{m.getFingerprint(): {}}
	var steps []step
	for index := int32(0); int(index) < len(tree.edges); result.depth++ {
		for endIndex := int32(len(tree.edges)); index < endIndex; index++ {
			tree.loadState(m, index, result.depth)
			steps = m.listSteps(steps[:0])
			for _, next := range steps {
				isEnabled, isWithinLimit := m.takeStep(next)
				if seenCount := len(seen); isWithinLimit {
					if seen[m.getFingerprint()] = struct{}{}; len(seen) > seenCount {
						if tree.edges = append(tree.edges, edge{index, next}); m.checkState(&result, next) {
							result.trace = tree.getLastTrace()
							return result
						}
					}
				}
				if isEnabled {
					m.state = tree.path[result.depth].state
				}
			}
			if result.stateCount >= maxStateCount {
				return result
			}
		}
	}
	result.isExhaustive = true
	return result
}

const (
	walkLength = 500
	// idleWeight lets a quiet state take no step, so that a partition can end before the faults are used up.
	idleWeight = 0.5
)

// walker has one walk's mix of steps, and its current partition.
type walker struct {
	*model
	random  *rand.Rand
	factors [stepKindCount]float64
	side    serverSet
}

// getWeight favors the steps that make progress, since faults matter only between commits.
func (w *walker) getWeight(candidate step) float64 {
	g, i, factor := &w.groups[candidate.group], int(candidate.actor), w.factors[candidate.kind]
	r := &g.replicas[i]
	if candidate.kind < stepStartRun && candidate.kind != stepChange && w.side.has(i) != w.side.has(int(candidate.peer)) {
		return 0
	}
	switch candidate.kind {
	case stepCampaign:
		for j := range w.serverCount {
			if other := &g.replicas[j]; other.role >= roleCandidate && other.disk.term >= r.disk.term && w.side.has(j) == w.side.has(i) {
				return 0.002 * factor
			}
		}
		return 0.2 * factor
	case stepPropose:
		if w.get(r.last).id.Term < uint64(r.disk.term) || w.get(r.last).parent == 0 {
			return factor
		}
		return 0.03 * factor
	case stepChange:
		return 0.15 * factor
	case stepStartCommand:
		if w.includes(withExactReach) {
			return 0.03 * factor * factor
		}
		return 0.002 * factor * factor
	case stepRestart, stepDamage:
		return 0.01 * factor * factor
	case stepCopy, stepRestore, stepErase, stepStartRun, stepFetchRecords:
		return 0.03 * factor * factor
	case stepStop, stepSurvey:
		// The second survey is useless before the stops, and a stop is rarely repeated.
		run := &w.runs[candidate.peer]
		isStopAwaited := run.phase == phaseStopping && slices.ContainsFunc(run.stops[:], func(stop stopRequest) bool { return stop.id != 0 && stop.token == 0 })
		if isStopAwaited == (candidate.kind == stepSurvey) || candidate.kind == stepStop && run.stops[i].token != 0 {
			return 0.02 * factor
		}
		return 2 * factor
	case stepResume:
		return 0.1 * factor * factor
	case stepDelayAppend, stepDeliverAppend, stepDelayResponse, stepDeliverResponse, stepLearn:
		return 0.2 * factor
	default:
		return factor
	}
}

// takeRandomStep draws steps until one changes the state, or it draws the idle weight.
func (w *walker) takeRandomStep(steps []step) (taken step, isFound bool) {
	weights, totalWeight := make([]float64, len(steps)), idleWeight
	for index, candidate := range steps {
		weights[index] = w.getWeight(candidate)
		totalWeight += weights[index]
	}
	for start := w.state; ; w.state = start {
		index := 0
		for position := w.random.Float64() * totalWeight; index < len(steps) && position >= weights[index]; index++ {
			position -= weights[index]
		}
		if index == len(steps) {
			return step{}, false
		}
		if _, isWithinLimit := w.takeStep(steps[index]); isWithinLimit && w.comparableState != start.comparableState {
			return steps[index], true
		}
		totalWeight, weights[index] = totalWeight-weights[index], 0
	}
}

// searchRandomly runs the walks with walkCount seeds from firstWalkSeed on, or until maxStateCount states.
func (m *model) searchRandomly(maxStateCount int) (result outcome) {
	start, entryCount := m.state, len(m.entries)
	var steps []step
	for seed := 0; seed < m.walkCount && result.stateCount < maxStateCount; seed++ {
		m.state, result.trace = start, result.trace[:0]
		m.truncateEntries(entryCount)
		w := walker{model: m, random: rand.New(rand.NewPCG(*firstWalkSeed+uint64(seed), 0))}
		for kind := range w.factors {
			w.factors[kind] = 0.1 + 1.5*w.random.Float64()
		}
		partitionLength := 10 + w.random.IntN(60)
		for range walkLength {
			if w.random.IntN(partitionLength) == 0 {
				w.side = serverSet(w.random.Uint32() & w.random.Uint32())
			}
			steps = m.listSteps(steps[:0])
			if taken, isFound := w.takeRandomStep(steps); isFound {
				if result.trace = append(result.trace, taken); m.checkState(&result, taken) {
					m.checked = result.violated & -result.violated
					result.trace, result.violated = m.shortenTrace(start, result.trace), m.checked
					return result
				}
			}
		}
	}
	result.trace = nil
	return result
}

// shortenTrace deletes steps for as long as the remaining ones still end in a violation.
func (m *model) shortenTrace(start state, trace []step) []step {
	for index := len(trace) - 1; index >= 0; index-- {
		m.state = start
		shorter := slices.Delete(slices.Clone(trace), index, index+1)
		if taken, violated := m.replay(len(shorter), func(position int, candidate step) bool { return candidate == shorter[position] }); violated != 0 {
			trace, index = taken, min(index, len(taken))
		}
	}
	return trace
}

// replay takes up to stepCount steps that matches selects, until one violates a property. It skips those that are not enabled.
func (m *model) replay(stepCount int, matches func(position int, candidate step) bool) (taken []step, violated property) {
	for position := 0; position < stepCount && violated == 0; position++ {
		start, steps := m.state, m.listSteps(nil)
		index := slices.IndexFunc(steps, func(candidate step) bool { return matches(position, candidate) })
		if index < 0 {
			continue
		}
		if _, isWithinLimit := m.takeStep(steps[index]); isWithinLimit {
			taken, violated = append(taken, steps[index]), m.findViolations()
		} else {
			m.state = start
		}
	}
	if violated == 0 {
		violated = m.findUnreachable()
	}
	return taken, violated
}
