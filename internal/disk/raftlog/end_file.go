package raftlog

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/disk/durable"
)

const (
	// endFileName holds a logEnd. Its replacements are named END.1, END.2 and so on.
	endFileName = "END"
	// endCopyCount is the number of blocks in the file. Each starts with the same logEnd.
	endCopyCount = 2
)

// logEnd says that size bytes of a segment have been synced.
type logEnd struct {
	sequence uint64
	size     int64
}

func getLaterEnd(a, b logEnd) logEnd {
	if cmp.Or(cmp.Compare(a.sequence, b.sequence), cmp.Compare(a.size, b.size)) < 0 {
		return b
	}
	return a
}

func (e logEnd) encode(logID uint64) []byte {
	encoded := wire.AppendUint64(wire.AppendUint64(wire.AppendUint64(nil, logID), e.sequence), uint64(e.size))
	return binary.LittleEndian.AppendUint32(encoded, crc32.Checksum(encoded, castagnoli))
}

// decodeLogEnd reports whether block starts with an end of the log logID.
func decodeLogEnd(block []byte, logID uint64) (end logEnd, isValid bool) {
	reader := wire.NewReader(block)
	reader.Uint64()
	end = logEnd{reader.Uint64(), int64(reader.Uint64())}
	expected := end.encode(logID)
	if !slices.Equal(block[:min(len(block), len(expected))], expected) {
		return logEnd{}, false
	}
	return end, true
}

// endFile belongs to the writer.
type endFile struct {
	// file is nil until the file has been opened for writing.
	file *segmentFile
	// numbers is sorted. The last is that of the current file, and the others await deletion.
	numbers []uint64
	// isValid means that the current file has an intact copy, and that no newer file exists.
	isValid bool
	// end is the end of the last synced frame with records. The file lacks it while isDirty.
	end     logEnd
	isDirty bool
	buffer  []byte
}

func parseEndFileName(name string) (number uint64, isValid bool) {
	digits, hasPrefix := strings.CutPrefix(name, endFileName+".")
	number, err := strconv.ParseUint(digits, 10, 64)
	if hasPrefix && err == nil && name == formatEndFileName(number) {
		return number, true
	}
	return 0, name == endFileName
}

func formatEndFileName(number uint64) string {
	if number == 0 {
		return endFileName
	}
	return fmt.Sprintf("%s.%d", endFileName, number)
}

func (l *Log) getNumberedEndFilePath(number uint64) string {
	return l.config.FS.PathJoin(l.config.Directory, formatEndFileName(number))
}

// getEndFilePath returns the path of the current file.
func (l *Log) getEndFilePath() string {
	var number uint64
	if numbers := l.writer.endFile.numbers; len(numbers) > 0 {
		number = numbers[len(numbers)-1]
	}
	return l.getNumberedEndFilePath(number)
}

// saveEnd makes endFile.end durable. It must follow the fsync of the frames before that end, or a
// power loss could pass for damage. It must precede their acknowledgement, or damage could pass for a power loss.
func (l *Log) saveEnd() error {
	e := &l.writer.endFile
	if !e.isDirty {
		return nil
	}
	e.buffer = growAligned(e.buffer[:0], endCopyCount*blockSize)[:endCopyCount*blockSize]
	encoded := e.end.encode(l.logID)
	for block := range slices.Chunk(e.buffer, blockSize) {
		copy(block, encoded)
	}
	var err error
	if e.isValid {
		err = l.overwriteEndFile()
	}
	if !e.isValid || err != nil {
		if replaceErr := l.replaceEndFile(); replaceErr != nil {
			return errors.Join(err, replaceErr)
		}
	}
	if err != nil {
		writeErrors.Inc()
		l.config.Logger.Error("raft log write failed; continuing in another file", "error", err, "file", l.getEndFilePath())
	}
	e.isDirty = false
	return nil
}

func (l *Log) overwriteEndFile() error {
	e := &l.writer.endFile
	if e.file == nil {
		handle, err := l.config.FS.OpenReadWrite(l.getEndFilePath(), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		enableDirectIO(handle)
		e.file = &segmentFile{path: l.getEndFilePath(), handle: handle}
	}
	return e.file.writeAndSync(e.buffer, 0)
}

// replaceEndFile uses a new name, because an unwritable file may also refuse its deletion.
func (l *Log) replaceEndFile() error {
	e := &l.writer.endFile
	var number uint64
	if len(e.numbers) > 0 {
		number = e.numbers[len(e.numbers)-1] + 1
	}
	path := l.getNumberedEndFilePath(number)
	if err := durable.ReplaceFile(l.config.FS, path, e.buffer); err != nil {
		// A new file that exists would hide later writes of the old one.
		_, statErr := l.config.FS.Stat(path)
		e.isValid = e.isValid && errors.Is(statErr, fs.ErrNotExist)
		return fmt.Errorf("write %s: %w", path, err)
	}
	// The old files are never read again, so their errors do not matter.
	_ = e.closeFile()
	for _, obsolete := range e.numbers {
		_ = l.config.FS.Remove(l.getNumberedEndFilePath(obsolete))
	}
	e.numbers, e.isValid = []uint64{number}, true
	return nil
}

func (e *endFile) closeFile() error {
	file := e.file
	if e.file = nil; file == nil {
		return nil
	}
	return file.handle.Close()
}
