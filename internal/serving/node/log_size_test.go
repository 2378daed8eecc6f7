package node

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

type volume struct {
	vfs.FS
	totalBytes uint64
}

func (v volume) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: v.totalBytes}, nil
}

func TestLogSizeIsLimitedByTheVolume(t *testing.T) {
	planned := PlanMemory(8 << 30).Log
	for volumeMiB, expectedMiB := range map[uint64][2]int64{0: {2048, 32}, 8: {4, 1}, 64: {8, 2}, 8192: {1024, 32}, 1 << 20: {2048, 32}} {
		limited := limitLogSize(planned, volume{totalBytes: volumeMiB * mebibyte}, "data")
		require.Equal(t, expectedMiB, [2]int64{limited.SizeBudget / mebibyte, limited.SegmentSize / mebibyte}, "volume of %d MiB", volumeMiB)
	}
}
