package process

import (
	"runtime"
	"runtime/debug"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	chunkSize    = 32 * MiB
	hugePageSize = 2 * MiB
)

// heapChunks holds ascending addresses in the heap, each of chunkSize bytes. The runtime
// allocates from the lowest address, and never unmaps its heap.
type heapChunks []uintptr

// requestHugePages asks for transparent huge pages on the first size bytes of the
// heap. Most distributions grant them only on request, and the Go runtime makes
// none. They shorten every TLB miss and make heap growth one fault per 2 MiB
// (journal/cache-misses.md). The allocations are never touched, so they use no memory,
// and the advice stays with their addresses when the collector reuses them.
func requestHugePages(size ByteSize) (chunks heapChunks) {
	if size < minHugePageHeap {
		return nil
	}
	// The runtime zeroes a whole allocation if any of its pages has been used before.
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	for range size / chunkSize {
		chunks = append(chunks, uintptr(unsafe.Pointer(&make([]byte, chunkSize)[0])))
	}
	runtime.GC()
	slices.Sort(chunks)
	chunks.advise(size, unix.MADV_HUGEPAGE)
	return chunks
}

// populate faults in the first size bytes without changing them. The first touch of a huge
// page can take milliseconds in a virtual machine, and would otherwise stall an event loop.
func (p heapChunks) populate(size ByteSize) { p.advise(size, unix.MADV_POPULATE_WRITE) }

// advise makes one call per page, because a call holds the lock that every mmap waits for.
func (p heapChunks) advise(size ByteSize, advice uintptr) {
	for offset := ByteSize(0); offset < size && int(offset/chunkSize) < len(p); offset += hugePageSize {
		address := p[offset/chunkSize] + uintptr(offset%chunkSize)
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, address, uintptr(hugePageSize), advice) // Fails only on a kernel without the advice.
	}
}
