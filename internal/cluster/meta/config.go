package meta

import (
	"cmp"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// The defaults that the server's flags show.
const (
	DefaultDeadNodeDelay  = time.Minute
	DefaultSplitSizeBytes = 8 << 30
)

// DefaultMaxBatchRecordBytes holds an hour of 20,000 batches a second.
const DefaultMaxBatchRecordBytes = 512 << 20

// Config holds the timings and thresholds of the metadata group. A zero value
// selects the default. The current leader's values apply.
type Config struct {
	// HeartbeatInterval is the period of a node's heartbeats to the leader. A node
	// that misses three is not live. Default 1 s.
	HeartbeatInterval time.Duration
	// DeadNodeDelay is the silence after which a node's replicas are rebuilt
	// elsewhere, or demoted if there is no spare node. Default 1 min.
	DeadNodeDelay time.Duration
	// StableNodeDelay is how long a node is ready before balancing uses it. Default 3 s.
	StableNodeDelay time.Duration
	// BalanceInterval is how long a node is left out of balancing after a split, and a
	// quarter of it after a move or a transfer. Repairs are not paced. Default 1 s.
	BalanceInterval time.Duration
	// SplitSizeBytes is the size above which a shard splits. Default 8 GiB.
	SplitSizeBytes int64
	// GCInterval is the period of garbage collection. Default 1 min.
	GCInterval time.Duration
	// Retention is how long a snapshot stays readable after it was issued or held.
	// Default 11 min: the promised ten, and a margin for requests in flight.
	Retention time.Duration
	// BatchRetention is the age at which batch records may be dropped, and the period of
	// doing so. Default 5 s.
	BatchRetention time.Duration
	// MaxBatchRecordBytes is the size of the batch records at which the oracle refuses coordinators.
	MaxBatchRecordBytes int
	// GetUsableBytes, unless nil, returns this node's placement.Node.UsableBytes. It must not block.
	GetUsableBytes func() *int64
	// CloseFastAttempts runs S25 over every order shard. If it is nil, no record is dropped.
	CloseFastAttempts func(upTo keyspace.Timestamp, done func(error))
}

func (c *Config) setDefaults() {
	c.HeartbeatInterval = cmp.Or(c.HeartbeatInterval, time.Second)
	c.DeadNodeDelay = cmp.Or(c.DeadNodeDelay, DefaultDeadNodeDelay)
	c.StableNodeDelay = cmp.Or(c.StableNodeDelay, 3*time.Second)
	c.BalanceInterval = cmp.Or(c.BalanceInterval, time.Second)
	c.SplitSizeBytes = cmp.Or(c.SplitSizeBytes, DefaultSplitSizeBytes)
	c.GCInterval = cmp.Or(c.GCInterval, time.Minute)
	c.Retention = cmp.Or(c.Retention, 11*time.Minute)
	c.BatchRetention = cmp.Or(c.BatchRetention, 5*time.Second)
	c.MaxBatchRecordBytes = cmp.Or(c.MaxBatchRecordBytes, DefaultMaxBatchRecordBytes)
}

func (c *Config) getLivenessTimeout() time.Duration { return c.HeartbeatInterval * 7 / 2 }
