package storage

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
	c, partition := cursor{run: source}, &source.partitions[partitionIndex]
	if c.readaheadCount = int(partition.blockCount); !c.loadPartition(partitionIndex) {
		return 0, c.err
	}
	for blockIndex := range int(partition.blockCount) {
		if !c.loadBlock(blockIndex) {
			return 0, c.err
		}
		for c.decodeCell(0) {
			maxTime = max(maxTime, GetCommitTime(c.cell.Version))
		}
		if err := c.reader.Err(); err != nil {
			return 0, err
		}
	}
	return maxTime, nil
}
