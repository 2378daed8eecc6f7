package mvcc

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"

	"github.com/jorvik-market/jorvik/internal/base/bufferpool"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/prefetch"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/kv"
)

// A packed entry stores like fields of all its locks together, and leaves out the hashes of their keys. Those are
// random, and would end each of the compressor's matches (journal/history-cost.md). docs/format.md has the layout.
const (
	columnHeaders = iota
	columnKeys
	columnValues
	// columnRaw holds the primaries and the stored hashes. It does not compress.
	columnRaw
	columnCount
)

// A packed lock's header is the lock without its mutation, its form, the tables of its key and its primary, and
// the header of its mutation. The form has the hashSource of each of the two keys, and these flags.
const (
	packedMutationHeaderSize = 3 + kv.MutationHeaderSize

	primaryIsValue byte = 1 << (2 * hashSourceBits)
	primaryEndsKey byte = primaryIsValue << 1
)

// entryPacker gathers the locks of one entry.
type entryPacker struct {
	columns  [columnCount][]byte
	previous lockContext
}

var entryPackerPool = sync.Pool{New: func() any { return new(entryPacker) }}

// appendPackedEntry only reads entry, and may run on any goroutine.
func appendPackedEntry(buffer []byte, entry *Entry) []byte {
	p := entryPackerPool.Get().(*entryPacker)
	defer entryPackerPool.Put(p)
	p.setLocks(entry.locks)
	return p.appendPacked(buffer, entry.data)
}

func (p *entryPacker) setLocks(locks []grantedLock) {
	for index := range p.columns {
		p.columns[index] = p.columns[index][:0]
	}
	p.previous = lockContext{}
	for index := range locks {
		if ahead := index + prefetch.GroupSize/2; ahead < len(locks) {
			prefetch.Bytes(locks[ahead].mutation)
		}
		p.addLock(locks[index].slot, &locks[index].Attempt, locks[index].mutation)
	}
}

// appendPacked appends the packed entry that has the added locks, and then encodedEffects.
func (p *entryPacker) appendPacked(buffer, encodedEffects []byte) []byte {
	headers, keys, values := p.columns[columnHeaders], p.columns[columnKeys], p.columns[columnValues]
	buffer = wire.AppendUvarint(wire.AppendUvarint(wire.AppendUvarint(buffer, len(headers)), len(keys)), len(values))
	buffer = wire.AppendBytes(buffer, p.columns[columnRaw])
	joined := append(append(append(headers, keys...), values...), encodedEffects...)
	p.columns[columnHeaders] = joined[:len(headers)]
	buffer = slices.Grow(buffer, s2.MaxEncodedLen(len(joined)))
	return buffer[:len(buffer)+len(s2.Encode(buffer[len(buffer):cap(buffer)], joined))]
}

func (p *entryPacker) addLock(slot kv.LockSlot, attempt *kv.Attempt, mutation kv.EncodedMutation) {
	key, value, primary := mutation.GetKey(), mutation.GetValue(), mutation.GetPrimary()
	form, primaryTable := byte(p.addHash(key)), byte(0)
	if len(primary) > 0 {
		form, primaryTable = form|byte(p.addHash(primary))<<hashSourceBits, primary[0]
		switch suffix := primary[keyspace.PrefixSize:]; {
		case bytes.Equal(suffix, value):
			form |= primaryIsValue
		case bytes.HasSuffix(key, suffix):
			form |= primaryEndsKey
		default:
			p.columns[columnRaw] = append(p.columns[columnRaw], suffix...)
		}
	}
	headers := appendLockFields(p.columns[columnHeaders], slot, attempt, &p.previous)
	headers = append(headers, form, key[0], primaryTable)
	p.columns[columnHeaders] = wire.AppendUint64(headers, binary.LittleEndian.Uint64(mutation))
	p.columns[columnKeys] = append(p.columns[columnKeys], key[keyspace.PrefixSize:]...)
	p.columns[columnValues] = append(p.columns[columnValues], value...)
}

// addHash stores the hash of key unless it can be computed.
func (p *entryPacker) addHash(key []byte) hashSource {
	source := findHashSource(key)
	if source == hashIsStored {
		p.columns[columnRaw] = append(p.columns[columnRaw], key[1:keyspace.PrefixSize]...)
	}
	return source
}

// maxJoinedSize is far above the size of an entry, and bounds what a malformed one allocates.
const maxJoinedSize = 64 << 20

// entryUnpacker reads a packed entry.
type entryUnpacker struct {
	columns  [columnCount]wire.Reader
	previous lockContext
	effects  wire.Reader
	// joined is from the bufferpool, and holds effects and the compressed columns.
	joined []byte
}

// open must be followed by close.
func (u *entryUnpacker) open(packed []byte) error {
	reader := wire.NewReader(packed)
	sizes := [...]uint64{reader.Uvarint(), reader.Uvarint(), reader.Uvarint()}
	u.columns[columnRaw] = wire.NewReader(reader.Bytes())
	compressed := reader.Rest()
	joinedSize, err := s2.DecodedLen(compressed)
	if err != nil || joinedSize > maxJoinedSize {
		return wire.ErrMalformed
	}
	u.joined = bufferpool.Get(joinedSize)
	if _, err := s2.Decode(u.joined, compressed); err != nil {
		return err
	}
	u.effects = wire.NewReader(u.joined)
	for index, size := range sizes {
		u.columns[index] = wire.NewReader(u.effects.Take(size))
	}
	return u.effects.Err()
}

func (u *entryUnpacker) close() { bufferpool.Put(u.joined) }

func (u *entryUnpacker) hasLock() bool { return u.columns[columnHeaders].Len() > 0 }

// readSlot returns the slot of the next lock. readLock must follow.
func (u *entryUnpacker) readSlot() kv.LockSlot {
	return readDifference(&u.columns[columnHeaders], &u.previous.slot)
}

// readLock sets lock, and builds its mutation in arena.
func (u *entryUnpacker) readLock(lock *storedLock, arena *pageArena) error {
	lock.decodeAttempt(&u.columns[columnHeaders], &u.previous)
	header := u.columns[columnHeaders].Take(packedMutationHeaderSize)
	if header == nil {
		return wire.ErrMalformed
	}
	form, mutationHeader := header[0], kv.EncodedMutation(header[packedMutationHeaderSize-kv.MutationHeaderSize:])
	keySize, valueSize, primarySize := mutationHeader.GetFieldSizes()
	keySuffix := u.columns[columnKeys].Take(uint64(keySize - keyspace.PrefixSize))
	value := u.columns[columnValues].Take(uint64(valueSize))
	if len(keySuffix) != keySize-keyspace.PrefixSize || len(value) != valueSize {
		return wire.ErrMalformed
	}
	lock.mutation = arena.allocate(kv.MutationHeaderSize + keySize + valueSize + primarySize)
	binary.LittleEndian.PutUint64(lock.mutation, binary.LittleEndian.Uint64(mutationHeader))
	key, primary := lock.mutation[kv.MutationHeaderSize:][:keySize], lock.mutation[len(lock.mutation)-primarySize:]
	keySource, primarySource := hashSource(form)%hashSourceCount, hashSource(form>>hashSourceBits)%hashSourceCount
	writeKey(key, header[1], keySource, u.takeHash(keySource), keySuffix)
	if copy(lock.mutation[kv.MutationHeaderSize+keySize:], value); primarySize == 0 {
		return u.columns[columnRaw].Err()
	}
	storedHash, suffixSize, suffix := u.takeHash(primarySource), primarySize-keyspace.PrefixSize, value
	if form&primaryEndsKey != 0 {
		suffix = key[max(len(key)-max(suffixSize, 0), 0):]
	} else if form&primaryIsValue == 0 {
		suffix = u.columns[columnRaw].Take(uint64(suffixSize))
	}
	if len(suffix) != suffixSize {
		return wire.ErrMalformed
	}
	writeKey(primary, header[2], primarySource, storedHash, suffix)
	return u.columns[columnRaw].Err()
}

func (u *entryUnpacker) takeHash(source hashSource) []byte {
	if source != hashIsStored {
		return nil
	}
	return u.columns[columnRaw].Take(keyspace.PrefixSize - 1)
}

// writeKey fills key, which has the size of a prefix and suffix.
func writeKey(key []byte, table byte, source hashSource, storedHash, suffix []byte) {
	if key[0] = table; source == hashIsStored {
		copy(key[1:], storedHash)
	} else {
		binary.BigEndian.PutUint32(key[1:], source.computeHash(suffix))
	}
	copy(key[keyspace.PrefixSize:], suffix)
}
