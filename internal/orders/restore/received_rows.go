package restore

import (
	"cmp"
	"maps"
	"slices"
	"sort"

	"github.com/RoaringBitmap/roaring/v2/roaring64"
)

// receivedRows adds up receipts. A caller that sends numbered rows in any order has a run for each row, so those
// take a bitmap. Indexed rows have few runs, which may be as long as the backup.
type receivedRows struct {
	indexed    []rowRun
	partitions map[partitionID]*receivedPartition
}

type partitionID struct{ count, index uint64 }

type receivedPartition struct {
	// lastEnds has the ends of the runs with isLast. Two listings of one snapshot may differ in their fences.
	numbers, lastEnds roaring64.Bitmap
}

func (r *receivedRows) add(run rowRun) {
	if run.isIndexed() {
		r.indexed = append(r.indexed, run)
		return
	}
	id := partitionID{run.partitionCount, run.partitionIndex}
	partition := r.partitions[id]
	if partition == nil {
		partition = new(receivedPartition)
		r.partitions[id] = partition
	}
	if run.end == run.start+1 {
		partition.numbers.Add(run.start)
	} else {
		partition.numbers.AddRange(run.start, run.end)
	}
	if run.isLast {
		partition.lastEnds.Add(run.end)
	}
}

// listPrefixes returns a run for each partition, from row 0 to its first missing row.
func (r *receivedRows) listPrefixes() (prefixes []rowRun) {
	for _, id := range slices.SortedFunc(maps.Keys(r.partitions), func(a, b partitionID) int {
		return cmp.Or(cmp.Compare(a.count, b.count), cmp.Compare(a.index, b.index))
	}) {
		partition := r.partitions[id]
		end := uint64(sort.Search(int(partition.numbers.GetCardinality()), func(number int) bool {
			return partition.numbers.Rank(uint64(number)) <= uint64(number)
		}))
		prefixes = append(prefixes, rowRun{partitionCount: id.count, partitionIndex: id.index, end: end, isLast: partition.lastEnds.Contains(end)})
	}
	return prefixes
}
