package storage

import (
	"fmt"
	"io"
	"iter"
	"maps"
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/wire"
)

// segmentIdentity names a segment file across stores: the salt is random, and a
// file of format version 1, which has none, is known by its footer.
type segmentIdentity struct{ number, checksums uint64 }

func (r *segmentRecord) getIdentity() segmentIdentity {
	return segmentIdentity{r.number, uint64(r.footerChecksum)<<32 | uint64(r.salt)}
}

func decodeProgress(progress []byte) (map[segmentIdentity]bool, error) {
	reader, isReceived := wire.NewReader(progress), map[segmentIdentity]bool{}
	for reader.Len() > 0 {
		isReceived[segmentIdentity{reader.Uvarint(), reader.Uint64()}] = true
	}
	if err := reader.Err(); err != nil {
		return nil, fmt.Errorf("progress of %d bytes is not a result of Importer.Restart: %w", len(progress), err)
	}
	return isReceived, nil
}

func (s *runStore) ExportSegments(progress []byte) (io.ReadCloser, error) {
	isReceived, err := decodeProgress(progress)
	if err != nil {
		return nil, err
	}
	state, view, err := s.retainView()
	if err != nil {
		return nil, err
	}
	runs := view.(*runView).runs
	return newExportReader(view, generateSegmentFrames(manifest{&s.owner, state, getRunRecords(runs)}, runs, isReceived)), nil
}

// generateSegmentFrames yields the manifest, and the bytes of each segment that is not yet received.
func generateSegmentFrames(m manifest, runs []*run, isReceived map[segmentIdentity]bool) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		var encoder frameEncoder
		if !yield(encoder.finishFrame(append(encoder.startFrame(frameManifest), encodeManifest(m)...)), nil) {
			return
		}
		for segment := range iterateSegments(runs) {
			if isReceived[segment.getIdentity()] {
				continue
			}
			// The sender must learn of its own damage, or it would send it again.
			if err := segment.verifyAllPartitions(); err != nil {
				yield(nil, err)
				return
			}
			for offset := int64(0); offset < segment.size; offset += targetFrameSize {
				frame, size := wire.AppendUvarint(encoder.startFrame(frameSegment), segment.number), int(min(targetFrameSize, segment.size-offset))
				frame = slices.Grow(frame, size)[:len(frame)+size]
				if err := segment.readBytes(frame[len(frame)-size:], offset); err != nil {
					yield(nil, err)
					return
				}
				if !yield(encoder.finishFrame(frame), nil) {
					return
				}
			}
		}
		yield(encoder.finishFrame(encoder.startFrame(frameEnd)), nil)
	}
}

// segmentReceiver writes the files of the streams of Store.ExportSegments.
type segmentReceiver struct {
	writer *runWriter
	// runs and expected are those of the current stream's manifest.
	runs     []runRecord
	expected map[uint64]segmentRecord
	// received holds the files that are complete, verified and synced. It outlasts a stream.
	received map[uint64]segmentRecord
}

// receiveManifest deletes the received files that the manifest lacks, and returns its state record.
func (r *segmentReceiver) receiveManifest(encoded []byte) (state []byte, err error) {
	m, err := decodeManifest(encoded)
	if err != nil {
		return nil, fmt.Errorf("manifest of the export stream: %w", err)
	}
	r.runs, r.expected = m.runs, map[uint64]segmentRecord{}
	for _, run := range m.runs {
		for _, record := range run.segments {
			if _, isRepeated := r.expected[record.number]; isRepeated {
				return nil, fmt.Errorf("%w: export stream lists segment %d twice", ErrCorrupt, record.number)
			}
			r.expected[record.number] = record
		}
	}
	r.deleteUnexpectedFiles()
	return m.state, nil
}

func (r *segmentReceiver) deleteUnexpectedFiles() {
	directory := r.writer.directory
	for _, number := range slices.Sorted(maps.Keys(r.received)) {
		if r.received[number] != r.expected[number] {
			delete(r.received, number)
			directory.engine.reclaimer.removeFile(directory.getSegmentPath(number))
		}
	}
}

// receiveBytes appends data to the segment with number.
func (r *segmentReceiver) receiveBytes(number uint64, data []byte) error {
	writer := r.writer
	record, isExpected := r.expected[number]
	if _, isReceived := r.received[number]; !isExpected || isReceived || writer.file != nil && writer.getSegment().number != number {
		return fmt.Errorf("%w: export stream has unexpected bytes of segment %d", ErrCorrupt, number)
	}
	if writer.file == nil {
		if err := writer.createSegment(segmentRecord{number: number}); err != nil {
			return err
		}
	}
	writer.buffer = append(writer.buffer, data...)
	if size := writer.getSegment().size + int64(len(writer.buffer)); size < record.size {
		return writer.flushFullBuffer()
	} else if size > record.size {
		return fmt.Errorf("%w: export stream has %d bytes of segment %d, expected %d", ErrCorrupt, size, number, record.size)
	}
	if err := writer.closeSegment(); err != nil {
		return err
	}
	written := &segment{segmentRecord: record, directory: writer.directory}
	if err := written.openFile(); err != nil {
		return err
	}
	if err := written.verifyFile(); err != nil {
		return err
	}
	r.received[number], writer.segments = record, nil
	return nil
}

// finishRuns returns the manifest's runs if all their files have arrived.
func (r *segmentReceiver) finishRuns() ([]runRecord, error) {
	if len(r.received) != len(r.expected) {
		return nil, fmt.Errorf("%w: import has %d segments, expected %d", ErrCorrupt, len(r.received), len(r.expected))
	}
	return r.runs, r.writer.directory.syncEntries()
}

func (r *segmentReceiver) encodeProgress() (progress []byte) {
	for _, number := range slices.Sorted(maps.Keys(r.received)) {
		record := r.received[number]
		progress = wire.AppendUint64(wire.AppendUvarint(progress, number), record.getIdentity().checksums)
	}
	return progress
}
