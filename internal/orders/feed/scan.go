package feed

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/coverage"
	"github.com/jorvik-market/jorvik/internal/base/flow"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
)

// A pass is entitled to read the changes of MaxLiveSpan at once, and those of catchUpSpeed seconds in each further
// second. Only beyond that do its scans yield to orders, so a consumer catches up under any load, at a bounded cost.
const (
	MaxLiveSpan  = 10 * time.Second
	catchUpSpeed = 4
)

var (
	pathWatchSnapshotRenewed = coverage.NewPath("watch_snapshot_renewed")
	pathWatchPassPrefetched  = coverage.NewPath("watch_pass_prefetched")
)

// startScans starts the queued scans that fit into the window, oldest pass first.
// The later passes together get at most half of it, so the first one can always proceed.
func (w *OrderWatch) startScans(now time.Duration) {
	if w.needsSnapshot() {
		return
	}
	firstBytes, laterBytes := w.countBytes()
	defer func() { w.window.recordUse(firstBytes + laterBytes) }()
	for index, p := range w.passes {
		for len(p.queuedRanges) > 0 {
			request := w.buildScan(now, p, p.queuedRanges[0])
			size := request.Filter.MaxBytes
			if firstBytes+laterBytes+size > w.window.size || index > 0 && laterBytes+size > w.window.size/2 {
				// A larger window helps only a consumer that waits for the shards, and only if the scan need not yield.
				w.window.isTooSmall = w.window.isTooSmall || w.pendingRead != nil && len(w.passes[0].pages) == 0 && request.IsUrgent
				return
			}
			if index == 0 {
				firstBytes += size
			} else {
				laterBytes += size
			}
			w.startScan(p, request)
		}
	}
}

// countBytes returns the memory of the scans and pages of the first pass, and of the later ones.
func (w *OrderWatch) countBytes() (firstBytes, laterBytes int) {
	for index, p := range w.passes {
		if index == 0 {
			firstBytes = p.runningBytes + p.bufferedBytes
		} else {
			laterBytes += p.runningBytes + p.bufferedBytes
		}
	}
	return firstBytes, laterBytes
}

func (w *OrderWatch) buildScan(now time.Duration, p *pass, source *scanRange) txn.ScanRequest {
	scannedSpan := p.getSpan().Seconds() * float64(p.scannedWidth) / float64(w.partition.End-w.partition.Start)
	request := txn.ScanRequest{
		SnapshotTS: p.snapshotTS, Start: source.nextKey, End: source.unsent.End.Key(),
		IsUrgent: scannedSpan <= (MaxLiveSpan + catchUpSpeed*(now-p.startedAt)).Seconds(),
		Filter:   kv.ScanFilter{ChangedAfter: p.afterTS},
	}
	request.Limit, request.Filter.MaxBytes = w.sizer.getLimits(p, source, w.window.size)
	if !request.IsUrgent {
		request.Limit = flow.MaxScanRows // A limit below flow.MinBulkScanRows would not yield.
		request.Filter.MaxBytes = w.sizer.getByteLimit(request.Limit, w.window.size)
	}
	request.Limit = min(request.Limit, cmp.Or(w.feed.MaxScanRows, request.Limit))
	return request
}

// startScan sends request for the first queued range of p.
func (w *OrderWatch) startScan(p *pass, request txn.ScanRequest) {
	source := p.queuedRanges[0]
	p.queuedRanges = p.queuedRanges[1:]
	p.runningBytes += request.Filter.MaxBytes
	w.deferCall(func() {
		w.feed.Coordinator.Scan(request, func(result txn.ReadResult) {
			w.runTask(func(now time.Duration) { w.handleScanResult(now, p, source, request, result) })
		})
	})
}

func (w *OrderWatch) handleScanResult(now time.Duration, p *pass, source *scanRange, request txn.ScanRequest, result txn.ReadResult) {
	index := slices.Index(w.passes, p)
	if index < 0 {
		return
	}
	p.runningBytes -= request.Filter.MaxBytes
	if result.Err == nil {
		if index > 0 {
			pathWatchPassPrefetched.Record()
		}
		source.lastRowLimit = request.Limit
		w.sizer.recordPage(len(result.Rows), p.addPage(source, result.Rows, result.Resume))
		return
	}
	p.queuedRanges = append(p.queuedRanges, source)
	switch {
	case index > 0 && !errors.Is(result.Err, txn.ErrOverloaded):
		w.dropPasses(index)
	case !errors.Is(result.Err, txn.ErrSnapshotOutOfRange):
		w.handleError(now, result.Err, true)
	case request.SnapshotTS == p.snapshotTS:
		// The consumer was slower than garbage collection. A later snapshot has every change up to endTS too.
		// It is above the snapshots of the other passes, whose rows could then be older than those already sent.
		pathWatchSnapshotRenewed.Record()
		p.snapshotTS = 0
		w.dropPasses(1)
	}
}
