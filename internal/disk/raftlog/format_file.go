package raftlog

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"slices"
	"strings"

	"github.com/jorvik-market/jorvik/internal/disk/durable"
)

const (
	// formatVersion changes with every incompatible change to the files.
	formatVersion    = 3
	formatFileName   = "FORMAT"
	formatFileLayout = "jorvik raft log %d %x\n"
)

// encodeFormatFile repeats logID, because a damaged ID would make every frame
// invalid. The checksum tells a damaged version from a newer one.
func encodeFormatFile(version int, logID uint64) string {
	content := fmt.Sprintf(formatFileLayout+"%x\n", version, logID, ^logID)
	if version == 1 {
		return content
	}
	return content + fmt.Sprintf("%08x\n", crc32.Checksum([]byte(content), castagnoli))
}

// decodeFormatFile returns version 0 for damaged content, and an error for a newer version.
func decodeFormatFile(content string) (version int, logID uint64, err error) {
	_, _ = fmt.Sscanf(content, formatFileLayout, &version, &logID)
	_, currentLastLines, _ := strings.Cut(encodeFormatFile(formatVersion, logID), "\n")
	switch {
	case version > formatVersion && !strings.HasSuffix(content, currentLastLines):
		return 0, 0, fmt.Errorf("%w: found version %d, this build reads up to version %d", ErrFormat, version, formatVersion)
	case version < 1 || content != encodeFormatFile(version, logID):
		return 0, 0, nil
	}
	return version, logID, nil
}

// formatFile is the result of comparing the FORMAT file with the segments.
type formatFile struct {
	logID uint64
	// version is zero if the file must be replaced because it does not hold logID.
	version int
	// isForeign means that the file is intact, but names another log.
	isForeign bool
}

func (l *Log) getFormatFilePath() string {
	return l.config.FS.PathJoin(l.config.Directory, formatFileName)
}

// loadFormatFile determines the log's ID. frameIDs are the distinct IDs in the first
// blocks of the segment files, which never hold user data.
func (l *Log) loadFormatFile(hasSegmentFiles bool, frameIDs []uint64) (formatFile, error) {
	path := l.getFormatFilePath()
	content, readErr := durable.ReadFile(l.config.FS, path)
	if readErr != nil && !errors.Is(readErr, fs.ErrNotExist) && !isMediaError(readErr) {
		return formatFile{}, fmt.Errorf("read %s: %w", path, readErr)
	}
	version, logID, err := decodeFormatFile(string(content))
	switch {
	case err != nil:
		return formatFile{}, fmt.Errorf("%s: %w", path, err)
	case version != 0 && (len(frameIDs) == 0 || slices.Contains(frameIDs, logID)):
		return formatFile{logID: logID, version: version}, nil
	case !hasSegmentFiles:
		return formatFile{logID: l.config.Runtime.Uint64()}, nil
	case len(frameIDs) == 1:
		l.config.Logger.Warn("recovering the raft log's ID from its segments", "file", path)
		return formatFile{logID: frameIDs[0], isForeign: version != 0}, nil
	case isMediaError(readErr):
		return formatFile{}, fmt.Errorf("%w: %s: %w", ErrUnreadable, path, readErr)
	}
	return formatFile{}, fmt.Errorf("%w: %s is missing, damaged or misplaced, and the segment files hold %d log IDs, expected 1", ErrCorrupt, path, len(frameIDs))
}

// saveFormatFile must precede the first write of a frame, which older versions cannot read.
func (l *Log) saveFormatFile() error {
	path := l.getFormatFilePath()
	if err := durable.ReplaceFile(l.config.FS, path, []byte(encodeFormatFile(formatVersion, l.logID))); err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return nil
}
