package csvimport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"iter"
	"math/bits"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

const (
	// partitionCount bounds memory: duplicates are found in a few hash partitions of the IDs at a time.
	partitionCount      = 256
	searchConcurrency   = 4
	maxReportedProblems = 20
)

// ValidationError lists the problems of a file.
type ValidationError struct {
	Problems     []*LineError // The first few, by line.
	ProblemCount int64

	mutex sync.Mutex
}

// Add records a problem. It is safe for concurrent use.
func (e *ValidationError) Add(problem *LineError) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.ProblemCount++
	index, _ := slices.BinarySearchFunc(e.Problems, problem, func(a, b *LineError) int { return cmp.Compare(a.Line, b.Line) })
	e.Problems = slices.Insert(e.Problems, index, problem)
	e.Problems = e.Problems[:min(len(e.Problems), maxReportedProblems)]
}

func (e *ValidationError) Error() string {
	var message strings.Builder
	for _, problem := range e.Problems {
		fmt.Fprintf(&message, "%v\n", problem)
	}
	if omittedCount := e.ProblemCount - int64(len(e.Problems)); omittedCount > 0 {
		fmt.Fprintf(&message, "and %d more rows", omittedCount)
	}
	return strings.TrimSuffix(message.String(), "\n")
}

// StagedFile holds the rows of a valid file.
type StagedFile struct {
	Header
	RowCount              int64 // Of distinct rows.
	DuplicateCount        int64 // Of rows that are equal to an earlier row, and are skipped.
	HasRowsMarkedByExport bool
	MultilineRows         MultilineRows

	directory      string
	rows           *rowFile
	duplicateLines []atomic.Uint64 // A bit set.
}

// Stage reads and validates all of source, whose header must match one of schemas. Invalid rows give a
// *ValidationError. The caller closes the result.
func Stage(ctx context.Context, source io.Reader, columns CouponColumns, schemas ...Schema) (*StagedFile, error) {
	if err := columns.checkNames(); err != nil {
		return nil, err
	}
	reader, err := newRowReader(source, columns, schemas)
	if err != nil {
		return nil, err
	}
	directory, err := os.MkdirTemp("", "jorvik-import-")
	if err != nil {
		return nil, err
	}
	staged := &StagedFile{Header: reader.header, directory: directory}
	if err := staged.load(ctx, reader); err != nil {
		staged.Close()
		return nil, err
	}
	return staged, nil
}

func (s *StagedFile) load(ctx context.Context, reader *rowReader) (err error) {
	if s.rows, err = createRowFile(s.directory); err != nil {
		return err
	}
	partitions := make([]*rowFile, partitionCount) // Created on first use.
	defer func() {
		for _, partition := range partitions {
			if partition != nil {
				partition.close()
			}
		}
	}()
	problems := &ValidationError{}
	if err := s.copyRows(ctx, reader, partitions, problems); err != nil {
		return err
	}
	s.MultilineRows = reader.multilineRows
	s.duplicateLines = make([]atomic.Uint64, reader.lastLine/64+1)
	if err := s.searchPartitions(ctx, partitions, problems); err != nil {
		return err
	}
	if problems.ProblemCount > 0 {
		return problems
	}
	for index := range s.duplicateLines {
		s.DuplicateCount += int64(bits.OnesCount64(s.duplicateLines[index].Load()))
	}
	s.RowCount = s.rows.rowCount - s.DuplicateCount
	return nil
}

// copyRows writes each valid row to s.rows and to the partition of its ID.
func (s *StagedFile) copyRows(ctx context.Context, reader *rowReader, partitions []*rowFile, problems *ValidationError) error {
	seed := maphash.MakeSeed()
	for ctx.Err() == nil {
		row, err := reader.readRow()
		if problem, ok := errors.AsType[*LineError](err); ok {
			problems.Add(problem)
			continue
		}
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		s.HasRowsMarkedByExport = s.HasRowsMarkedByExport || row.Redemption == MarkedByExport
		index := maphash.String(seed, row.ID) % partitionCount
		if partitions[index] == nil {
			if partitions[index], err = createRowFile(s.directory); err != nil {
				return err
			}
		}
		if err := cmp.Or(s.rows.appendRow(row), partitions[index].appendRow(row)); err != nil {
			return fmt.Errorf("write a temporary file (set TMPDIR to use another directory): %w", err)
		}
	}
	return ctx.Err()
}

func (s *StagedFile) searchPartitions(ctx context.Context, partitions []*rowFile, problems *ValidationError) error {
	var workers errgroup.Group
	for chunk := range slices.Chunk(partitions, partitionCount/searchConcurrency) {
		workers.Go(func() error {
			firstRows := make(map[string]Row)
			for _, partition := range chunk {
				if partition == nil {
					continue
				}
				clear(firstRows)
				if err := cmp.Or(ctx.Err(), s.findDuplicates(partition, firstRows, problems)); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return workers.Wait()
}

func (s *StagedFile) findDuplicates(partition *rowFile, firstRows map[string]Row, problems *ValidationError) error {
	for row, err := range partition.readRows() {
		if err != nil {
			return err
		}
		first, isDuplicate := firstRows[row.ID]
		switch {
		case !isDuplicate:
			firstRows[row.ID] = row
		case first.Target != row.Target || first.Value != row.Value || (first.Redemption == NotRedeemed) != (row.Redemption == NotRedeemed):
			problems.Add(&LineError{Line: row.Line, Cause: fmt.Errorf("duplicate %s %q has %s here, but %s on line %d",
				s.Schema.IDColumn, row.ID, s.describeValues(row), s.describeValues(first), first.Line)})
		case first.ignoredCellsHash != row.ignoredCellsHash:
			problems.Add(&LineError{Line: row.Line, Cause: fmt.Errorf(
				"duplicate %s %q differs from line %d in another column, so its %s may be a repeat or an addition; keep one row with the whole %[4]s",
				s.Schema.IDColumn, row.ID, first.Line, s.Schema.ValueColumn)})
		default:
			s.duplicateLines[row.Line/64].Or(1 << (row.Line % 64))
		}
	}
	return nil
}

func (s *StagedFile) describeValues(row Row) string {
	switch {
	case row.Redemption != NotRedeemed:
		return "a redemption"
	case s.Schema == Coupons:
		return "no redemption"
	}
	description := fmt.Sprintf("%s %d", s.Schema.ValueColumn, row.Value)
	if row.Target != "" {
		description += fmt.Sprintf(" for %s %q", s.Schema.TargetColumn, row.Target)
	}
	return description
}

// ReadBatches iterates over the distinct rows in file order, in new slices of up to batchSize rows. An
// error ends the iteration. Iterations must not overlap.
func (s *StagedFile) ReadBatches(batchSize int) iter.Seq2[[]Row, error] {
	return func(yield func([]Row, error) bool) {
		batch := make([]Row, 0, batchSize)
		for row, err := range s.rows.readRows() {
			if err != nil {
				yield(nil, err)
				return
			}
			if s.duplicateLines[row.Line/64].Load()&(1<<(row.Line%64)) != 0 {
				continue
			}
			if batch = append(batch, row); len(batch) == batchSize {
				if !yield(batch, nil) {
					return
				}
				batch = make([]Row, 0, batchSize)
			}
		}
		if len(batch) > 0 {
			yield(batch, nil)
		}
	}
}

// Close deletes the temporary files.
func (s *StagedFile) Close() {
	if s.rows != nil {
		s.rows.close()
	}
	_ = os.Remove(s.directory)
}
