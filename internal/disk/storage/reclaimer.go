package storage

import (
	"errors"
	"io/fs"
	"log/slog"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// Space is freed at reclaimRate bytes per second, plus what clears the queue in reclaimHorizon.
	reclaimRate    = 128 << 20
	reclaimHorizon = 10 * time.Second
)

// reclaimer paces the freeing of disk space, because a large deletion stalls the
// disk. A file is unlinked at once but held open, and its blocks are freed when
// the reclaimer closes it. No path is used later, so a directory can be reused
// immediately. A failure only leaves a file that the next Open deletes.
type reclaimer struct {
	fs            vfs.FS
	logger        *slog.Logger
	isSynchronous bool
	worker        sync.WaitGroup

	mutex       sync.Mutex
	queue       []openFile
	queuedBytes int64
	hasWorker   bool
	isDraining  bool
}

type openFile struct {
	file vfs.File
	size int64
}

func (r *reclaimer) logFailure(err error) {
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		r.logger.Warn("deleting an obsolete file failed", "error", err)
	}
}

func (r *reclaimer) removeFile(path string) {
	file, err := r.fs.Open(path)
	if err != nil {
		// An unreadable file is deleted without pacing.
		r.logFailure(r.fs.Remove(path))
		return
	}
	var size int64
	info, err := file.Stat()
	if err == nil {
		size = info.Size()
	}
	r.logFailure(errors.Join(err, r.fs.Remove(path)))
	r.closeFile(file, size)
}

func (r *reclaimer) removeDirectory(directory string) {
	names, err := listDirectory(r.fs, directory)
	for _, name := range names {
		r.removeFile(r.fs.PathJoin(directory, name))
	}
	r.logFailure(errors.Join(err, r.fs.RemoveAll(directory)))
}

// closeFile closes a file of size bytes later, without blocking.
func (r *reclaimer) closeFile(file vfs.File, size int64) {
	if r.isSynchronous {
		r.logFailure(file.Close())
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.queue, r.queuedBytes = append(r.queue, openFile{file, size}), r.queuedBytes+size
	if !r.hasWorker {
		r.hasWorker = true
		r.worker.Go(func() {
			for file, delay := r.popFile(); file != nil; file, delay = r.popFile() {
				r.logFailure(file.Close())
				time.Sleep(delay)
			}
		})
	}
}

// popFile returns the next file and the pause after it. If there is none, the worker must exit.
func (r *reclaimer) popFile() (vfs.File, time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.queue) == 0 {
		r.queue, r.hasWorker = nil, false
		return nil, 0
	}
	next, rate := r.queue[0], reclaimRate+float64(r.queuedBytes)/reclaimHorizon.Seconds()
	r.queue, r.queuedBytes = r.queue[1:], r.queuedBytes-next.size
	if r.isDraining {
		return next.file, 0
	}
	return next.file, time.Duration(float64(next.size) / rate * float64(time.Second))
}

// closeQueuedFiles frees the queue's space at once, and reports whether it held any.
func (r *reclaimer) closeQueuedFiles() bool {
	r.mutex.Lock()
	queue := r.queue
	r.queue, r.queuedBytes = nil, 0
	r.mutex.Unlock()
	for _, next := range queue {
		r.logFailure(next.file.Close())
	}
	return len(queue) > 0
}

// drainQueue stops pacing and waits until every queued file is closed.
func (r *reclaimer) drainQueue() {
	r.mutex.Lock()
	r.isDraining = true
	r.mutex.Unlock()
	r.worker.Wait()
}
