package flow

import "time"

// Every batching delay grows with the rate, so a lightly loaded cluster adds none. The number of
// requests in flight would also grow with the network's latency (journal/round-trips.md).
const (
	minBatchedRequestCount = 16
	clientGatherTime       = 500 * time.Microsecond

	// gatherTimePerRate is the gather time for each transaction per second.
	gatherTimePerRate = 150 * time.Nanosecond
	// Beyond busyGatherTime the time grows a third as fast, up to maxLoadGatherTime at 80,000 transactions per second.
	busyGatherTime    = 2 * time.Millisecond
	maxLoadGatherTime = 4 * time.Millisecond
	// MinGatherTime is the shortest delay that is worth a timer, which may fire 1 ms late.
	MinGatherTime = 500 * time.Microsecond

	// For wideFanOut nodes, commands gather for one reply latency (journal/scale.md).
	// Below narrowFanOut nodes, the time falls with the square of their number.
	wideFanOut          = 96
	narrowFanOut        = 12
	maxFanOutGatherTime = 150 * time.Millisecond
	// A reply latency beyond the network's part and congestedLatency counts congestionWeight times.
	// A node leads about that many shards, each of which needs its own round.
	congestedLatency = 40 * time.Millisecond
	congestionWeight = 4

	// From pacedCommandRate on, a node's rounds overlap only at intervals of roundPeriod,
	// and from half of that rate at half of that interval.
	pacedCommandRate = 10_000
	roundPeriod      = 3 * time.Millisecond
	// From peakCommandRate on, CPU limits a node, and all of its rounds start at intervals of peakRoundPeriod.
	peakCommandRate = 200_000
	peakRoundPeriod = 2 * roundPeriod
	// MaxCountedBatchSize is the most that one batch adds to a command rate. A bulk call
	// fills a round by itself, and would gain nothing from a wait.
	MaxCountedBatchSize = 128
)

// GetLoadGatherTime returns the time between the flushes of a coordinator loop
// that starts transactionRate transactions per second.
func GetLoadGatherTime(transactionRate int) time.Duration {
	proportional := time.Duration(transactionRate) * gatherTimePerRate
	return min(proportional, max(busyGatherTime, proportional/3), maxLoadGatherTime)
}

// GetFanOutGatherTime returns the time between flushes to nodeCount nodes. A flush
// costs a packet per node and a Raft round per shard whatever it carries, so a wide
// fan-out flushes less often, and still less when the cluster answers slowly. roundTrip is the network's.
func GetFanOutGatherTime(replyLatency, roundTrip time.Duration, nodeCount int) time.Duration {
	replyLatency += (congestionWeight - 1) * max(replyLatency-2*roundTrip-congestedLatency, 0)
	weight := nodeCount * min(nodeCount, narrowFanOut)
	return min(replyLatency*time.Duration(weight)/(wideFanOut*narrowFanOut), maxFanOutGatherTime)
}

// UpdateReplyLatency returns the moving average after sample. It limits sample, so
// that one stalled shard does not delay the others.
func UpdateReplyLatency(average, sample time.Duration) time.Duration {
	return average + (min(sample, 2*average+time.Millisecond)-average)/64
}

// GetNextRoundTime returns when a leader whose last round started at startedAt may start another.
// commandRate counts the node's commands per second that a caller waits for. The times are
// multiples of a period, so that a node's shards share packets and fsyncs.
func GetNextRoundTime(startedAt time.Duration, commandRate int, hasRoundInFlight bool) time.Duration {
	switch {
	case commandRate >= peakCommandRate:
		return getNextMultiple(startedAt, peakRoundPeriod)
	case commandRate < pacedCommandRate/2 || !hasRoundInFlight:
		return startedAt
	case commandRate < pacedCommandRate:
		return getNextMultiple(startedAt, roundPeriod/2)
	default:
		// A round that started just before a multiple would otherwise be followed by a nearly empty one.
		return getNextMultiple(startedAt+roundPeriod/2, roundPeriod)
	}
}

func getNextMultiple(after, period time.Duration) time.Duration { return after - after%period + period }

// GetClientGatherTime returns a client's pause after each message while it has
// requestCount requests outstanding at a gateway.
func GetClientGatherTime(requestCount int64) time.Duration {
	if requestCount < minBatchedRequestCount {
		return 0
	}
	return clientGatherTime
}
