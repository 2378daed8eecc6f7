package storage

import (
	"cmp"
	"errors"
	"slices"

	"github.com/jorvik-market/jorvik/internal/coverage"
)

// stallFactor times the fan-in is the tier length at which Commit waits for a merge.
const stallFactor = 4

var (
	errMergeAbandoned = errors.New("merge was abandoned")

	pathMergeAbandoned = coverage.NewPath("storage_merge_abandoned")
	pathGarbageMerge   = coverage.NewPath("storage_garbage_merge")
)

// mergeJob is one merge of adjacent runs of one store.
type mergeJob struct {
	class  mergeClass
	inputs []*run
	// isOptional is set if the inputs are merged only if they hold enough garbage.
	isOptional bool
	newFilter  func() Filter
	generation uint64
}

// getPriority returns the job's backlog in runs, or 0 if there is no job.
func (j *mergeJob) getPriority() int {
	if j.isOptional {
		return 1
	}
	return len(j.inputs)
}

// planMerge returns a class's next job, which has no inputs if nothing is due.
// The caller holds s.mutex, as for every method in this file that does not take it.
func (s *runStore) planMerge(class mergeClass) mergeJob {
	job := mergeJob{class: class, newFilter: s.newFilter, generation: s.generation.Load()}
	if s.err != nil {
		return job
	}
	job.inputs = s.engine.tuning.findDueTier(splitIdleRuns(s.view.runs, s.mergeInputs), class)
	if job.inputs == nil && class == majorMerge && s.mayHoldGarbage && !s.isMerging() && len(s.view.runs) > 0 {
		job.inputs, job.isOptional = s.view.runs, true
	}
	return job
}

func (s *runStore) isMerging() bool {
	return s.mergeInputs[minorMerge] != nil || s.mergeInputs[majorMerge] != nil
}

// scheduleMerges tells the scheduler what is due, or merges at once in a synchronous engine.
func (s *runStore) scheduleMerges() {
	for class := range mergeClassCount {
		if s.engine.IsSynchronous {
			for s.runMerge(class) {
			}
		} else {
			job := s.planMerge(class)
			s.engine.scheduler.setPriority(class, s, job.getPriority())
		}
	}
}

// runScheduledMerge is the scheduler's call. After a failure the next Commit retries.
func (s *runStore) runScheduledMerge(class mergeClass) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.runMerge(class) {
		s.scheduleMerges()
	}
	s.mergeFinished.Broadcast()
}

// runMerge runs the class's next job, and reports whether there was one and it did not fail.
func (s *runStore) runMerge(class mergeClass) bool {
	job := s.planMerge(class)
	if job.inputs == nil {
		return false
	}
	s.mayHoldGarbage = s.mayHoldGarbage && !job.isOptional
	s.mergeInputs[class] = job.inputs
	inputView := newRunView(job.inputs, s.engine.cache)
	defer inputView.Release()

	s.mutex.Unlock()
	outputs, err := s.mergeRuns(job)
	s.mutex.Lock()

	s.mergeInputs[class] = nil
	if err == nil {
		err = s.installMerge(job, outputs)
	}
	switch {
	case errors.Is(err, errMergeAbandoned):
		pathMergeAbandoned.Record()
		return true
	case errors.Is(err, ErrCorrupt):
		s.err = cmp.Or(s.err, err)
	}
	if err != nil {
		s.mayHoldGarbage = s.mayHoldGarbage || job.isOptional
		mergeFailures.Inc()
		s.engine.Logger.Error("merging runs failed", "directory", s.path, "error", err)
	}
	return err == nil
}

// mergeRuns returns what replaces the job's inputs. It runs without s.mutex.
func (s *runStore) mergeRuns(job mergeJob) ([]*run, error) {
	if job.isOptional {
		if fraction, err := estimateGarbage(job.inputs, job.newFilter); err != nil || fraction < maxGarbageFraction {
			return job.inputs, err
		}
		pathGarbageMerge.Record()
	}
	keep := func(Cell) bool { return true }
	if job.newFilter != nil {
		keep = job.newFilter()
	}
	afterWrite := mergeBytes.Add
	if !s.engine.IsSynchronous {
		afterWrite = s.engine.scheduler.newPacer(job.class, job.getPriority())
	}
	written, err := writeRun(&s.segmentDirectory, afterWrite, func(add func(Cell) error) error {
		var addErr error
		scanErr := scanRuns(job.inputs, nil, func(cell Cell) bool {
			if s.generation.Load() != job.generation {
				addErr = errMergeAbandoned
			} else if keep(cell) {
				addErr = add(cell)
			}
			return addErr == nil
		})
		return cmp.Or(scanErr, addErr)
	})
	return appendRun(nil, written), err
}

func (s *runStore) installMerge(job mergeJob, outputs []*run) error {
	if slices.Equal(outputs, job.inputs) {
		return nil
	}
	if s.generation.Load() != job.generation {
		for segment := range iterateSegments(outputs) {
			s.engine.reclaimer.removeFile(s.getSegmentPath(segment.number))
			segment.closeFile()
		}
		return errMergeAbandoned
	}
	start := slices.Index(s.view.runs, job.inputs[0])
	return s.installRuns(s.state, slices.Concat(s.view.runs[:start], outputs, s.view.runs[start+len(job.inputs):]))
}

// waitForMergeBacklog delays a checkpoint by one merge if merges are far behind,
// which bounds the runs that a lookup probes. It returns the store's error.
func (s *runStore) waitForMergeBacklog() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for class := range mergeClassCount {
		if job := s.planMerge(class); job.getPriority() >= stallFactor*s.engine.tuning.mergeFanIn && !s.engine.IsSynchronous {
			writeStalls.Inc()
			s.scheduleMerges()
			s.mergeFinished.Wait()
		}
	}
	return s.err
}
