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
	// progressReadTimeout extends a task's timeout for each object of progress.
	progressReadTimeout = 100 * time.Millisecond
	// A base starts from the beginning after maxLoadFailureCount more failures to read its progress, and other windows after the first.
	maxLoadFailureCount = 8
)

// progressRequest writes Captures with WrittenSerial, or else reads those of ReadSerials.
type progressRequest struct {
	ReadSerials   []uint64          `json:",omitzero"`
	WrittenSerial uint64            `json:",omitzero"`
	Captures      []archive.Capture `json:",omitzero"`
}

func startProgressTask(s *Service, t *hostedTask, store objectstore.Store, done func(*taskResult, error)) {
	result := new(taskResult)
	s.runTimedRequest(t, t.Timeout, func(ctx context.Context) (err error) {
		if err := archive.CheckID(ctx, store, t.Destination.BackupID); err != nil {
			return err
		}
		if len(t.Progress.Captures) > 0 {
			return archive.WriteProgress(ctx, store, t.Window, t.Progress.WrittenSerial, t.Progress.Captures)
		}
		result.Captures, err = readProgress(ctx, store, t, result)
		return err
	}, func(err error) { done(result, err) })
}

// readProgress reports damage in result.
func readProgress(ctx context.Context, store objectstore.Store, t *hostedTask, result *taskResult) ([]archive.Capture, error) {
	if t.Progress == nil {
		return nil, nil
	}
	captures, err := archive.ReadProgress(ctx, store, t.Window, t.Progress.ReadSerials)
	if result.IsProgressLost = archive.IsDamage(err); result.IsProgressLost {
		return nil, nil
	}
	return captures, err
}

func listObjects(captures []archive.Capture) (objects []archive.Object) {
	for _, each := range captures {
		objects = append(objects, each.Objects...)
	}
	return objects
}

// listCaptures omits the first skippedCount.
func (j *windowJob) listCaptures(skippedCount int) (captures []archive.Capture) {
	for _, finished := range j.captures[skippedCount:] {
		captures = append(captures, finished.Capture)
	}
	return captures
}

// loadProgress adds the ranges that earlier leaderships have not captured.
func (j *windowJob) loadProgress(failureCount int) {
	serials := j.health.saved.Serials
	if len(serials) == 0 {
		j.resume(nil)
		return
	}
	sent := task{Window: j.manifest.Window, Progress: &progressRequest{ReadSerials: serials}, Timeout: time.Duration(len(serials)) * progressReadTimeout}
	j.rounds.coordinator.runManifestTask(j.scope, sent, func(result *taskResult, err error) {
		switch {
		case err == nil:
			j.resume(result.Captures)
		case j.manifest.IsBase() && failureCount < maxLoadFailureCount:
			j.rounds.recordFailure(j.health, err)
			j.retry(failureCount, func() { j.loadProgress(failureCount + 1) })
		default:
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

// restartSaving saves the captures after the first savedCount. Unless that is 0, the record's serials have those.
func (j *windowJob) restartSaving(savedCount int) {
	if j.saving.cancel != nil {
		j.saving.cancel()
	}
	if j.saving, j.savedCount = j.derive(), savedCount; savedCount == 0 {
		j.health.saved.Serials = nil
	}
	j.scheduleSave()
}

func (j *windowJob) scheduleSave() {
	j.saving.after(progressInterval*time.Duration(1+len(j.health.saved.Serials)/serialsPerInterval), func() {
		captures, count := j.listCaptures(j.savedCount), 0
		for objectCount := 0; count < len(captures) && objectCount < maxSentObjectCount; count++ {
			objectCount += len(captures[count].Objects)
		}
		if count == 0 {
			j.scheduleSave()
			return
		}
		j.saveCaptures(&progressRequest{WrittenSerial: j.rounds.service.Runtime.Uint64(), Captures: captures[:count]}, 0)
	})
}

// saveCaptures reports no failure, because the job can finish without it.
func (j *windowJob) saveCaptures(request *progressRequest, failureCount int) {
	r := j.rounds
	r.coordinator.runManifestTask(j.saving, task{Window: j.manifest.Window, Progress: request}, func(_ *taskResult, err error) {
		if err != nil {
			j.saving.retry(failureCount, func() { j.saveCaptures(request, failureCount+1) })
			return
		}
		j.savedCount += len(request.Captures)
		j.health.recordSavedProgress(append(j.health.saved.Serials, request.WrittenSerial), r.service.Runtime.Now())
		r.coordinator.saveRecord(j.saving, j.scheduleSave)
	})
}
