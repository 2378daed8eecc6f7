package raftlog

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/jorvik-market/jorvik/internal/base/wire"
)

// This file has what tells damage from a torn write in a frame after the position in the END file.

// sectorSize is the unit that a disk writes wholly or not at all.
const sectorSize = 512

// isUntearable reports whether the frame shares the sector of its valid header.
func (h frameHeader) isUntearable() bool {
	return h.payloadSize <= sectorSize-frameHeaderSize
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
