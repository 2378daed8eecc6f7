//go:build !linux

package process

type heapChunks struct{}

func requestHugePages(ByteSize) heapChunks { return heapChunks{} }

func (heapChunks) populate(ByteSize) {}
