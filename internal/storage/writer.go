package storage

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/s2"

	"github.com/jorvik-market/jorvik/internal/durable"
	"github.com/jorvik-market/jorvik/internal/keyspace"
)

// writeOptions distinguishes checkpoints, imports and merges.
type writeOptions struct {
	// afterWrite is called with the size of each write.
	afterWrite func(byteCount float64)
	// mayEvictRetired lets a full disk cost a retired store. A merge can wait instead.
	mayEvictRetired bool
}

// runWriter writes sorted cells as the segments of one run, in bounded memory.
type runWriter struct {
	directory *segmentDirectory
	tuning    tuning
	writeOptions

	// segments ends with the record of file, unless that is nil.
	segments []segmentRecord
	file     vfs.File
	footer   []byte
	// buffer holds the bytes of the segment that follow its current size.
	buffer []byte

	// block holds the cells of the open block, before compression.
	block []byte
	// partitionStart is the open partition's offset in buffer.
	partitionStart int
	partition      partition
	page           indexPage
	keyCount       int
}

func newRunWriter(directory *segmentDirectory, options writeOptions) *runWriter {
	return &runWriter{directory: directory, tuning: directory.engine.tuning, writeOptions: options}
}

// writeRun durably writes and opens a run of the cells that produce passes to
// add. It returns nil if there are none. After an error no file remains.
func writeRun(directory *segmentDirectory, options writeOptions, produce func(add func(Cell) error) error) (written *run, err error) {
	writer := newRunWriter(directory, options)
	defer func() {
		if err != nil {
			writer.abortRun()
		}
	}()
	if err := produce(writer.addCell); err != nil {
		return nil, err
	}
	record, err := writer.finishRun()
	if err != nil {
		return nil, err
	}
	return openRun(directory, record)
}

func (w *runWriter) getSegment() *segmentRecord { return &w.segments[len(w.segments)-1] }

func (w *runWriter) addCell(cell Cell) error {
	if w.file == nil {
		if err := w.createSegment(); err != nil {
			return err
		}
	}
	if !bytes.Equal(cell.Key, w.partition.lastKey) {
		w.addKey(cell)
	}
	w.block = appendCell(w.block, cell)
	if len(w.block) < w.tuning.blockSize && w.keyCount < maxPartitionKeys {
		return nil
	}
	w.finishBlock()
	if w.keyCount < maxPartitionKeys && w.partition.blockCount < maxPartitionBlocks && len(w.buffer)-w.partitionStart < w.tuning.partitionSize {
		return nil
	}
	w.finishPartition()
	if w.getSegment().size+int64(len(w.buffer)) >= w.tuning.segmentSize {
		return w.finishSegment()
	}
	if len(w.buffer) >= w.tuning.writeSize {
		return w.flushBuffer()
	}
	return nil
}

// addKey indexes a key by its newest cell in the open partition.
func (w *runWriter) addKey(cell Cell) {
	if w.keyCount == 0 {
		w.partition.firstPosition = keyspace.GetPosition(cell.Key)
	}
	w.keyCount++
	w.partition.lastKey = append(w.partition.lastKey[:0], cell.Key...)
	class := getVersionClass(cell.Version)
	w.partition.versionBounds[class] = max(w.partition.versionBounds[class], cell.Version, 1)
	var key filterKey
	key.setKey(cell.Key)
	w.page.getLine(&key).addKey(&key, class)
}

// sealUnit appends the checksum of the buffer from start on.
func (w *runWriter) sealUnit(start int) {
	segment := w.getSegment()
	w.buffer = appendChecksum(w.buffer, start, segment.getChecksumSeed(segment.size+int64(start)))
}

func (w *runWriter) finishBlock() {
	start := len(w.buffer)
	// With this capacity, Encode writes in place.
	w.buffer = slices.Grow(w.buffer, s2.MaxEncodedLen(len(w.block)))
	w.buffer = w.buffer[:start+len(s2.Encode(w.buffer[start:], w.block))]
	w.sealUnit(start)
	w.page.setBlock(int(w.partition.blockCount), keyspace.GetPosition(w.partition.lastKey), start-w.partitionStart)
	w.partition.blockCount++
	w.block = w.block[:0]
}

func (w *runWriter) finishPartition() {
	pageStart := len(w.buffer)
	w.buffer = append(w.buffer, w.page[:indexPageSize-checksumSize]...)
	w.sealUnit(pageStart)
	w.partition.dataSize = uint32(pageStart - w.partitionStart)
	w.footer = w.partition.appendRecord(w.footer)
	w.partition, w.page, w.keyCount = partition{lastKey: w.partition.lastKey[:0]}, indexPage{}, 0
	w.partitionStart = len(w.buffer)
}

// runWrite runs an idempotent operation that needs disk space.
func (w *runWriter) runWrite(write func() error) error {
	if !w.mayEvictRetired {
		return write()
	}
	return w.directory.engine.retryWhileFull(w.directory.path, write)
}

// runSync runs a sync once, because a second one may succeed without the data.
// If the disk is full, it frees space for the caller's next attempt.
func (w *runWriter) runSync(syncFile func() error) error {
	engine := w.directory.engine
	freeCount, err := engine.freeCount.Load(), syncFile()
	if w.mayEvictRetired && isDiskFull(err) {
		engine.freeSpace(w.directory.path, freeCount)
	}
	return err
}

func (w *runWriter) createSegment() error {
	engine, number := w.directory.engine, w.directory.lastNumber.Add(1)
	return w.runWrite(func() error {
		file, err := engine.FS.Create(w.directory.getSegmentPath(number), vfs.WriteCategoryUnspecified)
		if err == nil {
			w.file, w.segments = file, append(w.segments, segmentRecord{number: number, salt: uint32(engine.GenerateSalt())})
		}
		return err
	})
}

// flushBuffer writes the buffer through to the disk, so that no sync has much to do.
func (w *runWriter) flushBuffer() error {
	segment, byteCount := w.getSegment(), len(w.buffer)
	err := w.runWrite(func() error {
		_, err := w.file.WriteAt(w.buffer, segment.size)
		return err
	})
	if err != nil {
		return err
	}
	segment.size += int64(byteCount)
	w.buffer, w.partitionStart = w.buffer[:0], 0
	if err := w.runSync(func() error { return w.writeBack(segment.size) }); err != nil {
		return err
	}
	w.afterWrite(float64(byteCount))
	return nil
}

func (w *runWriter) writeBack(size int64) error {
	mutex := &w.directory.engine.writebackMutex
	mutex.Lock()
	defer mutex.Unlock()
	// SyncTo waits for earlier writeback and starts the rest, so the second call waits for the first.
	if isSynced, err := w.file.SyncTo(size); isSynced || err != nil {
		return err
	}
	_, err := w.file.SyncTo(size)
	return err
}

func (w *runWriter) finishSegment() error {
	segment, footerStart := w.getSegment(), len(w.buffer)
	segment.footerOffset = segment.size + int64(footerStart)
	w.buffer, w.footer = append(w.buffer, w.footer...), w.footer[:0]
	w.sealUnit(footerStart)
	if err := w.flushBuffer(); err != nil {
		return err
	}
	file := w.file
	w.file = nil
	return errors.Join(w.runSync(file.SyncData), file.Close())
}

// finishRun makes the segments and their directory entries durable.
func (w *runWriter) finishRun() (runRecord, error) {
	if w.keyCount > 0 {
		if len(w.block) > 0 {
			w.finishBlock()
		}
		w.finishPartition()
	}
	if w.file != nil {
		if err := w.finishSegment(); err != nil {
			return runRecord{}, err
		}
	}
	if len(w.segments) == 0 {
		return runRecord{}, nil
	}
	return runRecord{keys: allPositions, segments: w.segments}, durable.SyncDirectory(w.directory.engine.FS, w.directory.path)
}

// abortRun deletes the segments.
func (w *runWriter) abortRun() {
	if w.file != nil {
		_ = w.file.Close() // The contents are discarded.
	}
	for _, segment := range w.segments {
		w.directory.engine.reclaimer.removeFile(w.directory.getSegmentPath(segment.number))
	}
	w.file, w.segments = nil, nil
}
