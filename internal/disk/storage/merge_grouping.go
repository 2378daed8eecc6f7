package storage

import "slices"

// groupingRatio is how many times larger than all newer runs together each run of a grouped store is.
const groupingRatio = 4

// isGrouped reports whether runs belong to Config.GroupedTable, and are too large to be cached.
func (e *runEngine) isGrouped(runs []*run) bool {
	size, _ := sumRunSizes(runs)
	return size >= e.tuning.majorRunSize && runs[0].slots[0].lastPosition.Table() == e.GroupedTable
}

// findUngroupedRuns returns the newest runs, from the oldest one that violates groupingRatio, or nil.
func (t *tuning) findUngroupedRuns(runs []*run) (ungrouped []*run) {
	var newerSize int64
	for index, run := range slices.Backward(runs) {
		if newerSize >= t.smallRunSize && run.size < groupingRatio*newerSize {
			ungrouped = runs[index:]
		}
		newerSize += run.size
	}
	return ungrouped
}

// planGrouping returns the runs that a grouped store merges outside a peak, in place of its tiers, or nil.
func (s *runStore) planGrouping() (inputs []*run, class mergeClass) {
	if s.engine.GroupedTable == 0 || !s.engine.isGrouped(s.view.runs) {
		return nil, 0
	}
	inputs = s.engine.tuning.findUngroupedRuns(s.view.runs)
	if inputs == nil || s.engine.peaks.deferUntilPeakEnds(s) {
		return nil, 0
	}
	space := s.engine.getMergeSpace(s.path)
	if size, _ := sumRunSizes(inputs); len(space.limitInputs(inputs)) < len(inputs) || size > space.maxOutputSize {
		return nil, 0
	}
	_, _, class = s.engine.tuning.cutTier(inputs)
	return inputs, class
}
