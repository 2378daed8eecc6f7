package raftlog

import (
	"encoding/binary"
	"hash/crc32"
	"math"

	"github.com/jorvik-market/jorvik/internal/wire"
)

// This file has the evidence that tells damage to the end of the log from a torn write.

const (
	// sectorSize is the unit that a disk writes wholly or not at all.
	sectorSize = 512
	// markerChecksum is not the checksum of an empty payload, so a marker is no valid frame.
	markerChecksum = math.MaxUint32
)

// isMarker reports a header that only proves that the frame before it was synced.
func (h frameHeader) isMarker() bool { return h.payloadSize == 0 && h.checksum == markerChecksum }

// isUntearable reports whether the frame shares the sector of its valid header.
func (h frameHeader) isUntearable() bool {
	return !h.isMarker() && h.payloadSize <= sectorSize-frameHeaderSize
}

// markLastFrame writes a marker after the last frame, unless the next frame is about
// to follow. That frame overwrites it. A failure or a power loss loses only the evidence.
func (l *Log) markLastFrame() {
	l.mutex.Lock()
	isRoundDue := l.pending.needsSync
	l.mutex.Unlock()
	w := &l.writer
	if isRoundDue || !w.needsMarker || w.active == nil {
		return
	}
	w.needsMarker, w.markerBuffer = false, resetFrameBuffer(w.markerBuffer)
	marker := encodeFrame(w.markerBuffer, frameHeader{logID: l.logID, link: w.active.link, offset: w.active.size})
	setChecksums(marker, markerChecksum)
	_ = l.runIO(func() error {
		_, err := w.active.file.handle.WriteAt(marker, w.active.size)
		return err
	})
}

// appendFileSize appends a record for setFileSize to complete, once the segment has a file.
func (b *batch) appendFileSize() {
	b.appendRecordHeader(recordFileSize, GroupID{})
	b.buffer = wire.AppendUint64(b.buffer, uint64(0))
}

// setFileSize records only a durable size, or a power loss could pass for a truncation.
func (b *batch) setFileSize(file *segmentFile) {
	if file.syncedSize < file.size && file.handle.SyncData() == nil {
		file.syncedSize = file.size
	}
	binary.LittleEndian.PutUint64(b.buffer[len(b.buffer)-8:], uint64(file.syncedSize))
}

// isRepeatedSummary reports whether header has the checksum of the summary that
// ends the last valid frame, as at a shutdown. Such a frame holds nothing new.
func (r *replayer) isRepeatedSummary(header frameHeader) bool {
	return r.lastSummary.frame == r.frameCount && r.lastSummary.size == header.payloadSize && r.lastSummary.checksum == header.checksum
}

// summaryFingerprint identifies the encoding of a summary record.
type summaryFingerprint struct {
	// frame is the value of replayer.frameCount.
	frame    int
	size     int64
	checksum uint32
}

func (r *replayer) recordSummary(encoded []byte) {
	r.lastSummary = summaryFingerprint{r.frameCount, int64(len(encoded)), crc32.Checksum(encoded, castagnoli)}
}
