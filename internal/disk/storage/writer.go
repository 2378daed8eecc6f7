package storage

import (
	"errors"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/s2"
)

// writeOptions distinguishes checkpoints, imports and merges.
type writeOptions struct {
	// afterWrite is called with the size of each write.
	afterWrite func(byteCount float64)
	// mayEvictRetired lets a full disk cost a retired store. A merge can wait instead.
	mayEvictRetired bool
	// overlapsWriteback leaves the writer's last write in the disk's queue, whatever other writers have there.
	// Orders wait for checkpoints that fall behind (journal/batch-path.md).
	overlapsWriteback bool
}

// writerBuffers is the memory that one checkpoint or merge leaves to the next.
type writerBuffers struct {
	// buffer holds the bytes of the segment that follow its current size.
	buffer, keyLists []byte
}

// maxPooledWriterSize keeps a huge cell's buffer out of the pool.
const maxPooledWriterSize = 8 << 20

var writerBufferPool = sync.Pool{New: func() any { return new(writerBuffers) }}

// runWriter writes sorted cells as the segments of one run, in bounded memory.
type runWriter struct {
	directory *segmentDirectory
	tuning    tuning
	writeOptions

	// segments ends with the record of file, unless that is nil.
	segments []segmentRecord
	file     vfs.File
	// keyLists, pages and footer describe the finished partitions of the segment.
	// keyListEnds holds the end of each list in keyLists.
	keyListEnds []int
	pages       []*indexPage
	footer      []byte
	writerBuffers

	// sample holds the first cells, until they have determined the encoding.
	sample       cellSample
	encoder      *blockEncoder
	isCompressed bool
	checker      orderChecker

	// blockStart and partitionStart are the offsets in buffer of the open block and partition.
	blockStart, partitionStart int
	blockCellCount             int
	blockBounds                [maxPartitionBlocks]timeBounds
	partition                  partition
	digests                    []keyDigest
	// page is nil between partitions.
	page *indexPage
	// compressed is scratch space.
	compressed []byte
}

func newRunWriter(directory *segmentDirectory, options writeOptions) *runWriter {
	return &runWriter{directory: directory, tuning: directory.engine.tuning, writeOptions: options}
}

// writeRun durably writes and opens a run of the cells that produce
// adds. It returns nil if there are none. After an error no file remains.
func writeRun(directory *segmentDirectory, options writeOptions, produce func(*runWriter) error) (written *run, err error) {
	writer, buffers := newRunWriter(directory, options), writerBufferPool.Get().(*writerBuffers)
	writer.buffer, writer.keyLists = buffers.buffer[:0], buffers.keyLists[:0]
	defer func() {
		if *buffers = writer.writerBuffers; cap(buffers.buffer) <= maxPooledWriterSize {
			writerBufferPool.Put(buffers)
		}
		if err != nil {
			writer.abortRun()
		}
	}()
	if err := produce(writer); err != nil {
		return nil, err
	}
	record, err := writer.finishRun()
	if err != nil {
		return nil, err
	}
	return openRun(directory, record)
}

func (w *runWriter) getSegment() *segmentRecord { return &w.segments[len(w.segments)-1] }

// addCells adds cells, which may be nil.
func (w *runWriter) addCells(cells Cells) (err error) {
	if cells != nil {
		// Unlike a range statement, this copies no cell.
		cells(func(cell Cell) bool {
			err = w.addCell(&cell)
			return err == nil
		})
	}
	return err
}

// addCell fails if the cells are out of order.
func (w *runWriter) addCell(cell *Cell) error {
	if w.encoder != nil {
		return w.encodeCell(cell)
	}
	if err := w.sample.addCell(*cell); err != nil || !w.sample.isFull(w.tuning.sampleCellCount) {
		return err
	}
	return w.encodeSample()
}

func (w *runWriter) encodeSample() error {
	w.encoder, w.isCompressed = w.sample.chooseEncoding()
	for index := range w.sample.cells {
		if err := w.encodeCell(&w.sample.cells[index]); err != nil {
			return err
		}
	}
	w.sample = cellSample{}
	return nil
}

func (w *runWriter) encodeCell(cell *Cell) error {
	// A large cell gets a block of its own, so that no lookup of another cell reads it.
	if w.blockCellCount > 0 && len(cell.Value) >= w.tuning.blockSize {
		if err := w.finishBlock(); err != nil {
			return err
		}
	}
	previousPosition := w.checker.position
	if err := w.checker.checkCell(cell); err != nil {
		return err
	}
	isNewKey, sharedSize := w.checker.isNewKey, w.checker.sharedSize
	if w.page == nil {
		if err := w.startPartition(); err != nil {
			return err
		}
		previousPosition, isNewKey = w.checker.position, true
	}
	if isNewKey {
		w.addKey(cell)
	}
	if w.blockCellCount == 0 {
		sharedSize = 0
	}
	bounds := &w.blockBounds[w.partition.blockCount]
	bounds[CommitTime] = max(bounds[CommitTime], GetCommitTime(cell.Version))
	if getChangeTime := w.directory.engine.GetChangeTime; getChangeTime != nil {
		bounds[CommitTime] = max(bounds[CommitTime], getChangeTime(Cell{cell.Key, cell.Version, cell.Value}))
	}
	if getExpiry := w.directory.engine.GetExpiry; getExpiry != nil {
		bounds[ExpiryTime] = max(bounds[ExpiryTime], getExpiry(Cell{cell.Key, cell.Version, cell.Value}))
	}
	w.buffer = w.encoder.appendCell(w.buffer, cell, w.checker.position-previousPosition, sharedSize)
	if w.blockCellCount++; w.blockCellCount < maxBlockCells && len(w.buffer)-w.blockStart < w.tuning.blockSize {
		return nil
	}
	return w.finishBlock()
}

func (w *runWriter) startPartition() error {
	w.page, w.partition = new(indexPage), partition{firstPosition: w.checker.position}
	w.blockStart, w.partitionStart = len(w.buffer), len(w.buffer)
	clear(w.blockBounds[:])
	if w.file != nil {
		return nil
	}
	w.footer = appendFooterHeader(w.footer[:0], w.isCompressed, w.encoder.templates)
	number, salt := w.directory.lastNumber.Add(1), uint32(w.directory.engine.GenerateSalt())
	return w.createSegment(segmentRecord{number: number, format: formatVersion, salt: salt})
}

// addKey indexes a key by its newest cell in the open partition.
func (w *runWriter) addKey(cell *Cell) {
	class := getVersionClass(cell.Version)
	w.partition.versionBounds[class] = max(w.partition.versionBounds[class], cell.Version, 1)
	w.digests = append(w.digests, digestCell(w.checker.position, cell.Key, cell.Version))
}

// sealUnit appends the checksum of the buffer from start on.
func (w *runWriter) sealUnit(start int) {
	segment := w.getSegment()
	w.buffer = appendChecksum(w.buffer, start, segment.getChecksumSeed(segment.size+int64(start)))
}

func (w *runWriter) finishBlock() error {
	if w.isCompressed {
		w.compressed = s2.Encode(w.compressed, w.buffer[w.blockStart:])
		w.buffer = append(w.buffer[:w.blockStart], w.compressed...)
	}
	w.sealUnit(w.blockStart)
	w.page.setBlock(int(w.partition.blockCount), w.checker.position, w.blockStart-w.partitionStart)
	w.partition.blockCount++
	w.blockStart, w.blockCellCount = len(w.buffer), 0
	if int(w.partition.blockCount) < maxPartitionBlocks && len(w.buffer)-w.partitionStart < w.tuning.partitionSize {
		return nil
	}
	w.finishPartition()
	if w.getSegment().size+int64(len(w.buffer)+len(w.keyLists)+len(w.pages)*indexPageSize) >= w.tuning.segmentSize {
		return w.finishSegment()
	}
	return w.flushFullBuffer()
}

func (w *runWriter) finishPartition() {
	blockBounds := w.blockBounds[:w.partition.blockCount]
	for field := range timeFieldCount {
		for _, bounds := range blockBounds {
			w.partition.timeBounds[field] = max(w.partition.timeBounds[field], bounds[field])
		}
		for index, bounds := range blockBounds {
			w.page.setAge(index, field, newCompactAge(w.partition.timeBounds[field]-bounds[field]))
		}
	}
	sortDigests(w.digests)
	keyListStart := len(w.keyLists)
	w.keyLists = appendKeyList(w.keyLists, w.digests, w.partition.firstPosition)
	w.partition.keyListSize, w.partition.keyCount = uint32(len(w.keyLists)-keyListStart+checksumSize), uint32(len(w.digests))
	w.keyListEnds, w.digests = append(w.keyListEnds, len(w.keyLists)), w.digests[:0]
	w.partition.dataSize, w.partition.lastKey = uint32(len(w.buffer)-w.partitionStart), w.checker.previous.Key
	w.footer, w.pages, w.page = w.partition.appendRecord(w.footer), append(w.pages, w.page), nil
}

func (w *runWriter) flushFullBuffer() error {
	if len(w.buffer) < w.tuning.writeSize {
		return nil
	}
	// Aligned writes fill whole folios of the page cache, and write no page twice.
	return w.flushBuffer(len(w.buffer) - len(w.buffer)%w.tuning.writeSize)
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
	if w.mayEvictRetired && IsDiskFull(err) {
		engine.freeSpace(w.directory.path, freeCount)
	}
	return err
}

func (w *runWriter) createSegment(record segmentRecord) error {
	return w.runWrite(func() error {
		file, err := w.directory.engine.FS.Create(w.directory.getSegmentPath(record.number), vfs.WriteCategoryUnspecified)
		if err == nil {
			w.file, w.segments = file, append(w.segments, record)
		}
		return err
	})
}

// flushBuffer writes the start of the buffer through to the disk, so that no sync has much to do.
func (w *runWriter) flushBuffer(byteCount int) error {
	segment := w.getSegment()
	err := w.runWrite(func() error {
		_, err := w.file.WriteAt(w.buffer[:byteCount], segment.size)
		return err
	})
	if err != nil {
		return err
	}
	segment.size += int64(byteCount)
	w.buffer = append(w.buffer[:0], w.buffer[byteCount:]...)
	if err := w.runSync(func() error { return w.writeBack(segment.size) }); err != nil {
		return err
	}
	w.afterWrite(float64(byteCount))
	return nil
}

func (w *runWriter) writeBack(size int64) error {
	if w.overlapsWriteback {
		_, err := w.file.SyncTo(size)
		return err
	}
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

// writeUnit appends unit and its checksum.
func (w *runWriter) writeUnit(unit []byte) error {
	w.buffer = append(w.buffer, unit...)
	w.sealUnit(len(w.buffer) - len(unit))
	return w.flushFullBuffer()
}

func (w *runWriter) finishSegment() error {
	start := 0
	for _, end := range w.keyListEnds {
		if err := w.writeUnit(w.keyLists[start:end]); err != nil {
			return err
		}
		start = end
	}
	for _, page := range w.pages {
		if err := w.writeUnit(page.data[:blockIndexSize]); err != nil {
			return err
		}
	}
	w.keyLists, w.keyListEnds = w.keyLists[:0], w.keyListEnds[:0]
	segment, footerStart := w.getSegment(), len(w.buffer)
	segment.footerOffset = segment.size + int64(footerStart)
	w.buffer, w.pages = append(w.buffer, w.footer...), nil
	w.sealUnit(footerStart)
	return w.closeSegment()
}

// closeSegment writes the rest of the buffer, and syncs and closes the file.
func (w *runWriter) closeSegment() error {
	if err := w.flushBuffer(len(w.buffer)); err != nil {
		return err
	}
	file := w.file
	w.file = nil
	return errors.Join(w.runSync(file.SyncData), file.Close())
}

// finishRun makes the segments and their directory entries durable.
func (w *runWriter) finishRun() (runRecord, error) {
	if len(w.sample.cells) > 0 {
		if err := w.encodeSample(); err != nil {
			return runRecord{}, err
		}
	}
	if w.blockCellCount > 0 {
		if err := w.finishBlock(); err != nil {
			return runRecord{}, err
		}
	}
	if w.page != nil {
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
	return runRecord{keys: allPositions, segments: w.segments}, w.directory.syncEntries()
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
