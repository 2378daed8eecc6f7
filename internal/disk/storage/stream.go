package storage

import (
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
// frames, and an end frame. A frame is the payload's length, the CRC-32C of all
// payloads so far, and the payload, whose first byte is the frame type.
const (
	frameState = iota + 1
	frameCells
	frameEnd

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

// generateFrames yields the export stream of a checkpoint, one frame at a time.
func generateFrames(state []byte, view View) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		var checksum uint32
		var header [frameHeaderSize]byte
		frame := header[:]
		finishFrame := func(nextType byte) bool {
			payload := frame[frameHeaderSize:]
			checksum = crc32.Update(checksum, crcTable, payload)
			binary.LittleEndian.PutUint32(frame, uint32(len(payload)))
			binary.LittleEndian.PutUint32(frame[4:], checksum)
			isOpen := yield(frame, nil)
			frame = append(frame[:frameHeaderSize], nextType)
			return isOpen
		}
		frame = append(append(frame, frameState, streamVersion), state...)
		isOpen := finishFrame(frameCells)
		if !isOpen {
			return
		}
		err := view.Scan(allPositions.Start.Key(), allPositions.End.Key(), func(cell Cell) bool {
			frame = appendCell(frame, cell)
			isOpen = len(frame) < targetFrameSize || finishFrame(frameCells)
			return isOpen
		})
		if err != nil {
			yield(nil, err)
		} else if isOpen && finishFrame(frameEnd) {
			finishFrame(0)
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

func newExportReader(state []byte, view View) *exportReader {
	nextFrame, stop := iter.Pull2(generateFrames(state, view))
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

	state    []byte
	pending  []byte
	checksum uint32
	lastType byte
	checker  orderChecker
	err      error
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
	if frameType < frameState || frameType > frameEnd || d.lastType == frameEnd || (frameType == frameState) != (d.lastType == 0) {
		return fmt.Errorf("%w: export stream has frame type %d after type %d", ErrCorrupt, frameType, d.lastType)
	}
	d.lastType = frameType
	if frameType == frameState {
		if version := reader.Byte(); version != streamVersion {
			return fmt.Errorf("export stream has format version %d, this program reads version %d", version, streamVersion)
		}
		d.state = append([]byte(nil), reader.Rest()...)
	}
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
