package raftlog

import (
	"errors"
	"slices"
	"time"
)

const (
	// maxUnsyncedSize bounds the records that wait for another write's fsync.
	maxUnsyncedSize = 256 << 10
	// newFileNameCount is the number of names that failing rounds try in turn. It
	// bounds the files left on a disk that also fails to delete them.
	newFileNameCount = 3
)

// writer is the state that belongs to the log's loop, and then to Close.
type writer struct {
	// active is the segment that takes the next frame, or nil if that frame
	// starts a segment.
	active         *segment
	activeSince    time.Duration
	targetSize     int64
	lastSequence   uint64
	lastFileNumber uint64
	// predecessor is the segment before the newest one, or nil.
	predecessor *segment
	// failureCount is the number of rounds that have failed since the last success.
	failureCount uint64
	errorSeries  writeErrorSeries
	spareBuffer  []byte
	endFile      endFile
	isPreparing  bool
	isRelocating bool
	// isRemovingSurplus is set from a deletion of removeSurplusFiles until the next may start.
	isRemovingSurplus bool
}

// schedule registers the records just added to the pending batch. The caller
// holds l.mutex.
func (l *Log) schedule(needsSync bool, done func()) {
	if done != nil {
		l.pending.callbacks = append(l.pending.callbacks, done)
	}
	if (needsSync || l.pending.getSize() > maxUnsyncedSize) && !l.pending.needsSync {
		l.pending.needsSync, l.pending.waitingSince = true, l.config.Runtime.Now()
	}
	if !l.isScheduled && (l.pending.needsSync || len(l.pending.callbacks) > 0) {
		l.isScheduled = true
		l.config.DeferWrite(l.postFlush)
	}
}

func (l *Log) postFlush() { l.loop.Post(l.flush) }

// flush runs one round and its callbacks.
func (l *Log) flush() {
	var callbacks []func()
	err := l.runIO(func() (err error) {
		callbacks, err = l.writeRound(false)
		return err
	})
	if err != nil {
		l.loop.After(l.config.RetryInterval, l.flush)
		return
	}
	for _, callback := range callbacks {
		callback()
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isScheduled = false
	l.schedule(false, nil)
}

// round is one frame on its way to the disk.
type round struct {
	batch
	link          segmentLink
	startsSegment bool
	// recordsEnd is where the batch's records end in its buffer. A summary may follow.
	recordsEnd int
}

// writeRound makes the pending records durable if any needs it, and returns the
// callbacks that are due.
func (l *Log) writeRound(forceSync bool) ([]func(), error) {
	r := l.beginRound(forceSync)
	if !r.needsSync {
		return r.callbacks, nil
	}
	startedAt := l.config.Runtime.Now()
	target, err := l.writeFrame(r)
	if err != nil {
		l.abortRound(r, err)
		return nil, err
	}
	frameSyncedAt := l.config.Runtime.Now()
	syncDuration.Observe((frameSyncedAt - startedAt).Seconds())
	writtenBytes.Add(float64(alignUp(int64(len(r.buffer)))))
	l.registerFrame(r, target, frameSyncedAt)
	writesEnd := l.writer.endFile.isDirty
	err = l.saveEnd()
	now := l.config.Runtime.Now()
	if writesEnd && err == nil {
		syncDuration.Observe((now - frameSyncedAt).Seconds())
	}
	if r.startsSegment && l.isRunning() {
		l.maintainSegments(now)
	}
	if len(target.frames) == 2 {
		l.sealPredecessor(target)
	}
	if err != nil {
		l.deferCallbacks(r, err)
		return nil, err
	}
	l.finishRound(now)
	return r.callbacks, nil
}

// isRunning is false during Open and Close, when there is no loop.
func (l *Log) isRunning() bool { return l.loop != nil && !l.isClosed }

func (l *Log) beginRound(forceSync bool) round {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.pending.needsSync && !forceSync {
		// The records stay pending: writing them now would leave two frames unsynced.
		callbacks := l.pending.callbacks
		l.pending.callbacks = nil
		return round{batch: batch{callbacks: callbacks}}
	}
	r := round{batch: l.pending, recordsEnd: len(l.pending.buffer)}
	now := l.config.Runtime.Now()
	if !r.needsSync {
		r.needsSync, r.waitingSince = true, now
	}
	l.writing = r.batch
	hasSummary := forceSync || now >= l.summaryDueAt
	if hasSummary {
		l.appendSummary(&r.batch, now)
	}
	active := l.writer.active
	r.startsSegment = active == nil || active.size+int64(len(r.buffer)) > max(active.file.size, active.targetSize)
	if r.startsSegment {
		r.link = l.linkNextSegment()
	} else {
		r.link = active.link
	}
	if r.startsSegment && !hasSummary {
		l.appendSummary(&r.batch, now)
	}
	if r.startsSegment {
		r.appendFileSize()
	}
	l.pending = batch{buffer: resetFrameBuffer(l.writer.spareBuffer), start: l.writing.getEnd()}
	l.writer.spareBuffer = nil
	return r
}

// writeFrame writes and syncs r, and returns the segment that holds it.
func (l *Log) writeFrame(r round) (*segment, error) {
	if !r.startsSegment {
		return l.writer.active, l.appendFrame(l.writer.active, r.batch)
	}
	w := &l.writer
	target := &segment{file: l.takeFreeFile(), link: r.link, start: r.start, targetSize: w.targetSize}
	if target.file != nil {
		r.setFileSize(target.file)
		err := l.appendFrame(target, r.batch)
		if err != nil {
			l.addFreeFile(target.file)
		}
		return target, err
	}
	number := w.lastFileNumber + 1 + w.failureCount%newFileNameCount
	var err error
	if target.file, err = l.createSegmentFile(number, w.targetSize); err != nil {
		return nil, err
	}
	r.setFileSize(target.file)
	if err := l.appendFrame(target, r.batch); err != nil {
		return nil, errors.Join(err, l.removeSegmentFile(target.file))
	}
	w.lastFileNumber = number
	return target, nil
}

// appendFrame makes the frame of records durable at the end of target.
func (l *Log) appendFrame(target *segment, records batch) error {
	frame := encodeFrame(records, frameHeader{logID: l.logID, link: target.link, offset: target.size})
	if err := target.file.writeAndSync(frame, target.size); err != nil {
		l.recordFailure(target.file, err)
		return err
	}
	target.file.size = max(target.file.size, target.size+int64(len(frame)))
	target.file.syncedSize = max(target.file.syncedSize, target.size+int64(len(frame)))
	return nil
}

// registerFrame adds the synced frame of r to target.
func (l *Log) registerFrame(r round, target *segment, now time.Duration) {
	l.mutex.Lock()
	if l.lastError == nil {
		l.lastProgressAt = now
	}
	target.addFrame(r.start, alignUp(int64(len(r.buffer))))
	if r.startsSegment {
		l.appendSegment(target)
	}
	l.cache.evict(l.config.CacheSize, l.pending.start)
	l.mutex.Unlock()

	w := &l.writer
	w.active, w.spareBuffer, w.failureCount = target, r.buffer, 0
	// The loss of a frame without records is harmless. If END is invalid, the frame has the summary that says what was lost.
	if r.recordsEnd > frameHeaderSize || !w.endFile.isValid {
		w.endFile.end, w.endFile.isDirty = logEnd{target.link.sequence, target.size}, true
	}
}

func (l *Log) finishRound(now time.Duration) {
	l.mutex.Lock()
	hasRecovered := l.lastError != nil
	l.lastSyncLatency = now - l.writing.waitingSince
	l.writing, l.lastSyncAt, l.lastProgressAt, l.lastError = batch{}, now, now, nil
	l.mutex.Unlock()

	l.writer.errorSeries = writeErrorSeries{}
	if hasRecovered {
		l.config.Logger.Info("raft log writes succeed again")
	}
}

// deferCallbacks passes the callbacks of r, whose frame is synced but not in END, to the next round.
func (l *Log) deferCallbacks(r round, err error) {
	l.mutex.Lock()
	isFirstFailure := l.lastError == nil
	l.pending.callbacks = slices.Concat(r.callbacks, l.pending.callbacks)
	l.pending.needsSync, l.pending.waitingSince = true, r.waitingSince
	l.writing, l.lastError = batch{}, err
	l.mutex.Unlock()

	l.reportFailedRound(err, isFirstFailure)
}

// abortRound returns the records of a failed round to the pending batch. After
// a failed fsync nothing is known about the written blocks, so the segment ends.
func (l *Log) abortRound(r round, err error) {
	l.mutex.Lock()
	isFirstFailure := l.lastError == nil
	later := l.pending
	l.pending = r.batch
	l.pending.buffer = append(growAligned(r.buffer[:r.recordsEnd], len(later.buffer)), later.buffer[frameHeaderSize:]...)
	l.pending.callbacks = slices.Concat(r.callbacks, later.callbacks)
	l.writing, l.lastError = batch{}, err
	l.mutex.Unlock()

	l.writer.active = nil
	l.writer.failureCount++
	l.reportFailedRound(err, isFirstFailure)
}

func (l *Log) reportFailedRound(err error, isFirstFailure bool) {
	writeErrors.Inc()
	pathWriteRetry.Record()
	if isFirstFailure {
		l.config.Logger.Error("raft log write failed; retrying in another file", "error", err)
	}
	if err := l.checkWritable(err); err != nil && l.config.OnUnwritable != nil {
		l.config.OnUnwritable(err)
	}
}
