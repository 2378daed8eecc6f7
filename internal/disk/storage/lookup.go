package storage

import (
	"bytes"
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/prefetch"
)

const (
	// lookupBatchSize keeps the index entries of a batch in the processor's cache.
	lookupBatchSize = 64
	// slowReadTime separates a read from the disk from one from the operating system's cache.
	slowReadTime = 50 * time.Microsecond
	// maxPooledBufferSize keeps a huge cell's buffer out of the pool.
	maxPooledBufferSize = 64 << 10
)

// lookup is the reusable state of View.Lookup. It handles a batch of keys in
// passes, so that the cache misses of one pass overlap.
type lookup struct {
	hashedKeys []HashedKey
	cache      *partitionCache
	keys       []lookupKey
	// cursors[:activeCount] are at a cell of the key being visited.
	cursors     []*cursor
	activeCount int

	indexReadCount int
}

type lookupKey struct {
	key      []byte
	position keyspace.Position
	identity uint32
	// candidates starts with the highest version bound. partitionIndex belongs to the first.
	candidates     []candidate
	partitionIndex int
	// readsWholePosition is that of the cursor that will read the key.
	readsWholePosition bool
}

// getPartition returns the partition in which the key's first read starts, or nil if it needs none.
func (k *lookupKey) getPartition() *partition {
	if len(k.candidates) == 0 || k.partitionIndex == len(k.candidates[0].run.partitions) {
		return nil
	}
	return &k.candidates[0].run.partitions[k.partitionIndex]
}

// locateBlock returns the offsets in getPartition of the first block that may hold
// the key, or two zeros if the index page is not cached.
func (k *lookupKey) locateBlock() (start, end int) {
	run := k.candidates[0].run
	page := run.slots[k.partitionIndex].page.Load()
	if page == nil {
		return 0, 0
	}
	index := run.findBlock(k.partitionIndex, page, k.position)
	count := 1
	if k.readsWholePosition {
		count = run.countPositionBlocks(k.partitionIndex, page, k.position)
	}
	return k.getPartition().getBlockOffset(page, index), k.getPartition().getBlockOffset(page, index+count)
}

var lookupPool = sync.Pool{New: func() any { return &lookup{keys: make([]lookupKey, lookupBatchSize)} }}

func (v *runView) Lookup(keys [][]byte, visit func(keyIndex int, cell Cell) bool) error {
	state := lookupPool.Get().(*lookup)
	state.cache = v.engine.cache
	defer state.returnToPool(min(len(keys), lookupBatchSize))
	for start := 0; start < len(keys); start += lookupBatchSize {
		state.findCandidates(v, keys[start:min(start+lookupBatchSize, len(keys))])
		state.findPartitions()
		state.prefetchCachedBlocks()
		if err := state.visitKeys(start, visit); err != nil {
			return err
		}
	}
	return nil
}

// returnToPool first drops the references to runs, each of which would keep its store in memory after that has closed.
func (l *lookup) returnToPool(usedKeyCount int) {
	for _, key := range l.keys[:usedKeyCount] {
		clear(key.candidates[:cap(key.candidates)])
	}
	blockReadCount := 0
	for _, cursor := range l.cursors {
		blockReadCount, cursor.readCount, cursor.run = blockReadCount+cursor.readCount, 0, nil
	}
	l.cursors = slices.DeleteFunc(l.cursors, func(cursor *cursor) bool { return cap(cursor.buffer)+cap(cursor.decompressed) > maxPooledBufferSize })
	blockReads.Add(float64(blockReadCount))
	indexReads.Add(float64(l.indexReadCount))
	l.indexReadCount, l.cache = 0, nil
	lookupPool.Put(l)
}

func (l *lookup) findCandidates(view *runView, keys [][]byte) {
	l.keys = l.keys[:len(keys)]
	hashedKeys := l.hashedKeys[:0]
	for index, key := range keys {
		position, hash := keyspace.GetPosition(key), xxhash.Sum64(key)
		entry := &l.keys[index]
		entry.key, entry.position, entry.identity = key, position, getIdentity(position, getFingerprint(hash))
		hashedKeys = append(hashedKeys, HashedKey{position, hash})
	}
	view.PrefetchKeys(hashedKeys)
	l.hashedKeys = hashedKeys
	for index := range l.keys {
		key := &l.keys[index]
		key.candidates = view.findCandidates(key.candidates, key.position, key.identity, 0)
		if chunk := view.index.getChunk(key.position); chunk != nil && chunk.firstCovered > 0 && view.IsReady() {
			view.index.unindexedRunCount.Add(int64(len(key.candidates)))
		}
		if len(key.candidates) > 1 {
			slices.SortFunc(key.candidates, func(a, b candidate) int { return cmp.Compare(b.versionBound, a.versionBound) })
		}
		if len(key.candidates) > 0 {
			run := key.candidates[0].run
			prefetch.Object(&run.slots[run.density.predictIndex(key.position)])
		}
	}
}

// findPartitions sets each key's partitionIndex, and prefetches what locates its block.
func (l *lookup) findPartitions() {
	for index := range l.keys {
		if key := &l.keys[index]; len(key.candidates) > 0 {
			key.partitionIndex = key.candidates[0].run.findPartition(key.key, key.position)
			prefetch.Object(key.getPartition())
		}
	}
	for index := range l.keys {
		if key := &l.keys[index]; key.getPartition() != nil {
			run := key.candidates[0].run
			if page := run.slots[key.partitionIndex].page.Load(); page != nil {
				blocks := run.getBlockDensity(key.partitionIndex)
				page.prefetchBlockEntries(blocks.predictIndex(key.position))
				prefetch.Object(key.getPartition().blocks.data.Load())
			}
		}
	}
}

// prefetchCachedBlocks starts loading each key's first block into the processor's cache.
func (l *lookup) prefetchCachedBlocks() {
	for index := range l.keys {
		if key := &l.keys[index]; key.getPartition() != nil {
			if data := key.getPartition().blocks.data.Load(); data != nil {
				for start, end := key.locateBlock(); start < end; start += prefetch.MaxBytes {
					prefetch.Bytes((*data)[start:end])
				}
			}
		}
	}
}

// needsRead reports whether the key's first block is to be read from its file.
func (k *lookupKey) needsRead() bool {
	return k.getPartition() != nil && k.getPartition().blocks.data.Load() == nil
}

// visitKeys reads one key after the other while their blocks are in this process's or the
// operating system's cache, and requests the rest together once one is not.
func (l *lookup) visitKeys(firstKeyIndex int, visit func(int, Cell) bool) error {
	isPrefetched := false
	for index := range l.keys {
		key := &l.keys[index]
		if len(key.candidates) == 0 {
			continue
		}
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

// prefetchBlocks starts reading the first block that each key needs, or else the index page that locates it.
func prefetchBlocks(keys []lookupKey) {
	for index := range keys {
		if key := &keys[index]; key.needsRead() {
			partition := key.getPartition()
			offset, size := partition.pageOffset, partition.segment.getPageSize()
			if start, end := key.locateBlock(); start < end {
				offset, size = partition.offset+int64(start), int64(end-start)
			}
			_ = partition.segment.file.Prefetch(offset, size) // The read that follows reports any error.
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
			if err := l.openCursor(key, candidates[0].run); err != nil {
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

func (l *lookup) openCursor(key *lookupKey, source *run) error {
	partitionIndex := source.findPartition(key.key, key.position)
	if partitionIndex == len(source.partitions) {
		return nil
	}
	if l.activeCount == len(l.cursors) {
		l.cursors = append(l.cursors, new(cursor))
	}
	cursor := l.cursors[l.activeCount]
	readCount := cursor.readCount
	if cursor.seekKey(source, partitionIndex, key.key, key.position) && bytes.Equal(cursor.cell.Key, key.key) {
		l.activeCount++
	}
	if cursor.err != nil || cursor.readCount == readCount {
		return cursor.err
	}
	if cursor.page == cursor.ownPage {
		l.indexReadCount++
		l.cache.offerPage(&source.slots[cursor.partitionIndex], cursor.page)
	}
	return l.cache.recordBlockMiss(&source.partitions[cursor.partitionIndex], cursor.page)
}
