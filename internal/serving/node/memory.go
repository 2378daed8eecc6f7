package node

import (
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/disk/raftlog"
)

const (
	mebibyte = 1 << 20

	// MinMemoryBudget is the smallest budget with which a node works.
	MinMemoryBudget     = 48 * mebibyte
	defaultMemoryBudget = 256 * mebibyte

	// maxWriteBufferBytes is half of what one shard's write buffer can address.
	maxWriteBufferBytes = 32 << 30

	// Above smallWriteBufferBytes the write buffers grow more slowly with the budget.
	smallWriteBufferBytes = 512 * mebibyte
	// Requests in flight take no more memory with a budget above largeMemoryBudget.
	largeMemoryBudget = 4 << 30
)

// MemoryPlan divides a node's memory budget. The shares add up to about half of its first 4 GiB and three
// quarters of the remainder, which leaves the rest to the garbage collector and to requests in flight.
// After a restart, the log's replay cache borrows up to a sixteenth from that rest.
type MemoryPlan struct {
	WriteBufferBytes    int
	CheckpointBytes     int
	MaxUncommittedBytes int
	// ResidentBytes bounds the resident rows, which take their memory from StoreCacheBytes.
	ResidentBytes int64
	// BatchRecordBytes is used only by the metadata group, and only while an order shard is down.
	BatchRecordBytes int
	// StoreCacheBytes, its part BlockCacheBytes, and PeerQueueBytes are for the caller's Engine and Network.
	StoreCacheBytes int64
	BlockCacheBytes int64
	PeerQueueBytes  int
	// Log grows with the write buffers, whose contents it makes durable.
	Log raftlog.Config
}

// PlanMemory divides budget, which is in bytes.
func PlanMemory(budget int64) MemoryPlan {
	getShare := func(divisor, minMiB, maxMiB int64) int64 {
		return min(max(budget/divisor, minMiB*mebibyte), maxMiB*mebibyte)
	}
	writeBufferBytes := min(budget/4, max(budget/16, smallWriteBufferBytes), maxWriteBufferBytes)
	storeCacheBytes := budget/2 + max(budget-largeMemoryBudget, 0)/4 - writeBufferBytes
	return MemoryPlan{
		WriteBufferBytes:    int(writeBufferBytes),
		CheckpointBytes:     int(getShare(16, 1, 48)),
		MaxUncommittedBytes: int(getShare(32, 8, 64)),
		ResidentBytes:       storeCacheBytes * 2 / 3,
		BatchRecordBytes:    int(getShare(32, 1, meta.DefaultMaxBatchRecordBytes/mebibyte)),
		StoreCacheBytes:     storeCacheBytes,
		BlockCacheBytes:     budget / 10,
		PeerQueueBytes:      int(getShare(16, 8, 32)),
		Log: raftlog.Config{
			SegmentSize: getShare(64, 1, 32) / mebibyte * mebibyte,
			SizeBudget:  getShare(4, 16, 2048),
			CacheSize:   getShare(32, 1, 256),
		},
	}
}
