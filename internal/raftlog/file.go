package raftlog

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/jorvik-market/jorvik/internal/durable"
)

const (
	// formatVersion changes with every incompatible change to the files.
	formatVersion     = 1
	formatFileName    = "FORMAT"
	formatFileLayout  = "jorvik raft log %d %x\n"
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
	// readerCount, guarded by Log.mutex, delays reuse of the file.
	readerCount int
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
		err = file.writeAndSync(growAligned(nil, int(targetSize))[:targetSize], 0)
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
		return err
	}
	if err := f.handle.SyncData(); err != nil {
		return fmt.Errorf("sync %s: %w", f.path, err)
	}
	f.size = max(f.size, offset+int64(len(frame)))
	return nil
}

// readBlocks reads the blocks that cover [start, end) into buffer, which must be
// aligned. The result begins at alignDown(start), and is short at the end of the file.
func (f *segmentFile) readBlocks(buffer []byte, start, end int64) ([]byte, error) {
	size := int(alignUp(end) - alignDown(start))
	buffer = growAligned(buffer[:0], size)[:size]
	count, err := f.handle.ReadAt(buffer, alignDown(start))
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	return buffer[:count], nil
}

// loadFormatFile checks the format version and returns the log's ID. It creates
// the file if isEmpty says that the directory has no segments.
func (l *Log) loadFormatFile(isEmpty bool) (logID uint64, err error) {
	path := l.config.FS.PathJoin(l.config.Directory, formatFileName)
	content, err := durable.ReadFile(l.config.FS, path)
	switch {
	case errors.Is(err, fs.ErrNotExist) && isEmpty:
		logID = l.config.Runtime.Uint64()
		return logID, durable.ReplaceFile(l.config.FS, path, []byte(encodeFormatFile(logID)))
	case errors.Is(err, fs.ErrNotExist):
		return 0, fmt.Errorf("%w: %s is missing", ErrCorrupt, path)
	case err != nil:
		return 0, err
	}
	var version int
	if count, _ := fmt.Sscanf(string(content), formatFileLayout, &version, &logID); count > 0 && version != formatVersion {
		return 0, fmt.Errorf("%w: found version %d, this build reads version %d", ErrFormat, version, formatVersion)
	}
	if string(content) != encodeFormatFile(logID) {
		return 0, fmt.Errorf("%w: %s has invalid contents", ErrCorrupt, path)
	}
	return logID, nil
}

// encodeFormatFile repeats logID, because a damaged ID would make every frame
// invalid and the log look empty.
func encodeFormatFile(logID uint64) string {
	return fmt.Sprintf(formatFileLayout+"%x\n", formatVersion, logID, ^logID)
}
