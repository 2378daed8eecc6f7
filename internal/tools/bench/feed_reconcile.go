package bench

import (
	"context"
	"fmt"
	"time"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/tools/gatewaypool"
)

const (
	// feedTimeout is how long the feed or the expiry of holds may be incomplete and make no progress.
	feedTimeout = 30 * time.Second
	// feedQuietTime without a change lets a shared stream assume that the other workers have finished.
	feedQuietTime        = 2 * time.Second
	catchUpConsumerCount = 16
	expiryPollInterval   = 200 * time.Millisecond
)

// FeedReport has what is needed to compare the feed with the answers over all workers.
type FeedReport struct {
	Expected feedCounts `json:"expected"` // Of the workers' own orders.
	Actual   feedCounts `json:"actual"`   // Of their streams, which have the orders of any worker.
	// LastCommitTS is the highest acknowledged commit_ts. ResolvedTS is the lowest at which a stream was closed.
	LastCommitTS uint64 `json:"last_commit_ts"`
	ResolvedTS   uint64 `json:"resolved_ts"`
}

func (f *FeedReport) merge(other *FeedReport) {
	f.Expected.add(other.Expected)
	f.Actual.add(other.Actual)
	f.LastCommitTS, f.ResolvedTS = max(f.LastCommitTS, other.LastCommitTS), min(f.ResolvedTS, other.ResolvedTS)
}

// reconcileFeed needs the reports of all workers.
func (r *Report) reconcileFeed() {
	if r.Feed == nil {
		return
	}
	// A stream that one worker closed before another's last commit may lack changes.
	actual, expected := r.Feed.Actual, r.Feed.Expected
	isClosedEarly := r.Run.WorkerCount > 1 && r.Feed.ResolvedTS < r.Feed.LastCommitTS
	if actual.exceeds(expected) || expected.exceeds(actual) && !isClosedEarly {
		r.addViolation("the feed has %d placements, %d ended holds and %d expiries, expected %d, %d and %d",
			actual.Placed, actual.Ended, actual.Expired, expected.Placed, expected.Ended, expected.Expired)
	}
}

// finishFeed marks the orders that expire as cancelled, and waits until this worker's streams have shown every change.
func (r *run) finishFeed(ctx context.Context) (*FeedReport, error) {
	awaitsExpiry := r.Spec.awaitsExpiry()
	if r.feed == nil && !awaitsExpiry {
		return nil, nil
	}
	report := &FeedReport{LastCommitTS: r.ledger.acknowledgedTS.Load()}
	for index := range r.orderCount {
		if status := r.getFinalStatus(index); status.getResult() == statusCommitted {
			if report.Expected.Placed++; awaitsExpiry && *status&(flagCaptured|flagCancelled) == 0 {
				*status |= flagCancelled
				report.Expected.Expired++
			}
			if *status&(flagCaptured|flagCancelled) != 0 {
				report.Expected.Ended++
			}
		}
	}
	if awaitsExpiry {
		end := max(r.schedule.duration, r.recorder.lastAnswer)
		delay := end + time.Duration(r.Spec.getHoldTimeoutMs(r.schedule.duration))*time.Millisecond - r.getElapsed()
		r.Logf("waiting for %d expiries, the last of which is due in %v", report.Expected.Expired, max(delay, 0).Round(time.Second))
		gatewaypool.Sleep(ctx, delay)
	}
	if r.feed == nil {
		r.feed = r.startFeed(ctx, catchUpConsumerCount, false)
	}
	var err error
	if r.WorkerCount == 1 {
		r.feed.waitUntil(ctx, func(progress feedProgress, _ time.Duration) bool {
			return !report.Expected.exceeds(progress.counts) || progress.counts.exceeds(report.Expected)
		})
	} else {
		err = r.feed.waitForAllWorkers(ctx)
	}
	r.feed.close()
	progress := r.feed.getProgress()
	report.Actual, report.ResolvedTS = progress.counts, progress.resolvedTS
	return report, err
}

func (f *feed) hasStreams() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return len(f.resolvedTS) > 0
}

// waitForAllWorkers waits for changes whose number it does not know: until the streams have caught up, are quiet,
// and have shown the end of every hold that must end.
func (f *feed) waitForAllWorkers(ctx context.Context) error {
	if !f.hasStreams() {
		return nil
	}
	response, err := f.gateways.ReadSnapshot(ctx, &jorvikv1.ReadSnapshotRequest{})
	if err != nil {
		return err
	}
	awaitsExpiry := f.Spec.awaitsExpiry()
	if !f.waitUntil(ctx, func(progress feedProgress, quietTime time.Duration) bool {
		return progress.resolvedTS >= response.SnapshotTs && quietTime >= feedQuietTime && (!awaitsExpiry || progress.counts.Ended >= progress.counts.Placed)
	}) {
		progress := f.getProgress()
		f.violations.add("the feed has stopped at resolved_ts %d, with %d placements of which %d have ended", progress.resolvedTS, progress.counts.Placed, progress.counts.Ended)
	}
	return nil
}

// waitUntil returns false once no new change has arrived for feedTimeout. One pass of a late stream can take longer.
func (f *feed) waitUntil(ctx context.Context, isDone func(progress feedProgress, quietTime time.Duration) bool) bool {
	var previous feedProgress
	for changedAt := time.Now(); time.Since(changedAt) < feedTimeout; {
		progress := f.getProgress()
		if progress.counts != previous.counts || progress.unresolvedCount != previous.unresolvedCount {
			previous, changedAt = progress, time.Now()
		}
		if isDone(progress, time.Since(changedAt)) {
			return true
		}
		if !gatewaypool.Sleep(ctx, retryInterval) {
			break
		}
	}
	return false
}

// checkAfterExpiries records the mismatches that findMismatches returns. One of several workers does not see
// its expiries in the feed, so it repeats the call while late ones keep reducing the mismatches.
func (r *run) checkAfterExpiries(ctx context.Context, findMismatches func(found *violations) error) error {
	mayBeLate := r.WorkerCount > 1 && r.Spec.awaitsExpiry()
	for previousCount, changedAt := int64(0), time.Now(); ; {
		var found violations
		if err := findMismatches(&found); err != nil {
			return err
		}
		if found.count != previousCount {
			previousCount, changedAt = found.count, time.Now()
		}
		if found.count == 0 || !mayBeLate || time.Since(changedAt) > feedTimeout {
			r.violations.merge(&found)
			return nil
		}
		if !gatewaypool.Sleep(ctx, expiryPollInterval) {
			return fmt.Errorf("waiting for expiries: %w", ctx.Err())
		}
	}
}
