package replica

import (
	"cmp"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/loop"
	"github.com/jorvik-market/jorvik/internal/disk/raftlog"
	"github.com/jorvik-market/jorvik/internal/disk/storage"
	"github.com/jorvik-market/jorvik/internal/network/transport"
	"github.com/jorvik-market/jorvik/internal/replication/peer"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
	"github.com/jorvik-market/jorvik/internal/replication/registry"
)

// Config configures a Host. A zero limit or duration selects its default.
type Config struct {
	Runtime loop.Runtime
	Network transport.Network
	Logger  *slog.Logger
	// Directory on FS belongs to the Host. It holds the node's Raft log and
	// the replicas' stores.
	FS        vfs.FS
	Directory string
	// Engine must use FS. The caller closes it after the Host.
	Engine storage.Engine
	// NodeID must be random and durable before Open: peers address replicas by
	// it, which also keeps clusters apart. A node opens its Host before it
	// joins, because the metadata group may need it for a recovery (S27).
	NodeID keyspace.NodeID
	// OpenMachine opens the state machine of every group, the metadata group too.
	OpenMachine MachineFactory
	// WatchPeers, if not nil, is told the servers whose health matters now; see Host.SetHealthView.
	WatchPeers func([]keyspace.Address)
	// GetFitness, if not nil, returns this node's rank among the possible leaders. It must not call the Host.
	GetFitness func() peer.Fitness
	// FetchCommitRecords asks the metadata group for the records of the shards that overlap ranges. It calls done once,
	// on any goroutine. If it is nil, a data shard's replica rejoins without a record.
	FetchCommitRecords func(ranges []keyspace.Range, done func(recovery.CommitRecords, error))
	// SurveySeeds asks the other servers in --join for their reports on all shards, and lists those that do not answer. It calls done
	// once, on any goroutine. If it is nil, a sole voter waits only for RecoveryDelay.
	SurveySeeds func(done func(reports []recovery.ServerReport, silent []keyspace.Address))
	// HasJoined, if not nil, reports whether the node belongs to a cluster. Until then it hands over its leaderships.
	HasJoined func() bool

	// WriteBufferBytes is the budget for all machines' BufferedBytes. Default 1 GiB.
	WriteBufferBytes int
	// CheckpointBytes is the largest buffer that one replica aims for. Default 48 MiB.
	CheckpointBytes int
	// CheckpointConcurrency bounds the checkpoints in progress. Default 2.
	CheckpointConcurrency int
	// IdleCheckpointDelay is how long a replica is idle before it checkpoints, and the
	// interval of the metadata group's checkpoints. Default 10 s.
	IdleCheckpointDelay time.Duration
	// Log sets the Raft log's limits and hooks; Open fills in its other fields. Above
	// SizeBudget (default 3*WriteBufferBytes) replicas checkpoint and truncate,
	// even if a follower then needs a snapshot.
	Log raftlog.Config
	// MaxUncommittedBytes bounds a leader's unapplied proposals. Default 64 MiB.
	MaxUncommittedBytes int
	// SnapshotChunkBytes is the size of one snapshot message. Default 256 KiB.
	SnapshotChunkBytes int
	// SnapshotBytesPerSecond limits all outgoing snapshots together. Default 128 MiB.
	SnapshotBytesPerSecond int
	// HeartbeatInterval is the period of node heartbeats. Default 200 ms.
	HeartbeatInterval time.Duration
	// FailureTimeout is the silence after which a peer counts as failed. Default 900 ms.
	FailureTimeout time.Duration
	// DiskStallTimeout is the time without a finished fsync of the log after which a node gives up leadership. Default 1 s.
	DiskStallTimeout time.Duration
	// ChangeTimeout bounds ApplyChange, and a snapshot or a recovery that makes no progress. Default 10 s.
	ChangeTimeout time.Duration
	// DemotionDelay is the silence after which a leader demotes a voter (S26). Default 3 s.
	DemotionDelay time.Duration
	// RecoveryDelay is how long a group has no leader before this node surveys it (S27). Default 2 s.
	RecoveryDelay time.Duration
	// ScrubInterval is the time within which every block of every store is read. Default DefaultScrubInterval.
	ScrubInterval time.Duration
}

func (c *Config) setDefaults() {
	c.Logger = cmp.Or(c.Logger, slog.Default())
	if c.GetFitness == nil {
		c.GetFitness = func() peer.Fitness { return peer.Fitness{} }
	}
	c.WriteBufferBytes = cmp.Or(c.WriteBufferBytes, 1<<30)
	c.CheckpointBytes = cmp.Or(c.CheckpointBytes, 48<<20)
	c.CheckpointConcurrency = cmp.Or(c.CheckpointConcurrency, 2)
	c.IdleCheckpointDelay = cmp.Or(c.IdleCheckpointDelay, 10*time.Second)
	c.Log.Runtime, c.Log.FS, c.Log.Logger, c.Log.Directory = cmp.Or(c.Log.Runtime, c.Runtime), c.FS, c.Logger, c.FS.PathJoin(c.Directory, "log")
	c.Log.Owner, c.Log.Verify = c.NodeID, c.getDisk().VerifyLog
	c.Log.SizeBudget = cmp.Or(c.Log.SizeBudget, 3*int64(c.WriteBufferBytes))
	c.Log.ReplayCacheSize = cmp.Or(c.Log.ReplayCacheSize, c.getReplaySize())
	c.MaxUncommittedBytes = cmp.Or(c.MaxUncommittedBytes, 64<<20)
	c.SnapshotChunkBytes = cmp.Or(c.SnapshotChunkBytes, 256<<10)
	c.SnapshotBytesPerSecond = cmp.Or(c.SnapshotBytesPerSecond, 128<<20)
	c.HeartbeatInterval = cmp.Or(c.HeartbeatInterval, 200*time.Millisecond)
	c.FailureTimeout = cmp.Or(c.FailureTimeout, 900*time.Millisecond)
	c.DiskStallTimeout = cmp.Or(c.DiskStallTimeout, time.Second)
	c.ChangeTimeout = cmp.Or(c.ChangeTimeout, 10*time.Second)
	c.DemotionDelay = cmp.Or(c.DemotionDelay, 3*time.Second)
	c.RecoveryDelay = cmp.Or(c.RecoveryDelay, 2*time.Second)
	c.ScrubInterval = cmp.Or(c.ScrubInterval, DefaultScrubInterval)
}

func (c *Config) getDisk() *registry.Disk {
	return &registry.Disk{FS: c.FS, Directory: c.Directory, Engine: c.Engine, NodeID: c.NodeID, Logger: c.Logger}
}

// getRetryInterval returns the period of a replica's timer while it has
// unacknowledged messages.
func (c *Config) getRetryInterval() time.Duration { return c.HeartbeatInterval / 4 }
