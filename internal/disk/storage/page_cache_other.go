//go:build !linux

package storage

import "github.com/cockroachdb/pebble/v2/vfs"

// dropCachedPages has no equivalent here, so Verify may read cached pages.
func dropCachedPages(vfs.File) {}
