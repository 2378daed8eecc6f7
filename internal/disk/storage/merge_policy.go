package storage

import (
	"math/rand/v2"
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

const (
	// maxGarbageFraction is the share of a store's files from which they are
	// rewritten. Reclaiming a byte thus writes at most three.
	maxGarbageFraction = 0.25
	garbageSampleCount = 32
	garbageSampleCells = 32
)

// mergeClass separates long merges from short ones, which must not wait for them.
type mergeClass int

const (
	minorMerge mergeClass = iota
	majorMerge
	mergeClassCount
)

// splitIdleRuns returns the maximal sequences of adjacent runs that are not in merging.
func splitIdleRuns(runs []*run, merging []*run) (sequences [][]*run) {
	start := 0
	for index := 0; index <= len(runs); index++ {
		if index == len(runs) || slices.Contains(merging, runs[index]) {
			if start < index {
				sequences = append(sequences, runs[start:index])
			}
			start = index + 1
		}
	}
	return sequences
}

// cutTier splits off the oldest tier: the runs up to the last one that is
// comparable in size with the largest. Each further tier is smaller by half the
// fan-in, which bounds the number of tiers for any sequence of sizes.
func (t *tuning) cutTier(runs []*run) (tier, rest []*run, tierClass mergeClass) {
	largest, end := t.minTierSize, 0
	for index, run := range runs {
		largest = max(largest, run.size)
		if max(run.size, t.minTierSize)*int64(t.mergeFanIn) >= 2*largest {
			end = index + 1
		}
	}
	if largest >= t.majorRunSize {
		tierClass = majorMerge
	}
	return runs[:end], runs[end:], tierClass
}

func (t *tuning) areSmall(runs []*run) bool {
	return !slices.ContainsFunc(runs, func(next *run) bool { return next.size >= t.smallRunSize })
}

// getFanIn returns the length at which tier is due. A rewrite of small runs costs little, and each of them is a file.
func (t *tuning) getFanIn(tier []*run) int {
	if t.areSmall(tier) {
		return t.mergeFanIn
	}
	return 2 * t.mergeFanIn
}

// isDueInPeak reports whether a merge of inputs does not wait for a peak to end.
func (t *tuning) isDueInPeak(inputs []*run) bool {
	return len(inputs) >= t.peakFanIn || t.areSmall(inputs)
}

// findDueTier returns the longest tier of the class that has reached the fan-in and that mayStart
// accepts, or nil. Of each tier it counts the newest runs with at most maxSize bytes together.
func (t *tuning) findDueTier(sequences [][]*run, class mergeClass, maxSize int64, mayStart func([]*run) bool) (due []*run) {
	for _, runs := range sequences {
		for len(runs) > 0 {
			tier, rest, tierClass := t.cutTier(runs)
			for size, _ := sumRunSizes(tier); size > maxSize && len(tier) > 0; {
				size, tier = size-tier[0].size, tier[1:]
			}
			if tierClass == class && len(tier) >= max(t.getFanIn(tier), len(due)+1) && mayStart(tier) {
				due = tier
			}
			runs = rest
		}
	}
	return due
}

// needsKeyLists reports whether so many segments predate key lists that reading them slows each restart.
func (t *tuning) needsKeyLists(runs []*run) bool {
	var size int64
	for segment := range iterateSegments(runs) {
		if segment.format < firstKeyListFormat {
			size += segment.size
		}
	}
	return size >= t.majorRunSize
}

// estimateGarbage returns the share of the runs' files that merging them would
// free: cells that a split has hidden, and a sample of those that the filter rejects.
func estimateGarbage(runs []*run, newFilter func() Filter) (float64, error) {
	size, fileSize := sumRunSizes(runs)
	var rejectedFraction float64
	random := rand.New(rand.NewPCG(uint64(size), uint64(len(runs))))
	for sample := 0; sample < garbageSampleCount && newFilter != nil; sample++ {
		offset := (float64(sample) + random.Float64()) / garbageSampleCount * float64(size)
		fraction, err := sampleGarbage(runs, findPositionAtOffset(runs, offset), newFilter())
		if err != nil {
			return 0, err
		}
		rejectedFraction += fraction / garbageSampleCount
	}
	return 1 - (1-rejectedFraction)*float64(size)/float64(fileSize), nil
}

// findPositionAtOffset returns a position near a byte offset in the concatenated
// runs. Sampling by bytes finds garbage that a single hot key holds.
func findPositionAtOffset(runs []*run, offset float64) keyspace.Position {
	for len(runs) > 1 && offset >= float64(runs[0].size) {
		offset, runs = offset-float64(runs[0].size), runs[1:]
	}
	run := runs[0]
	scaled := offset / float64(run.size+1) * float64(len(run.slots))
	index := min(int(scaled), len(run.slots)-1)
	first, last := max(run.partitions[index].firstPosition, run.keys.Start), min(run.slots[index].lastPosition, run.keys.End-1)
	return first + keyspace.Position((scaled-float64(index))*float64(last-first))
}

// sampleGarbage returns the share of bytes that filter rejects among the cells of a few whole positions.
func sampleGarbage(runs []*run, start keyspace.Position, filter Filter) (float64, error) {
	var cellCount, totalBytes, rejectedBytes int
	var lastPosition keyspace.Position
	err := scanRuns(runs, start.Key(), timeFilter{}, func(cell Cell) bool {
		position := keyspace.GetPosition(cell.Key)
		if cellCount >= garbageSampleCells && position != lastPosition {
			return false
		}
		size := len(cell.Key) + len(cell.Value)
		cellCount, totalBytes, lastPosition = cellCount+1, totalBytes+size, position
		if value, isKept := filter(cell); isKept {
			rejectedBytes += len(cell.Value) - len(value)
		} else {
			rejectedBytes += size
		}
		return true
	})
	return float64(rejectedBytes) / float64(max(totalBytes, 1)), err
}
