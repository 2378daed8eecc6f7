package storage

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/jorvik-market/jorvik/internal/coverage"
)

const (
	// stallFactor times the fan-in is the tier length at which Commit waits for a merge.
	stallFactor = 4
	// maxMergeBackoff bounds the checkpoints between two attempts at a merge that fails.
	maxMergeBackoff = 64
)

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
	if s.err != nil || !s.hasOwner || s.mergeDelay > 0 {
		return job
	}
	if idle := splitIdleRuns(s.view.runs, s.mergeInputs); s.engine.tuning.findDueTier(idle, class, math.MaxInt64) != nil {
		if job.inputs = s.engine.tuning.findDueTier(idle, class, s.engine.getMergeLimit(s.path)); job.inputs == nil {
			s.warnOfDeferredMerge()
		}
	}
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

// runScheduledMerge is the scheduler's call. After a failure a later Commit retries.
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
	inputView := newRunView(job.inputs, s.engine)
	defer inputView.Release()

	s.mutex.Unlock()
	outputs, err := s.mergeRuns(job)
	s.mutex.Lock()

	s.mergeInputs[class] = nil
	if err == nil {
		err = s.installMerge(job, outputs)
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

// mergeRuns returns what replaces the job's inputs. It runs without s.mutex.
func (s *runStore) mergeRuns(job mergeJob) ([]*run, error) {
	outputSize, fileSize := sumRunSizes(job.inputs)
	if job.isOptional {
		fraction, err := estimateGarbage(job.inputs, job.newFilter)
		if err != nil || fraction < maxGarbageFraction {
			return job.inputs, err
		}
		if outputSize = int64((1 - fraction) * float64(fileSize)); outputSize > s.engine.getMergeLimit(s.path) {
			return nil, errNoMergeSpace
		}
		pathGarbageMerge.Record()
	}
	reservation := s.engine.reserveSpace(outputSize)
	defer reservation.releaseBytes(outputSize)
	filter := func(cell Cell) ([]byte, bool) { return cell.Value, true }
	if job.newFilter != nil {
		filter = job.newFilter()
	}
	paceWrite := s.engine.scheduler.newPacer(job.class, job.getPriority())
	afterWrite := func(byteCount float64) {
		mergeBytes.Add(byteCount)
		reservation.releaseBytes(int64(byteCount))
		if !s.engine.IsSynchronous {
			paceWrite(byteCount)
		}
	}
	written, err := writeRun(&s.segmentDirectory, writeOptions{afterWrite: afterWrite}, func(add func(Cell) error) error {
		var addErr error
		scanErr := scanRuns(job.inputs, nil, timeFilter{}, func(cell Cell) bool {
			if s.generation.Load() != job.generation {
				addErr = errMergeAbandoned
			} else if value, isKept := filter(cell); isKept {
				addErr = add(Cell{cell.Key, cell.Version, value})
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
	s.mergeBackoff, s.hasDeferredMerge = 0, false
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
			// Planning again could find less free space and queue nothing, and no merge would end the wait.
			s.engine.scheduler.setPriority(class, s, job.getPriority())
			s.mergeFinished.Wait()
		}
	}
	return s.err
}
