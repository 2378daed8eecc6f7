package storage

import (
	"cmp"
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/coverage"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// A merge proceeds by position, and commits its output in pieces. Each commit adds a run with
// the positions that are done and hides those in the inputs, whose files are thus freed along the
// way. The ranges of the runs are the only record of its progress, so it survives restarts and splits.

var pathGarbageMerge = coverage.NewPath("storage_garbage_merge")

// mergeProgress is the adjacent runs of one merge.
type mergeProgress struct {
	// Each piece's range ends where the next one's starts, and the last where those of inputs start.
	pieces, inputs []*run
}

func (p mergeProgress) listRuns() []*run { return slices.Concat(p.pieces, p.inputs) }

func (p mergeProgress) isFinished() bool { return len(p.inputs) == 0 && len(p.pieces) <= 1 }

// findInterruptedMerges returns the merges that have committed a piece. Other runs have overlapping ranges.
func findInterruptedMerges(runs []*run) (merges []mergeProgress) {
	for len(runs) > 1 {
		pieceCount := 0
		for pieceCount+1 < len(runs) && runs[pieceCount].keys.End == runs[pieceCount+1].keys.Start {
			pieceCount++
		}
		end := pieceCount + 1
		if pieceCount > 0 {
			for end < len(runs) && runs[end].keys.Start == runs[pieceCount].keys.Start {
				end++
			}
			merges = append(merges, mergeProgress{runs[:pieceCount], runs[pieceCount:end]})
		}
		runs = runs[end:]
	}
	return merges
}

// runMergeStep commits the job's next piece, or joins its pieces. The caller holds s.mutex.
func (s *runStore) runMergeStep(job *mergeJob) error {
	former := job.listRuns()
	s.mergingRuns[job.class] = former
	formerView := newRunView(former, s.engine)
	defer formerView.Release()

	s.mutex.Unlock()
	var next mergeProgress
	var err error
	if len(job.inputs) > 0 {
		next, err = s.writePiece(job)
	} else {
		next, err = s.joinPieces(job.pieces)
	}
	s.mutex.Lock()

	s.mergingRuns[job.class] = nil
	nextRuns := next.listRuns()
	if s.generation.Load() != job.generation {
		s.removeUnlistedSegments(nextRuns, former)
		newRunView(nextRuns, s.engine).Release()
		return errMergeAbandoned
	}
	if err != nil || slices.Equal(nextRuns, former) {
		job.mergeProgress = mergeProgress{}
		return err
	}
	job.mergeProgress, job.isOptional = next, false
	s.mergeBackoff, s.hasDeferredMerge = 0, false
	start := slices.Index(s.view.runs, former[0])
	return s.installRuns(s.state, slices.Concat(s.view.runs[:start], nextRuns, s.view.runs[start+len(former):]))
}

// writePiece returns the job's progress after one more piece. It runs without s.mutex.
func (s *runStore) writePiece(job *mergeJob) (mergeProgress, error) {
	outputSize, fileSize := sumRunSizes(job.inputs)
	if job.isOptional {
		fraction, err := estimateGarbage(job.inputs, job.newFilter)
		if err != nil || fraction < maxGarbageFraction && !s.engine.tuning.needsKeyLists(job.inputs) {
			return job.mergeProgress, err
		}
		outputSize = int64((1 - fraction) * float64(fileSize))
	}
	if outputSize > s.engine.getMergeLimit(s.path) {
		return mergeProgress{}, errNoMergeSpace
	}
	if job.isOptional {
		pathGarbageMerge.Record()
	}
	reservation := s.engine.reserveSpace(min(outputSize, s.engine.tuning.pieceSize))
	defer reservation.releaseBytes(outputSize)
	paceWrite, writtenSize := s.engine.scheduler.newPacer(job.class, job.priority), int64(0)
	isFull := false
	afterWrite := func(byteCount float64) {
		writtenSize += int64(byteCount)
		mergeBytes.Add(byteCount)
		reservation.releaseBytes(int64(byteCount))
		isFull = writtenSize >= s.engine.tuning.pieceSize
		if !s.engine.IsSynchronous && !s.engine.peaks.isIdle() {
			paceWrite(byteCount)
			isFull = isFull || s.mustPauseMerge(job)
		}
	}
	keys := allPositions
	if len(job.pieces) > 0 {
		keys.Start = job.pieces[len(job.pieces)-1].keys.End
	}
	piece, err := writeRun(&s.segmentDirectory, writeOptions{afterWrite: afterWrite}, func(writer *runWriter) (err error) {
		keys.End, err = s.copyLiveCells(job, writer, func() bool { return isFull })
		return err
	})
	if err != nil {
		return mergeProgress{}, err
	}
	if piece != nil {
		piece.keys, piece.sources = keys, joinSources(job.inputs)
	}
	return mergeProgress{appendRun(job.pieces, piece), restrictRuns(job.inputs, keyspace.Range{Start: keys.End, End: allPositions.End})}, nil
}

// mustPauseMerge reports whether a peak has begun that the job is to wait for. It takes s.mutex.
func (s *runStore) mustPauseMerge(job *mergeJob) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.err == nil && !s.mayContinueMerge(job.mergeProgress)
}

// copyLiveCells passes the cells that the job's filter keeps to writer, for whole
// positions until isFull. It returns the first position that it has left out.
func (s *runStore) copyLiveCells(job *mergeJob, writer *runWriter, isFull func() bool) (end keyspace.Position, err error) {
	filter := func(cell Cell) ([]byte, bool) { return cell.Value, true }
	if job.newFilter != nil {
		filter = job.newFilter()
	}
	end = allPositions.End
	var previous keyspace.Position
	scanErr := scanRuns(job.inputs, nil, timeFilter{}, func(cell Cell) bool {
		position := keyspace.GetPosition(cell.Key)
		if position != previous && isFull() {
			end = position
			return false
		}
		previous = position
		if s.generation.Load() != job.generation {
			err = errMergeAbandoned
		} else if value, isKept := filter(cell); isKept {
			err = writer.addCell(&Cell{cell.Key, cell.Version, value})
		}
		return err == nil
	})
	return end, cmp.Or(scanErr, err)
}

// joinPieces opens the segments of pieces as one run. It runs without s.mutex.
func (s *runStore) joinPieces(pieces []*run) (mergeProgress, error) {
	record := runRecord{keys: keyspace.Range{Start: pieces[0].keys.Start, End: pieces[len(pieces)-1].keys.End}}
	for _, piece := range pieces {
		record.segments = append(record.segments, piece.getRecord().segments...)
	}
	joined, err := openRun(&s.segmentDirectory, record)
	if joined != nil {
		joined.sources = joinSources(pieces)
	}
	return mergeProgress{pieces: appendRun(nil, joined)}, err
}
