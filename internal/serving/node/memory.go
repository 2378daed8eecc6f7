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

	// bytesPerCachedCounter allows for 64 bytes in each of four led shards.
	bytesPerCachedCounter = 4 * 64
)

// MemoryPlan divides a node's memory budget. The shares add up to about half of
// it, which leaves the rest to the garbage collector and to requests in flight.
// After a restart, the log's replay cache borrows up to a sixteenth from that rest.
type MemoryPlan struct {
	WriteBufferBytes    int
	CheckpointBytes     int
	MaxUncommittedBytes int
	CounterCacheSize    int
	// BatchRecordBytes is used only by the metadata group, and only while an order shard is down.
	BatchRecordBytes int
	// StoreCacheBytes and PeerQueueBytes are for the caller's Engine and Network.
	StoreCacheBytes int64
	PeerQueueBytes  int
	// Log grows with the write buffers, whose contents it makes durable.
	Log raftlog.Config
}

// PlanMemory divides budget, which is in bytes.
func PlanMemory(budget int64) MemoryPlan {
	getShare := func(divisor, minMiB, maxMiB int64) int64 {
		return min(max(budget/divisor, minMiB*mebibyte), maxMiB*mebibyte)
	}
	return MemoryPlan{
		WriteBufferBytes:    int(min(budget/4, maxWriteBufferBytes)),
		CheckpointBytes:     int(getShare(16, 1, 48)),
		MaxUncommittedBytes: int(getShare(32, 8, 64)),
		CounterCacheSize:    int(budget / 16 / bytesPerCachedCounter),
		BatchRecordBytes:    int(getShare(32, 1, meta.DefaultMaxBatchRecordBytes/mebibyte)),
		StoreCacheBytes:     budget * 3 / 16,
		PeerQueueBytes:      int(getShare(16, 8, 32)),
		Log: raftlog.Config{
			SegmentSize: getShare(64, 1, 32) / mebibyte * mebibyte,
			SizeBudget:  getShare(4, 16, 2048),
			CacheSize:   getShare(32, 1, 256),
		},
	}
}
