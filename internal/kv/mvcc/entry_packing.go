package mvcc

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"

	"github.com/jorvik-market/jorvik/internal/base/bufferpool"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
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

// A packed lock starts with its form, the size of its fields, the tables of its key and its primary, and the header of
// its mutation. The form has the hashSource of each of the two keys, and these flags.
const (
	packedLockHeaderSize = 4 + kv.MutationHeaderSize

	primaryIsValue byte = 1 << (2 * hashSourceBits)
	primaryEndsKey byte = primaryIsValue << 1
)

type entryPacker struct{ columns [columnCount][]byte }

var entryPackerPool = sync.Pool{New: func() any { return new(entryPacker) }}

// appendPackedEntry appends the packed form of an entry that an Evaluator has made.
func appendPackedEntry(buffer, entry []byte) []byte {
	p := entryPackerPool.Get().(*entryPacker)
	defer entryPackerPool.Put(p)
	for index := range p.columns {
		p.columns[index] = p.columns[index][:0]
	}
	locks, _ := splitEntry(entry)
	locksSize := locks.Len()
	var lock storedLock
	for previous := (lockContext{}); locks.Len() > 0; {
		start := locksSize - locks.Len()
		readDifference(&locks, &previous.slot)
		lock.decode(&locks, &previous)
		p.addLock(entry[start:locksSize-locks.Len()-len(lock.mutation)], lock.mutation)
	}
	buffer = wire.AppendUvarint(wire.AppendUvarint(buffer, len(entry)), len(p.columns[columnHeaders]))
	buffer = wire.AppendUvarint(wire.AppendUvarint(buffer, len(p.columns[columnKeys])), len(p.columns[columnValues]))
	buffer = wire.AppendBytes(buffer, p.columns[columnRaw])
	joined := append(append(append(p.columns[columnHeaders], p.columns[columnKeys]...), p.columns[columnValues]...), entry[locksSize:]...)
	p.columns[columnHeaders] = joined
	buffer = slices.Grow(buffer, s2.MaxEncodedLen(len(joined)))
	return buffer[:len(buffer)+len(s2.Encode(buffer[len(buffer):cap(buffer)], joined))]
}

// addLock takes the bytes of a lock before its mutation, and that mutation.
func (p *entryPacker) addLock(fields []byte, mutation kv.EncodedMutation) {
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
	headers := append(p.columns[columnHeaders], form, byte(len(fields)), key[0], primaryTable)
	p.columns[columnHeaders] = append(wire.AppendUint64(headers, binary.LittleEndian.Uint64(mutation)), fields...)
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

// entryUnpacker reads the columns of a packed entry.
type entryUnpacker struct{ columns [columnCount]wire.Reader }

// unpackEntry reverses appendPackedEntry. The result is from the bufferpool.
func unpackEntry(packed []byte) (entry []byte, err error) {
	var u entryUnpacker
	reader := wire.NewReader(packed)
	entrySize, sizes := reader.Uvarint(), [...]uint64{reader.Uvarint(), reader.Uvarint(), reader.Uvarint()}
	u.columns[columnRaw] = wire.NewReader(reader.Bytes())
	compressed := reader.Rest()
	joinedSize, err := s2.DecodedLen(compressed)
	// A lock at most doubles, when its primary repeats a field.
	if err != nil || entrySize > 2*uint64(joinedSize+len(packed)) {
		return nil, wire.ErrMalformed
	}
	joined := bufferpool.Get(joinedSize)
	defer bufferpool.Put(joined)
	if _, err := s2.Decode(joined, compressed); err != nil {
		return nil, err
	}
	reader = wire.NewReader(joined)
	for index, size := range sizes {
		u.columns[index] = wire.NewReader(reader.Take(size))
	}
	for entry = bufferpool.Get(int(entrySize))[:0]; u.columns[columnHeaders].Len() > 0 && err == nil; {
		entry, err = u.appendLock(entry)
	}
	// A truncated column shortens the entry.
	if entry = append(entry, reader.Rest()...); err != nil || uint64(len(entry)) != entrySize {
		return nil, wire.ErrMalformed
	}
	return entry, nil
}

func (u *entryUnpacker) appendLock(entry []byte) ([]byte, error) {
	header := u.columns[columnHeaders].Take(packedLockHeaderSize)
	if header == nil {
		return entry, wire.ErrMalformed
	}
	form, mutationHeader := header[0], kv.EncodedMutation(header[packedLockHeaderSize-kv.MutationHeaderSize:])
	keySize, valueSize, primarySize := mutationHeader.GetFieldSizes()
	keySuffix, value := u.columns[columnKeys].Take(uint64(keySize-keyspace.PrefixSize)), u.columns[columnValues].Take(uint64(valueSize))
	keySource, primarySource := hashSource(form)%hashSourceCount, hashSource(form>>hashSourceBits)%hashSourceCount

	entry = wire.AppendUint64(append(entry, u.columns[columnHeaders].Take(uint64(header[1]))...), binary.LittleEndian.Uint64(mutationHeader))
	entry = append(appendKey(entry, header[2], keySource, u.takeHash(keySource), keySuffix), value...)
	if primarySize == 0 {
		return entry, nil
	}
	storedHash, suffixSize, suffix := u.takeHash(primarySource), primarySize-keyspace.PrefixSize, value
	if form&primaryEndsKey != 0 {
		suffix = entry[max(len(entry)-len(value)-max(suffixSize, 0), 0) : len(entry)-len(value)]
	} else if form&primaryIsValue == 0 {
		suffix = u.columns[columnRaw].Take(uint64(suffixSize))
	}
	return appendKey(entry, header[3], primarySource, storedHash, suffix), nil
}

func (u *entryUnpacker) takeHash(source hashSource) []byte {
	if source != hashIsStored {
		return nil
	}
	return u.columns[columnRaw].Take(keyspace.PrefixSize - 1)
}

func appendKey(buffer []byte, table byte, source hashSource, storedHash, suffix []byte) []byte {
	if buffer = append(buffer, table); source == hashIsStored {
		return append(append(buffer, storedHash...), suffix...)
	}
	return append(binary.BigEndian.AppendUint32(buffer, source.computeHash(suffix)), suffix...)
}
