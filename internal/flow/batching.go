package flow

import "time"

// Every batching delay grows with the load, so an idle cluster adds none.
const (
	minBatchedRequestCount = 16
	clientGatherTime       = 500 * time.Microsecond

	gatherTimePerTransaction = 15 * time.Microsecond
	maxLoadGatherTime        = 2 * time.Millisecond
	// MinGatherTime is the shortest delay that is worth a timer.
	MinGatherTime = 300 * time.Microsecond

	// For wideFanOut nodes, commands gather for one reply latency (journal/scale.md).
	wideFanOut          = 96
	maxFanOutGatherTime = 150 * time.Millisecond

	pipelineDelayPerLock = 20 * time.Microsecond
	maxPipelineDelay     = 3 * time.Millisecond
)

// GetLoadGatherTime returns the time between the flushes of a coordinator loop
// with activeCount transactions in flight.
func GetLoadGatherTime(activeCount int) time.Duration {
	return min(time.Duration(activeCount)*gatherTimePerTransaction, maxLoadGatherTime)
}

// GetFanOutGatherTime returns the time between flushes to nodeCount nodes. A flush
// costs a packet per node and a Raft round per shard whatever it carries, so a wide
// fan-out flushes less often, and still less when the cluster answers slowly.
func GetFanOutGatherTime(replyLatency time.Duration, nodeCount int) time.Duration {
	return min(replyLatency*time.Duration(nodeCount)/wideFanOut, maxFanOutGatherTime)
}

// UpdateReplyLatency returns the moving average after sample. It limits sample, so
// that one stalled shard does not delay the others.
func UpdateReplyLatency(average, sample time.Duration) time.Duration {
	return average + (min(sample, 2*average+time.Millisecond)-average)/64
}

// GetNextRoundTime returns when a leader with lockCount locks, whose last round started at
// startedAt, may start another beside it. A busy shard thus makes larger, cheaper entries.
// The times are multiples of a period, so that a node's shards share packets and fsyncs.
func GetNextRoundTime(startedAt time.Duration, lockCount int) time.Duration {
	for period := maxPipelineDelay; period >= MinGatherTime; period /= 2 {
		if period <= time.Duration(lockCount)*pipelineDelayPerLock {
			return startedAt - startedAt%period + period
		}
	}
	return startedAt
}

// GetClientGatherTime returns a client's pause after each message while it has
// requestCount requests outstanding at a gateway.
func GetClientGatherTime(requestCount int64) time.Duration {
	if requestCount < minBatchedRequestCount {
		return 0
	}
	return clientGatherTime
}
