package storage

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/coverage"
)

const (
	// stallFactor times peakFanIn is the tier length at which Commit waits for a merge.
	stallFactor = 2
	// maxMergeBackoff bounds the checkpoints between two attempts at a merge that fails.
	maxMergeBackoff = 64
)

var (
	errMergeAbandoned = errors.New("merge was abandoned")

	pathMergeAbandoned = coverage.NewPath("storage_merge_abandoned")
)

// mergeJob is one merge of adjacent runs of one store.
type mergeJob struct {
	class mergeClass
	mergeProgress
	// priority is the backlog in runs, or 0 if there is no job.
	priority int
	// isOptional is set if the inputs are merged only if they hold enough garbage, or lack key lists.
	isOptional bool
	newFilter  func() Filter
	generation uint64
}

// planMerge returns a class's next job, which has no inputs if nothing is due.
// The caller holds s.mutex, as for every method in this file that does not take it.
func (s *runStore) planMerge(class mergeClass) mergeJob {
	job := mergeJob{class: class, newFilter: s.newFilter, generation: s.generation.Load()}
	if s.err != nil || !s.hasOwner || len(s.unlistedFiles) > 0 || s.mergeDelay > 0 {
		return job
	}
	merging := slices.Concat(s.mergingRuns[:]...)
	var interrupted []mergeProgress
	for _, idle := range splitIdleRuns(s.view.runs, merging) {
		interrupted = append(interrupted, findInterruptedMerges(idle)...)
	}
	for _, progress := range interrupted {
		if merging = append(merging, progress.listRuns()...); class != majorMerge || !s.mayContinueMerge(progress) {
			continue
		}
		if size, _ := sumRunSizes(progress.inputs); size <= s.engine.getMergeLimit(s.path) {
			job.mergeProgress, job.priority = progress, max(len(progress.inputs), s.engine.tuning.mergeFanIn)
			return job
		}
		s.warnOfDeferredMerge()
	}
	if len(merging) == 0 {
		if inputs, groupingClass := s.planGrouping(); inputs != nil {
			if class == groupingClass {
				job.inputs, job.priority = inputs, len(inputs)
			}
			return job
		}
	}
	if idle := splitIdleRuns(s.view.runs, merging); s.engine.tuning.findDueTier(idle, class, math.MaxInt64, s.mayMergeNow) != nil {
		space := s.engine.getMergeSpace(s.path)
		tier := s.engine.tuning.findDueTier(idle, class, space.maxOutputSize, s.mayMergeNow)
		if inputs := space.limitInputs(tier); len(inputs) >= 2 {
			job.inputs, job.priority = inputs, len(tier)
		} else {
			s.warnOfDeferredMerge()
		}
	}
	if job.inputs == nil && class == majorMerge && s.mayHoldGarbage && len(merging) == 0 && len(s.view.runs) > 0 &&
		s.mayMergeNow(s.view.runs) {
		job.inputs, job.isOptional, job.priority = s.view.runs, true, 1
	}
	return job
}

// mayMergeNow reports whether inputs are merged without waiting for the end of a peak.
func (s *runStore) mayMergeNow(inputs []*run) bool {
	return s.hasCostlyLookups || s.engine.tuning.isDueInPeak(inputs) || !s.engine.peaks.deferUntilPeakEnds(s)
}

// mayContinueMerge also counts the runs that have gathered behind the merge, so that a peak without end does not stop it for good.
func (s *runStore) mayContinueMerge(progress mergeProgress) bool {
	return len(s.view.runs) >= s.engine.tuning.peakFanIn || s.mayMergeNow(progress.inputs)
}

func (s *runStore) isMerging() bool {
	return s.mergingRuns[minorMerge] != nil || s.mergingRuns[majorMerge] != nil
}

// scheduleMerges tells the scheduler what is due, or merges at once in a synchronous engine.
func (s *runStore) scheduleMerges() {
	for class := range mergeClassCount {
		if s.engine.IsSynchronous {
			for s.runMerge(class) {
			}
		} else {
			job := s.planMerge(class)
			s.engine.scheduler.setPriority(class, s, job.priority)
		}
	}
}

// runScheduledMerge is the scheduler's call. After a failure a later Commit retries.
func (s *runStore) runScheduledMerge(class mergeClass) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.runMerge(class) {
		s.scheduleMerges()
	}
	s.workFinished.Broadcast()
}

// runMerge runs the class's next job, and reports whether there was one and it did not fail.
func (s *runStore) runMerge(class mergeClass) bool {
	job := s.planMerge(class)
	if job.inputs == nil {
		return false
	}
	s.mayHoldGarbage = s.mayHoldGarbage && !job.isOptional
	var err error
	for err == nil && !job.isFinished() {
		if err = s.runMergeStep(&job); len(job.pieces) > 0 && s.err == nil && !s.mayContinueMerge(job.mergeProgress) {
			break
		}
	}
	if errors.Is(err, errMergeAbandoned) {
		pathMergeAbandoned.Record()
		return true
	}
	if err != nil {
		s.mayHoldGarbage = s.mayHoldGarbage || job.isOptional
		s.handleMergeFailure(err)
	}
	return err == nil
}

func (s *runStore) handleMergeFailure(err error) {
	switch {
	case errors.Is(err, errNoMergeSpace):
		s.warnOfDeferredMerge()
		return
	case errors.Is(err, ErrCorrupt), errors.Is(err, ErrUnreadable):
		s.err = cmp.Or(s.err, err)
	default:
		// A quota, for example, is not in the reported free space, and each attempt fills it.
		s.mergeBackoff = min(max(2*s.mergeBackoff, 1), maxMergeBackoff)
		s.mergeDelay = s.mergeBackoff
	}
	mergeFailures.Inc()
	s.engine.Logger.Error("merging runs failed", "directory", s.path, "error", err)
}

// waitForMergeBacklog delays a checkpoint by one merge if merges are far behind,
// which bounds the runs that a scan reads. It returns the store's error.
func (s *runStore) waitForMergeBacklog() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for class := range mergeClassCount {
		if job := s.planMerge(class); job.priority >= stallFactor*s.engine.tuning.peakFanIn && !s.engine.IsSynchronous {
			writeStalls.Inc()
			// Planning again could find less free space and queue nothing, and no merge would end the wait.
			s.engine.scheduler.setPriority(class, s, job.priority)
			s.workFinished.Wait()
		}
	}
	return s.err
}
