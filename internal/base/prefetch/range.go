//go:build amd64 || arm64

package prefetch

// prefetchRange prefetches every cache line that holds one of size bytes at address.
func prefetchRange(address, size uintptr)
