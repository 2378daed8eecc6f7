package node

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/jorvik-market/jorvik/internal/disk/raftlog"
)

const (
	minLogSizeBudget   = 4 * mebibyte
	minLogSegmentCount = 4
)

// limitLogSize returns config with a budget of at most an eighth of the volume that holds directory.
// With its recycled files the log then fits into the 30% that an operator keeps free.
func limitLogSize(config raftlog.Config, fileSystem vfs.FS, directory string) raftlog.Config {
	usage, err := fileSystem.GetDiskUsage(directory)
	if err != nil || usage.TotalBytes == 0 {
		return config // Some file systems report no size.
	}
	config.SizeBudget = int64(min(uint64(config.SizeBudget), max(usage.TotalBytes/8, minLogSizeBudget)))
	config.SegmentSize = min(config.SegmentSize, config.SizeBudget/minLogSegmentCount/mebibyte*mebibyte)
	return config
}
