package bench

import (
	"sync"
	"time"
)

// sample is an order that received its outcome.
type sample struct {
	due         time.Duration
	isRetried   bool
	isCommitted bool
}

// recorder collects the latencies of a run by second.
type recorder struct {
	mutex         sync.Mutex
	seconds       Series
	lastAnswer    time.Duration
	errorExamples map[string]string
}

func (r *recorder) recordOrders(samples []sample, now time.Duration) {
	if len(samples) == 0 {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.lastAnswer = max(r.lastAnswer, now)
	answeredIn := r.seconds.getSecond(now)
	for _, s := range samples {
		if s.isCommitted {
			answeredIn.CommitsAnswered++
		}
		if second := r.seconds.getSecond(s.due); s.isRetried {
			second.RetriedLatency.record(now - s.due)
		} else {
			second.Latency.record(now - s.due)
		}
	}
}

func (r *recorder) recordError(kind, message string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.errorExamples == nil {
		r.errorExamples = map[string]string{}
	}
	if _, exists := r.errorExamples[kind]; !exists {
		r.errorExamples[kind] = message
	}
}

// interval is the time that an event took, between two offsets from the start.
type interval struct{ start, end time.Duration }

// The ends of the intervals of misses.
const (
	endMissed time.Duration = -1 - iota
	endRefused
)

func (r *recorder) recordIntervals(name string, intervals []interval) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var second *Second
	var calls *Calls
	for _, each := range intervals {
		if current := r.seconds.getSecond(each.start); current != second {
			second, calls = current, current.getOperation(name)
		}
		if calls.Count++; each.end == endRefused {
			calls.Refused++
		} else if each.end != endMissed {
			calls.Latency.record(each.end - each.start)
		}
	}
}

// intervalBuffers keeps thousands of concurrent calls from queueing for the recorder's mutex, which the orders need too.
type intervalBuffers struct {
	recorder *recorder
	name     string
	buffers  [64]struct {
		mutex     sync.Mutex
		intervals []interval
	}
}

func (b *intervalBuffers) add(number int64, added []interval) {
	const capacity = 256
	buffer := &b.buffers[number%int64(len(b.buffers))]
	buffer.mutex.Lock()
	defer buffer.mutex.Unlock()
	if buffer.intervals = append(buffer.intervals, added...); len(buffer.intervals) >= capacity {
		b.recorder.recordIntervals(b.name, buffer.intervals)
		buffer.intervals = buffer.intervals[:0]
	}
}

// flush follows the last add.
func (b *intervalBuffers) flush() {
	for index := range b.buffers {
		b.recorder.recordIntervals(b.name, b.buffers[index].intervals)
	}
}
