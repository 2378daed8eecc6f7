package flow

import (
	"sync/atomic"
	"time"
)

const maxCallGatherTime = 5 * time.Millisecond

// CallLatency is the moving average of the latency of a client's shared messages of one kind. It is safe for
// concurrent use, although concurrent samples may be lost.
type CallLatency struct{ average atomic.Int64 }

// Record adds the latency of one message.
func (l *CallLatency) Record(latency time.Duration) {
	l.average.Store(int64(UpdateReplyLatency(time.Duration(l.average.Load()), latency)))
}

// GetGatherTime returns how long calls may wait for others. It adds 4% to their mean latency.
func (l *CallLatency) GetGatherTime() time.Duration {
	return min(time.Duration(l.average.Load())/12, maxCallGatherTime)
}
