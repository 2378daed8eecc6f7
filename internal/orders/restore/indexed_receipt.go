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

// extendPrefix adds receipts from startKey on to runs, which are merged and indexed, until no further one can extend their prefix.
func (r *Restorer) extendPrefix(runs []rowRun, startKey []byte, deadline time.Duration, done func([]rowRun, error)) {
	formerEnd := getPrefixEnd(runs)
	if firstUsefulKey := buildIndexedKey(rowRun{end: formerEnd + 1}); bytes.Compare(firstUsefulKey, startKey) > 0 {
		startKey = firstUsefulKey
	}
	addRun := func(reader *wire.Reader) { runs = append(runs, readRowRun(reader)) }
	r.scanReceiptPage(startKey, indexedKeyEnd, addRun, func(resumeKey []byte, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		runs = mergeRuns(runs)
		prefixEnd := getPrefixEnd(runs)
		// No call with a higher key has the row at prefixEnd.
		lastUsefulKey := buildIndexedKey(rowRun{start: prefixEnd, end: prefixEnd + jorvikv1.MaxBatchSize})
		continueScan := func(err error) {
			switch {
			case err != nil:
				done(nil, apierror.ConvertError(err))
			case resumeKey == nil || bytes.Compare(resumeKey, lastUsefulKey) > 0:
				done(runs, nil)
			case r.Runtime.Now() > deadline && prefixEnd > formerEnd:
				done(nil, status.Errorf(codes.Unavailable, "the receipts of the first %d rows have been checked; repeat the call to continue", prefixEnd))
			default:
				r.extendPrefix(runs, resumeKey, deadline, done)
			}
		}
		if prefixEnd == formerEnd {
			continueScan(nil)
			return
		}
		r.Coordinator.Restore(buildReceipts([]rowRun{{end: prefixEnd}}), 0, continueScan)
	})
}
