package storage

const (
	// preloadPageCount is the number of index pages in one read.
	preloadPageCount = 256
	// maxCachedPartitionSize leaves out the partitions that end with a huge cell.
	maxCachedPartitionSize = 1 << 20
)

// preloadIndexPages caches a run's index pages while there is room, so that a replica's
// first lookups as leader do not wait for them. The pages of format version 1 are
// scattered over their files, and are read on demand.
func (c *partitionCache) preloadIndexPages(loaded *run) error {
	var buffer []byte
	var page indexPage
	for start, end := 0, 0; start < len(loaded.partitions); start = end {
		first, limit := &loaded.partitions[start], min(start+c.getPreloadLimit(), start+preloadPageCount, len(loaded.partitions))
		for end < limit && loaded.partitions[end].segment == first.segment {
			end++
		}
		if end == start || first.segment.format == 1 {
			break
		}
		pageSize := int(first.segment.getPageSize())
		buffer = append(buffer[:0], make([]byte, (end-start)*pageSize)...)
		if err := first.segment.readBytes(buffer, first.pageOffset); err != nil {
			return err
		}
		for index := start; index < end; index++ {
			if err := loaded.partitions[index].decodeIndexPage(&page, buffer[(index-start)*pageSize:][:pageSize]); err != nil {
				return err
			}
			c.offerPage(&loaded.slots[index], &page)
		}
	}
	return nil
}

// recordBlockMiss notes that a lookup has read a block of a partition with the
// given index page, and caches all its blocks if that happens often.
func (c *partitionCache) recordBlockMiss(missed *partition, page *indexPage) error {
	size, misses := int64(missed.dataSize), c.countBlockMiss(&missed.blocks)
	if size > maxCachedPartitionSize {
		return nil
	}
	if !c.admitsBlocks(size, misses) {
		if c.admitsBlocks(size, blockMisses{misses.totalCount + 1, misses.periodCount + 1}) {
			// The next lookup then does not wait for the disk. Its read reports any error.
			_ = missed.segment.file.Prefetch(missed.offset, size)
		}
		return nil
	}
	partitionReads.Inc()
	data := make([]byte, size)
	if err := missed.readBlocks(data, page); err != nil {
		return err
	}
	c.offerBlocks(&missed.blocks, data)
	return nil
}
