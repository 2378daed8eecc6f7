package recovery

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// listMissingRanges returns the parts of the directory's tables that no shard has. A child is missing in that
// way if its parent has committed the split, and the child's disks and its directory entry are lost.
func (s *Survey) listMissingRanges() (missing []keyspace.Range) {
	var ranges []keyspace.Range
	for _, shard := range s.ListShards() {
		ranges = append(ranges, s.findNewestDescriptor(shard).Range)
	}
	slices.SortFunc(ranges, func(a, b keyspace.Range) int { return cmp.Compare(a.Start, b.Start) })
	for _, table := range s.Directory.TableRanges {
		missing = append(missing, table.ListGaps(ranges)...)
	}
	return missing
}

// checkRanges returns an ErrIncomplete unless the survey has the directory, and every key has a shard.
func (s *Survey) checkRanges() error {
	if s.Directory == nil {
		return fmt.Errorf("%w: the metadata group does not list the shards", ErrIncomplete)
	}
	if missing := s.listMissingRanges(); len(missing) > 0 {
		return fmt.Errorf("%w: no server that answers has a shard for the ranges %v, and the directory lists none; "+
			"bring back a disk that has those shards and repeat the command, or restore a backup into a new cluster", ErrIncomplete, missing)
	}
	return nil
}
