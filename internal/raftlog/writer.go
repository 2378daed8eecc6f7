package raftlog

import (
	"slices"
	"time"
)

// maxUnsyncedSize bounds the records that wait for another write's fsync.
const maxUnsyncedSize = 256 << 10

// writer is the state that belongs to the log's loop, and then to Close.
type writer struct {
	// active is the segment that takes the next frame, or nil if that frame
	// starts a segment.
	active         *segment
	activeSince    time.Duration
	targetSize     int64
	lastSequence   uint64
	lastFileNumber uint64
	spareBuffer    []byte
	isPreparing    bool
	isRelocating   bool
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
		l.loop.Post(l.flush)
	}
}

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
	link segmentLink
	// startsSegment means that the group states follow the batch's records.
	startsSegment bool
	recordsEnd    int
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
	now := l.config.Runtime.Now()
	syncDuration.Observe((now - startedAt).Seconds())
	writtenBytes.Add(float64(alignUp(int64(len(r.buffer)))))
	l.finishRound(r, target, now)
	if r.startsSegment && !l.isClosed {
		l.maintainSegments(now)
	}
	return r.callbacks, nil
}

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
	if !r.needsSync {
		r.needsSync, r.waitingSince = true, l.config.Runtime.Now()
	}
	active := l.writer.active
	r.startsSegment = active == nil || active.size+int64(r.recordsEnd) > max(active.file.size, active.targetSize)
	if r.startsSegment {
		r.link = l.linkNextSegment()
	} else {
		r.link = active.link
	}
	l.writing = r.batch
	l.pending = batch{buffer: resetFrameBuffer(l.writer.spareBuffer), start: r.getEnd()}
	l.writer.spareBuffer = nil
	if r.startsSegment {
		for _, g := range l.groups {
			if g.isStored {
				r.appendGroupState(g)
			}
		}
	}
	return r
}

// writeFrame writes and syncs r, and returns the segment that holds it.
func (l *Log) writeFrame(r round) (*segment, error) {
	target := l.writer.active
	if r.startsSegment {
		file, err := l.takeFreeFile()
		if err != nil {
			return nil, err
		}
		target = &segment{file: file, link: r.link, start: r.start, targetSize: l.writer.targetSize}
	}
	frame := encodeFrame(r.buffer, frameHeader{logID: l.logID, link: r.link, offset: target.size})
	err := target.file.writeAndSync(frame, target.size)
	if err != nil && r.startsSegment {
		l.addFreeFile(target.file)
	}
	return target, err
}

func (l *Log) finishRound(r round, target *segment, now time.Duration) {
	l.mutex.Lock()
	hasRecovered := l.lastError != nil
	target.addFrame(r.start, alignUp(int64(len(r.buffer))))
	if r.startsSegment {
		l.appendSegment(target)
	}
	l.cache.evict(l.config.CacheSize, l.pending.start)
	l.writing, l.lastSyncAt, l.lastError = batch{}, now, nil
	l.mutex.Unlock()

	l.writer.active, l.writer.spareBuffer = target, r.buffer
	if hasRecovered {
		l.config.Logger.Info("raft log writes succeed again")
	}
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
	writeErrors.Inc()
	pathWriteRetry.Record()
	if isFirstFailure {
		l.config.Logger.Error("raft log write failed; retrying in another segment", "error", err)
	}
}
