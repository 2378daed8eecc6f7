package continuous

import (
	"errors"
	"fmt"
	"sync"

	"filippo.io/age"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/jorvik-market/jorvik/internal/backup/archive"
	"github.com/jorvik-market/jorvik/internal/backup/merge"
	"github.com/jorvik-market/jorvik/internal/backup/objectstore"
	"github.com/jorvik-market/jorvik/internal/kv"
)

const (
	// These are multiples of Settings.ObjectBytes.
	objectsPerRun   = 4
	objectsPerRange = 16
	// A task reads up to maxReadCount small objects at once, and has up to maxWriteCount writes of rows open.
	maxReadCount  = 64
	maxWriteCount = 3
	// A write has at most an eighth of an object's bytes, and rows of at least minRowBytes.
	writesPerObject = 8
	minRowBytes     = 64
	// maxWriteFailureCount bounds the retries of one write, each of which has waited for a shard.
	maxWriteFailureCount = 5
)

// sharedPlan spares each task of one restore the reading of all manifests.
type sharedPlan struct {
	destination
	path archive.Path
	read func() (*archive.Plan, error)
}

func (s *Service) getSharedPlan(t *task, store objectstore.Store) *sharedPlan {
	target, path := t.Destination, *t.Path
	if s.sharedPlan == nil || s.sharedPlan.destination != target || s.sharedPlan.path != path {
		s.sharedPlan = &sharedPlan{target, path, sync.OnceValues(func() (*archive.Plan, error) {
			if err := archive.CheckID(s.ctx, store, target.BackupID); err != nil {
				return nil, err
			}
			return archive.ReadPlan(s.ctx, store, target.BackupID, path)
		})}
	}
	return s.sharedPlan
}

func (s *Service) releaseIdlePlan() {
	if s.runningCounts[kindRestore] == 0 {
		s.sharedPlan = nil
	}
}

// restoreTask writes the rows of one range, on whichever servers hold it.
type restoreTask struct {
	pipeline
	service    *Service
	task       *hostedTask
	store      objectstore.Store
	identities []age.Identity
	sharedPlan *sharedPlan

	// plan holds the objects that have yet to be read. The merger replaces it.
	plan       *archive.Plan
	sorter     merge.Sorter
	merger     *merge.Merger
	isFinished bool
	result     taskResult
}

func startRestoreTask(s *Service, t *hostedTask, store objectstore.Store, done func(*taskResult, error)) {
	r := &restoreTask{service: s, task: t, store: store, sharedPlan: s.getSharedPlan(&t.task, store)}
	r.result.Keys = t.Keys
	r.sorter = merge.Sorter{Keys: t.Keys, RunBytes: objectsPerRun * s.ObjectBytes, CreateFile: r.createTemporaryFile}
	r.pipeline = pipeline{ctx: t.lifetime.ctx, produce: r.startStep, maxOpenCount: maxWriteCount}
	r.done = func(err error) {
		if r.sorter.Close(); err != nil {
			s.sharedPlan = nil
		}
		result := r.result // The task's buffers must not outlive it.
		done(&result, err)
	}
	r.identities, r.err = archive.ParseIdentities(t.Identity)
	r.advance()
}

// createTemporaryFile unlinks the file at once, so that a crash leaves no rows behind.
func (r *restoreTask) createTemporaryFile() (vfs.File, error) {
	fileSystem := r.service.FS
	path := fileSystem.PathJoin(r.service.Directory, fmt.Sprintf("restore-%016x.tmp", uint64(r.task.ID)))
	file, err := fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	if err := fileSystem.Remove(path); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func (r *restoreTask) startStep() (isStarted bool) {
	if r.isFinished {
		return false
	}
	var rows []kv.Row
	r.service.runInBackground(func() (err error) {
		if rows, err = r.runStep(); err != nil {
			err = prefixError(r.task.Destination.URL, err)
		}
		return err
	}, func(err error) {
		if len(rows) > 0 {
			r.writeRows(rows, 0, r.addConsumer())
		}
		r.finishStep(err)
	})
	return true
}

// runStep returns rows once all unsorted objects have been read.
func (r *restoreTask) runStep() (rows []kv.Row, err error) {
	switch {
	case r.merger != nil:
		return r.readRows()
	case r.plan == nil:
		plan, err := r.sharedPlan.read()
		if err == nil {
			r.plan = plan.Select(r.task.Keys)
		}
		return nil, err
	case len(r.plan.Unsorted) > 0:
		return nil, r.readUnsortedObjects()
	default:
		r.merger, err = r.sorter.Merge(merge.NewSource(r.plan.Sorted, r.readSortedObject))
		return nil, err
	}
}

func (r *restoreTask) readUnsortedObjects() error {
	objects, count := r.plan.Unsorted, 0
	for size := int64(0); count < min(len(objects), maxReadCount) && size < int64(r.service.ObjectBytes); count++ {
		size += objects[count].RecordBytes
	}
	r.plan.Unsorted = objects[count:]
	contents, err := archive.ReadObjects(r.ctx, r.store, objects[:count], r.identities)
	for index := 0; err == nil && index < count; index++ {
		if err = r.sorter.Add(contents[index], objects[index].Window); err != nil {
			err = fmt.Errorf("%s: %w", objects[index].Name, err)
		}
	}
	return err
}

func (r *restoreTask) readSortedObject(object archive.PlannedObject) ([]byte, error) {
	contents, err := archive.ReadObjects(r.ctx, r.store, []archive.PlannedObject{object}, r.identities)
	if err != nil {
		return nil, err
	}
	return contents[0], nil
}

func (r *restoreTask) readRows() ([]kv.Row, error) {
	maxBytes := r.service.ObjectBytes / writesPerObject
	rows, err := r.merger.ReadRows(maxBytes/minRowBytes+1, maxBytes+1)
	if r.isFinished = len(rows) == 0; err != nil {
		return nil, err
	}
	if rows, err = r.result.PrepareRows(r.task.Window.UntilTS, rows); err != nil {
		return nil, fmt.Errorf("%w: %w", merge.ErrInconsistent, err)
	}
	size := 0
	for index := range rows {
		size += len(rows[index].Key) + len(rows[index].Value)
	}
	restoredBytes.Add(float64(size))
	return rows, nil
}

func (r *restoreTask) writeRows(rows []kv.Row, failureCount int, done func(error)) {
	s := r.service
	s.Coordinator.Restore(rows, r.task.Window.UntilTS, s.bindError(func(err error) {
		if err == nil || failureCount == maxWriteFailureCount || r.ctx.Err() != nil {
			done(err)
			return
		}
		s.retry(failureCount, func() { r.writeRows(rows, failureCount+1, done) })
	}))
}
