package replica

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/disk/storage"
	"github.com/jorvik-market/jorvik/internal/replication/snapshot"
)

const (
	// snapshotRetryDelay separates two transfers to a follower that keeps aborting them, or whose node has a disk fault.
	snapshotRetryDelay = 2 * time.Second
	// maxOptionalRounds bounds the rounds of a transfer that only shorten the follower's way through the log.
	maxOptionalRounds = 2
)

// outgoingSnapshot streams the last checkpoint's files to one follower. If the log may no longer continue
// that checkpoint when they have been read, another round sends the files that a newer one has added.
// It ends when the follower acknowledges index through Raft.
type outgoingSnapshot struct {
	*snapshot.Sender
	// index is that of the current round's checkpoint, and roundCount counts the rounds with files.
	index      uint64
	roundCount int
	// stream belongs to the running operation.
	stream    io.ReadCloser
	isReading bool
}

// superviseSnapshot starts, retransmits, abandons or ends the snapshot of f.
func (r *replica) superviseSnapshot(f *follower) {
	s, now := f.snapshot, r.config.Runtime.Now()
	switch {
	case s == nil:
		// Only a follower that answers heartbeats has rejoined.
		if f.next <= r.log.GetTruncatedIndex() && r.isAwaited(f) && f.unansweredCount == 0 {
			r.offerSnapshot(f)
		}
	case f.match >= s.index:
		f.abortedSnapshotCount = 0
		r.cancelSnapshot(f)
	// Heartbeats are late on a saturated link, so silence alone does not discard the progress.
	case r.isLost(f.Replica) || !s.isReading && s.GetIdleTime(now) > r.config.ChangeTimeout:
		pathSnapshotAbandoned.Record()
		r.cancelSnapshot(f)
	case s.IsRoundDue():
		if r.prepareSnapshotRound(f) {
			r.startSnapshotRound(f, s)
		}
	default:
		for _, chunk := range s.TakeOverdueChunks(now) {
			r.sendChunk(f, chunk)
		}
	}
}

// offerSnapshot starts a snapshot for f, which the log cannot bring up to date.
func (r *replica) offerSnapshot(f *follower) {
	// Transfers that keep failing must leave the limiter's slots to the others. A restart explains one abort.
	if r.config.Runtime.Now() < f.nextSnapshotTime && (f.abortedSnapshotCount > 1 || r.getMemberCondition(f.Replica).HasDiskFault) {
		return
	}
	if r.prepareSnapshotRound(f) && r.host.snapshotLimiter.TryAcquire(r.shard) {
		r.leadership.snapshotCount++
		id := snapshot.TransferID{Term: r.term, Attempt: r.leadership.snapshotCount}
		sender, first := snapshot.StartTransfer(r.config.Runtime.Now(), id, r.checkpoint.index)
		f.snapshot = &outgoingSnapshot{Sender: sender, index: first.Index}
		r.sendMembership(f.Replica)
		r.sendChunk(f, first)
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
	progress := s.StartRound(r.config.Runtime.Now())
	s.isReading = true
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
	return s.index < r.log.GetTruncatedIndex() || isLogLong && s.index < r.checkpoint.index && s.roundCount <= maxOptionalRounds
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
			s.isReading = false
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
	if s.isReading || !s.NeedsChunk() {
		return
	}
	s.isReading = true
	var data []byte
	var isAtEnd bool
	read := func() (err error) {
		data, isAtEnd, err = readUpTo(s.stream, r.config.SnapshotChunkBytes)
		return err
	}
	start := func() {
		r.runSnapshotStep(f, s, func() func() error { return read }, func() {
			boundary := snapshot.EndsNothing
			if isAtEnd && r.needsAnotherRound(s) {
				boundary = snapshot.EndsRound
			} else if isAtEnd {
				boundary = snapshot.EndsTransfer
			}
			r.sendChunk(f, s.AddChunk(r.config.Runtime.Now(), s.index, boundary, data))
		})
	}
	duration := time.Duration(r.config.SnapshotChunkBytes) * time.Second / time.Duration(r.config.SnapshotBytesPerSecond)
	if delay := r.host.snapshotLimiter.ReserveTime(r.config.Runtime.Now(), duration); delay > 0 {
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

func (r *replica) sendChunk(f *follower, chunk snapshot.Chunk) {
	snapshotSentBytes.Add(float64(len(chunk.Data)))
	r.host.send(f.Replica, snapshot.AppendChunk(r.newMessage(kindChunk, f.ID, maxRaftHeaderSize+len(chunk.Data)), chunk))
}

func (r *replica) receiveChunkAck(from keyspace.ReplicaID, ack snapshot.Ack) {
	switch f := r.findFollower(from); {
	case f == nil || f.snapshot == nil || f.snapshot.GetID() != ack.Transfer:
	case ack.IsAborted:
		f.abortedSnapshotCount++
		pathSnapshotAbandoned.Record()
		r.cancelSnapshot(f)
	default:
		f.snapshot.RecordAck(r.config.Runtime.Now(), ack)
		r.readNextChunk(f, f.snapshot)
	}
}

func (r *replica) cancelSnapshot(f *follower) {
	s := f.snapshot
	if s == nil {
		return
	}
	f.snapshot, f.nextSnapshotTime = nil, r.config.Runtime.Now()+snapshotRetryDelay
	r.host.snapshotLimiter.Release()
	r.operations.enqueue(func(finish func()) {
		r.loop.Background(s.closeStream, finish)
	})
}
