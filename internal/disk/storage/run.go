package storage

import (
	"bytes"
	"iter"
	"slices"
	"sort"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// run is an immutable sorted sequence of cells, stored in one or more segments.
// It has at least one partition.
type run struct {
	// keys hides the cells outside it, which a split left in shared files.
	keys     keyspace.Range
	segments []*segment
	// slots and partitions are parallel, and hold the partitions that overlap keys.
	slots      []pageSlot
	partitions []partition
	// size estimates the bytes within keys. fileSize is the size of the segments. Neither counts footers.
	size, fileSize int64
	density        density
	timeBounds     timeBounds
	// versionBounds holds, for each class, an upper bound on the versions of the keys in it or a lower one.
	versionBounds [versionClassCount]uint64
	// sources includes every source whose keys the run holds. Its first never falls along a store's runs.
	sources sourceRange
}

// density predicts the index of a position among evenly filled intervals.
// Keys are hashed, so the prediction is rarely off by more than one.
type density struct {
	first                keyspace.Position
	intervalsPerPosition float64
	lastIndex            int
}

func newDensity(first, last keyspace.Position, intervalCount int) density {
	return density{first, float64(intervalCount) / float64(last-first+1), intervalCount - 1}
}

func (d *density) predictIndex(position keyspace.Position) int {
	return min(max(int(float64(int64(position-d.first))*d.intervalsPerPosition), 0), d.lastIndex)
}

// searchNear is sort.Search, and costs two calls of isAtOrAfter if prediction is right.
func searchNear(count, prediction int, isAtOrAfter func(int) bool) int {
	const maxStepCount = 3
	low, high := 0, count
	for step := 0; low < high; step++ {
		if step >= maxStepCount {
			prediction = (low + high) / 2
		}
		if isAtOrAfter(prediction) {
			high, prediction = prediction, prediction-1
		} else {
			low, prediction = prediction+1, prediction+1
		}
	}
	return low
}

// openRun opens the segments of record. It returns nil if the run has no cells.
func openRun(directory *segmentDirectory, record runRecord) (*run, error) {
	whole := &run{keys: allPositions}
	var partitionEnds []int
	for _, segmentRecord := range record.segments {
		next := &segment{segmentRecord: segmentRecord, directory: directory}
		err := next.openFile()
		if err == nil {
			whole.segments = append(whole.segments, next)
			whole.partitions, err = next.readPartitions(whole.partitions)
		}
		if err != nil {
			whole.closeSegments()
			return nil, err
		}
		partitionEnds = append(partitionEnds, len(whole.partitions))
	}
	whole.slots = make([]pageSlot, len(whole.partitions))
	for index := range whole.slots {
		whole.slots[index].lastPosition = keyspace.GetPosition(whole.partitions[index].lastKey)
	}
	start := 0
	for index, end := range partitionEnds {
		whole.segments[index].slots, whole.segments[index].partitions, start = whole.slots[start:end], whole.partitions[start:end], end
	}
	if err := whole.checkVersion1Range(record.keys); err != nil {
		whole.closeSegments()
		return nil, err
	}
	opened := whole.restrictKeys(record.keys)
	if opened == nil {
		return nil, nil
	}
	if err := directory.engine.cache.preloadIndexPages(opened); err != nil {
		whole.closeSegments()
		return nil, err
	}
	return opened, nil
}

// closeSegments closes a run that no view holds.
func (r *run) closeSegments() {
	for _, segment := range r.segments {
		segment.closeFile()
	}
}

// restrictKeys returns the part of the run within keys, or nil if that is empty.
func (r *run) restrictKeys(keys keyspace.Range) *run {
	keys = keyspace.Range{Start: max(keys.Start, r.keys.Start), End: min(keys.End, r.keys.End)}
	start := sort.Search(len(r.slots), func(index int) bool { return r.slots[index].lastPosition >= keys.Start })
	end := sort.Search(len(r.slots), func(index int) bool { return r.partitions[index].firstPosition >= keys.End })
	if keys.Start >= keys.End || start >= end {
		return nil
	}
	part := &run{keys: keys, sources: r.sources, slots: r.slots[start:end], partitions: r.partitions[start:end]}
	part.segments = r.segments[slices.Index(r.segments, r.partitions[start].segment) : slices.Index(r.segments, r.partitions[end-1].segment)+1]
	part.density = newDensity(r.partitions[start].firstPosition, r.slots[end-1].lastPosition, end-start)
	for _, segment := range part.segments {
		part.fileSize += segment.footerOffset
	}
	for index := range part.partitions {
		first, end := part.partitions[index].firstPosition, part.slots[index].lastPosition+1
		fraction := float64(min(end, keys.End)-max(first, keys.Start)) / float64(end-first)
		part.size += int64(fraction * float64(part.partitions[index].getSize()))
		for field, bound := range part.partitions[index].timeBounds {
			part.timeBounds[field] = max(part.timeBounds[field], bound)
		}
		bounds := part.partitions[index].versionBounds
		part.versionBounds[0] = max(part.versionBounds[0], bounds[0])
		part.versionBounds[1] = max(part.versionBounds[1], bounds[0], bounds[1])
	}
	return part
}

// findPartition returns the index of the first partition whose last key is at
// least key, which lies at position, or the number of partitions.
func (r *run) findPartition(key []byte, position keyspace.Position) int {
	return searchNear(len(r.slots), r.density.predictIndex(position), func(index int) bool {
		last := r.slots[index].lastPosition
		return last > position || (last == position && bytes.Compare(r.partitions[index].lastKey, key) >= 0)
	})
}

func (r *run) getBlockDensity(partitionIndex int) density {
	partition := &r.partitions[partitionIndex]
	return newDensity(partition.firstPosition, r.slots[partitionIndex].lastPosition, int(partition.blockCount))
}

// findBlock returns the first block of a partition whose last position is at
// least position, or the last block.
func (r *run) findBlock(partitionIndex int, page *indexPage, position keyspace.Position) int {
	blocks := r.getBlockDensity(partitionIndex)
	return min(blocks.lastIndex, searchNear(blocks.lastIndex+1, blocks.predictIndex(position), func(index int) bool {
		last, _ := page.getBlock(index)
		return last >= position
	}))
}

// maxPositionBlocks holds a default page of a shopper's orders twice.
const maxPositionBlocks = 8

// countPositionBlocks returns the number of blocks from findBlock on that may hold position, up to maxPositionBlocks.
func (r *run) countPositionBlocks(partitionIndex int, page *indexPage, position keyspace.Position) int {
	return min(1+r.findBlock(partitionIndex, page, position+1)-r.findBlock(partitionIndex, page, position), maxPositionBlocks)
}

func (r *run) getRecord() runRecord {
	record := runRecord{keys: r.keys}
	for _, segment := range r.segments {
		record.segments = append(record.segments, segment.segmentRecord)
	}
	return record
}

func restrictRuns(runs []*run, keys keyspace.Range) (restricted []*run) {
	for _, run := range runs {
		restricted = appendRun(restricted, run.restrictKeys(keys))
	}
	return restricted
}

// appendRun appends next unless it is nil, and never modifies the array of runs.
func appendRun(runs []*run, next *run) []*run {
	if next == nil {
		return runs
	}
	return append(slices.Clip(runs), next)
}

func iterateSegments(runs []*run) iter.Seq[*segment] {
	return func(yield func(*segment) bool) {
		for _, run := range runs {
			for _, segment := range run.segments {
				if !yield(segment) {
					return
				}
			}
		}
	}
}

func sumRunSizes(runs []*run) (size, fileSize int64) {
	for _, run := range runs {
		size, fileSize = size+run.size, fileSize+run.fileSize
	}
	return size, fileSize
}
