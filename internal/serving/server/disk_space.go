package server

import (
	"context"
	"math/bits"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	diskSpaceInterval = 500 * time.Millisecond
	// A sixteenth of the volume, up to maxReservedBytes, is left to the Raft log, checkpoints and merges.
	reservedSpaceDivisor = 16
	maxReservedBytes     = 4 << 30
	// significantBitCount keeps a node's report from changing with every write.
	significantBitCount = 6
)

// diskSpaceMonitor measures on its own goroutine, because a stalled disk may block the measurement.
type diskSpaceMonitor struct{ usableBytes atomic.Pointer[int64] }

func (m *diskSpaceMonitor) watchDirectory(ctx context.Context, fileSystem vfs.FS, directory string) {
	for ticks := time.Tick(diskSpaceInterval); ; {
		// Some file systems report no size.
		if usage, err := fileSystem.GetDiskUsage(directory); err == nil {
			m.usableBytes.Store(new(computeUsableBytes(usage)))
		}
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
	}
}

// computeUsableBytes returns the space that new replicas may take.
func computeUsableBytes(usage vfs.DiskUsage) int64 {
	reservedBytes := min(usage.TotalBytes/reservedSpaceDivisor, maxReservedBytes, usage.AvailBytes)
	usableBytes := usage.AvailBytes - reservedBytes
	droppedBitCount := max(bits.Len64(usableBytes)-significantBitCount, 0)
	return int64(usableBytes >> droppedBitCount << droppedBitCount)
}
