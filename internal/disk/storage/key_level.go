package storage

import (
	"math/bits"
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/prefetch"
)

const (
	// identityBits is the size of an identity: a position within its chunk, then a fingerprint.
	identityBits = 32
	// maxBucketEntries bounds the mean number of entries in a bucket.
	maxBucketEntries = 64
)

// sourceID numbers the runs that a store has opened and the checkpoints that it has written since.
type sourceID uint32

// sourceRange is the sources from first to last, inclusive.
type sourceRange struct{ first, last sourceID }

// joinSources returns the sources of adjacent runs.
func joinSources(runs []*run) sourceRange {
	joined := runs[0].sources
	for _, run := range runs {
		joined.last = max(joined.last, run.sources.last)
	}
	return joined
}

// sourceClass is a sourceID and, in the lowest bit, a version class.
type sourceClass uint32

func newSourceClass(source sourceID, class int) sourceClass {
	return sourceClass(source)<<1 | sourceClass(class)
}

func (s sourceClass) getSource() sourceID { return sourceID(s >> 1) }

// entryList is the unpacked form of a keyLevel. Each entry is an identity in the
// high half, and a slot, which is an index of sources, in the low half.
type entryList struct {
	entries []uint64
	sources []sourceClass
}

// keyLevel is an immutable, sorted multimap from identities to sources, at four bytes an entry.
// The highest bucketBits of an identity select its bucket. The entry omits them, and holds
// the slot in the room that this leaves. An empty level has no words, and the bucketBits that it is likely to need.
type keyLevel struct {
	// words holds the start of each bucket in words, the end of the last one, the entries and the sources.
	words      []uint32
	bucketBits uint8
}

func getBucketBits(entryCount, sourceCount int) uint8 {
	return uint8(max(min(bits.Len(uint(entryCount/maxBucketEntries)), chunkBits), bits.Len(uint(sourceCount-1))))
}

func (l *keyLevel) getOffsets() []uint32 { return l.words[:1<<l.bucketBits+1] }

func (l *keyLevel) countEntries() int {
	if l.words == nil {
		return 0
	}
	return int(l.words[1<<l.bucketBits] - l.words[0])
}

// getSources returns the sourceClass of each slot.
func (l *keyLevel) getSources() []uint32 {
	if l.words == nil {
		return nil
	}
	return l.words[l.words[1<<l.bucketBits]:]
}

// splitIdentity returns the bucket of identity, and its entry with slot 0.
func (l *keyLevel) splitIdentity(identity uint32) (bucket int, entry uint32) {
	shifted := uint64(identity) << (l.bucketBits % 64)
	return int(shifted >> identityBits), uint32(shifted)
}

// predictEntry returns the bounds of identity's bucket, and an index in it near which identity belongs.
func (l *keyLevel) predictEntry(identity uint32) (start, prediction, end int) {
	bucket, entry := l.splitIdentity(identity)
	start, end = int(l.words[bucket]), int(l.words[bucket+1])
	return start, start + int(uint64(entry)*uint64(end-start)>>identityBits), end
}

func (l *keyLevel) prefetchBounds(identity uint32) {
	if l.words != nil {
		bucket, _ := l.splitIdentity(identity)
		prefetch.Index(l.words, bucket)
	}
}

func (l *keyLevel) prefetchEntries(identity uint32) {
	if l.words != nil {
		_, prediction, _ := l.predictEntry(identity)
		prefetch.Object((*[12]uint32)(l.words[max(prediction-6, 0):][:12]))
	}
}

// findEntries returns the entries whose identities equal identity, whose lowest ignoredBits are
// zero, in all other bits. A bucket holds whole positions.
func (l *keyLevel) findEntries(identity uint32, ignoredBits uint8) []uint32 {
	if l.words == nil {
		return nil
	}
	start, index, end := l.predictEntry(identity)
	_, first := l.splitIdentity(identity)
	words := l.words[:end]
	if end-start > 2*maxBucketEntries {
		// The keys of one position fill the bucket, so the prediction is of no use.
		index, _ = slices.BinarySearch(words[start:], first)
		index += start
	}
	for index > start && words[index-1] >= first {
		index--
	}
	for index < len(words) && words[index] < first {
		index++
	}
	last := first | uint32(uint64(1)<<(l.bucketBits+ignoredBits)-1)
	for start = index; index < len(words) && words[index] <= last; {
		index++
	}
	return words[start:index]
}

func (l *keyLevel) getSourceOf(entry uint32) sourceClass {
	return sourceClass(l.getSources()[entry%(1<<l.bucketBits)])
}

// unpackEntries replaces the contents of list with the level's.
func (l *keyLevel) unpackEntries(list *entryList) {
	count := l.countEntries()
	list.entries, list.sources = slices.Grow(list.entries[:0], count)[:count], list.sources[:0]
	if count == 0 {
		return
	}
	offsets, slotMask, shift := l.getOffsets(), uint32(1)<<l.bucketBits-1, (identityBits-l.bucketBits)%64
	for bucket, end := range offsets[1:] {
		entries := l.words[offsets[bucket]:end]
		unpacked := list.entries[offsets[bucket]-offsets[0]:][:len(entries)]
		for index, entry := range entries {
			unpacked[index] = (uint64(bucket)<<identityBits|uint64(entry&^slotMask))<<shift | uint64(entry&slotMask)
		}
	}
	for _, source := range l.getSources() {
		list.sources = append(list.sources, sourceClass(source))
	}
}

// canInsert reports whether the level's buckets and slots suffice for added too.
func (l *keyLevel) canInsert(added *entryList) bool {
	entryCount, sourceCount := l.countEntries()+len(added.entries), len(l.getSources())+len(added.sources)
	return getBucketBits(entryCount, sourceCount) <= l.bucketBits
}

// packLevel returns a level with the sorted entries of list, which is not empty, and at least minBucketBits.
func packLevel(list *entryList, minBucketBits uint8) keyLevel {
	level := keyLevel{bucketBits: max(getBucketBits(len(list.entries), len(list.sources)), minBucketBits)}
	start := 1<<level.bucketBits + 1
	level.words = makeWords(start + len(list.entries) + len(list.sources))
	offsets, entries := level.words[:start], level.words[start:][:len(list.entries)]
	for index, next := range list.entries {
		bucket, entry := level.splitIdentity(uint32(next >> identityBits))
		entries[index], offsets[bucket+1] = entry|uint32(next), uint32(start+index+1)
	}
	offsets[0] = uint32(start)
	for bucket := 1; bucket < len(offsets); bucket++ {
		offsets[bucket] = max(offsets[bucket], offsets[bucket-1])
	}
	for slot, source := range list.sources {
		level.words[start+len(entries)+slot] = uint32(source)
	}
	return level
}

// wordPadding lets a prefetch or a copy of fixed size start at any entry.
const wordPadding = 16

func makeWords(count int) []uint32 { return make([]uint32, count, count+wordPadding) }

// insertEntries returns a copy of the level with the sorted entries of added. It requires canInsert.
func (l *keyLevel) insertEntries(added *entryList) keyLevel {
	former, offsets, firstSlot := l.words, l.getOffsets(), uint32(len(l.getSources()))
	words := makeWords(len(former) + len(added.entries) + len(added.sources))
	copiedEnd := int(offsets[0])
	for addedCount, next := range added.entries {
		bucket, entry := l.splitIdentity(uint32(next >> identityBits))
		entry |= firstSlot + uint32(next)
		index, end := max(copiedEnd, int(offsets[bucket])), int(offsets[bucket+1])
		for index < end && former[index] <= entry {
			index++
		}
		if source, target := former[copiedEnd:index], words[copiedEnd+addedCount:]; len(source) <= wordPadding {
			// The next entries and the sources overwrite the excess.
			to, from := (*[wordPadding]uint32)(target[:wordPadding]), (*[wordPadding]uint32)(source[:wordPadding])
			*(*[4]uint32)(to[:]), *(*[4]uint32)(to[4:]) = [4]uint32(from[:]), [4]uint32(from[4:])
			*(*[4]uint32)(to[8:]), *(*[4]uint32)(to[12:]) = [4]uint32(from[8:]), [4]uint32(from[12:])
		} else {
			copy(target, source)
		}
		// Until the loop below, an offset is the number of added entries before its bucket, or zero.
		words[index+addedCount], words[bucket+1], copiedEnd = entry, uint32(addedCount+1), index
	}
	copy(words[copiedEnd+len(added.entries):], former[copiedEnd:])
	for slot, source := range added.sources {
		words[len(former)+len(added.entries)+slot] = uint32(source)
	}
	var addedCount uint32
	for bucket, offset := range offsets {
		addedCount = max(addedCount, words[bucket])
		words[bucket] = offset + addedCount
	}
	return keyLevel{words, l.bucketBits}
}

// levelMerger holds the scratch space for combining levels.
type levelMerger struct {
	// view is the oldest view of the store that is in use. The sources that share a run
	// in it share one in every later view, so their entries can be joined.
	view           *runView
	former, merged entryList
	slots          []uint32
}

// addEntries returns a level with the entries of level and the sorted entries of added.
func (m *levelMerger) addEntries(level keyLevel, added *entryList) keyLevel {
	if len(added.entries) == 0 {
		return level
	}
	if level.words == nil {
		return packLevel(added, level.bucketBits)
	}
	if level.canInsert(added) {
		return level.insertEntries(added)
	}
	return m.rebuildLevel(level, added)
}

// hasMergedSource reports whether a merge has joined one of the level's sources to an earlier one.
func (m *levelMerger) hasMergedSource(level keyLevel) bool {
	return slices.ContainsFunc(level.getSources(), func(source uint32) bool {
		return m.view.getCanonicalSource(sourceClass(source)) != sourceClass(source)
	})
}

// rebuildLevel is addEntries with new buckets and slots. It keeps one entry for each identity and run.
func (m *levelMerger) rebuildLevel(level keyLevel, added *entryList) keyLevel {
	level.unpackEntries(&m.former)
	m.assignSlots(slices.Concat(m.former.sources, added.sources))
	left, right := m.former.entries, added.entries
	leftSlots, rightSlots := m.slots[:len(m.former.sources)], m.slots[len(m.former.sources):]
	merged, count := slices.Grow(m.merged.entries[:0], len(left)+len(right))[:len(left)+len(right)], 0
	for len(left) > 0 || len(right) > 0 {
		var entry uint64
		if len(right) == 0 || len(left) > 0 && left[0]>>identityBits <= right[0]>>identityBits {
			entry, left = replaceSlot(left[0], leftSlots), left[1:]
		} else {
			entry, right = replaceSlot(right[0], rightSlots), right[1:]
		}
		if count == 0 || entry != merged[count-1] {
			merged[count] = entry
			count++
		}
	}
	m.merged.entries = merged[:count]
	return packLevel(&m.merged, 0)
}

func replaceSlot(entry uint64, slots []uint32) uint64 {
	return entry>>identityBits<<identityBits | uint64(slots[uint32(entry)])
}

// assignSlots sets merged.sources to the distinct canonical forms of sources, and slots to the slot of each.
func (m *levelMerger) assignSlots(sources []sourceClass) {
	for index, source := range sources {
		sources[index] = m.view.getCanonicalSource(source)
	}
	distinct := append(m.merged.sources[:0], sources...)
	slices.Sort(distinct)
	m.merged.sources, m.slots = slices.Compact(distinct), m.slots[:0]
	for _, source := range sources {
		slot, _ := slices.BinarySearch(m.merged.sources, source)
		m.slots = append(m.slots, uint32(slot))
	}
}
