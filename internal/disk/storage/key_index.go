package storage

import (
	"iter"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

const (
	// chunkBits is the number of low bits in which the positions of one chunk differ.
	chunkBits      = identityBits - fingerprintBits
	chunksPerTable = 1 << (32 - chunkBits)
	// noSource is above every sourceID.
	noSource sourceID = math.MaxUint32
)

func getIdentity(position keyspace.Position, fingerprint uint32) uint32 {
	return uint32(position)<<fingerprintBits | fingerprint
}

func getChunkRange(position keyspace.Position) keyspace.Range {
	start := position >> chunkBits << chunkBits
	return keyspace.Range{Start: start, End: start + 1<<chunkBits}
}

// keyChunk is the immutable part of a keyIndex for adjacent positions. Each checkpoint rewrites recent,
// which moves into base once those copies have cost as much as one of base (journal/storage-format-4.md).
type keyChunk struct {
	base, recent keyLevel
	// The chunk has the keys of all runs whose first source is at least firstCovered. A reader searches the other runs.
	firstCovered sourceID
	// copiedCount is the number of entries that the rewrites of recent have copied.
	copiedCount uint32
}

// droppedChunk stands for positions that the store no longer serves.
var droppedChunk = &keyChunk{firstCovered: noSource}

func (c *keyChunk) getSize() int64 {
	if c == nil || c.base.words == nil && c.recent.words == nil {
		return 0
	}
	return int64(unsafe.Sizeof(*c)) + 4*int64(cap(c.base.words)+cap(c.recent.words))
}

// keyIndex maps the position and fingerprint of each key of a store to the sources that have
// written it. All views of the store share it: each ignores later sources, and knows which of
// its runs holds an earlier one, so a merge does not change the index. Readers take no lock.
type keyIndex struct {
	cache *partitionCache
	// A missing table or chunk has no key.
	tables [math.MaxUint8 + 1]atomic.Pointer[[chunksPerTable]atomic.Pointer[keyChunk]]
	// isLoading is set until the keys that the store had when it opened are indexed, as far as they fit.
	isLoading atomic.Bool
	// isIncomplete is set if a chunk may lack the keys of some runs.
	isIncomplete atomic.Bool
	// unindexedRunCount counts the runs that lookups have had to search since the last checkpoint.
	unindexedRunCount atomic.Int64

	// mutex is held for each change of a chunk, size and rank.
	mutex sync.Mutex
	size  atomic.Int64
	// rank is that of the table of the last changed chunk. A shard has one table.
	rank atomic.Int64
}

func (x *keyIndex) getChunk(position keyspace.Position) *keyChunk {
	if chunks := x.tables[position.Table()].Load(); chunks != nil {
		return chunks[uint32(position)>>chunkBits].Load()
	}
	return nil
}

// iterateChunks yields the first position of each chunk, and the chunk.
func (x *keyIndex) iterateChunks() iter.Seq2[keyspace.Position, *keyChunk] {
	return func(yield func(keyspace.Position, *keyChunk) bool) {
		for table := range x.tables {
			chunks := x.tables[table].Load()
			for index := 0; chunks != nil && index < chunksPerTable; index++ {
				start := keyspace.Position(table*chunksPerTable+index) << chunkBits
				if chunk := chunks[index].Load(); chunk != nil && !yield(start, chunk) {
					return
				}
			}
		}
	}
}

// updateChunk replaces the chunk of position with the result of update, whose argument may be nil.
func (x *keyIndex) updateChunk(position keyspace.Position, update func(*keyChunk) *keyChunk) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	table := &x.tables[position.Table()]
	if table.Load() == nil {
		table.Store(new([chunksPerTable]atomic.Pointer[keyChunk]))
	}
	slot := &table.Load()[uint32(position)>>chunkBits]
	former := slot.Load()
	if former == droppedChunk {
		return
	}
	next := update(former)
	slot.Store(next)
	x.size.Add(next.getSize() - former.getSize())
	rank := x.cache.getRank(position.Table())
	x.rank.Store(int64(rank))
	x.cache.addKeyIndexBytes(rank, next.getSize()-former.getSize())
}

func (x *keyIndex) getAvailableBytes() int64 {
	return x.cache.getAvailableKeyIndexBytes(int(x.rank.Load()))
}

// indexUpdate holds the scratch space for adding runs to a keyIndex.
type indexUpdate struct {
	levelMerger
	added, recent entryList
	isSorted      bool
	spare         []uint64
}

// gatherEntries appends the entries of reader's run within one chunk to added.
func (u *indexUpdate) gatherEntries(reader *keyReader, keys keyspace.Range) error {
	firstSlot, classes := uint64(len(u.added.sources)), keyDigest(0)
	formerCount := len(u.added.entries)
	err := reader.visitDigests(keys, func(digests []keyDigest) {
		start := len(u.added.entries)
		entries := slices.Grow(u.added.entries, len(digests))[:start+len(digests)]
		for index, digest := range digests {
			entries[start+index] = uint64(digest>>1)<<identityBits | (firstSlot + uint64(digest&1))
			classes |= digest
		}
		u.added.entries, u.isSorted = entries, u.isSorted && (start == 0 || entries[start-1] <= entries[start])
	})
	if len(u.added.entries) > formerCount {
		for class := range int(classes&1) + 1 {
			u.added.sources = append(u.added.sources, newSourceClass(reader.run.sources.first, class))
		}
	}
	return err
}

// readEntries sets added to the sorted entries that the runs of readers have within one chunk.
func (u *indexUpdate) readEntries(readers []keyReader, keys keyspace.Range) error {
	u.added.entries, u.added.sources, u.isSorted = u.added.entries[:0], u.added.sources[:0], true
	for index := range readers {
		if err := u.gatherEntries(&readers[index], keys); err != nil {
			return err
		}
	}
	if !u.isSorted {
		u.sortAdded()
	}
	return nil
}

// sortAdded sorts added by identity, and keeps the order of equal ones.
func (u *indexUpdate) sortAdded() {
	const digitBits, digitCount, minRadixCount = 11, 3, 1000
	source := u.added.entries
	if len(source) < minRadixCount {
		slices.Sort(source)
		return
	}
	var offsets [digitCount][1 << digitBits]uint32
	for _, entry := range source {
		offsets[0][entry>>identityBits%(1<<digitBits)]++
		offsets[1][entry>>(identityBits+digitBits)%(1<<digitBits)]++
		offsets[2][entry>>(identityBits+2*digitBits)]++
	}
	target := slices.Grow(u.spare[:0], len(source))[:len(source)]
	for pass := range offsets {
		starts, shift, total := &offsets[pass], uint(identityBits+pass*digitBits)%64, uint32(0)
		for digit, count := range starts {
			starts[digit], total = total, total+count
		}
		for _, entry := range source {
			start := &starts[entry>>shift%(1<<digitBits)]
			target[*start] = entry
			*start++
		}
		source, target = target, source
	}
	u.added.entries, u.spare = source, target
}

// extendChunk returns former, which may be nil and starts at position start, with the entries in added, which has some.
func (u *indexUpdate) extendChunk(former *keyChunk, start keyspace.Position) *keyChunk {
	next := new(keyChunk)
	if former != nil {
		*next = *former
	}
	next.recent = u.addEntries(next.recent, &u.added)
	next.copiedCount += uint32(next.recent.countEntries())
	// The thresholds differ, so that the chunks do not all move at one checkpoint.
	eighths := 5 + uint64(start>>chunkBits%8)
	if uint64(next.copiedCount)*8 < uint64(next.base.countEntries())*eighths {
		return next
	}
	next.recent.unpackEntries(&u.recent)
	if u.hasMergedSource(next.base) || u.hasMergedSource(next.recent) {
		next.base = u.rebuildLevel(next.base, &u.recent)
	} else {
		next.base = u.addEntries(next.base, &u.recent)
	}
	next.recent, next.copiedCount = keyLevel{bucketBits: getBucketBits(len(u.recent.entries), len(u.recent.sources))}, 0
	return next
}

// keyListReadSize is the largest unit in which the key lists of a run are read.
const keyListReadSize = 256 << 10

// addRun indexes a run that the index lacks. oldest is the store's oldest view that is in use.
func (x *keyIndex) addRun(added *run, oldest *runView) error {
	update := indexUpdate{levelMerger: levelMerger{view: oldest}}
	readers := []keyReader{{run: added, readSize: keyListReadSize}}
	for position, exists := readers[0].findNextPosition(); exists; position, exists = readers[0].findNextPosition() {
		keys := getChunkRange(position)
		if err := update.readEntries(readers, keys); err != nil {
			return err
		}
		if len(update.added.entries) > 0 {
			x.updateChunk(keys.Start, func(former *keyChunk) *keyChunk { return update.extendChunk(former, keys.Start) })
		}
	}
	x.cache.trimKeyIndexes()
	return nil
}

// dropChunksOutside frees the chunks that have no position within keys.
func (x *keyIndex) dropChunksOutside(keys keyspace.Range) {
	for start := range x.iterateChunks() {
		if !keys.Overlaps(getChunkRange(start)) {
			x.updateChunk(start, func(*keyChunk) *keyChunk { return droppedChunk })
		}
	}
}

// evictLevels frees size bytes if it can. It starts with the base levels, whose runs are the fewest for their size.
func (x *keyIndex) evictLevels(size int64) {
	targetSize := x.size.Load() - size
	for _, includesRecent := range []bool{false, true} {
		for start, chunk := range x.iterateChunks() {
			if x.size.Load() <= targetSize {
				return
			}
			if chunk.base.words == nil && (!includesRecent || chunk.recent.words == nil) {
				continue
			}
			x.updateChunk(start, func(former *keyChunk) *keyChunk {
				next := *former
				if next.evictLevel(&next.base); includesRecent {
					next.evictLevel(&next.recent)
				}
				return &next
			})
			x.isIncomplete.Store(true)
		}
	}
}

func (c *keyChunk) evictLevel(level *keyLevel) {
	for _, source := range level.getSources() {
		c.firstCovered = max(c.firstCovered, sourceClass(source).getSource()+1)
	}
	*level = keyLevel{}
}
