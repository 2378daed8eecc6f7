package continuous

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/jorvik-market/jorvik/internal/backup/archive"
	"github.com/jorvik-market/jorvik/internal/backup/objectstore"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

const (
	// A job that lasts longer saves its captures every progressInterval. The interval grows with their number, which bounds the record.
	progressInterval   = 3 * time.Second
	serialsPerInterval = 64
	// A base starts from the beginning after maxLoadFailureCount more failures to read its progress, and other windows after the first.
	maxLoadFailureCount = 8
)

// loadProgress adds the ranges that earlier leaderships have not captured.
func (j *windowJob) loadProgress(failureCount int) {
	serials, url := j.health.saved.Serials, j.rounds.record.URL
	if len(serials) == 0 {
		j.resume(nil)
		return
	}
	var captures []archive.Capture
	j.rounds.service.useStore(j.scope, url, func(ctx context.Context, store objectstore.Store) (err error) {
		captures, err = archive.ReadProgress(ctx, store, j.manifest.Window, serials)
		return err
	}, func(err error) {
		switch {
		case err == nil:
			j.resume(captures)
		case j.manifest.IsBase() && failureCount < maxLoadFailureCount:
			j.rounds.recordFailure(j.health, err)
			j.retry(failureCount, func() { j.loadProgress(failureCount + 1) })
		default:
			j.health.saved.Serials = nil
			j.resume(nil)
		}
	})
}

func (j *windowJob) resume(captures []archive.Capture) {
	slices.SortFunc(captures, func(a, b archive.Capture) int { return cmp.Compare(a.Keys.Start, b.Keys.Start) })
	var ranges []keyspace.Range
	for _, saved := range captures {
		j.captures, ranges = append(j.captures, capture{Capture: saved}), append(ranges, saved.Keys)
	}
	j.restartSaving(len(captures))
	for _, table := range listTables() {
		for _, keys := range table.ListGaps(ranges) {
			j.addRange(keys)
		}
	}
	if j.openRangeCount == 0 {
		j.writeManifest(0)
	}
}

// restartSaving saves the captures after the first savedCount, which the record's serials have.
func (j *windowJob) restartSaving(savedCount int) {
	if j.saving.cancel != nil {
		j.saving.cancel()
	}
	j.saving = j.derive()
	j.scheduleSave(savedCount)
}

func (j *windowJob) scheduleSave(savedCount int) {
	j.saving.after(progressInterval*time.Duration(1+len(j.health.saved.Serials)/serialsPerInterval), func() {
		var captures []archive.Capture
		for _, finished := range j.captures[savedCount:] {
			captures = append(captures, finished.Capture)
		}
		if len(captures) == 0 {
			j.scheduleSave(savedCount)
			return
		}
		j.saveCaptures(captures, savedCount, j.rounds.service.Runtime.Uint64(), 0)
	})
}

// saveCaptures reports no failure, because the job can finish without it.
func (j *windowJob) saveCaptures(captures []archive.Capture, savedCount int, serial uint64, failureCount int) {
	r, target := j.rounds, j.rounds.record.destination
	r.service.useStore(j.saving, target.URL, func(ctx context.Context, store objectstore.Store) error {
		if err := archive.CheckID(ctx, store, target.BackupID); err != nil {
			return err
		}
		return archive.WriteProgress(ctx, store, j.manifest.Window, serial, captures)
	}, func(err error) {
		if err != nil {
			j.saving.retry(failureCount, func() { j.saveCaptures(captures, savedCount, serial, failureCount+1) })
			return
		}
		j.health.recordSavedProgress(append(j.health.saved.Serials, serial), r.service.Runtime.Now())
		r.coordinator.saveRecord(j.saving, func() { j.scheduleSave(savedCount + len(captures)) })
	})
}
