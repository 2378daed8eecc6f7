package workload

import (
	"sync"
	"time"

	"google.golang.org/grpc/codes"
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

func (r *recorder) recordError(code codes.Code, message string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.errorExamples == nil {
		r.errorExamples = map[string]string{}
	}
	if _, exists := r.errorExamples[code.String()]; !exists {
		r.errorExamples[code.String()] = message
	}
}

func (r *recorder) recordOperation(name string, due, now time.Duration, succeeded bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	calls := r.seconds.getSecond(due).getOperation(name)
	if calls.Count++; succeeded {
		calls.Latency.record(now - due)
	}
}

// interval is the time that an event took, between two offsets from the start.
type interval struct{ start, end time.Duration }

func (r *recorder) recordIntervals(name string, intervals []interval) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, each := range intervals {
		calls := r.seconds.getSecond(each.start).getOperation(name)
		calls.Count++
		calls.Latency.record(each.end - each.start)
	}
}
