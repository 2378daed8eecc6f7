// Package prefetch starts loading memory into the CPU cache without waiting.
//
// The order path touches each transaction's state a few milliseconds apart, by
// when it has left the cache, and a miss costs as much as evaluating a command.
// Loops over a batch therefore request what the next elements need, so that
// their misses overlap (journal/cache-misses.md). No call changes behavior.
package prefetch

import "unsafe"

// GroupSize is how many elements a loop prefetches together, or how far it looks ahead.
const GroupSize = 16

// MaxBytes is about what the hardware's own prefetcher needs to take over.
const MaxBytes = 256

// Object prefetches *pointer, which may be nil.
func Object[T any](pointer *T) {
	if pointer != nil {
		prefetchRange(uintptr(unsafe.Pointer(pointer)), unsafe.Sizeof(*pointer))
	}
}

// Range prefetches size bytes at address, which need not be valid.
func Range(address uintptr, size int) { prefetchRange(address, uintptr(size)) }

// Prefix prefetches the first size bytes of *pointer, which may be nil.
func Prefix[T any](pointer *T, size int) {
	if pointer != nil {
		prefetchRange(uintptr(unsafe.Pointer(pointer)), uintptr(size))
	}
}

// Bytes prefetches the first MaxBytes of data.
func Bytes(data []byte) {
	if len(data) > 0 {
		prefetchRange(uintptr(unsafe.Pointer(&data[0])), uintptr(min(len(data), MaxBytes)))
	}
}

// Span prefetches all of data.
func Span(data []byte) {
	prefetchRange(uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)))
}

// Index prefetches the first cache line of elements[index], which need not exist.
func Index[T any](elements []T, index int) {
	prefetchRange(uintptr(unsafe.Pointer(unsafe.SliceData(elements)))+uintptr(index)*unsafe.Sizeof(elements[0]), 1)
}

// Element prefetches *pointers[index], if there is such an index.
func Element[T any](pointers []*T, index int) {
	if uint(index) < uint(len(pointers)) {
		Object(pointers[index])
	}
}

// Slice prefetches all of elements.
func Slice[T any](elements []T) {
	if len(elements) > 0 {
		prefetchRange(uintptr(unsafe.Pointer(&elements[0])), uintptr(len(elements))*unsafe.Sizeof(elements[0]))
	}
}

// Ahead prefetches elements[index], if the capacity of elements has such an index.
func Ahead[T any](elements []T, index int) {
	if uint(index) < uint(cap(elements)) {
		Object(&elements[:index+1][index])
	}
}

// Tail prefetches the memory that the appends to buffer will reach soon, if each adds up to 128 bytes.
func Tail(buffer []byte) {
	prefetchRange(uintptr(unsafe.Pointer(unsafe.SliceData(buffer)))+uintptr(len(buffer))+2*MaxBytes, 65)
}

// Text prefetches the first MaxBytes of text.
func Text(text string) { Bytes(unsafe.Slice(unsafe.StringData(text), len(text))) }
