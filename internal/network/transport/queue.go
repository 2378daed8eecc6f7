package transport

import (
	"sync"
	"sync/atomic"
)

// queuedFrameOverhead approximates the memory of a queued frame without its bytes.
const queuedFrameOverhead = 64

// sendQueue holds the frames that wait for one connection.
type sendQueue struct {
	// wake gets a value after frames has become non-empty.
	wake chan struct{}
	// dialed is the last connection that was opened for the queue.
	dialed atomic.Pointer[connection]

	mutex    sync.Mutex
	frames   []encodedFrame
	size     int
	isClosed bool
}

func newSendQueue() *sendQueue { return &sendQueue{wake: make(chan struct{}, 1)} }

// push queues f, or drops it if the queue is full. An empty queue takes a frame
// of any size. If the queue was empty and is open, the caller must call signal.
func (q *sendQueue) push(f encodedFrame, maxSize int) (isOpen, wasEmpty bool) {
	size := len(f.bytes) + queuedFrameOverhead
	q.mutex.Lock()
	wasEmpty, isClosed := len(q.frames) == 0, q.isClosed
	isFull := !wasEmpty && q.size+size > maxSize
	if !isClosed && !isFull {
		q.frames, q.size = append(q.frames, f), q.size+size
	}
	q.mutex.Unlock()
	if isFull {
		droppedQueueFull.Inc()
	}
	return !isClosed, wasEmpty
}

// signal wakes the goroutine that empties the queue.
func (q *sendQueue) signal() {
	select {
	case q.wake <- struct{}{}:
	default:
	}
}

// takeAll empties the queue, which reuses the memory of spare.
func (q *sendQueue) takeAll(spare []encodedFrame) []encodedFrame {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	frames := q.frames
	q.frames, q.size = spare[:0], 0
	return frames
}

func (q *sendQueue) isEmpty() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.frames) == 0
}

// closeIfEmpty reports whether it closed the queue.
func (q *sendQueue) closeIfEmpty() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isClosed = len(q.frames) == 0
	return q.isClosed
}
