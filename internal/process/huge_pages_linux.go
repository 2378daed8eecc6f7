package process

import (
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// requestHugePages asks for transparent huge pages on the first size bytes of the
// heap. Most distributions grant them only on request, and the Go runtime makes
// none. They shorten every TLB miss and make heap growth one fault per 2 MiB
// (journal/cache-misses.md). The allocations are never touched, so they use no memory,
// and the advice stays with their addresses when the collector reuses them.
func requestHugePages(size ByteSize) {
	if size < minHugePageHeap {
		return
	}
	// The runtime zeroes a whole allocation if any of its pages has been used before.
	const pieceSize = 32 * MiB
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	for range size / pieceSize {
		_ = unix.Madvise(make([]byte, pieceSize), unix.MADV_HUGEPAGE) // Fails only on a kernel without them.
	}
	runtime.GC()
}
