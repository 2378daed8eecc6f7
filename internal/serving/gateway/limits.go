package gateway

import (
	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/serving/process"
)

const (
	// The limits are proportional to the memory budget between these two.
	minScaledMemory = 256 * process.MiB
	maxScaledMemory = 4 * process.GiB

	// A stream carries at least three quarters of its window per round trip, and about 50 MB/s at full rate.
	minWindowSize, maxWindowSize = 128 << 10, 2 << 20
)

// limits are those that docs/api.md states. The coordinator limits the transactions.
type limits struct {
	connectionCount int64 // Per listener.
	streamCount     int64
	callCount       int64 // Unary calls, over gRPC and HTTP.
	// The rows of the pages being filled, and of the Create and Restore calls in
	// progress. Further calls wait, rather than overflow the coordinator's queues
	// and fail halfway.
	pageRowCount, writtenRowCount int64
	// poolCapacity leaves the other half of the budget to garbage and the runtime.
	poolCapacity int64
	// windowSize is what a gRPC stream can receive unasked, and is reserved for it. The most
	// connections and streams together leave a fifth of poolCapacity for requests.
	windowSize int64
}

func computeLimits(memoryBudget process.ByteSize) limits {
	memoryBudget = max(memoryBudget, minScaledMemory)
	scale := func(maxLimit int64) int64 {
		return maxLimit * int64(min(memoryBudget, maxScaledMemory)) / int64(maxScaledMemory)
	}
	return limits{
		connectionCount: scale(16_384),
		streamCount:     scale(4_096),
		callCount:       scale(65_536),
		pageRowCount:    scale(320_000),
		writtenRowCount: max(scale(60_000), jorvikv1.MaxBatchSize),
		poolCapacity:    int64(memoryBudget / 2),
		windowSize:      min(max(minWindowSize*int64(memoryBudget/maxScaledMemory), minWindowSize), maxWindowSize),
	}
}
