package storage

import "github.com/jorvik-market/jorvik/internal/base/keyspace"

// isPartitionSelected reports whether the partition at index may hold a cell that the filter selects.
// The footer of a version 1 partition with a fence gives no bound on CommitTime, so the first scan measures one.
func (c *cursor) isPartitionSelected(index int) bool {
	partition := &c.run.partitions[index]
	bound := partition.timeBounds[c.filter.field]
	if bound < FirstUncommittedVersion || c.filter.field != CommitTime || c.filter.minTime == 0 {
		return bound >= c.filter.minTime
	}
	if partition.commitTimeLimit.Load() == 0 {
		maxTime, err := measureMaxCommitTime(c.run, index)
		if err != nil {
			return true // The scan reads the partition itself, and reports the error.
		}
		partition.commitTimeLimit.Store(maxTime + 1)
	}
	return partition.commitTimeLimit.Load() > c.filter.minTime
}

func measureMaxCommitTime(source *run, partitionIndex int) (maxTime uint64, err error) {
	err = visitPartition(source, partitionIndex, func(_ keyspace.Position, cell *Cell) {
		maxTime = max(maxTime, GetCommitTime(cell.Version))
	})
	return maxTime, err
}
