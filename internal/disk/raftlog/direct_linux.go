package raftlog

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// enableDirectIO bypasses the page cache (journal/raft-log.md). A file system
// without O_DIRECT refuses the flag, and the file stays buffered.
func enableDirectIO(file vfs.File) {
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd {
		_, _ = unix.FcntlInt(descriptor, unix.F_SETFL, unix.O_DIRECT)
	}
}
