package process

import (
	"runtime"
	"runtime/debug"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	pieceSize    = 32 * MiB
	hugePageSize = 2 * MiB
)

// heapPieces holds ascending addresses in the heap, each of pieceSize bytes. The runtime
// allocates from the lowest address, and never unmaps its heap.
type heapPieces []uintptr

// requestHugePages asks for transparent huge pages on the first size bytes of the
// heap. Most distributions grant them only on request, and the Go runtime makes
// none. They shorten every TLB miss and make heap growth one fault per 2 MiB
// (journal/cache-misses.md). The allocations are never touched, so they use no memory,
// and the advice stays with their addresses when the collector reuses them.
func requestHugePages(size ByteSize) (pieces heapPieces) {
	if size < minHugePageHeap {
		return nil
	}
	// The runtime zeroes a whole allocation if any of its pages has been used before.
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	for range size / pieceSize {
		pieces = append(pieces, uintptr(unsafe.Pointer(&make([]byte, pieceSize)[0])))
	}
	runtime.GC()
	slices.Sort(pieces)
	pieces.advise(size, unix.MADV_HUGEPAGE)
	return pieces
}

// populate faults in the first size bytes without changing them. The first touch of a huge
// page can take milliseconds in a virtual machine, and would otherwise stall an event loop.
func (p heapPieces) populate(size ByteSize) { p.advise(size, unix.MADV_POPULATE_WRITE) }

// advise makes one call per page, because a call holds the lock that every mmap waits for.
func (p heapPieces) advise(size ByteSize, advice uintptr) {
	for offset := ByteSize(0); offset < size && int(offset/pieceSize) < len(p); offset += hugePageSize {
		address := p[offset/pieceSize] + uintptr(offset%pieceSize)
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, address, uintptr(hugePageSize), advice) // Fails only on a kernel without the advice.
	}
}
