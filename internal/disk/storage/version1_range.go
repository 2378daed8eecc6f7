package storage

import (
	"fmt"
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// checkVersion1Range fails if a segment of format version 1 has no partition that overlaps keys.
// A split drops such segments, so it is another store's file, which agrees with its own footer.
func (r *run) checkVersion1Range(keys keyspace.Range) error {
	for _, segment := range r.segments {
		if segment.format == 1 && !slices.ContainsFunc(listPartitionRanges(segment), keys.Overlaps) {
			return segment.newCorruptionError(fmt.Sprintf("footer with no key in %v", keys), segment.footerOffset)
		}
	}
	return nil
}

func listPartitionRanges(s *segment) (ranges []keyspace.Range) {
	for index := range s.partitions {
		ranges = append(ranges, keyspace.Range{Start: s.partitions[index].firstPosition, End: s.slots[index].lastPosition + 1})
	}
	return ranges
}

func (s *runStore) CheckRange(keys keyspace.Range) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, run := range s.view.runs {
		if err := run.checkVersion1Range(keys); err != nil {
			return err
		}
	}
	return nil
}

// CheckRange finds nothing, because a memory store's one file names its owner.
func (*memoryStore) CheckRange(keyspace.Range) error { return nil }
