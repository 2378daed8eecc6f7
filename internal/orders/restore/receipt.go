package restore

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/jorvik-market/jorvik/internal/base/flow"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/orders/apierror"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

// A receipt is a fence with runs of row numbers, which a Restore call writes after those rows. The call
// with finish reads the receipts instead of the rows.
const maxReceiptRunCount = 500

// A receipt's key is receiptKeyStart and the digest of its runs, so a repeated call adds none.
var (
	receiptKeyStart = slices.Concat(schema.RestoreMarkerKey, []byte{1})
	receiptKeyEnd   = slices.Concat(schema.RestoreMarkerKey, []byte{2})
)

// mergeRuns sorts runs, and joins those that overlap or are adjacent, in place.
func mergeRuns(runs []rowRun) []rowRun {
	slices.SortFunc(runs, func(a, b rowRun) int {
		return cmp.Or(
			cmp.Compare(a.partitionCount, b.partitionCount),
			cmp.Compare(a.partitionIndex, b.partitionIndex),
			cmp.Compare(a.start, b.start),
		)
	})
	merged := runs[:min(len(runs), 1)]
	for _, run := range runs[len(merged):] {
		switch last := &merged[len(merged)-1]; {
		case run.partitionCount != last.partitionCount || run.partitionIndex != last.partitionIndex || run.start > last.end:
			merged = append(merged, run)
		case run.end > last.end:
			last.end, last.isLast = run.end, run.isLast
		case run.end == last.end:
			last.isLast = last.isLast || run.isLast
		}
	}
	return merged
}

func buildReceipts(runs []rowRun) (receipts []kv.Row) {
	for chunk := range slices.Chunk(mergeRuns(runs), maxReceiptRunCount) {
		var value []byte
		for _, run := range chunk {
			value = run.appendTo(value)
		}
		digest := sha256.Sum256(value)
		receipts = append(receipts, kv.Row{Kind: kv.RowFence, Key: slices.Concat(receiptKeyStart, digest[:]), Value: value})
	}
	return receipts
}

// checkRuns fails unless runs hold every row of a backup. rowCount is the request's row_count, if it has one.
// A caller may have read the snapshot with several partition counts, and then needs all rows of one.
func checkRuns(runs []rowRun, rowCount *uint64) error {
	firstRuns := map[[2]uint64]rowRun{}
	var partitionCounts []uint64
	for _, run := range mergeRuns(runs) {
		if partitionCounts = append(partitionCounts, run.partitionCount); run.start == 0 {
			firstRuns[[2]uint64{run.partitionCount, run.partitionIndex}] = run
		}
	}
	if rowCount != nil {
		switch receivedCount := firstRuns[[2]uint64{}].end; {
		case receivedCount < *rowCount:
			return fmt.Errorf("it lacks row %d (from 0) of row_count %d", receivedCount, *rowCount)
		case *rowCount == 0 && len(runs) > 0:
			return errors.New("row_count is 0, but it has received rows")
		}
		return nil
	}
	err := errors.New("it has received no row")
	for _, count := range slices.Compact(partitionCounts) {
		if count == 0 {
			err = errors.New("its rows came with first_row_index, so the call with finish needs row_count")
			continue
		}
		index := uint64(0)
		for index < count && firstRuns[[2]uint64{count, index}].isLast {
			index++
		}
		if index == count {
			return nil
		}
		err = fmt.Errorf("it lacks row %d (from 0) of partition_index %d of partition_count %d",
			firstRuns[[2]uint64{count, index}].end, index, count)
	}
	return err
}

// checkReceipts gives FAILED_PRECONDITION if the cluster is still closed, and lacks a row of the backup.
// It reads no receipt of an open cluster. That may have none, if a release before 09c3f79 restored it.
func (r *Restorer) checkReceipts(rowCount *uint64, done func(error)) {
	r.GetClusterState(func(state ClusterState, err error) {
		if err != nil || state.Phase == PhaseOpen {
			done(err)
			return
		}
		r.readReceivedRuns(func(runs []rowRun, err error) {
			if err != nil {
				done(err)
				return
			}
			r.Reader.RunDecoder(len(runs), func() { err = checkRuns(runs, rowCount) }, func() {
				if err != nil {
					err = status.Errorf(codes.FailedPrecondition,
						"the cluster stays closed, because %v; send every row of the backup, and then finish again", err)
				}
				done(err)
			})
		})
	})
}

// readReceivedRuns returns the runs of numbered and of indexed rows, at least through the first missing row of each partition.
func (r *Restorer) readReceivedRuns(done func([]rowRun, error)) {
	received := receivedRows{partitions: map[partitionID]*receivedPartition{}}
	deadline := r.Runtime.Now() + maxPrefixScanDuration
	r.scanReceipts(receiptKeyStart, receiptKeyEnd, func(reader *wire.Reader) { received.add(readRowRun(reader)) }, func(err error) {
		if err != nil {
			done(nil, err)
			return
		}
		prefixes := received.listPrefixes()
		scan := &prefixScan{r, mergeRuns(received.indexed), deadline, func(indexed []rowRun, err error) { done(append(prefixes, indexed...), err) }}
		scan.scanPage(nil, 0)
	})
}

// scanReceipts calls readEntry for each receipt between the keys start and end, until it has consumed the value.
func (r *Restorer) scanReceipts(start, end []byte, readEntry func(*wire.Reader), done func(error)) {
	r.scanReceiptPage(start, end, readEntry, func(resumeKey []byte, err error) {
		if resumeKey == nil {
			done(err)
			return
		}
		r.scanReceipts(resumeKey, end, readEntry, done)
	})
}

// scanReceiptPage is one page of scanReceipts. resumeKey is nil after the last, and with an error.
func (r *Restorer) scanReceiptPage(start, end []byte, readEntry func(*wire.Reader), done func(resumeKey []byte, err error)) {
	request := txn.ScanRequest{Start: start, End: end, Limit: flow.MaxScanRows, IncludeFences: true}
	r.Coordinator.Scan(request, func(result txn.ReadResult) {
		if result.Err != nil {
			done(nil, apierror.ConvertError(result.Err))
			return
		}
		for _, row := range result.Rows {
			reader := wire.NewReader(row.Value)
			for reader.Len() > 0 {
				readEntry(&reader)
			}
			if reader.Err() != nil {
				done(nil, apierror.NewCorruptionError("restore receipt", fmt.Sprintf("%x", row.Key)))
				return
			}
		}
		done(slices.Clone(result.Resume), nil)
	})
}
