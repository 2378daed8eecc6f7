// Package node assembles one storage node from a runtime, a network and a disk.
// It is deterministic, so the server process and the simulation share it.
package node

import (
	"cmp"
	"io"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/jorvik-market/jorvik/internal/backup/continuous"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/loop"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/cluster/tso"
	"github.com/jorvik-market/jorvik/internal/disk/storage"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/resident"
	"github.com/jorvik-market/jorvik/internal/kv/shard"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/network/health"
	"github.com/jorvik-market/jorvik/internal/network/monitor"
	"github.com/jorvik-market/jorvik/internal/network/transport"
	"github.com/jorvik-market/jorvik/internal/replication/peer"
	"github.com/jorvik-market/jorvik/internal/replication/replica"
)

// redirectPeriod is how long a drained node keeps naming the new leaders to callers.
const redirectPeriod = 250 * time.Millisecond

// Config configures a Node.
type Config struct {
	Runtime loop.Runtime
	Network transport.Network
	FS      vfs.FS
	// Engine must use FS. The caller closes it after the node.
	Engine storage.Engine
	// GetStoreDelay, if not nil, is monitor.TimedFS.GetDelay of Engine's file system.
	GetStoreDelay func() time.Duration
	CPUClock      monitor.CPUClock
	Directory     string
	// ClusterID, unless zero, is the only cluster that an empty directory joins. Another directory must have had it.
	ClusterID meta.ClusterID
	// Seeds are any servers of the cluster, and may include this one.
	Seeds  []keyspace.Address
	Zone   string
	Logger *slog.Logger
	// MemoryBudget is in bytes; see PlanMemory. Default 256 MiB.
	MemoryBudget int64
	// CheckpointConcurrency is that of replica.Config.
	CheckpointConcurrency int
	Meta                  meta.Config
	FastLayout            txn.FastLayout
	// SummarizeRows, Grouping and GetResidency are those of shard.Config.
	SummarizeRows kv.SummaryFunc
	Grouping      kv.Grouping
	GetResidency  func(keyspace.Table) kv.ResidencyFunc
	// ResidentBudget lets Engine see what the resident rows take. By default it has the plan's ResidentBytes.
	ResidentBudget *resident.Budget
	// If GetExpiry is set, Engine must have the corresponding mvcc.NewCellExpiryFunc, and NewExpirer is required.
	GetExpiry  kv.ExpiryFunc
	NewExpirer func(*txn.Coordinator, *meta.Client) Expirer
	// Backups, unless nil, lets the node take part in continuous backups. Engine should then have mvcc.GetChangeTime.
	Backups *continuous.Settings
	// AbandonRate is txn.Config.AbandonRate, for the recoveries of fast attempts.
	AbandonRate float64
	// TuneHost, if not nil, may change the host's limits and timings.
	TuneHost func(*replica.Config)
	// OnFatal reports that the node must stop, because its directory belongs to
	// another cluster or cannot be written. After meta.ErrRestart, open it again. It must not block. The default logs.
	OnFatal func(error)
}

// Expirer acts on the keys that fall due in the shards that the node leads.
type Expirer interface {
	// SetPending is shard.Config.OnPendingExpiry.
	SetPending(keys keyspace.Range, isPending bool)
	Close()
}

// Node is a running storage node. Its methods are safe for concurrent use.
type Node struct {
	id          keyspace.NodeID
	lock        io.Closer
	loop        loop.Loop
	monitor     *monitor.Monitor
	metaClient  *meta.Client
	oracle      *tso.Client
	coordinator *txn.Coordinator
	expirer     Expirer
	shards      *shard.Service
	backups     *continuous.Service
	metaServer  *meta.Server
	host        *replica.Host
}

// Open starts the node in config.Directory, and blocks while it reads the Raft
// log. An empty directory never creates a cluster. An error
// names the file and the remedy.
func Open(config Config) (*Node, error) {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	config.MemoryBudget = cmp.Or(config.MemoryBudget, defaultMemoryBudget)
	config.Meta.MaxBatchRecordBytes = cmp.Or(config.Meta.MaxBatchRecordBytes, PlanMemory(config.MemoryBudget).BatchRecordBytes)
	if config.OnFatal == nil {
		config.OnFatal = func(err error) { config.Logger.Error("the node cannot continue", "error", err) }
	}
	if config.GetStoreDelay == nil {
		config.GetStoreDelay = func() time.Duration { return 0 }
	}
	lock, err := lockDirectory(config.FS, config.Directory)
	if err != nil {
		return nil, explainRefusal(config.Directory, err)
	}
	n := &Node{lock: lock}
	if err := n.start(&config); err != nil {
		_ = lock.Close()
		return nil, explainRefusal(config.Directory, err)
	}
	return n, nil
}

func (n *Node) start(config *Config) error {
	loaded, err := loadIdentity(config)
	if err != nil {
		return err
	}
	n.id = loaded.NodeID
	n.loop = config.Runtime.NewLoop("node")
	// Raft alone uses config.Network directly.
	n.monitor = monitor.New(monitor.Config{Runtime: config.Runtime, Network: config.Network, Logger: config.Logger})
	n.metaClient = meta.NewClient(meta.ClientConfig{
		Runtime: config.Runtime, Network: n.monitor, Seeds: config.Seeds, Logger: config.Logger, IsDirectoryLazy: true,
	})
	n.oracle = tso.NewClient(tso.ClientConfig{
		Runtime: config.Runtime, Network: n.monitor, Locator: n.metaClient.Locator(), IsServer: true,
	})
	n.coordinator = txn.NewCoordinator(txn.Config{
		Runtime: config.Runtime, Network: n.monitor, Directory: n.metaClient, Oracle: n.oracle,
		FastLayout: config.FastLayout, AbandonRate: config.AbandonRate, Links: n.monitor,
		GetLossTimestamp: n.metaClient.GetLossTimestamp,
	})
	if config.GetExpiry != nil {
		n.expirer = config.NewExpirer(n.coordinator, n.metaClient)
	}
	if config.Meta.CloseFastAttempts == nil {
		config.Meta.CloseFastAttempts = n.coordinator.CloseFastAttempts
	}
	n.shards = n.newShardService(config)
	n.metaServer = meta.NewServer(meta.ServerConfig{
		Config: config.Meta, Runtime: config.Runtime, Network: n.monitor, Logger: config.Logger, Client: n.metaClient,
		NodeID: n.id, Zone: config.Zone, ClusterIdentity: loaded.ClusterIdentity, ClusterID: config.ClusterID,
		CollectGarbage: n.coordinator.CollectGarbage, OnFatal: config.OnFatal, Monitor: n.monitor,
		Backups: n.startBackupService(config),
		SaveIdentity: func(cluster meta.ClusterIdentity) error {
			loaded.Address, loaded.ClusterIdentity = config.Network.LocalAddress(), cluster
			if err := saveIdentity(config.FS, config.Directory, loaded); err != nil {
				return addRemedy(err)
			}
			return nil
		},
	})
	if n.host, err = replica.Open(n.newHostConfig(config)); err != nil {
		n.closeClients()
		return err
	}
	n.monitor.Start(n.metaClient, monitor.Server{
		GetDiskDelay:     func() time.Duration { return max(n.host.GetLogDelay(), config.GetStoreDelay()) },
		GetLastSyncDelay: n.host.GetLastSyncDelay,
		CPUClock:         config.CPUClock,
		OnViewChange: func(view health.View) {
			n.host.SetHealthView(view)
			n.metaServer.NotifyChange()
		},
	})
	n.metaServer.Start(n.host)
	return nil
}

func (n *Node) newShardService(config *Config) *shard.Service {
	return shard.NewService(shard.Config{
		Runtime: config.Runtime, Network: n.monitor, Resolver: n.coordinator, Oracle: n.oracle,
		SummarizeRows: config.SummarizeRows, Grouping: config.Grouping,
		GetResidency: config.GetResidency, ResidentBudget: cmp.Or(config.ResidentBudget, resident.NewBudget(PlanMemory(config.MemoryBudget).ResidentBytes)), Loop: n.loop,
		GetExpiry: config.GetExpiry, OnPendingExpiry: func(keys keyspace.Range, isPending bool) { n.expirer.SetPending(keys, isPending) },
	})
}

func (n *Node) startBackupService(config *Config) meta.BackupService {
	if config.Backups == nil {
		return nil
	}
	n.backups = continuous.NewService(continuous.Config{
		Settings: *config.Backups, Address: config.Network.LocalAddress(), Runtime: config.Runtime, Logger: config.Logger, Coordinator: n.coordinator,
		Metadata: n.metaClient, Shards: n.shards, FS: config.FS, Directory: config.Directory, MemoryBudget: config.MemoryBudget,
	})
	return n.backups
}

func (n *Node) newHostConfig(config *Config) replica.Config {
	memory := PlanMemory(config.MemoryBudget)
	hostConfig := replica.Config{
		Runtime: config.Runtime, Network: config.Network, Logger: config.Logger, NodeID: n.id,
		FS: config.FS, Engine: config.Engine, Directory: config.FS.PathJoin(config.Directory, hostDirectory),
		WriteBufferBytes: memory.WriteBufferBytes, CheckpointBytes: memory.CheckpointBytes, MaxUncommittedBytes: memory.MaxUncommittedBytes,
		Log: limitLogSize(memory.Log, config.FS, config.Directory), WatchPeers: n.monitor.Watch, HasJoined: n.metaServer.HasJoined,
		FetchCommitRecords: n.metaClient.FetchCommitRecords, SurveySeeds: n.metaServer.SurveySeeds, CheckpointConcurrency: config.CheckpointConcurrency,
		GetFitness: func() peer.Fitness {
			_, isInBackoff := n.monitor.GetView()
			return peer.Fitness{
				CPUStall: n.monitor.GetCPUState().Stall, CPUPercent: n.monitor.GetCPUPercent(), IsInBackoff: isInBackoff,
			}
		},
		OpenMachine: func(group replica.Group, state []byte, view storage.View) (replica.StateMachine, error) {
			openMachine := n.shards.OpenMachine
			if group.Descriptor().ID == keyspace.MetaShardID {
				openMachine = n.metaServer.OpenMachine
			}
			machine, err := openMachine(group, state, view)
			if err != nil {
				return nil, err
			}
			return reportingMachine{machine, n.metaServer}, nil
		},
	}
	if config.TuneHost != nil {
		config.TuneHost(&hostConfig)
	}
	// A node that kept running would answer every survey, so its groups would wait for it without saying so.
	hostConfig.Log.OnUnwritable = func(err error) { config.OnFatal(addRemedy(err)) }
	return hostConfig
}

// reportingMachine gets a new leadership into the directory before the next heartbeat.
type reportingMachine struct {
	replica.StateMachine
	metaServer *meta.Server
}

func (m reportingMachine) StartLeading() {
	m.StateMachine.StartLeading()
	m.metaServer.NotifyChange()
}

// ID returns the identity of the data directory.
func (n *Node) ID() keyspace.NodeID { return n.id }

// GetClusterID returns the cluster of the data directory, or zero.
func (n *Node) GetClusterID() meta.ClusterID { return n.metaServer.GetClusterID() }

// Host returns the host of the node's replicas.
func (n *Node) Host() *replica.Host { return n.host }

// CheckReady returns nil if the node holds its replicas and they take part in
// Raft, so that another node may be stopped. Otherwise the error says why not.
func (n *Node) CheckReady() error { return n.metaServer.CheckReady() }

// IsMetadataLeader reports whether the node takes itself for the leader of the metadata group.
func (n *Node) IsMetadataLeader() bool { return n.metaServer.IsLeader() }

// GetStatus asks the metadata leader.
func (n *Node) GetStatus(done func(meta.Status, error)) { n.metaClient.GetStatus(done) }

// Drain hands over every leadership, and calls done once the node can stop
// without failing a request.
func (n *Node) Drain(done func()) {
	n.metaServer.StartDraining()
	n.host.TransferAllLeadership(func() { n.loop.After(redirectPeriod, done) })
}

// Close stops the node, releases the data directory and then calls done.
func (n *Node) Close(done func()) {
	n.closeClients()
	n.host.Close(func() {
		_ = n.lock.Close()
		done()
	})
}

func (n *Node) closeClients() {
	if n.expirer != nil {
		n.expirer.Close()
	}
	if n.backups != nil {
		n.backups.Close()
	}
	n.coordinator.Close()
	n.oracle.Close()
	n.metaClient.Close()
	n.monitor.Close()
	n.loop.Close()
}
