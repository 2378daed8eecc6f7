package storage

import (
	"encoding/binary"
	"math/bits"

	"github.com/cespare/xxhash/v2"
)

const (
	filterLineSize  = 64
	filterLineCount = 48
	filterSize      = filterLineCount * filterLineSize
	// largeClassRotation gives the two version classes different bits in each word.
	largeClassRotation = 29
)

// version1Filter is the Bloom filter that starts an index page of format versions 1 and 2.
// Only matchesVersion1Index reads it.
type version1Filter [filterSize]byte

// testKey reports whether key may have been added with a version class.
func (f *version1Filter) testKey(key []byte, class int) bool {
	hash := xxhash.Sum64(key)
	// The high half of the hash selects the line, and a remix of it one bit in each word.
	line := f[hash>>32*filterLineCount>>32*filterLineSize:]
	hash *= 0x9e3779b97f4a7c15
	for offset := 0; offset < filterLineSize; offset += wordSize {
		hash = bits.RotateLeft64(hash, 6)
		if binary.LittleEndian.Uint64(line[offset:])&bits.RotateLeft64(1<<(hash%64), class*largeClassRotation) == 0 {
			return false
		}
	}
	return true
}
