package continuous

import (
	"errors"
	"slices"
	"sync"
	"time"

	"filippo.io/age"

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
	// From busyCommandRate on, a task pauses after each full object, and writes one at a time.
	busyCommandRate = 2000
	maxUploadCount  = 3
	// recordMargin exceeds the size of most records.
	recordMargin = 4 << 10
)

// pauseFactors relate the pause to the time that the object took to read. Writing it takes about as much CPU
// again. So a busy server spends a quarter of a core on a base, and up to one on the changes after an outage.
var pauseFactors = [kindCount]int{kindChanges: 8, kindBase: 16}

var errOpenTimeout = errors.New("the replica did not apply the seal in time")

// captureTask writes one window of a local replica as objects.
type captureTask struct {
	pipeline
	service   *Service
	task      *hostedTask
	store     objectstore.Store
	recipient age.Recipient
	checkID   func() error

	reader                            *mvcc.ChangeReader
	isStoreFinished, isBufferFinished bool
	objects                           []*archive.Object
}

func startCaptureTask(s *Service, t *hostedTask, store objectstore.Store, done func(*taskResult, error)) {
	c := &captureTask{service: s, task: t, store: store}
	c.checkID = sync.OnceValue(func() error { return archive.CheckID(t.lifetime.ctx, store, t.Destination.BackupID) })
	c.pipeline = pipeline{ctx: t.lifetime.ctx, produce: c.readObject, getMaxOpenCount: c.getMaxUploadCount, done: func(err error) {
		c.reader.Close()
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

func (c *captureTask) isServerBusy() bool {
	return c.service.Shards.GetCommandRate() >= busyCommandRate
}

func (c *captureTask) getMaxUploadCount() int {
	if c.isServerBusy() {
		return 1
	}
	return maxUploadCount
}

func (c *captureTask) readObject() (isStarted bool) {
	if c.isBufferFinished {
		return false
	}
	s, startedAt := c.service, c.service.Runtime.Now()
	object := &archive.Object{Name: archive.GetObjectName(c.task.Window, s.Runtime.Uint64())}
	buffer := archive.GetBuffer()
	s.runInBackground(func() (err error) {
		buffer.Records, err = c.readRecords(buffer.Records, object)
		return err
	}, func(err error) {
		if err == nil && len(buffer.Records) > 0 {
			c.objects = append(c.objects, object)
			s.runInBackground(func() error { return c.writeObject(object, buffer) }, c.addConsumer())
		} else {
			buffer.Release()
		}
		if err == nil && !c.isBufferFinished && c.isServerBusy() {
			s.after((s.Runtime.Now()-startedAt)*time.Duration(pauseFactors[c.task.getKind()]), func() { c.finishStep(nil) })
		} else {
			c.finishStep(err)
		}
	})
	return true
}

// readRecords fills records, which is empty, and sets the range of object. The stored changes of a base are sorted, and have their own objects.
func (c *captureTask) readRecords(records []byte, object *archive.Object) (_ []byte, err error) {
	maxSize := c.service.ObjectBytes
	var first, last keyspace.Position
	add := func(change *kv.Change) bool {
		if last = keyspace.GetPosition(change.Key); len(records) == 0 {
			first = last
		}
		if cap(records)-len(records) < recordMargin { // Appends alone would copy a full object five times.
			records = slices.Grow(records, max(min(3*len(records), maxSize-len(records)), 0)+2*recordMargin)
		}
		records = archive.AppendRecord(records, change)
		return len(records) < maxSize
	}
	object.Start, object.End = c.reader.Keys.Start, c.reader.Keys.End
	if !c.isStoreFinished {
		c.isStoreFinished, err = c.reader.ReadStored(add)
		if c.task.Window.IsBase() && len(records) > 0 {
			object.Start, object.End, object.IsSorted = first, last+1, true
		}
		if err != nil || object.IsSorted || len(records) >= maxSize {
			return records, err
		}
	}
	c.isBufferFinished, err = c.reader.ReadBuffered(add)
	return records, err
}

func (c *captureTask) writeObject(object *archive.Object, buffer *archive.Buffer) error {
	err := c.checkID()
	if err == nil {
		err = buffer.WriteObject(c.ctx, c.store, object, c.recipient)
	}
	if err != nil {
		return prefixError(c.task.Destination.URL, err)
	}
	buffer.Release()
	writtenBytes.Add(float64(object.Size))
	return nil
}

func (c *captureTask) buildResult() *taskResult {
	result := new(taskResult)
	result.Keys = c.reader.Keys
	for _, object := range c.objects {
		result.Objects = append(result.Objects, *object)
	}
	return result
}
