package continuous

import (
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
)

const (
	// The status says what a round waits for once it is maxRoundDelay late, and a base after maxBaseDelay without progress.
	maxRoundDelay = 5 * time.Second
	maxBaseDelay  = 30 * time.Second
	// After maxHeaderFailureCount failures, every metadata voter has been asked for the header.
	maxHeaderFailureCount = 5
)

// savedProgress is what the next leadership knows of the unfinished round, or of the pending base.
type savedProgress struct {
	// Serials name the objects of archive.WriteProgress.
	Serials []uint64 `json:",omitzero"`
	// Stall is for how long leaderships have tried to add to it. So a cluster that was stopped has no stall.
	Stall time.Duration `json:",omitzero"`
}

// jobHealth describes the unfinished round, or the pending base.
type jobHealth struct {
	// saved is part of the record, and savedAt is when it last advanced.
	saved   *savedProgress
	savedAt time.Duration
	// progressAt also counts the work that the end of this leadership would lose.
	progressAt time.Duration
	// lastError is empty unless a step has failed.
	lastError string
	// headerFailureCount counts the last failures, without progress in between, that found no header or a foreign one.
	headerFailureCount int
	// describeWait names what the job is waiting for.
	describeWait func() string
}

func newJobHealth(saved *savedProgress, now time.Duration) jobHealth {
	health := jobHealth{saved: saved, savedAt: now - saved.Stall, progressAt: now - saved.Stall}
	health.setWait("the destination")
	return health
}

func (h *jobHealth) setWait(description string) {
	h.describeWait = func() string { return description }
}

func (h *jobHealth) recordProgress(now time.Duration) { h.progressAt, h.headerFailureCount = now, 0 }

// recordSavedProgress replaces the serials. Without any, the job has finished, or starts from the beginning.
func (h *jobHealth) recordSavedProgress(serials []uint64, now time.Duration) {
	*h.saved, h.savedAt = savedProgress{Serials: serials}, now
	h.recordProgress(now)
}

// recordFailure logs only the first failure of a round or a base.
func (r *rounds) recordFailure(health *jobHealth, err error) {
	failureCount.Inc()
	if health.lastError == "" {
		r.service.Logger.Warn("a step of the continuous backup failed, and is retried", "error", getErrorMessage(err))
	}
	if health.lastError = getErrorMessage(err); getErrorCode(err) == codes.DataLoss {
		health.headerFailureCount++
	}
}

// getError says why the recoverable times, or the pending base, do not advance.
func (r *rounds) getError() string {
	now := r.service.Runtime.Now()
	switch {
	case r.isHalted():
		return fmt.Sprintf("the backup has halted: %s. If this cluster is the one to keep, run `jorvik backup start` again. "+
			"On a test copy, run `jorvik backup stop`", r.record.Lineage.HaltCause)
	case r.round.lastError != "":
		return r.round.lastError
	case r.base.lastError != "":
		return r.base.lastError
	case now-r.extendedAt > r.service.RoundInterval+maxRoundDelay:
		return fmt.Sprintf("no changes have become recoverable for %v; waiting for %s", (now - r.extendedAt).Round(time.Second), r.round.describeWait())
	case r.record.Chain.PendingBaseTS != 0 && now-r.base.progressAt > maxBaseDelay:
		return fmt.Sprintf("no part of the base has been completed for %v; waiting for %s", (now - r.base.progressAt).Round(time.Second), r.base.describeWait())
	}
	return ""
}
