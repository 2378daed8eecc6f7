package raftlog

import (
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/jorvik-market/jorvik/internal/disk/durable"
)

const (
	segmentFileSuffix = ".segment"
	// readSize is the size of sequential reads.
	readSize      = 1 << 20
	maxZeroedSize = 1 << 20
)

// segmentFile holds one segment at a time. Its name says nothing about that
// segment, so reusing it changes no file system metadata.
type segmentFile struct {
	path   string
	handle vfs.File
	// size is the length of the file. It belongs to the writer.
	size int64
	// syncedSize is a size that this process has made durable.
	syncedSize int64
	// readerCount, guarded by Log.mutex, delays reuse of the file.
	readerCount int
	// isFaulty, guarded by Log.mutex, means that a read or write has failed. The
	// file is deleted instead of reused.
	isFaulty bool
}

func (l *Log) getSegmentFilePath(number uint64) string {
	return l.config.FS.PathJoin(l.config.Directory, fmt.Sprintf("%06d%s", number, segmentFileSuffix))
}

func parseSegmentFileName(name string) (number uint64, isValid bool) {
	digits, hasSuffix := strings.CutSuffix(name, segmentFileSuffix)
	number, err := strconv.ParseUint(digits, 10, 64)
	return number, hasSuffix && err == nil
}

func (l *Log) openSegmentFile(number uint64) (*segmentFile, error) {
	path := l.getSegmentFilePath(number)
	handle, err := l.config.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	info, err := handle.Stat()
	if err != nil {
		return nil, errors.Join(err, handle.Close())
	}
	enableDirectIO(handle)
	return &segmentFile{path: path, handle: handle, size: info.Size()}, nil
}

// createSegmentFile durably creates a file for a segment of targetSize. A small one
// is filled with zeros, because an fsync after an append also writes metadata
// (journal/scale.md). That would double the writes of a busy log (journal/raft-log.md).
func (l *Log) createSegmentFile(number uint64, targetSize int64) (*segmentFile, error) {
	file, err := l.openSegmentFile(number)
	if err != nil {
		return nil, err
	}
	if targetSize <= maxZeroedSize {
		file.size = max(file.size, targetSize)
		err = file.writeAndSync(growAligned(nil, int(targetSize))[:targetSize], 0)
		file.syncedSize = targetSize
	}
	if err == nil {
		err = durable.SyncDirectory(l.config.FS, l.config.Directory)
	}
	if err != nil {
		return nil, errors.Join(err, l.removeSegmentFile(file))
	}
	return file, nil
}

func (l *Log) removeSegmentFile(file *segmentFile) error {
	return errors.Join(file.handle.Close(), l.config.FS.Remove(file.path))
}

func (f *segmentFile) writeAndSync(frame []byte, offset int64) error {
	if _, err := f.handle.WriteAt(frame, offset); err != nil {
		return fmt.Errorf("write %s: %w", f.path, err)
	}
	if err := f.handle.SyncData(); err != nil {
		return fmt.Errorf("sync %s: %w", f.path, err)
	}
	return nil
}

// isMediaError reports whether err comes from a bad sector or a file system's own
// checks, and not from permissions or a lack of resources.
func isMediaError(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG)
}

// recordFailure stops the reuse of file, unless err only says that the disk is full.
func (l *Log) recordFailure(file *segmentFile, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	file.isFaulty = file.isFaulty || !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, syscall.EDQUOT)
}

// readBlocks reads the blocks that cover [start, end) into buffer, which must be
// aligned. The result begins at alignDown(start), and is short at the end of the file.
func (f *segmentFile) readBlocks(buffer []byte, start, end int64) ([]byte, error) {
	size := int(alignUp(end) - alignDown(start))
	buffer = growAligned(buffer[:0], size)[:size]
	count, err := f.handle.ReadAt(buffer, alignDown(start))
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("%w: read at offset %d of %s: %w", ErrUnreadable, alignDown(start), f.path, err)
	}
	return buffer[:count], nil
}
