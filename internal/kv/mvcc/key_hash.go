package mvcc

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// hashSource says how a key's hash follows from its suffix, the bytes after its prefix. These
// are the usual ways of building a key, and part of the log's format. No key needs to use one.
type hashSource byte

const (
	hashIsStored hashSource = iota
	hashOfSuffix
	// hashOfText is that of the suffix before its first control character.
	hashOfText
	// hashOfUUID is that of the canonical text of the suffix's last 16 bytes.
	hashOfUUID
	hashSourceCount

	hashSourceBits = 2
	uuidSize       = 16
)

func findHashSource(key []byte) hashSource {
	hash, suffix := binary.BigEndian.Uint32(key[1:]), key[keyspace.PrefixSize:]
	source := hashOfSuffix
	if len(suffix) == 1+uuidSize && suffix[0] < ' ' {
		source = hashOfUUID
	}
	for _, candidate := range [...]hashSource{source, hashOfText} {
		if candidate.computeHash(suffix) == hash {
			return candidate
		}
	}
	return hashIsStored
}

// computeHash returns what keyspace.AppendPrefix appends after the table.
func (s hashSource) computeHash(suffix []byte) uint32 {
	switch {
	case s == hashOfText:
		if end := slices.IndexFunc(suffix, func(character byte) bool { return character < ' ' }); end >= 0 {
			suffix = suffix[:end]
		}
	case s == hashOfUUID && len(suffix) >= uuidSize:
		var text [36]byte
		formatUUID(&text, (*[uuidSize]byte)(suffix[len(suffix)-uuidSize:]))
		return uint32(xxhash.Sum64(text[:]) >> 32)
	}
	return uint32(xxhash.Sum64(suffix) >> 32)
}

// formatUUID writes whole words, because the hash would wait for single bytes to reach the cache.
func formatUUID(text *[36]byte, id *[uuidSize]byte) {
	const dash = '-'
	a, b, c, d := formatHexDigits(id[0:]), formatHexDigits(id[4:]), formatHexDigits(id[8:]), formatHexDigits(id[12:])
	binary.LittleEndian.PutUint64(text[0:], a)
	binary.LittleEndian.PutUint64(text[8:], dash|b&0xffffffff<<8|dash<<40|b>>32<<48)
	binary.LittleEndian.PutUint64(text[16:], b>>48|dash<<16|c&0xffffffff<<24|dash<<56)
	binary.LittleEndian.PutUint64(text[24:], c>>32|d<<32)
	binary.LittleEndian.PutUint32(text[32:], uint32(d>>32))
}

// formatHexDigits returns the lowercase digits of the first four bytes of data, the first in the lowest byte.
func formatHexDigits(data []byte) uint64 {
	const ones = 0x0101010101010101
	spread := uint64(binary.LittleEndian.Uint32(data))
	spread = (spread | spread<<16) & 0x0000ffff0000ffff
	spread = (spread | spread<<8) & 0x00ff00ff00ff00ff
	nibbles := (spread>>4 | spread<<8) & (0x0f * ones)
	return nibbles + '0'*ones + (nibbles+6*ones)>>4&ones*('a'-'0'-10)
}
