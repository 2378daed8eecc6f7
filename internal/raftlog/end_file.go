package raftlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/jorvik-market/jorvik/internal/durable"
	"github.com/jorvik-market/jorvik/internal/wire"
)

const (
	// endFileName holds a logEnd. It is a lower bound, so a missing, damaged or old file only detects less.
	endFileName = "END"
	// endSyncDelay bounds how far a power loss sets the file back.
	endSyncDelay = 250 * time.Millisecond
	// endRetryInterval is the pause after a failed write of the file, which stops no round.
	endRetryInterval = 10 * time.Second
)

// logEnd says that size bytes of a segment have been synced.
type logEnd struct {
	sequence uint64
	size     int64
}

func (e logEnd) encode(logID uint64) []byte {
	encoded := wire.AppendUint64(wire.AppendUint64(wire.AppendUint64(nil, logID), e.sequence), uint64(e.size))
	return binary.LittleEndian.AppendUint32(encoded, crc32.Checksum(encoded, castagnoli))
}

// endFile belongs to the writer.
type endFile struct {
	// handle is nil until the file has been opened.
	handle             vfs.File
	isDirty, isSyncing bool
	hasDurableName     bool
	retryAt            time.Duration
}

func (l *Log) getEndFilePath() string { return l.config.FS.PathJoin(l.config.Directory, endFileName) }

// loadEnd returns zero if the file is missing, damaged or another log's.
func (l *Log) loadEnd() (logEnd, error) {
	content, err := durable.ReadFile(l.config.FS, l.getEndFilePath())
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !isMediaError(err) {
		return logEnd{}, fmt.Errorf("read %s: %w", l.getEndFilePath(), err)
	}
	reader := wire.NewReader(content)
	reader.Uint64()
	end := logEnd{reader.Uint64(), int64(reader.Uint64())}
	if !slices.Equal(content, end.encode(l.logID)) {
		return logEnd{}, nil
	}
	return end, nil
}

func (l *Log) openEndFile() error {
	if l.writer.endFile.handle != nil {
		return nil
	}
	handle, err := l.config.FS.OpenReadWrite(l.getEndFilePath(), vfs.WriteCategoryUnspecified)
	if err == nil {
		l.writer.endFile.handle = handle
	}
	return err
}

// saveEnd records the end of newest, which is synced, in the page cache. No round waits for the file's fsync.
func (l *Log) saveEnd(newest *segment) {
	file := &l.writer.endFile
	now := l.config.Runtime.Now()
	if now < file.retryAt {
		return
	}
	err := l.openEndFile()
	if err == nil {
		_, err = file.handle.WriteAt(logEnd{newest.link.sequence, newest.size}.encode(l.logID), 0)
	}
	if err != nil {
		l.config.Logger.Warn("cannot record the end of the raft log", "error", err)
		file.retryAt = now + endRetryInterval
		return
	}
	file.isDirty = true
	if l.isRunning() {
		l.scheduleEndSync()
	}
}

func (l *Log) scheduleEndSync() {
	file := &l.writer.endFile
	if !file.isDirty || file.isSyncing {
		return
	}
	file.isSyncing = true
	l.loop.After(endSyncDelay, func() {
		file.isDirty = false
		l.loop.Background(func() { _ = l.runIO(l.syncEndFile) }, func() {
			file.isSyncing = false
			l.scheduleEndSync()
		})
	})
}

func (l *Log) syncEndFile() error {
	file := &l.writer.endFile
	file.hasDurableName = file.hasDurableName || durable.SyncDirectory(l.config.FS, l.config.Directory) == nil
	return file.handle.SyncData()
}

// checkEnd adds a gap if the replayed segments end before r.syncedEnd.
func (r *recovery) checkEnd() {
	l, expected := r.log, r.syncedEnd
	var actual logEnd
	if len(l.segments) > 0 {
		newest := l.segments[len(l.segments)-1]
		actual = logEnd{newest.link.sequence, newest.size}
	}
	l.writer.lastSequence = max(l.writer.lastSequence, expected.sequence)
	isShort := actual.sequence < expected.sequence || actual.sequence == expected.sequence && actual.size < expected.size
	if isShort && len(l.segments) == 0 {
		r.addGap("its segment files are missing or empty")
	} else if isShort {
		r.addEndGap("the log ends at offset %d of segment %d, but %s records offset %d of segment %d",
			actual.size, actual.sequence, l.getEndFilePath(), expected.size, expected.sequence)
	}
}
