package storage

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// A store mixes versions of two magnitudes, log indexes and timestamps. The key index
// records the class of a key's newest version, so that the timestamps in a run do not
// loosen the version bound of its other keys.
const (
	versionClassCount = 2
	firstLargeVersion = 1 << 48
)

func getVersionClass(version uint64) int {
	if version < firstLargeVersion {
		return 0
	}
	return 1
}

// fingerprintBits tells apart the keys of one position. With 4 billion keys in a table, one per
// position, an absent key matches another with a probability of 0.02%.
const fingerprintBits = 12

// keyDigest is a key's position, its fingerprint and, in the lowest bit, its version class.
// A partition's key list holds the digests of its keys, from which the key index is built.
type keyDigest uint64

// getFingerprint uses the low bits of hash, because a position may be the high bits of the same hash.
func getFingerprint(hash uint64) uint32 { return uint32(hash % (1 << fingerprintBits)) }

func newKeyDigest(position keyspace.Position, fingerprint uint32, class int) keyDigest {
	return (keyDigest(position)<<fingerprintBits|keyDigest(fingerprint))<<1 | keyDigest(class)
}

func digestCell(position keyspace.Position, key []byte, version uint64) keyDigest {
	return newKeyDigest(position, getFingerprint(xxhash.Sum64(key)), getVersionClass(version))
}

func (d keyDigest) getPosition() keyspace.Position {
	return keyspace.Position(d >> (fingerprintBits + 1))
}

// sortDigests sorts digests that are already in the order of their positions.
func sortDigests(digests []keyDigest) {
	const maxShiftCount = 32
	for end := 1; end < len(digests); end++ {
		next, index := digests[end], end
		for ; index > 0 && digests[index-1] > next; index-- {
			digests[index] = digests[index-1]
		}
		if digests[index] = next; end-index > maxShiftCount {
			slices.Sort(digests)
			return
		}
	}
}

// maxDistanceBits lets one unaligned word hold any distance.
const maxDistanceBits = 56

// appendKeyList appends sorted digests, none below firstPosition, as distances of one width.
func appendKeyList(buffer []byte, digests []keyDigest, firstPosition keyspace.Position) []byte {
	first := newKeyDigest(firstPosition, 0, 0)
	previous, union := first, keyDigest(1)
	for _, digest := range digests {
		previous, union = digest, union|(digest-previous)
	}
	width := uint(bits.Len64(uint64(union)))
	start := len(buffer) + 1
	end := start + getKeyListSize(len(digests), width)
	buffer = append(slices.Grow(buffer, end-len(buffer)), byte(width))[:end]
	clear(buffer[end-wordSize:])
	var pending uint64
	var pendingBits uint
	previous = first
	for _, digest := range digests {
		pending |= uint64(digest-previous) << pendingBits
		binary.LittleEndian.PutUint64(buffer[start:], pending)
		previous, pendingBits = digest, pendingBits+width
		start, pending, pendingBits = start+int(pendingBits/8), pending>>(pendingBits&^7), pendingBits%8
	}
	return buffer
}

// getKeyListSize includes a word of padding, so that every distance can be read as a word.
func getKeyListSize(keyCount int, width uint) int { return keyCount*int(width)/8 + wordSize }

// decodeKeyList appends the keyCount digests of a list for positions, and reports whether the list is well-formed.
func decodeKeyList(digests []keyDigest, list []byte, keyCount int, positions keyspace.Range) ([]keyDigest, bool) {
	if len(list) == 0 || list[0] == 0 || list[0] > maxDistanceBits || len(list)-1 != getKeyListSize(keyCount, uint(list[0])) {
		return digests, false
	}
	width, list := uint(list[0]), list[1:]
	digest, limit := newKeyDigest(positions.Start, 0, 0), newKeyDigest(positions.End, 0, 0)
	start, bitOffset, mask := len(digests), uint(0), uint64(1)<<width-1
	digests = slices.Grow(digests, keyCount)[:start+keyCount]
	for index := start; index < len(digests); index++ {
		digest += keyDigest(binary.LittleEndian.Uint64(list[bitOffset/8:]) >> (bitOffset % 8) & mask)
		if digest >= limit {
			return digests[:start], false
		}
		digests[index], bitOffset = digest, bitOffset+width
	}
	return digests, true
}

// keyReader reads the digests of a run in the order of their positions.
type keyReader struct {
	run *run
	// readSize is the number of bytes of key lists to read at once.
	readSize       int
	partitionIndex int
	// unread is the rest of digests, which belong to the partition before partitionIndex.
	digests, unread []keyDigest
	// buffer holds the bytes of bufferSegment from bufferOffset on.
	buffer        []byte
	bufferSegment *segment
	bufferOffset  int64
}

// visitDigests passes the run's digests within keys to visit, in sorted parts. Only the
// digests of a position that spans partitions are out of order. keys must ascend from call to call.
func (r *keyReader) visitDigests(keys keyspace.Range, visit func([]keyDigest)) error {
	keys = keyspace.Range{Start: max(keys.Start, r.run.keys.Start), End: min(keys.End, r.run.keys.End)}
	for keys.Start < keys.End {
		start, _ := slices.BinarySearch(r.unread, newKeyDigest(keys.Start, 0, 0))
		end, _ := slices.BinarySearch(r.unread, newKeyDigest(keys.End, 0, 0))
		if start < end {
			visit(r.unread[start:end])
		}
		if r.unread = r.unread[end:]; len(r.unread) > 0 {
			break
		}
		for r.partitionIndex < len(r.run.slots) && r.run.slots[r.partitionIndex].lastPosition < keys.Start {
			r.partitionIndex++
		}
		if r.partitionIndex == len(r.run.slots) || r.run.partitions[r.partitionIndex].firstPosition >= keys.End {
			break
		}
		if err := r.readPartition(); err != nil {
			return err
		}
	}
	return nil
}

// findNextPosition returns a lower bound on the position of the next unread digest within the run's keys, if there may be one.
func (r *keyReader) findNextPosition() (position keyspace.Position, exists bool) {
	switch {
	case len(r.unread) > 0:
		position = r.unread[0].getPosition()
	case r.partitionIndex < len(r.run.slots):
		position = r.run.partitions[r.partitionIndex].firstPosition
	default:
		return 0, false
	}
	return max(position, r.run.keys.Start), position < r.run.keys.End
}

func (r *keyReader) readPartition() (err error) {
	if r.run.partitions[r.partitionIndex].segment.format < firstKeyListFormat {
		r.digests, err = digestBlocks(r.digests[:0], r.run, r.partitionIndex)
	} else {
		r.digests, err = r.readKeyList(r.digests[:0])
	}
	r.unread = r.digests
	r.partitionIndex++
	return err
}

func (r *keyReader) readKeyList(digests []keyDigest) ([]keyDigest, error) {
	source := &r.run.partitions[r.partitionIndex]
	segment, start, size := source.segment, source.keyListOffset, int64(source.keyListSize)
	if segment != r.bufferSegment || start+size > r.bufferOffset+int64(len(r.buffer)) {
		// The key lists end where the index pages start.
		readSize := min(max(int64(r.readSize), size), segment.partitions[0].pageOffset-start)
		r.buffer, r.bufferSegment, r.bufferOffset = slices.Grow(r.buffer[:0], int(readSize))[:readSize], segment, start
		if err := segment.readBytes(r.buffer, start); err != nil {
			return nil, err
		}
	}
	list, err := segment.verifyChecksum(r.buffer[start-r.bufferOffset:][:size], start)
	if err != nil {
		return nil, err
	}
	positions := keyspace.Range{Start: source.firstPosition, End: r.run.slots[r.partitionIndex].lastPosition + 1}
	digests, isValid := decodeKeyList(digests, list, int(source.keyCount), positions)
	if !isValid {
		return nil, segment.newCorruptionError("malformed key list", start)
	}
	return digests, nil
}

// digestBlocks appends the sorted digests of a partition that has no key list.
func digestBlocks(digests []keyDigest, source *run, partitionIndex int) ([]keyDigest, error) {
	err := visitPartition(source, partitionIndex, func(position keyspace.Position, cell *Cell) {
		digest := digestCell(position, cell.Key, cell.Version)
		if len(digests) == 0 || digest != digests[len(digests)-1] {
			digests = append(digests, digest)
		}
	})
	sortDigests(digests)
	return digests, err
}
