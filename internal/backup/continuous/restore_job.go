package continuous

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/timestamppb"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/backup/archive"
	"github.com/jorvik-market/jorvik/internal/backup/objectstore"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/orders/restore"
)

const (
	// restoreIdleTimeout ends a restore whose caller has gone, and with it the copies of its identity.
	restoreIdleTimeout = 15 * time.Second
	// maxStepFailureCount is the number of retries of one step, or one range, before the restore fails.
	maxStepFailureCount = 12
)

type restoreProgress = jorvikv1.RestoreContinuousBackupResponse

// restoreJob is one restore. Its only durable state is in the cluster's markers, from which another job resumes.
type restoreJob struct {
	scope
	longPoll[restoreProgress]
	coordinator *coordinator
	service     *Service
	// request is that of the last poll.
	request  *jorvikv1.RestoreContinuousBackupRequest
	polledAt time.Duration

	// The following are set once the cluster is claimed.
	template task
	// skippedUntilTS is that of the plan.
	skippedUntilTS keyspace.Timestamp
	// fallbacks lead to the template's snapshot from earlier bases.
	fallbacks     []archive.Path
	rangeCount    int
	receipts      []restore.RangeReceipt
	pendingRanges []pendingRange
	// missingCount counts the ranges without a receipt, and runningCounts the tasks on each server.
	missingCount  int
	runningCounts map[keyspace.Address]int

	isOpening, isFinished bool
	err                   error
}

type pendingRange struct {
	keys         keyspace.Range
	failureCount int
	// failedAddress is the server of the last attempt.
	failedAddress keyspace.Address
}

func (c *coordinator) pollRestore(request *jorvikv1.RestoreContinuousBackupRequest, respond func(*restoreProgress, error)) {
	job, now := c.restoreJob, c.service.Runtime.Now()
	if job == nil || job.request.RequestId != request.RequestId {
		// The caller of a replaced job gets a new one with its next poll, so two callers would never finish.
		if job != nil && job.err == nil && !job.isFinished && now-job.polledAt < pollTimeout {
			respond(nil, status.Error(codes.ResourceExhausted, "another restore is running"))
			return
		}
		if job != nil {
			job.stop()
		}
		job = &restoreJob{scope: c.derive(), coordinator: c, service: c.service, request: request, runningCounts: map[keyspace.Address]int{}}
		c.restoreJob = job
		job.start()
	}
	job.request, job.polledAt = request, now
	job.restartIdleTimer(c.scope, restoreIdleTimeout, func() {
		job.stop()
		c.restoreJob = nil
	})
	if job.hold(c.scope, respond, job.reportProgress); job.isFinished || job.err != nil {
		job.reportProgress()
	}
	job.openIfComplete()
}

func (j *restoreJob) stop() {
	j.cancel()
	j.idleTimer.Stop()
}

func (j *restoreJob) reportProgress() {
	if j.err != nil {
		j.answer(nil, j.err)
		return
	}
	snapshotTS := cmp.Or(j.template.Window.UntilTS, keyspace.Timestamp(j.request.SnapshotTs))
	progress := &restoreProgress{
		SnapshotTs: uint64(snapshotTS), IsFinished: j.isFinished,
		RangeCount: int32(j.rangeCount), RestoredRangeCount: int32(j.rangeCount - j.missingCount),
	}
	if snapshotTS != 0 {
		progress.SnapshotTime = timestamppb.New(snapshotTS.Time())
	}
	if j.skippedUntilTS != 0 {
		progress.SkippedUntil = timestamppb.New(j.skippedUntilTS.Time())
	}
	for _, receipt := range j.receipts {
		progress.RowCount += receipt.RowCount
		progress.SuspendedHoldCount += receipt.SuspendedHoldCount
	}
	j.answer(progress, nil)
}

// handleFailure calls retry later, or fails the restore.
func (j *restoreJob) handleFailure(err error, failureCount int, retry func()) {
	code := getErrorCode(err)
	isTransient := code == codes.Unavailable || code == codes.ResourceExhausted
	if isTransient && failureCount < maxStepFailureCount {
		j.retry(failureCount, retry)
		return
	}
	if j.err = err; isTransient { // A caller would repeat the call for such a code, without end.
		j.err = status.Errorf(codes.Aborted, "%s; repeat the restore to resume it", getErrorMessage(err))
	}
	j.cancel()
	j.reportProgress()
}

// runStep calls next once step has succeeded. step may call its callback on any loop.
func (j *restoreJob) runStep(step func(done func(error)), next func()) { j.retryStep(step, 0, next) }

func (j *restoreJob) retryStep(step func(done func(error)), failureCount int, next func()) {
	step(j.bindError(func(err error) {
		if err != nil {
			j.handleFailure(err, failureCount, func() { j.retryStep(step, failureCount+1, next) })
			return
		}
		next()
	}))
}

// start claims the cluster only after the backup's manifests, objects and identity have been checked.
func (j *restoreJob) start() {
	restorer := j.service.restorer
	var claim restore.Claim
	var plan *archive.Plan
	var ranges []keyspace.Range
	steps := []func(done func(error)){
		func(done func(error)) {
			restorer.GetClaim(func(stored restore.Claim, err error) { claim = stored; done(err) })
		},
		func(done func(error)) {
			if j.request.SnapshotTs != 0 { // The last coordinator may have opened the cluster for this caller.
				done(nil)
				return
			}
			restorer.CheckRestoring(done)
		},
		func(done func(error)) {
			request, targetBytes := j.request, int64(objectsPerRange*j.service.ObjectBytes)
			j.service.useStore(j.scope, request.Url, func(ctx context.Context, store objectstore.Store) (err error) {
				if plan, err = planRestore(ctx, store, request, claim); err == nil {
					ranges = plan.Partition(listTables(), targetBytes)
				}
				return err
			}, done)
		},
		func(done func(error)) {
			isLatest := j.request.Until == nil && j.request.SnapshotTs == 0
			restorer.ClaimCluster(restore.Claim{SnapshotTS: plan.SnapshotTS, ArchiveID: string(plan.ID), History: plan.History, IsLatest: isLatest}, done)
		},
		func(done func(error)) {
			restorer.ReadRangeReceipts(bindResult(j.scope, func(receipts []restore.RangeReceipt, err error) { j.receipts = receipts; done(err) }))
		},
	}
	j.runSteps(steps, func() { j.queueRanges(plan, ranges) })
}

func (j *restoreJob) runSteps(steps []func(done func(error)), next func()) {
	if len(steps) == 0 {
		next()
		return
	}
	j.runStep(steps[0], func() { j.runSteps(steps[1:], next) })
}

func planRestore(
	ctx context.Context, store objectstore.Store, request *jorvikv1.RestoreContinuousBackupRequest, claim restore.Claim,
) (plan *archive.Plan, err error) {
	var until time.Time
	if request.Until != nil {
		until = request.Until.AsTime().Truncate(time.Millisecond)
	}
	header, err := archive.ReadHeader(ctx, store)
	if err != nil {
		return nil, fmt.Errorf("no backup can be read there: %w", err)
	}
	snapshotTS, err := claim.SelectSnapshot(string(header.ID), until, keyspace.Timestamp(request.SnapshotTs))
	if err != nil {
		return nil, err
	}
	return archive.VerifySnapshot(ctx, store, until, snapshotTS, request.Identity)
}

func (j *restoreJob) queueRanges(plan *archive.Plan, ranges []keyspace.Range) {
	j.template = task{
		Destination: destination{URL: j.request.Url, BackupID: plan.ID}, Window: archive.Window{UntilTS: plan.SnapshotTS},
		Path: new(plan.Path), IsRestore: true, Identity: j.request.Identity,
	}
	j.fallbacks = plan.Fallbacks
	j.skippedUntilTS = plan.SkippedUntilTS
	for _, keys := range ranges {
		// An earlier job may have had other ranges, and overlapping receipts would count their rows twice.
		for _, missing := range restore.ListMissingRanges(keys, j.receipts) {
			j.pendingRanges = append(j.pendingRanges, pendingRange{keys: missing})
		}
	}
	// Adjacent ranges would all load one shard.
	rand.New(j.service.Runtime).Shuffle(len(j.pendingRanges), func(a, b int) {
		j.pendingRanges[a], j.pendingRanges[b] = j.pendingRanges[b], j.pendingRanges[a]
	})
	j.rangeCount, j.missingCount = len(j.receipts)+len(j.pendingRanges), len(j.pendingRanges)
	j.service.Logger.Info("restoring a continuous backup", "url", j.request.Url, "time", archive.FormatTime(plan.SnapshotTS),
		"range_count", j.rangeCount, "missing_range_count", j.missingCount)
	j.reportProgress()
	j.dispatchRanges()
}

// dispatchRanges gives the pending ranges to the live servers with the fewest tasks.
func (j *restoreJob) dispatchRanges() {
	j.coordinator.getLayout(j.scope, func(layout *meta.Status) {
		nodes := slices.DeleteFunc(slices.Clone(layout.Nodes), func(node meta.NodeStatus) bool { return !node.IsLive })
		if len(nodes) == 0 {
			j.retry(0, j.dispatchRanges)
		}
		for len(nodes) > 0 && len(j.pendingRanges) > 0 {
			next := j.pendingRanges[0]
			getRank := func(node meta.NodeStatus) int {
				if count := j.runningCounts[node.Address]; node.Address != next.failedAddress {
					return count
				}
				return max(maxRunningCounts[kindRestore], j.runningCounts[node.Address])
			}
			address := slices.MinFunc(nodes, func(a, b meta.NodeStatus) int { return cmp.Compare(getRank(a), getRank(b)) }).Address
			if j.runningCounts[address] >= maxRunningCounts[kindRestore] {
				return
			}
			j.pendingRanges = j.pendingRanges[1:]
			j.restoreRange(next, address)
		}
	})
}

func (j *restoreJob) restoreRange(pending pendingRange, address keyspace.Address) {
	sent := j.template
	sent.Keys = pending.keys
	j.runningCounts[address]++
	j.service.runTask(j.scope, address, sent, func(result *taskResult, err error) {
		if j.runningCounts[address]--; err != nil && j.avoidDamagedBase(*sent.Path, err) {
			j.pendingRanges = append(j.pendingRanges, pending)
			j.dispatchRanges()
			return
		} else if err != nil {
			j.handleFailure(err, pending.failureCount, func() {
				j.pendingRanges = append(j.pendingRanges, pendingRange{pending.keys, pending.failureCount + 1, address})
				j.dispatchRanges()
			})
			return
		}
		j.dispatchRanges()
		j.runStep(func(done func(error)) { j.service.restorer.WriteRangeReceipt(result.RangeReceipt, done) }, func() {
			j.receipts, j.missingCount = append(j.receipts, result.RangeReceipt), j.missingCount-1
			j.openIfComplete()
		})
	})
}

// avoidDamagedBase reports whether err is damage in the base of failed, which later tasks replace with an earlier one.
// Both give the same rows, so the finished ranges stay valid.
func (j *restoreJob) avoidDamagedBase(failed archive.Path, err error) bool {
	if getErrorCode(err) != codes.DataLoss || !failed.IsBaseNamedIn(getErrorMessage(err)) {
		return false
	}
	if *j.template.Path == failed && len(j.fallbacks) > 0 {
		j.template.Path, j.fallbacks = &j.fallbacks[0], j.fallbacks[1:]
		j.service.Logger.Warn("the restore continues from an earlier base", "base_time", archive.FormatTime(j.template.Path.BaseTS), "error", getErrorMessage(err))
	}
	return *j.template.Path != failed
}

// openIfComplete waits until the caller knows the snapshot. Its retry could otherwise take its own restore for an earlier one.
func (j *restoreJob) openIfComplete() {
	snapshotTS := j.template.Window.UntilTS
	if snapshotTS == 0 || j.request.SnapshotTs != uint64(snapshotTS) || j.missingCount > 0 || j.isOpening {
		return
	}
	j.isOpening = true
	j.runStep(func(done func(error)) { j.service.restorer.FinishRanges(snapshotTS, done) }, func() {
		j.isFinished = true
		j.reportProgress()
	})
}
