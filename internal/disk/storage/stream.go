package storage

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"iter"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
)

// An export stream is a sequence of frames: a state frame, any number of cell
// frames, and an end frame, or else a manifest frame, any number of segment frames, and
// an end frame. A frame is the payload's length, the CRC-32C of all
// payloads so far, and the payload, whose first byte is the frame type.
const (
	frameState = iota + 1
	frameCells
	frameEnd
	frameManifest
	frameSegment

	streamVersion   = 1
	frameHeaderSize = 8
	targetFrameSize = 64 << 10
	maxFrameSize    = 1 << 30
)

var (
	crcTable = crc32.MakeTable(crc32.Castagnoli)
	// allPositions holds every key: tables are below 255.
	allPositions = keyspace.Range{End: 255 << 32}
)

// frameEncoder builds the frames of one stream in one buffer.
type frameEncoder struct {
	checksum uint32
	buffer   []byte
}

// startFrame returns a frame to which the caller appends the rest of the payload.
func (e *frameEncoder) startFrame(frameType byte) []byte {
	return append(append(e.buffer[:0], make([]byte, frameHeaderSize)...), frameType)
}

// finishFrame fills in the header. The frame is valid until the next startFrame.
func (e *frameEncoder) finishFrame(frame []byte) []byte {
	payload := frame[frameHeaderSize:]
	e.checksum, e.buffer = crc32.Update(e.checksum, crcTable, payload), frame
	binary.LittleEndian.PutUint32(frame, uint32(len(payload)))
	binary.LittleEndian.PutUint32(frame[4:], e.checksum)
	return frame
}

// generateFrames yields the cells of a checkpoint as an export stream, one frame at a time.
func generateFrames(state []byte, view View) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		var encoder frameEncoder
		isOpen := yield(encoder.finishFrame(append(append(encoder.startFrame(frameState), streamVersion), state...)), nil)
		if !isOpen {
			return
		}
		frame := encoder.startFrame(frameCells)
		err := view.Scan(allPositions.Start.Key(), allPositions.End.Key(), func(cell Cell) bool {
			if frame = appendCell(frame, cell); len(frame) >= targetFrameSize {
				isOpen, frame = yield(encoder.finishFrame(frame), nil), encoder.startFrame(frameCells)
			}
			return isOpen
		})
		if err != nil {
			yield(nil, err)
		} else if isOpen && yield(encoder.finishFrame(frame), nil) {
			yield(encoder.finishFrame(encoder.startFrame(frameEnd)), nil)
		}
	}
}

// exportReader reads the export stream of a view, and owns one reference to it.
type exportReader struct {
	view      View
	nextFrame func() ([]byte, error, bool)
	stop      func()
	unread    []byte
	err       error
}

func newExportReader(view View, frames iter.Seq2[[]byte, error]) *exportReader {
	nextFrame, stop := iter.Pull2(frames)
	return &exportReader{view: view, nextFrame: nextFrame, stop: stop}
}

func (r *exportReader) Read(buffer []byte) (int, error) {
	size := 0
	for size < len(buffer) && r.err == nil {
		if len(r.unread) == 0 {
			var hasFrame bool
			if r.unread, r.err, hasFrame = r.nextFrame(); !hasFrame {
				r.err = io.EOF
			}
		}
		copied := copy(buffer[size:], r.unread)
		r.unread, size = r.unread[copied:], size+copied
	}
	if size > 0 {
		return size, nil
	}
	return 0, r.err
}

func (r *exportReader) Close() error {
	if r.view != nil {
		r.stop()
		r.view.Release()
		r.view, r.err = nil, io.ErrClosedPipe
	}
	return nil
}

// streamDecoder verifies an export stream that arrives in pieces of any size.
type streamDecoder struct {
	// addCell receives each verified cell in order.
	addCell func(Cell) error
	// segments is nil if only a stream of cells is accepted.
	segments *segmentReceiver

	state               []byte
	pending             []byte
	checksum            uint32
	firstType, lastType byte
	checker             orderChecker
	err                 error
}

func (d *streamDecoder) Write(data []byte) (int, error) {
	if d.err != nil {
		return 0, d.err
	}
	d.pending = append(d.pending, data...)
	unread := d.pending
	for len(unread) >= frameHeaderSize {
		size := int(binary.LittleEndian.Uint32(unread))
		if size == 0 || size > maxFrameSize {
			d.err = fmt.Errorf("%w: export stream has a frame of %d bytes", ErrCorrupt, size)
		} else if len(unread) < frameHeaderSize+size {
			break
		} else {
			d.err = d.decodeFrame(binary.LittleEndian.Uint32(unread[4:]), unread[frameHeaderSize:][:size])
		}
		if d.err != nil {
			return 0, d.err
		}
		unread = unread[frameHeaderSize+size:]
	}
	if len(unread) < len(d.pending) {
		d.pending = append(d.pending[:0], unread...)
	}
	return len(data), nil
}

func (d *streamDecoder) decodeFrame(expectedChecksum uint32, payload []byte) error {
	if d.checksum = crc32.Update(d.checksum, crcTable, payload); d.checksum != expectedChecksum {
		return fmt.Errorf("%w: export stream has checksum %08x, expected %08x", ErrCorrupt, d.checksum, expectedChecksum)
	}
	frameType, reader := payload[0], wire.NewReader(payload[1:])
	if !d.isExpected(frameType) {
		return fmt.Errorf("%w: export stream has frame type %d after type %d", ErrCorrupt, frameType, d.lastType)
	}
	d.firstType, d.lastType = cmp.Or(d.firstType, frameType), frameType
	switch frameType {
	case frameState:
		if version := reader.Byte(); version != streamVersion {
			return fmt.Errorf("export stream has format version %d, this program reads version %d", version, streamVersion)
		}
		if d.state = append([]byte(nil), reader.Rest()...); d.segments != nil {
			d.segments.deleteUnexpectedFiles() // The cells replace those of an earlier stream.
		}
	case frameManifest:
		state, err := d.segments.receiveManifest(reader.Rest())
		d.state = append([]byte(nil), state...)
		return err
	case frameSegment:
		return d.segments.receiveBytes(reader.Uvarint(), reader.Rest())
	case frameCells:
		return d.decodeCells(reader)
	}
	return nil
}

func (d *streamDecoder) isExpected(frameType byte) bool {
	switch frameType {
	case frameState:
		return d.lastType == 0
	case frameManifest:
		return d.lastType == 0 && d.segments != nil
	case frameCells:
		return d.lastType == frameState || d.lastType == frameCells
	case frameSegment:
		return d.lastType == frameManifest || d.lastType == frameSegment
	}
	return frameType == frameEnd && d.lastType != 0 && d.lastType != frameEnd
}

func (d *streamDecoder) decodeCells(reader wire.Reader) error {
	for reader.Len() > 0 {
		var cell Cell
		readCell(&reader, &cell)
		if err := errors.Join(reader.Err(), d.checker.checkCell(&cell)); err != nil {
			return fmt.Errorf("%w: export stream: %w", ErrCorrupt, err)
		}
		if err := d.addCell(cell); err != nil {
			return err
		}
	}
	return nil
}

// finishStream returns the state record, or an error if the stream is incomplete.
func (d *streamDecoder) finishStream() ([]byte, error) {
	if d.err == nil && (d.lastType != frameEnd || len(d.pending) > 0) {
		d.err = fmt.Errorf("%w: export stream does not finish with its end frame", ErrCorrupt)
	}
	return d.state, d.err
}
