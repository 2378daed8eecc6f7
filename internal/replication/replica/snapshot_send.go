package replica

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/flow"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/disk/storage"
)

const (
	snapshotWindow = flow.MaxTransferWindow
	// maxOutgoingSnapshots lets each transfer finish before the log outgrows it.
	maxOutgoingSnapshots = 3
	// snapshotRetryDelay separates two transfers to a follower that keeps aborting them, or whose node has a disk fault.
	snapshotRetryDelay = 2 * time.Second
	// maxOptionalRounds bounds the rounds of a transfer that only shorten the follower's way through the log.
	maxOptionalRounds = 2
)

// snapshotLimiter bounds the number and the total rate of a node's outgoing snapshots.
type snapshotLimiter struct {
	mutex        sync.Mutex
	activeCount  int
	nextSendTime time.Duration
}

// tryAcquire always admits the metadata group, whose snapshot is small, and without which no order commits.
func (l *snapshotLimiter) tryAcquire(shard keyspace.ShardID) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.activeCount >= maxOutgoingSnapshots && shard != keyspace.MetaShardID {
		return false
	}
	l.activeCount++
	return true
}

func (l *snapshotLimiter) release() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.activeCount--
}

// reserveTime reserves duration of the shared rate, and returns the delay until it starts.
func (l *snapshotLimiter) reserveTime(now, duration time.Duration) time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	// A window of credit makes up for timers that fire late.
	start := max(l.nextSendTime, now-snapshotWindow*duration)
	l.nextSendTime = start + duration
	return start - now
}

// outgoingSnapshot streams the last checkpoint's files to one follower. If the log may no longer continue
// that checkpoint when they have been read, another round sends the files that a newer one has added.
// It ends when the follower acknowledges index through Raft.
type outgoingSnapshot struct {
	id transferID
	// index is that of the current round's checkpoint, and roundCount includes that round.
	index      uint64
	roundCount int
	// stream belongs to the running operation.
	stream                 io.ReadCloser
	isReading, isFullyRead bool
	// isRoundDue holds from the acknowledgement of a round, which has progress, until the next one starts.
	isRoundDue bool
	progress   []byte
	// unacknowledged holds the chunks from acknowledgedCount on. The last chunk
	// is never acknowledged, so repeating it repeats the Raft acknowledgement.
	unacknowledged    []sentChunk
	acknowledgedCount uint64
	window            flow.TransferWindow
	// progressTime is that of the last read or acknowledgement, and repeatTime that of the last repeated chunk.
	progressTime, repeatTime time.Duration
}

type sentChunk struct {
	snapshotChunk
	sendTime time.Duration
}

// superviseSnapshot starts, retransmits, abandons or ends the snapshot of f.
func (r *replica) superviseSnapshot(f *follower) {
	s, now := f.snapshot, r.config.Runtime.Now()
	switch {
	case s == nil:
		// Only a follower that answers heartbeats has rejoined.
		if f.next <= r.log.getTruncatedIndex() && r.isAwaited(f) && f.unansweredCount == 0 {
			r.offerSnapshot(f)
		}
	case f.match >= s.index:
		f.abortedSnapshotCount = 0
		r.cancelSnapshot(f)
	// Heartbeats are late on a saturated link, so silence alone does not discard the progress.
	case r.isLost(f.Replica) || !s.isReading && now-s.progressTime > r.config.ChangeTimeout:
		pathSnapshotAbandoned.Record()
		r.cancelSnapshot(f)
	case s.isRoundDue:
		if r.prepareSnapshotRound(f) {
			r.startSnapshotRound(f, s)
		}
	case len(s.unacknowledged) > 0 && now-max(s.progressTime, s.repeatTime) > s.window.GetTimeout():
		s.window.RecordTimeout()
		s.repeatTime = now
		for _, chunk := range s.unacknowledged {
			r.sendChunk(f, chunk.snapshotChunk)
		}
	}
}

// offerSnapshot starts a snapshot for f, which the log cannot bring up to date.
func (r *replica) offerSnapshot(f *follower) {
	// Transfers that keep failing must leave the limiter's slots to the others. A restart explains one abort.
	if r.config.Runtime.Now() < f.nextSnapshotTime && (f.abortedSnapshotCount > 1 || r.getMemberCondition(f.Replica).HasDiskFault) {
		return
	}
	if r.prepareSnapshotRound(f) && r.host.snapshotLimiter.tryAcquire(r.shard) {
		r.leadership.snapshotCount++
		f.snapshot = &outgoingSnapshot{id: transferID{r.term, r.leadership.snapshotCount}, index: r.checkpoint.index}
		r.startSnapshotRound(f, f.snapshot)
	}
}

// prepareSnapshotRound tells f of the splits that a checkpoint would skip, and reports whether f may get one now.
func (r *replica) prepareSnapshotRound(f *follower) bool {
	// S26 withholds snapshots like entries.
	if f.IsLearner && r.commitIndex < r.leadership.urgentIndex || r.isSendSuppressed(f.ID) {
		return false
	}
	r.announceChildren(f.Replica)
	// During a split the child may not exist yet, and the export would follow the split.
	return !r.isSplitting && !r.hasUnconfirmedChild()
}

// startSnapshotRound exports the last checkpoint, without the files that the follower has received.
func (r *replica) startSnapshotRound(f *follower, s *outgoingSnapshot) {
	progress := s.progress
	s.isReading, s.isFullyRead, s.isRoundDue, s.progress = true, false, false, nil
	r.sendMembership(f.Replica)
	// The receiver must find itself in the checkpoint's descriptor.
	if _, isListed := r.checkpoint.descriptor.FindMember(f.ID); !isListed {
		r.requestCheckpoint(func() {})
	}
	r.runSnapshotStep(f, s, func() func() error {
		s.index = r.checkpoint.index
		if s.roundCount++; s.roundCount == 1 {
			r.logger.Info("sending a snapshot", "to", f.Address, "index", s.index, "bytes", r.storeSize)
		} else {
			pathSnapshotRound.Record()
			r.logger.Info("sending the snapshot's new files", "to", f.Address, "index", s.index, "round", s.roundCount)
		}
		return func() (err error) {
			s.closeStream()
			s.stream, err = r.store.ExportSegments(progress)
			return err
		}
	}, func() {})
}

// closeStream blocks on the disk.
func (s *outgoingSnapshot) closeStream() {
	if s.stream != nil {
		_ = s.stream.Close() // It was only read.
		s.stream = nil
	}
}

// needsAnotherRound reports whether a newer checkpoint must replace the one that s has read, because the log no
// longer continues it. One should if the log is so long that it may be truncated before the follower has caught up.
func (r *replica) needsAnotherRound(s *outgoingSnapshot) bool {
	isLogLong := r.log.Size() > r.config.Log.SizeBudget/4
	return s.index < r.log.getTruncatedIndex() || isLogLong && s.index < r.checkpoint.index && s.roundCount <= maxOptionalRounds
}

// runSnapshotStep runs the work that prepare returns as an operation, and then
// done, unless s has been cancelled.
func (r *replica) runSnapshotStep(f *follower, s *outgoingSnapshot, prepare func() func() error, done func()) {
	r.operations.enqueue(func(finish func()) {
		if f.snapshot != s {
			finish()
			return
		}
		r.runInBackground(prepare(), func(err error) {
			defer finish()
			s.isReading, s.progressTime = false, r.config.Runtime.Now()
			switch {
			case errors.Is(err, storage.ErrCorrupt) || errors.Is(err, storage.ErrUnreadable) && f.snapshot == s:
				r.handleStoreFailure(fmt.Errorf("export the store: %w", err))
			case f.snapshot != s:
			case err != nil:
				r.logger.Warn("cannot export the store", "error", err)
				r.cancelSnapshot(f)
			default:
				done()
				r.readNextChunk(f, s)
			}
		})
	})
}

func (r *replica) readNextChunk(f *follower, s *outgoingSnapshot) {
	if s.isReading || s.isFullyRead || len(s.unacknowledged) >= s.window.GetSize() {
		return
	}
	s.isReading = true
	chunk := snapshotChunk{transfer: s.id, index: s.index, sequence: s.acknowledgedCount + uint64(len(s.unacknowledged))}
	read := func() (err error) {
		chunk.data, chunk.isLast, err = readUpTo(s.stream, r.config.SnapshotChunkBytes)
		return err
	}
	start := func() {
		r.runSnapshotStep(f, s, func() func() error { return read }, func() {
			if s.isFullyRead = chunk.isLast; chunk.isLast && r.needsAnotherRound(s) {
				chunk.isLast, chunk.endsRound = false, true
			}
			s.unacknowledged = append(s.unacknowledged, sentChunk{chunk, r.config.Runtime.Now()})
			r.sendChunk(f, chunk)
		})
	}
	duration := time.Duration(r.config.SnapshotChunkBytes) * time.Second / time.Duration(r.config.SnapshotBytesPerSecond)
	if delay := r.host.snapshotLimiter.reserveTime(r.config.Runtime.Now(), duration); delay > 0 {
		r.loop.After(delay, start)
	} else {
		start()
	}
}

func readUpTo(stream io.Reader, size int) (data []byte, isLast bool, err error) {
	data = make([]byte, size)
	count, err := io.ReadFull(stream, data)
	if err == io.EOF || err == io.ErrUnexpectedEOF { // A wrapped one comes from the store.
		return data[:count], true, nil
	}
	return data, false, err
}

func (r *replica) sendChunk(f *follower, chunk snapshotChunk) {
	snapshotSentBytes.Add(float64(len(chunk.data)))
	r.host.send(f.Replica, appendChunk(r.newMessage(kindChunk, f.ID, maxRaftHeaderSize+len(chunk.data)), chunk))
}

func (r *replica) receiveChunkAck(from keyspace.ReplicaID, ack snapshotAck) {
	f := r.findFollower(from)
	if f == nil || f.snapshot == nil || f.snapshot.id != ack.transfer {
		return
	}
	s := f.snapshot
	if ack.isAborted {
		f.abortedSnapshotCount++
		pathSnapshotAbandoned.Record()
		r.cancelSnapshot(f)
		return
	}
	for len(s.unacknowledged) > 0 && s.acknowledgedCount < ack.chunkCount && !s.unacknowledged[0].isLast {
		s.progressTime = r.config.Runtime.Now()
		if sendTime := s.unacknowledged[0].sendTime; sendTime > s.repeatTime {
			s.window.RecordRoundTrip(s.progressTime - sendTime)
		}
		if s.unacknowledged[0].endsRound {
			s.isRoundDue, s.progress = true, bytes.Clone(ack.progress)
		}
		s.unacknowledged[0], s.unacknowledged = sentChunk{}, s.unacknowledged[1:]
		s.acknowledgedCount++
	}
	r.readNextChunk(f, s)
}

func (r *replica) cancelSnapshot(f *follower) {
	s := f.snapshot
	if s == nil {
		return
	}
	f.snapshot, f.nextSnapshotTime = nil, r.config.Runtime.Now()+snapshotRetryDelay
	r.host.snapshotLimiter.release()
	r.operations.enqueue(func(finish func()) {
		r.loop.Background(s.closeStream, finish)
	})
}
