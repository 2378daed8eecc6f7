// Package bufferpool recycles byte slices. A fresh allocation is zeroed and is not in the
// CPU cache, which costs several times as much as filling a buffer that was just in use.
//
// A buffer has one owner at a time. An owner that does not call Put leaves it to the garbage collector.
package bufferpool

import (
	"math/bits"
	"sync"
	"unsafe"
)

const (
	minSizeBits = 6
	maxSizeBits = 22
	// Each power of two has 1 << stepBits size classes, so a buffer wastes at most a fifth of its capacity.
	stepBits   = 2
	classCount = (maxSizeBits-minSizeBits)<<stepBits + 1

	poisonByte = 0xdb
)

// pools hold the address of each buffer's first byte, which unlike a slice needs no allocation.
var pools [classCount]sync.Pool

// findClass returns the smallest class that holds size bytes, which may be classCount or more.
func findClass(size int) (class, capacity int) {
	last := max(size, 1<<minSizeBits) - 1
	shift := bits.Len(uint(last)) - 1 - stepBits
	stepCount := last>>shift + 1
	return (shift+stepBits-minSizeBits-1)<<stepBits + stepCount, stepCount << shift
}

// Get returns a buffer of length size, whose content is undefined.
func Get(size int) []byte {
	class, capacity := findClass(size)
	if class >= classCount {
		return make([]byte, size)
	}
	if first, isFound := pools[class].Get().(*byte); isFound {
		return unsafe.Slice(first, capacity)[:size]
	}
	return make([]byte, size, capacity)
}

// Grow returns buffer, or a larger copy that replaces it, with capacity for count more bytes.
func Grow(buffer []byte, count int) []byte {
	if len(buffer)+count <= cap(buffer) {
		return buffer
	}
	grown := append(Get(max(len(buffer)+count, 2*cap(buffer)))[:0], buffer...)
	Put(buffer)
	return grown
}

// Put gives up buffer, up to its capacity. No slice of it may be used afterwards.
// It accepts any slice, and keeps those whose capacity Get could have returned.
func Put(buffer []byte) {
	if poisonsOnPut {
		Poison(buffer)
	}
	if class, capacity := findClass(cap(buffer)); class < classCount && capacity == cap(buffer) {
		pools[class].Put(unsafe.SliceData(buffer))
	}
}

// Poison overwrites a released buffer, so that a later use of it fails a test.
func Poison(buffer []byte) {
	if len(buffer) == 0 {
		return
	}
	buffer[0] = poisonByte
	for filled := 1; filled < len(buffer); filled *= 2 {
		copy(buffer[filled:], buffer[:filled])
	}
}
