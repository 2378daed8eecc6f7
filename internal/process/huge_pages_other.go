//go:build !linux

package process

func requestHugePages(ByteSize) {}
