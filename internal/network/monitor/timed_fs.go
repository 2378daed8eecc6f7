package monitor

import (
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// minReadBytesPerSecond is the throughput that a large read is allowed.
	minReadBytesPerSecond = 20 << 20
	// writeAllowance is long because no order waits for a checkpoint or a merge until the write buffers are full.
	writeAllowance = 5 * time.Second
)

// TimedFS is a file system for the stores that knows how far its operations are overdue.
// The Raft log times its own writes.
type TimedFS struct {
	vfs.FS
	now func() time.Duration
	// deadlines has a non-zero slot for each operation in progress. Any beyond its size are not timed.
	deadlines [64]atomic.Int64
}

// NewTimedFS wraps fileSystem. now must be monotonic and not negative.
func NewTimedFS(fileSystem vfs.FS, now func() time.Duration) *TimedFS {
	return &TimedFS{FS: fileSystem, now: now}
}

// GetDelay returns the longest time by which an operation in progress has exceeded its allowance.
func (t *TimedFS) GetDelay() (delay time.Duration) {
	now := t.now()
	for i := range t.deadlines {
		if deadline := t.deadlines[i].Load(); deadline != 0 {
			delay = max(delay, now-time.Duration(deadline))
		}
	}
	return delay
}

// beginOperation returns the slot to pass to finishOperation.
func (t *TimedFS) beginOperation(allowance time.Duration) *atomic.Int64 {
	deadline := int64(t.now()+allowance) | 1
	for i := range uint64(len(t.deadlines)) {
		// The clock's low bits spread the threads over the slots.
		if slot := &t.deadlines[(uint64(deadline)>>1+i)%uint64(len(t.deadlines))]; slot.CompareAndSwap(0, deadline) {
			return slot
		}
	}
	return nil
}

func finishOperation(slot *atomic.Int64) {
	if slot != nil {
		slot.Store(0)
	}
}

func (t *TimedFS) wrapFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &timedFile{file, t}, nil
}

// Create implements vfs.FS.
func (t *TimedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	defer finishOperation(t.beginOperation(writeAllowance))
	return t.wrapFile(t.FS.Create(name, category))
}

// Open implements vfs.FS.
func (t *TimedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	defer finishOperation(t.beginOperation(writeAllowance))
	return t.wrapFile(t.FS.Open(name, options...))
}

// OpenDir implements vfs.FS.
func (t *TimedFS) OpenDir(name string) (vfs.File, error) {
	defer finishOperation(t.beginOperation(writeAllowance))
	return t.wrapFile(t.FS.OpenDir(name))
}

// Rename implements vfs.FS.
func (t *TimedFS) Rename(oldName, newName string) error {
	defer finishOperation(t.beginOperation(writeAllowance))
	return t.FS.Rename(oldName, newName)
}

// Link implements vfs.FS.
func (t *TimedFS) Link(oldName, newName string) error {
	defer finishOperation(t.beginOperation(writeAllowance))
	return t.FS.Link(oldName, newName)
}

// Remove implements vfs.FS.
func (t *TimedFS) Remove(name string) error {
	defer finishOperation(t.beginOperation(writeAllowance))
	return t.FS.Remove(name)
}

type timedFile struct {
	vfs.File
	fileSystem *TimedFS
}

func getReadAllowance(size int) time.Duration {
	return time.Duration(size) * time.Second / minReadBytesPerSecond
}

func (f *timedFile) Read(buffer []byte) (int, error) {
	defer finishOperation(f.fileSystem.beginOperation(getReadAllowance(len(buffer))))
	return f.File.Read(buffer)
}

func (f *timedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	defer finishOperation(f.fileSystem.beginOperation(getReadAllowance(len(buffer))))
	return f.File.ReadAt(buffer, offset)
}

func (f *timedFile) Write(data []byte) (int, error) {
	defer finishOperation(f.fileSystem.beginOperation(writeAllowance))
	return f.File.Write(data)
}

func (f *timedFile) Sync() error {
	defer finishOperation(f.fileSystem.beginOperation(writeAllowance))
	return f.File.Sync()
}

func (f *timedFile) SyncData() error {
	defer finishOperation(f.fileSystem.beginOperation(writeAllowance))
	return f.File.SyncData()
}

func (f *timedFile) SyncTo(length int64) (bool, error) {
	defer finishOperation(f.fileSystem.beginOperation(writeAllowance))
	return f.File.SyncTo(length)
}
