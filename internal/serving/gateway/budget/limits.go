package budget

import (
	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/orders/order"
	"github.com/jorvik-market/jorvik/internal/serving/process"
)

const (
	// The limits are proportional to the memory budget between these two.
	MinScaledMemory = 256 * process.MiB
	MaxScaledMemory = 4 * process.GiB

	// A stream carries at least three quarters of its window per round trip, and about 50 MB/s at full rate.
	minWindowSize, MaxWindowSize = 128 << 10, 2 << 20
)

// Limits are those that docs/api.md states. The coordinator limits the transactions.
type Limits struct {
	ConnectionCount int64 // Per listener.
	StreamCount     int64
	CallCount       int64 // Unary calls, over gRPC and HTTP.
	// The rows of the pages being filled, and of the Create and Restore calls in
	// progress. Further calls wait, rather than overflow the coordinator's queues
	// and fail halfway.
	PageRowCount, WrittenRowCount int64
	// WatchWindowCount watches of orders may have a full window, which together take a quarter of PoolCapacity. The others have a small one.
	WatchWindowCount int64
	// PoolCapacity leaves the other half of the budget to garbage and the runtime.
	PoolCapacity int64
	// WindowSize is what a gRPC stream can receive unasked, and is reserved for it. The most
	// connections and streams together leave a fifth of PoolCapacity for requests.
	WindowSize int64
}

func ComputeLimits(memoryBudget process.ByteSize) Limits {
	memoryBudget = max(memoryBudget, MinScaledMemory)
	scale := func(maxLimit int64) int64 {
		return maxLimit * int64(min(memoryBudget, MaxScaledMemory)) / int64(MaxScaledMemory)
	}
	return Limits{
		ConnectionCount:  scale(16_384),
		StreamCount:      scale(4_096),
		CallCount:        scale(65_536),
		PageRowCount:     scale(320_000),
		WrittenRowCount:  max(scale(60_000), jorvikv1.MaxBatchSize),
		WatchWindowCount: int64(memoryBudget/8) / EstimateWatchWindowCost(order.MinWatchWindowBytes),
		PoolCapacity:     int64(memoryBudget / 2),
		WindowSize:       min(max(minWindowSize*int64(memoryBudget/MaxScaledMemory), minWindowSize), MaxWindowSize),
	}
}
