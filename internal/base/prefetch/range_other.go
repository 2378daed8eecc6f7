//go:build !amd64 && !arm64

package prefetch

func prefetchRange(_, _ uintptr) {}
