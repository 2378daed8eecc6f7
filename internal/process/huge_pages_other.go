//go:build !linux

package process

type heapPieces struct{}

func requestHugePages(ByteSize) heapPieces { return heapPieces{} }

func (heapPieces) populate(ByteSize) {}
