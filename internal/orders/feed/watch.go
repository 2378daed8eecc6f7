package feed

import (
	"bytes"
	"cmp"
	"errors"
	"sync"
	"time"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/coverage"
	"github.com/jorvik-market/jorvik/internal/base/flow"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/orders/apierror"
	"github.com/jorvik-market/jorvik/internal/orders/query"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

const (
	// watchInterval is the least time between the starts of two passes of a watch.
	watchInterval = 50 * time.Millisecond
	// A watch scans up to maxWatchScanCount ranges at once, which share kv.MaxPageBytes.
	maxWatchScanCount = 32
	// MaxWatchResponseBytes bounds the estimated size of a response of WatchOrders.
	MaxWatchResponseBytes = 1 << 20
	// A pass over at most maxLiveSpan is live: its scans do not yield to orders, because it would then never catch up.
	maxLiveSpan = 10 * time.Second
	// The row limit of a live scan counts against flow.MaxReadKeys, so it follows the recent pages.
	minLiveScanRows, maxLiveScanRows = 256, 16_384
)

var pathWatchSnapshotRenewed = coverage.NewPath("watch_snapshot_renewed")

// OrderWatch is the state of one WatchOrders stream. It works in passes: each scans every
// order shard for the changes between resolvedTS and a fresh snapshot, which then becomes
// resolvedTS. The shards keep nothing for it.
type OrderWatch struct {
	feed       *Feed
	partition  keyspace.Range
	resolvedTS keyspace.Timestamp
	readyAt    time.Duration

	// passTS is the first and lowest snapshot of the pass, or zero between passes.
	passTS        keyspace.Timestamp
	passStartedAt time.Duration
	// snapshotTS is that of the next scans. It is zero if they need a fresh one.
	snapshotTS keyspace.Timestamp
	// scans cover the keys that the pass has yet to read.
	scans      []txn.ScanRequest
	unsentRows []kv.Row
	// lastPages divides the rows of the last step, of which unsentRows is a suffix.
	lastPages []scannedPage
	// longestPageRows is the most rows in a recent page. It halves with each step.
	longestPageRows int
}

// WatchOrders starts OrderService.WatchOrders.
func (f *Feed) WatchOrders(request *jorvikv1.WatchOrdersRequest) (*OrderWatch, error) {
	hashes, err := query.GetPartitionHashes(request)
	if err != nil {
		return nil, err
	}
	start := schema.TableOrder.Range().Start
	w := &OrderWatch{
		feed: f, partition: keyspace.Range{Start: start + hashes.Start, End: start + hashes.End},
		resolvedTS: keyspace.Timestamp(request.AfterTs),
	}
	if request.ResumeToken != "" {
		err = w.resumePass(request.ResumeToken)
	}
	return w, err
}

// HasUnsentRows reports whether the watch keeps pages of a scan for its next responses.
func (w *OrderWatch) HasUnsentRows() bool { return len(w.unsentRows) > 0 }

// LowerCursor makes the next pass and its resume tokens start from cursor, if the caller has reported that instead
// of a response's higher resolved_ts. Only the response that ends a pass may be lowered.
func (w *OrderWatch) LowerCursor(cursor uint64) {
	w.resolvedTS = min(w.resolvedTS, keyspace.Timestamp(cursor))
}

// GetDelay returns how long the caller should wait before ReadNext.
func (w *OrderWatch) GetDelay() time.Duration {
	if len(w.unsentRows) > 0 {
		return 0
	}
	return max(w.readyAt-w.feed.Runtime.Now(), 0)
}

// ReadNext returns the stream's next response, which may have no order. Calls must not
// overlap, and an error ends the stream.
func (w *OrderWatch) ReadNext(done func(*jorvikv1.WatchOrdersResponse, error)) {
	respond := func(err error) {
		if errors.Is(err, txn.ErrOverloaded) {
			// Ending the stream would restart the pass, and add to the load.
			w.readyAt = w.feed.Runtime.Now() + watchInterval
		} else if err != nil {
			done(nil, apierror.ConvertError(err))
			return
		}
		w.buildResponse(done)
	}
	switch {
	case len(w.unsentRows) > 0:
		respond(nil)
	case w.snapshotTS != 0:
		w.scanRanges(respond)
	default:
		w.feed.Reader.ReadCursorSnapshot(func(fresh txn.ReadResult) {
			switch {
			case fresh.Err != nil:
				respond(fresh.Err)
			case fresh.SnapshotTS < w.resolvedTS:
				done(nil, query.NewFutureCursorError("after_ts", w.resolvedTS, fresh.SnapshotTS))
			case fresh.SnapshotTS < w.passTS:
				done(nil, query.NewFutureCursorError("the snapshot of resume_token", w.passTS, fresh.SnapshotTS))
			default:
				if w.snapshotTS = fresh.SnapshotTS; w.passTS == 0 {
					w.passTS, w.passStartedAt, w.scans = fresh.SnapshotTS, w.feed.Runtime.Now(), w.planScans()
				}
				w.scanRanges(respond)
			}
		})
	}
}

// planScans divides the partition where the directory has shards. That only decides what
// runs in parallel: each scan continues from the key that its shard's reply names.
func (w *OrderWatch) planScans() []txn.ScanRequest {
	scan := txn.ScanRequest{Start: w.partition.Start.Key(), End: w.partition.End.Key()}
	scans := []txn.ScanRequest{scan}
	routes, _ := w.feed.Metadata.GetRoutes()
	for _, route := range routes {
		if last := &scans[len(scans)-1]; w.partition.Contains(route.Range.Start) && route.Range.Start > keyspace.GetPosition(last.Start) {
			scan.Start = route.Range.Start.Key()
			last.End = scan.Start
			scans = append(scans, scan)
		}
	}
	return scans
}

// scanRanges reads one page of each of the first scans.
func (w *OrderWatch) scanRanges(done func(error)) {
	started := w.scans[:min(len(w.scans), maxWatchScanCount)]
	var mutex sync.Mutex
	results, remainingCount := make([]txn.ReadResult, len(started)), len(started)
	scan := txn.ScanRequest{
		SnapshotTS: w.snapshotTS, Limit: flow.MaxScanRows, IsUrgent: w.passTS.Time().Sub(w.resolvedTS.Time()) <= maxLiveSpan,
		Filter: kv.ScanFilter{ChangedAfter: w.resolvedTS, MaxBytes: kv.MaxPageBytes / len(started)},
	}
	if scan.IsUrgent {
		scan.Limit = min(max(4*w.longestPageRows, minLiveScanRows), maxLiveScanRows)
	}
	scan.Limit = min(scan.Limit, cmp.Or(w.feed.MaxScanRows, scan.Limit))
	for index, keys := range started {
		scan.Start, scan.End = keys.Start, keys.End
		w.feed.Coordinator.Scan(scan, func(result txn.ReadResult) {
			mutex.Lock()
			results[index], remainingCount = result, remainingCount-1
			isLast := remainingCount == 0
			mutex.Unlock()
			if isLast {
				done(w.consumePages(results))
			}
		})
	}
}

func (w *OrderWatch) consumePages(results []txn.ReadResult) (err error) {
	remaining := w.scans[len(results):]
	w.longestPageRows, w.lastPages = w.longestPageRows/2, nil
	for index, result := range results {
		scan := w.scans[index]
		switch {
		case errors.Is(result.Err, txn.ErrSnapshotOutOfRange):
			// The consumer was slower than garbage collection. A later snapshot has every change up to passTS too.
			pathWatchSnapshotRenewed.Record()
			w.snapshotTS = 0
		case result.Err != nil:
			err = cmp.Or(err, result.Err)
		default:
			w.unsentRows, w.lastPages = append(w.unsentRows, result.Rows...), append(w.lastPages, scannedPage{len(result.Rows), scan.End})
			scan.Start, w.longestPageRows = bytes.Clone(result.Resume), max(w.longestPageRows, len(result.Rows))
		}
		if scan.Start != nil {
			remaining = append(remaining, scan)
		}
	}
	w.scans = remaining
	return err
}

func (w *OrderWatch) buildResponse(done func(*jorvikv1.WatchOrdersResponse, error)) {
	rowCount := 0
	for byteCount := 0; rowCount < len(w.unsentRows) && byteCount < MaxWatchResponseBytes; rowCount++ {
		byteCount += query.EstimateResponseSize(w.unsentRows[rowCount])
	}
	rows := w.unsentRows[:rowCount]
	if w.unsentRows = w.unsentRows[rowCount:]; len(w.unsentRows) == 0 {
		w.unsentRows = nil // An empty slice would keep the pages.
	}
	if w.passTS != 0 && len(w.scans) == 0 && w.unsentRows == nil {
		w.resolvedTS, w.passTS, w.snapshotTS, w.readyAt = w.passTS, 0, 0, w.passStartedAt+watchInterval
	}
	response := &jorvikv1.WatchOrdersResponse{ResolvedTs: uint64(w.resolvedTS), ResumeToken: w.encodeResumeToken()}
	var err error
	w.feed.Reader.RunDecoder(
		rowCount,
		func() { response.Orders, err = schema.DecodeValues(rows, schema.DecodeOrderRow) },
		func() { done(response, err) },
	)
}
