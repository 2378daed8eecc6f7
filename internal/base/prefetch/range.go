//go:build amd64 || arm64

package prefetch

import "unsafe"

// prefetchRange prefetches every cache line that holds one of size bytes at address.
//
//go:noescape
func prefetchRange(address unsafe.Pointer, size uintptr)
