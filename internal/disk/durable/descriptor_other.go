//go:build !linux

package durable

import "os"

// GetDescriptorPath returns the path that opened directory, because only Linux resolves
// paths through a descriptor. PinnedFS then detects a replacement, but cannot bypass it.
func GetDescriptorPath(directory *os.File) string { return directory.Name() }
