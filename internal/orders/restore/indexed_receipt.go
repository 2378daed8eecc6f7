package restore

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/orders/apierror"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

// A large restore has millions of calls with first_row_index. Their receipts are sorted by the end of their run, so the
// prefix of the backup that has arrived grows as they are scanned. Each page stores that prefix as an ordinary
// receipt, and any later scan, on any gateway, continues from there.

const (
	// The call that passes a multiple of prefixInterval rows extends the prefix, which leaves little for the one with finish.
	prefixInterval = 1 << 24
	// maxPrefixScanDuration ends a scan before its caller repeats it. Abandoned scans would slow each other.
	maxPrefixScanDuration = 15 * time.Second
	// The window of a page is windowGrowthFactor times the rows that the last one has added to the prefix.
	windowGrowthFactor = 4
)

// The key of such a receipt is indexedKeyStart, and the end and the start of its run.
var (
	indexedKeyStart = slices.Concat(schema.RestoreMarkerKey, []byte{4})
	indexedKeyEnd   = slices.Concat(schema.RestoreMarkerKey, []byte{5})
)

func buildIndexedKey(run rowRun) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(slices.Clone(indexedKeyStart), run.end), run.start)
}

// writeIndexedReceipt takes the run of one call.
func (r *Restorer) writeIndexedReceipt(run rowRun, done func(error)) {
	receipt := kv.Row{Kind: kv.RowFence, Key: buildIndexedKey(run), Value: run.appendTo(nil)}
	r.Coordinator.Restore([]kv.Row{receipt}, 0, func(err error) {
		if done(err); err == nil && run.start/prefixInterval != run.end/prefixInterval {
			r.readReceivedRuns(func([]rowRun, error) {}) // The call with finish does what this one leaves.
		}
	})
}

// getPrefixEnd returns the index of the first row that runs, which are merged and indexed, lack.
func getPrefixEnd(runs []rowRun) uint64 {
	if len(runs) == 0 || runs[0].start > 0 {
		return 0
	}
	return runs[0].end
}

// prefixScan adds receipts to runs until no further one can extend their prefix.
type prefixScan struct {
	restorer *Restorer
	// runs are merged and indexed.
	runs     []rowRun
	deadline time.Duration
	done     func([]rowRun, error)
}

// scanPage reads from resumeKey, which may be nil, through the calls that end windowSize rows after the prefix. A call
// that has the next row ends within MaxBatchSize. A wider window makes the shard sort more of its write buffer.
func (s *prefixScan) scanPage(resumeKey []byte, windowSize uint64) {
	formerEnd := getPrefixEnd(s.runs)
	startKey := slices.MaxFunc([][]byte{resumeKey, buildIndexedKey(rowRun{end: formerEnd + 1})}, bytes.Compare)
	endKey := buildIndexedKey(rowRun{end: formerEnd + max(windowSize, jorvikv1.MaxBatchSize) + 1})
	if len(s.runs) == 0 {
		endKey = indexedKeyEnd // checkRuns must learn whether any row has arrived.
	}
	if bytes.Compare(startKey, endKey) >= 0 {
		s.done(s.runs, nil)
		return
	}
	addRun := func(reader *wire.Reader) { s.runs = append(s.runs, readRowRun(reader)) }
	s.restorer.scanReceiptPage(startKey, endKey, addRun, func(resumeKey []byte, err error) {
		switch s.runs = mergeRuns(s.runs); {
		case err != nil:
			s.done(nil, err)
		case getPrefixEnd(s.runs) > formerEnd:
			s.storePrefix(resumeKey, windowGrowthFactor*(getPrefixEnd(s.runs)-formerEnd))
		case resumeKey != nil:
			s.scanPage(resumeKey, 0)
		default:
			s.done(s.runs, nil)
		}
	})
}

// storePrefix continues with scanPage, unless the deadline has passed.
func (s *prefixScan) storePrefix(resumeKey []byte, windowSize uint64) {
	prefixEnd := getPrefixEnd(s.runs)
	s.restorer.Coordinator.Restore(buildReceipts([]rowRun{{end: prefixEnd}}), 0, func(err error) {
		switch {
		case err != nil:
			s.done(nil, apierror.ConvertError(err))
		case s.restorer.Runtime.Now() > s.deadline:
			s.done(nil, status.Errorf(codes.Unavailable, "the receipts of the first %d rows have been checked; repeat the call to continue", prefixEnd))
		default:
			s.scanPage(resumeKey, windowSize)
		}
	})
}
