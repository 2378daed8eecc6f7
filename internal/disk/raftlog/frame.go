package raftlog

import (
	"encoding/binary"
	"hash/crc32"
	"unsafe"

	"github.com/jorvik-market/jorvik/internal/base/wire"
)

const (
	// blockSize is the alignment of frames, and of buffers for direct I/O.
	blockSize       = 4096
	frameHeaderSize = 64
	// maxRetainedBufferSize bounds the frame buffer that is kept between rounds.
	maxRetainedBufferSize = 8 << 20
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// frameHeader starts a frame. It is stored as seven little-endian 64-bit
// fields, the payload's checksum, and the checksum of the preceding 60 bytes.
type frameHeader struct {
	// logID is random, so user data left in a recycled file cannot imitate a frame.
	logID       uint64
	link        segmentLink
	offset      int64
	payloadSize int64
	checksum    uint32
}

// segmentLink locates a segment in the chain. Sequence numbers start at 1, and
// skip the segments whose first write failed.
type segmentLink struct {
	sequence         uint64
	oldestSequence   uint64
	previousSequence uint64
	previousSize     int64
}

func (h frameHeader) getFrameSize() int64 { return alignUp(frameHeaderSize + h.payloadSize) }

// payloadPrefix is the checksum of the first size bytes of a frame's payload.
type payloadPrefix struct {
	size     int
	checksum uint32
}

// extendChecksum makes b.checksummed cover the whole payload.
func (b *batch) extendChecksum() {
	added := b.buffer[frameHeaderSize+b.checksummed.size:]
	b.checksummed = payloadPrefix{b.checksummed.size + len(added), crc32.Update(b.checksummed.checksum, castagnoli, added)}
}

// encodeFrame completes the frame whose payload follows the header's room in
// b.buffer, and returns it padded to whole blocks.
func encodeFrame(b batch, header frameHeader) []byte {
	b.extendChecksum()
	buffer := b.buffer
	encoded := buffer[:0]
	for _, field := range [...]uint64{
		header.logID, header.link.sequence, header.link.oldestSequence, header.link.previousSequence,
		uint64(header.link.previousSize), uint64(header.offset), uint64(b.checksummed.size),
	} {
		encoded = wire.AppendUint64(encoded, field)
	}
	setChecksums(buffer, b.checksummed.checksum)
	frame := buffer[:alignUp(int64(len(buffer)))]
	clear(frame[len(buffer):])
	return frame
}

// setChecksums completes a header whose other fields are encoded.
func setChecksums(header []byte, payloadChecksum uint32) {
	binary.LittleEndian.PutUint32(header[frameHeaderSize-8:], payloadChecksum)
	binary.LittleEndian.PutUint32(header[frameHeaderSize-4:], crc32.Checksum(header[:frameHeaderSize-4], castagnoli))
}

// decodeFrameHeader reports whether block starts with a header that some log wrote at offset.
func decodeFrameHeader(block []byte, offset int64) (frameHeader, bool) {
	if len(block) < frameHeaderSize {
		return frameHeader{}, false
	}
	reader := wire.NewReader(block)
	header := frameHeader{
		logID: reader.Uint64(),
		link: segmentLink{
			sequence: reader.Uint64(), oldestSequence: reader.Uint64(),
			previousSequence: reader.Uint64(), previousSize: int64(reader.Uint64()),
		},
		offset: int64(reader.Uint64()), payloadSize: int64(reader.Uint64()),
	}
	checksums := reader.Uint64()
	header.checksum = uint32(checksums)
	return header, header.offset == offset && header.payloadSize >= 0 &&
		uint32(checksums>>32) == crc32.Checksum(block[:frameHeaderSize-4], castagnoli)
}

func alignUp(size int64) int64 { return (size + blockSize - 1) &^ (blockSize - 1) }

func alignDown(size int64) int64 { return size &^ (blockSize - 1) }

// growAligned returns buffer with room for count more bytes. The result's
// address and capacity are multiples of blockSize if those of buffer are.
func growAligned(buffer []byte, count int) []byte {
	if len(buffer)+count <= cap(buffer) {
		return buffer
	}
	capacity := int(alignUp(int64(max(len(buffer)+count, 2*cap(buffer)))))
	memory := make([]byte, capacity+blockSize)
	start := int(-uintptr(unsafe.Pointer(unsafe.SliceData(memory))) & (blockSize - 1))
	return append(memory[start:start:start+capacity], buffer...)
}

// resetFrameBuffer returns a frame buffer with an empty payload, reusing buffer
// unless it is very large.
func resetFrameBuffer(buffer []byte) []byte {
	if cap(buffer) > maxRetainedBufferSize {
		buffer = nil
	}
	return growAligned(buffer[:0], frameHeaderSize)[:frameHeaderSize]
}
