package process

import (
	"fmt"
	"io"
	"sync"
	"time"
)

const (
	maxQueuedLogBytes = 1 << 20
	logFlushTimeout   = time.Second
)

// LogOutput is a writer that never blocks and never fails. A Raft group logs on its loop, so
// a stalled log collector would otherwise stop the group while its server stays the leader.
type LogOutput struct {
	drained chan struct{}

	// mutex guards the fields below it.
	mutex        sync.Mutex
	hasWork      sync.Cond
	queue        [][]byte
	queuedBytes  int
	droppedCount int
	isClosed     bool
}

// NewLogOutput writes to destination in the background until Close.
func NewLogOutput(destination io.Writer) *LogOutput {
	o := &LogOutput{drained: make(chan struct{})}
	o.hasWork.L = &o.mutex
	go func() {
		defer close(o.drained)
		for lines := o.takeLines(); lines != nil; lines = o.takeLines() {
			// One write for each line keeps the lines of processes that share a pipe apart.
			for _, line := range lines {
				if _, err := destination.Write(line); err != nil {
					droppedLogLines.Inc()
				}
			}
		}
	}()
	return o
}

// Write queues line, or drops it if maxQueuedLogBytes are queued.
func (o *LogOutput) Write(line []byte) (int, error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.queuedBytes >= maxQueuedLogBytes {
		o.droppedCount++
		droppedLogLines.Inc()
	} else if !o.isClosed {
		o.queue, o.queuedBytes = append(o.queue, append([]byte(nil), line...)), o.queuedBytes+len(line)
		o.hasWork.Signal()
	}
	return len(line), nil
}

// takeLines returns nil once the output is closed and empty.
func (o *LogOutput) takeLines() [][]byte {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for o.queue == nil && !o.isClosed {
		o.hasWork.Wait()
	}
	lines := o.queue
	if o.droppedCount > 0 {
		lines = append(lines, fmt.Appendf(nil, "time=%s level=WARN msg=\"dropped log lines while the output was blocked\" line_count=%d\n",
			time.Now().Format(time.RFC3339), o.droppedCount))
	}
	o.queue, o.queuedBytes, o.droppedCount = nil, 0, 0
	return lines
}

// Close waits until the queued lines are written, for logFlushTimeout at most.
func (o *LogOutput) Close() {
	o.mutex.Lock()
	o.isClosed = true
	o.hasWork.Signal()
	o.mutex.Unlock()
	select {
	case <-o.drained:
	case <-time.After(logFlushTimeout):
	}
}
