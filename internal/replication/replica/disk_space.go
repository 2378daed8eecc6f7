package replica

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/jorvik-market/jorvik/internal/base/runbook"
)

// maxDiskSpaceWait is the interval of the checkpoints that are tried, and of the log messages, while the disk stays full.
// A checkpoint may need less space than its write buffer has bytes.
const maxDiskSpaceWait = time.Minute

// diskSpaceWait suspends a node's checkpoints after one has found the disk full, because each failure restarts a
// replica, which then replays its log. The replicas keep running until their write buffers are full. It belongs to the host loop.
type diskSpaceWait struct {
	isWaiting bool
	// requiredBytes is the free space that ends the wait before endTime.
	requiredBytes int64
	endTime       time.Duration
	// nextLogTime limits the messages also if the file system reports space that a quota withholds.
	nextLogTime time.Duration
}

// awaitDiskSpace starts the wait after a store operation has failed with err, while the write buffers had bufferedBytes.
func (h *Host) awaitDiskSpace(err error, bufferedBytes int64) {
	wait, now := &h.diskSpaceWait, h.config.Runtime.Now()
	if wait.isWaiting {
		return
	}
	wait.isWaiting, wait.requiredBytes, wait.endTime = true, max(bufferedBytes, 1), now+maxDiskSpaceWait
	if now >= wait.nextLogTime {
		wait.nextLogTime = wait.endTime
		h.config.Logger.Error(runbook.DiskFault.Format("the disk is full; checkpoints wait for free space, and then resume by themselves"),
			"directory", h.config.Directory, "required_bytes", wait.requiredBytes, "error", err)
	}
	h.pollDiskSpace()
}

func (h *Host) pollDiskSpace() {
	h.recordStoreFailure()
	var usage vfs.DiskUsage
	var err error
	h.loop.Background(func() { usage, err = h.config.FS.GetDiskUsage(h.config.Directory) }, func() {
		wait := &h.diskSpaceWait
		hasSpace := err == nil && usage.AvailBytes >= uint64(max(wait.requiredBytes, h.bufferedBytes.Load()))
		if wait.isWaiting = !hasSpace && h.config.Runtime.Now() < wait.endTime; wait.isWaiting {
			h.loop.After(h.config.FailureTimeout, h.pollDiskSpace)
		}
	})
}

// recordStoreFailure reports a disk fault for long enough that a lasting failure renews it.
func (h *Host) recordStoreFailure() {
	h.storeFailureEndTick.Store(h.clock.GetTick() + h.clock.CountTicks(3*h.config.FailureTimeout))
}
