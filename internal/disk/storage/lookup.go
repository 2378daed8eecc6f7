package storage

import (
	"bytes"
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/prefetch"
)

const (
	// lookupBatchSize keeps the filter lines of a batch in the processor's cache.
	lookupBatchSize = 64
	// slowReadTime separates a read from the disk from one from the operating system's cache.
	slowReadTime = 50 * time.Microsecond
	// maxPooledBufferSize keeps a huge cell's buffer out of the pool.
	maxPooledBufferSize = 64 << 10
)

// lookup is the reusable state of View.Lookup. It handles a batch of keys in
// passes, so that the cache misses of one pass overlap.
type lookup struct {
	cache   *partitionCache
	keys    []lookupKey
	probes  []probe
	matches []match
	// cursors[:activeCount] are at a cell of the key being visited.
	cursors     []*cursor
	activeCount int
	page        indexPage
	// loadSum keeps the compiler from removing the loads that prefetch memory.
	loadSum uint64

	indexReadCount int
}

type lookupKey struct {
	key        []byte
	position   keyspace.Position
	filterKey  filterKey
	candidates []candidate
}

// probe is the partition of one run whose filter decides about one key.
type probe struct {
	key            *lookupKey
	run            *run
	partitionIndex int
	// line is nil if the index page is not cached.
	line *filterLine
}

// match is a probe that has passed its filter, in either class or both.
type match struct {
	*probe
	maybeSmall, maybeLarge bool
}

// candidate is a partition that probably holds a key, at versions up to versionBound.
type candidate struct {
	run            *run
	partitionIndex int
	versionBound   uint64
}

func (c *candidate) getPartition() *partition { return &c.run.partitions[c.partitionIndex] }

// locateBlock returns the offsets in the partition of the first block that may hold
// position, or two zeros if the index page is not cached.
func (c *candidate) locateBlock(position keyspace.Position) (start, end int) {
	page := c.run.slots[c.partitionIndex].page.Load()
	if page == nil {
		return 0, 0
	}
	index := c.run.findBlock(c.partitionIndex, page, position)
	return c.getPartition().getBlockOffset(page, index), c.getPartition().getBlockOffset(page, index+1)
}

var lookupPool = sync.Pool{New: func() any { return &lookup{keys: make([]lookupKey, lookupBatchSize)} }}

func (v *runView) Lookup(keys [][]byte, visit func(keyIndex int, cell Cell) bool) error {
	state := lookupPool.Get().(*lookup)
	state.cache = v.engine.cache
	defer state.returnToPool()
	for start := 0; start < len(keys); start += lookupBatchSize {
		state.setKeys(keys[start:min(start+lookupBatchSize, len(keys))])
		state.findPartitions(v.runs)
		if err := state.probeFilters(); err != nil {
			return err
		}
		state.addCandidates()
		state.sortCandidates()
		state.prefetchCachedBlocks()
		if err := state.visitKeys(start, visit); err != nil {
			return err
		}
	}
	return nil
}

func (l *lookup) returnToPool() {
	blockReadCount := 0
	for _, cursor := range l.cursors {
		blockReadCount, cursor.readCount = blockReadCount+cursor.readCount, 0
	}
	l.cursors = slices.DeleteFunc(l.cursors, func(cursor *cursor) bool { return cap(cursor.buffer)+cap(cursor.decompressed) > maxPooledBufferSize })
	blockReads.Add(float64(blockReadCount))
	indexReads.Add(float64(l.indexReadCount))
	l.indexReadCount, l.cache = 0, nil
	lookupPool.Put(l)
}

func (l *lookup) setKeys(keys [][]byte) {
	l.keys = l.keys[:len(keys)]
	for index, key := range keys {
		entry := &l.keys[index]
		entry.key, entry.position, entry.candidates = key, keyspace.GetPosition(key), entry.candidates[:0]
		entry.filterKey.setKey(key)
	}
}

func (l *lookup) findPartitions(runs []*run) {
	var sum keyspace.Position
	for _, run := range runs {
		for index := range l.keys {
			sum += run.slots[run.density.predictIndex(l.keys[index].position)].lastPosition
		}
	}
	l.loadSum, l.probes = uint64(sum), l.probes[:0]
	for _, run := range runs {
		for index := range l.keys {
			key := &l.keys[index]
			if !run.keys.Contains(key.position) {
				continue
			}
			if partitionIndex := run.findPartition(key.key, key.position); partitionIndex < len(run.slots) {
				var line *filterLine
				if page := run.slots[partitionIndex].page.Load(); page != nil {
					line = page.getLine(&key.filterKey)
				}
				l.probes = append(l.probes, probe{key, run, partitionIndex, line})
			}
		}
	}
}

func (l *lookup) probeFilters() error {
	var sum byte
	for index := range l.probes {
		if line := l.probes[index].line; line != nil {
			sum += line[0]
		}
	}
	l.loadSum, l.matches = uint64(sum), l.matches[:0]
	isPrefetched := false
	for index := range l.probes {
		probe := &l.probes[index]
		if probe.line == nil {
			startTime := time.Now()
			page, err := l.loadIndexPage(probe)
			if err != nil {
				return err
			}
			if !isPrefetched && time.Since(startTime) > slowReadTime {
				isPrefetched = true
				prefetchIndexPages(l.probes[index+1:])
			}
			probe.line = page.getLine(&probe.key.filterKey)
		}
		maybeSmall, maybeLarge := probe.line.testKey(&probe.key.filterKey)
		if !maybeSmall && !maybeLarge {
			continue
		}
		prefetch.Object(&probe.run.partitions[probe.partitionIndex])
		l.matches = append(l.matches, match{probe, maybeSmall, maybeLarge})
	}
	return nil
}

func (l *lookup) addCandidates() {
	for _, next := range l.matches {
		bounds, bound := &next.run.partitions[next.partitionIndex].versionBounds, uint64(0)
		if next.maybeSmall {
			bound = bounds[0]
		}
		if next.maybeLarge {
			bound = max(bound, bounds[1])
		}
		if bound > 0 {
			next.key.candidates = append(next.key.candidates, candidate{next.run, next.partitionIndex, bound})
		}
	}
}

// prefetchIndexPages starts reading the pages that are not cached. A new leader has
// none, and reading them one at a time took seconds (journal/scale.md).
func prefetchIndexPages(probes []probe) {
	for _, next := range probes {
		if next.run.slots[next.partitionIndex].page.Load() == nil {
			partition := &next.run.partitions[next.partitionIndex]
			// The read that follows reports any error.
			_ = partition.segment.file.Prefetch(partition.pageOffset, indexPageSize)
		}
	}
}

func (l *lookup) loadIndexPage(probe *probe) (*indexPage, error) {
	slot := &probe.run.slots[probe.partitionIndex]
	if page := slot.page.Load(); page != nil {
		return page, nil
	}
	l.indexReadCount++
	if err := probe.run.partitions[probe.partitionIndex].readIndexPage(&l.page); err != nil {
		return nil, err
	}
	l.cache.offerPage(slot, &l.page)
	return &l.page, nil
}

// sortCandidates puts each key's highest version bound first, and prefetches its block entry.
func (l *lookup) sortCandidates() {
	for index := range l.keys {
		if candidates := l.keys[index].candidates; len(candidates) > 1 {
			slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(b.versionBound, a.versionBound) })
		}
	}
	for index := range l.keys {
		key := &l.keys[index]
		for _, source := range key.candidates[:min(len(key.candidates), 2)] {
			if page := source.run.slots[source.partitionIndex].page.Load(); page != nil {
				blocks := source.run.getBlockDensity(source.partitionIndex)
				page.prefetchBlockEntries(blocks.predictIndex(key.position))
				prefetch.Object(source.getPartition().blocks.data.Load())
			}
		}
	}
}

// prefetchCachedBlocks starts loading each key's first block into the processor's cache.
func (l *lookup) prefetchCachedBlocks() {
	for index := range l.keys {
		if key := &l.keys[index]; len(key.candidates) > 0 {
			if data := key.candidates[0].getPartition().blocks.data.Load(); data != nil {
				start, end := key.candidates[0].locateBlock(key.position)
				for ; start < end; start += prefetch.MaxBytes {
					prefetch.Bytes((*data)[start:end])
				}
			}
		}
	}
}

// needsRead reports whether the key's first block is to be read from its file.
func (k *lookupKey) needsRead() bool {
	return len(k.candidates) > 0 && k.candidates[0].getPartition().blocks.data.Load() == nil
}

// visitKeys reads one key after the other while their blocks are in this process's or the
// operating system's cache, and requests the rest together once one is not.
func (l *lookup) visitKeys(firstKeyIndex int, visit func(int, Cell) bool) error {
	isPrefetched := false
	for index := range l.keys {
		key := &l.keys[index]
		var startTime time.Time
		isTimed := !isPrefetched && key.needsRead()
		if isTimed {
			startTime = time.Now()
		}
		if err := l.visitKey(key, func(cell Cell) bool { return visit(firstKeyIndex+index, cell) }); err != nil {
			return err
		}
		if isTimed && time.Since(startTime) > slowReadTime {
			isPrefetched = true
			prefetchBlocks(l.keys[index+1:])
		}
	}
	return nil
}

// prefetchBlocks starts reading the first block that each key needs.
func prefetchBlocks(keys []lookupKey) {
	for index := range keys {
		if key := &keys[index]; key.needsRead() {
			if start, end := key.candidates[0].locateBlock(key.position); start < end {
				partition := key.candidates[0].getPartition()
				// The read that follows reports any error.
				_ = partition.segment.file.Prefetch(partition.offset+int64(start), int64(end-start))
			}
		}
	}
}

// visitKey merges the key's cells from its candidates. It reads a candidate only
// once that may hold the next version, so the newest cell usually costs one read.
func (l *lookup) visitKey(key *lookupKey, visit func(Cell) bool) error {
	l.activeCount = 0
	var lastVersion uint64
	for candidates, isFirst := key.candidates, true; ; {
		newest := l.findNewestCursor()
		if len(candidates) > 0 && (newest < 0 || candidates[0].versionBound > l.cursors[newest].cell.Version) {
			if err := l.openCursor(key, candidates[0]); err != nil {
				return err
			}
			candidates = candidates[1:]
			continue
		}
		if newest < 0 {
			return nil
		}
		cursor := l.cursors[newest]
		if (isFirst || cursor.cell.Version != lastVersion) && !visit(cursor.cell) {
			return nil
		}
		lastVersion, isFirst = cursor.cell.Version, false
		if !cursor.advance() || !bytes.Equal(cursor.cell.Key, key.key) {
			if cursor.err != nil {
				return cursor.err
			}
			l.activeCount--
			l.cursors[newest], l.cursors[l.activeCount] = l.cursors[l.activeCount], cursor
		}
	}
}

// findNewestCursor returns the index of the active cursor with the highest version, or -1.
func (l *lookup) findNewestCursor() int {
	newest := -1
	for index, cursor := range l.cursors[:l.activeCount] {
		if newest < 0 || cursor.cell.Version > l.cursors[newest].cell.Version {
			newest = index
		}
	}
	return newest
}

func (l *lookup) openCursor(key *lookupKey, source candidate) error {
	if l.activeCount == len(l.cursors) {
		l.cursors = append(l.cursors, new(cursor))
	}
	cursor := l.cursors[l.activeCount]
	readCount := cursor.readCount
	if cursor.seekKey(source.run, source.partitionIndex, key.key, key.position) && bytes.Equal(cursor.cell.Key, key.key) {
		l.activeCount++
	}
	if cursor.err != nil || cursor.readCount == readCount {
		return cursor.err
	}
	return l.cache.recordBlockMiss(&source.run.partitions[cursor.partitionIndex], cursor.page)
}
