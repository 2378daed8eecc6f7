package continuous

import (
	"context"
	"errors"
	"slices"
	"time"

	"filippo.io/age"
	"google.golang.org/grpc/codes"

	"github.com/jorvik-market/jorvik/internal/backup/archive"
	"github.com/jorvik-market/jorvik/internal/backup/objectstore"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/mvcc"
)

const (
	// A follower applies a seal with the leader's next message. It is asked every sealPollInterval, until openTimeout.
	sealPollInterval = 50 * time.Millisecond
	openTimeout      = time.Second
	maxUploadCount   = 3
	// These bound the retries of one write, which keep its name.
	minWriteRetryCount    = 2
	maxWriteRetryDuration = time.Minute
	// A full object takes stepsPerObject steps to read, of a few milliseconds each.
	stepsPerObject = 8
	// After maxStoreReadDuration a task leaves the rest of its range to the next one, so a failure or a failover repeats little.
	maxStoreReadDuration = 5 * time.Second
	// recordMargin exceeds the size of most records.
	recordMargin = 4 << 10
)

var errOpenTimeout = errors.New("the replica did not apply the seal in time")

// captureTask writes one window of a local replica as objects.
type captureTask struct {
	pipeline
	service   *Service
	task      *hostedTask
	store     objectstore.Store
	recipient age.Recipient
	// writtenAt is the time of the last successful write, and startedAt until then.
	startedAt, writtenAt time.Duration
	hasWritten           bool

	reader                            *mvcc.ChangeReader
	isStoreFinished, isBufferFinished bool
	// buffer holds the records of the next object, or is nil. Its first key has firstPosition.
	buffer                      *archive.Buffer
	firstPosition, lastPosition keyspace.Position
	objects                     []*archive.Object
}

func startCaptureTask(s *Service, t *hostedTask, store objectstore.Store, done func(*taskResult, error)) {
	c := &captureTask{service: s, task: t, store: store, startedAt: s.Runtime.Now(), writtenAt: s.Runtime.Now()}
	c.pipeline = pipeline{ctx: t.lifetime.ctx, produce: c.startStep, maxOpenCount: maxUploadCount, done: func(err error) {
		if c.reader.Close(); err != nil && c.hasWritten {
			c.deleteObjects()
		}
		done(c.buildResult(), err)
	}}
	if t.Destination.Recipient != "" {
		c.recipient, c.err = archive.ParseRecipient(t.Destination.Recipient)
	}
	c.openReader(func(err error) { done(nil, err) })
}

// openReader starts the pipeline, or calls fail.
func (c *captureTask) openReader(fail func(error)) {
	s, isAbandoned := c.service, false
	timeout := s.after(openTimeout, func() {
		isAbandoned = true
		fail(errOpenTimeout)
	})
	window := mvcc.ChangeWindow{Keys: c.task.Keys, AfterTS: c.task.Window.AfterTS, UntilTS: c.task.Window.UntilTS}
	var open func()
	open = func() {
		s.Shards.OpenChangeReader(window, bindResult(s.scope, func(reader *mvcc.ChangeReader, err error) {
			switch {
			case isAbandoned && err == nil:
				reader.Close()
			case isAbandoned:
			case errors.Is(err, mvcc.ErrNotSealed):
				s.after(sealPollInterval, open)
			case err != nil:
				timeout.Stop()
				fail(err)
			default:
				timeout.Stop()
				c.reader = reader
				c.advance()
			}
		}))
	}
	open()
}

func (c *captureTask) runPaced(work func() error, done func(error)) {
	s, window, pause := c.service, c.task.Window, pauseOfChanges
	if window.IsBase() {
		pause = pauseOfBase
	} else if window.UntilTS.Time().Sub(window.AfterTS.Time()) > s.RoundInterval+settleDelay {
		pause = pauseOfBacklog
	}
	s.runPaced(&s.pacers[c.task.getKind()], pacedStep{pause, work, done})
}

// startStep keeps the stored changes of a base, which are sorted, in their own objects.
func (c *captureTask) startStep() (isStarted bool) {
	if c.isBufferFinished {
		return false
	}
	if c.buffer == nil {
		c.buffer = archive.GetBuffer()
	}
	if !c.isStoreFinished && c.service.Runtime.Now()-c.startedAt > maxStoreReadDuration {
		c.reader.Shorten()
	}
	isSorted := c.task.Window.IsBase() && !c.isStoreFinished
	c.runPaced(c.readRecords, func(err error) {
		isComplete := len(c.buffer.Records) >= c.service.ObjectBytes || c.isBufferFinished || isSorted && c.isStoreFinished
		if err == nil && isComplete {
			c.finishObject(isSorted)
		}
		c.finishStep(err)
	})
	return true
}

func (c *captureTask) readRecords() (err error) {
	records, maxSize := c.buffer.Records, c.service.ObjectBytes
	stepEnd := min(len(records)+maxSize/stepsPerObject, maxSize)
	add := func(change *kv.Change) bool {
		if c.lastPosition = keyspace.GetPosition(change.Key); len(records) == 0 {
			c.firstPosition = c.lastPosition
		}
		if cap(records)-len(records) < recordMargin { // Appends alone would copy a full object five times.
			records = slices.Grow(records, max(min(3*len(records), maxSize-len(records)), 0)+2*recordMargin)
		}
		records = archive.AppendRecord(records, change)
		return len(records) < stepEnd
	}
	if c.isStoreFinished {
		c.isBufferFinished, err = c.reader.ReadBuffered(add)
	} else {
		c.isStoreFinished, err = c.reader.ReadStored(add)
	}
	c.buffer.Records = records
	return err
}

// finishObject starts the write of the buffer's records, if it has any.
func (c *captureTask) finishObject(isSorted bool) {
	buffer := c.buffer
	if c.buffer = nil; len(buffer.Records) == 0 {
		buffer.Release()
		return
	}
	name, keys := archive.GetObjectName(c.task.Window, c.service.Runtime.Uint64()), c.reader.Keys
	if isSorted {
		keys = keyspace.Range{Start: c.firstPosition, End: c.lastPosition + 1}
	}
	object, done := &archive.Object{Name: name, Start: keys.Start, End: keys.End, IsSorted: isSorted}, c.addConsumer()
	c.objects = append(c.objects, object)
	var stored []byte
	c.runPaced(func() (err error) {
		stored, err = buffer.Encode(object, c.recipient)
		return err
	}, func(err error) {
		if err != nil {
			done(err)
			return
		}
		c.writeObject(name, stored, buffer, 0, done)
	})
}

// writeObject keeps buffer after a failure, because the store may still be reading it.
func (c *captureTask) writeObject(name string, stored []byte, buffer *archive.Buffer, failureCount int, done func(error)) {
	s := c.service
	s.runTimedRequest(c.task, c.task.Timeout<<min(failureCount, 3), func(ctx context.Context) error {
		if err := archive.CheckID(ctx, c.store, c.task.Destination.BackupID); err != nil {
			return err
		}
		return c.store.Put(ctx, name, stored)
	}, func(err error) {
		switch {
		case err == nil:
			c.writtenAt, c.hasWritten = s.Runtime.Now(), true
			if writtenBytes.Add(float64(len(stored))); failureCount == 0 {
				buffer.Release()
			}
			done(nil)
		case c.isWorthRetrying(err, failureCount):
			s.retry(failureCount, func() { c.writeObject(name, stored, buffer, failureCount+1, done) })
		default:
			done(err)
		}
	})
}

// isWorthRetrying lets a task wait for as long as it would take to repeat its writes on another replica.
func (c *captureTask) isWorthRetrying(err error, failureCount int) bool {
	if c.err != nil || c.ctx.Err() != nil {
		return false
	}
	return failureCount < minWriteRetryCount && getErrorCode(err) != codes.DeadlineExceeded ||
		c.service.Runtime.Now()-c.writtenAt < min(c.writtenAt-c.startedAt, maxWriteRetryDuration)
}

// deleteObjects frees the space of a failed task, whose objects no manifest can list. A server may lack the permission.
func (c *captureTask) deleteObjects() {
	s, store := c.service, c.store
	var names []string
	for _, object := range c.objects {
		names = append(names, object.Name)
	}
	s.runInBackground(func() error { return store.Delete(s.ctx, names) }, func(err error) {
		if err != nil {
			s.Logger.Info("the objects of a failed backup task remain until a prune", "count", len(names), "error", err)
		}
	})
}

func (c *captureTask) buildResult() *taskResult {
	result := new(taskResult)
	result.Keys = c.reader.Keys
	for _, object := range c.objects {
		result.Objects = append(result.Objects, *object)
	}
	return result
}
