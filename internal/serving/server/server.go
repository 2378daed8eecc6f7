// Package server runs a storage node as a process: listeners, the real disk and
// clock, HTTP endpoints and a graceful stop.
package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	goruntime "runtime"
	"sync/atomic"
	"time"

	"github.com/jorvik-market/jorvik/internal/backup/continuous"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/loop"
	"github.com/jorvik-market/jorvik/internal/base/metrics"
	"github.com/jorvik-market/jorvik/internal/base/runbook"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/disk/storage"
	"github.com/jorvik-market/jorvik/internal/kv/mvcc"
	"github.com/jorvik-market/jorvik/internal/kv/resident"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/network/monitor"
	"github.com/jorvik-market/jorvik/internal/network/security"
	"github.com/jorvik-market/jorvik/internal/network/transport"
	"github.com/jorvik-market/jorvik/internal/orders/consistency"
	"github.com/jorvik-market/jorvik/internal/orders/expiry"
	"github.com/jorvik-market/jorvik/internal/orders/rules"
	"github.com/jorvik-market/jorvik/internal/orders/sales"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
	"github.com/jorvik-market/jorvik/internal/replication/replica"
	"github.com/jorvik-market/jorvik/internal/serving/node"
	"github.com/jorvik-market/jorvik/internal/serving/process"
)

// Stopping without either step loses nothing, so neither may take long.
const (
	drainTimeout = 5 * time.Second
	closeTimeout = 5 * time.Second
)

// maxWriteDelay bounds how long a packet or an fsync waits for the loops that are busy (journal/round-trips.md).
const maxWriteDelay = 500 * time.Microsecond

// directoryCheckInterval is how often the server checks that its files are still in the data directory.
const directoryCheckInterval = time.Second

// Config configures a server process.
type Config struct {
	DataDirectory string
	// Listener serves the cluster's protocol and HTTPListener the health, metrics
	// and profile endpoints. Run closes both.
	Listener, HTTPListener net.Listener
	// Advertise is the address that peers dial. The default is Listener's.
	Advertise keyspace.Address
	// ClusterID is node.Config.ClusterID.
	ClusterID    meta.ClusterID
	Seeds        []keyspace.Address
	Zone         string
	MemoryBudget process.ByteSize
	Meta         meta.Config
	Credentials  security.Credentials
	// ScrubInterval is replica.Config.ScrubInterval.
	ScrubInterval time.Duration
	// AbandonRate is node.Config.AbandonRate. It is zero except in fault tests.
	AbandonRate float64
	// Authenticator guards the profile endpoints. It may be nil.
	Authenticator *security.Authenticator
	Logger        *slog.Logger
	// Dial replaces the system's resolver and dialer if it is not nil.
	Dial transport.DialFunc
}

// Run serves until ctx ends, hands over the node's leaderships and stops. HTTP
// answers from the start, while the node still recovers. After meta.ErrRestart, run it again.
func Run(ctx context.Context, config Config) error {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	var opened atomic.Pointer[node.Node]
	var network *transport.TCP // Set before opened.
	readiness := process.Check{Name: "node", Run: func() error {
		running := opened.Load()
		if running == nil {
			return runbook.Starting.Errorf("reading the Raft log")
		}
		err := running.CheckReady()
		if cause := network.CheckAdvertise(); err != nil && cause != nil {
			return runbook.AdvertiseUnreachable.Errorf("%w; %w", cause, err)
		}
		return err
	}}
	mux := process.NewMux(metrics.ServerRegistry, config.Authenticator, process.Health{
		Role: "server", Checks: []process.Check{readiness, {Name: "certificate", Run: config.Credentials.CheckExpiry}},
		ListWarnings: process.CacheWarnings(func() []string { return listClusterWarnings(opened.Load()) }),
	})
	httpServer := process.ServeMonitoringHTTP(config.HTTPListener, config.Credentials.Public, mux, config.MemoryBudget, config.Logger)
	defer httpServer.Close()

	// A fatal error ends the wait below without ending ctx.
	serving, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	memory := node.PlanMemory(int64(config.MemoryBudget))
	runtime := loop.NewSystem().NewGroup(maxWriteDelay)
	network = transport.NewTCP(transport.Config{
		Listener: config.Listener, Advertise: config.Advertise, TLS: config.Credentials.Member,
		Logger: config.Logger, QueueSize: memory.PeerQueueBytes, Dial: config.Dial, OnAddressInUse: fail,
		DeferWrite: runtime.AfterIdle,
	})
	defer network.Close()
	directory, err := node.OpenDirectory(config.DataDirectory, fail)
	if err != nil {
		return err
	}
	defer directory.FS.Close()
	storeFS := monitor.NewTimedFS(directory.FS, runtime.Now)
	residentBudget := resident.NewBudget(memory.ResidentBytes)
	engine := storage.NewEngine(storage.Config{
		FS: storeFS, GetExpiry: expiry.GetCellExpiry, CacheBytes: memory.StoreCacheBytes, Logger: config.Logger,
		GetChangeTime: mvcc.GetChangeTime,
		MaxBlockBytes: memory.BlockCacheBytes, GetLentBytes: residentBudget.GetUsedBytes,
		GetLoggedBytes: func() int64 {
			if running := opened.Load(); running != nil {
				return running.Host().GetLoggedBytes()
			}
			return 0
		},
		// Every placement asks whether its order ID is new, so that index is evicted last.
		EvictionOrder: []keyspace.Table{schema.TableCoupon, schema.TableShopper},
		GroupedTable:  schema.TableShopper,
	})

	var diskSpace diskSpaceMonitor
	config.Meta.GetUsableBytes = diskSpace.usableBytes.Load
	running, err := node.Open(node.Config{
		CheckpointConcurrency: max(goruntime.GOMAXPROCS(0)/2, 2),
		FastLayout:            rules.FastLayout, SummarizeRows: consistency.SummarizeRows, AbandonRate: config.AbandonRate,
		Backups:  &continuous.Settings{CoreCount: goruntime.GOMAXPROCS(0)},
		Grouping: sales.Grouping, GetExpiry: schema.GetExpiry, GetResidency: schema.GetResidency, ResidentBudget: residentBudget,
		NewExpirer: func(coordinator *txn.Coordinator, metadata *meta.Client) node.Expirer {
			return expiry.NewExpirer(runtime, config.Logger, coordinator, metadata, int64(config.MemoryBudget), 0)
		},
		Runtime: runtime, Network: network, FS: directory.FS, Engine: engine, Directory: config.DataDirectory,
		GetStoreDelay: storeFS.GetDelay, CPUClock: monitor.NewProcessCPUClock(),
		ClusterID: config.ClusterID, Seeds: config.Seeds, Zone: config.Zone, Logger: config.Logger,
		MemoryBudget: int64(config.MemoryBudget), Meta: config.Meta,
		// The log's loop blocks in fsync, so it stays outside the group.
		TuneHost: func(host *replica.Config) {
			host.Log.Runtime, host.Log.DeferWrite = runtime.System, runtime.AfterIdle
			host.ScrubInterval = config.ScrubInterval
		},
		OnFatal: func(err error) { fail(fmt.Errorf("data directory %s: %w", config.DataDirectory, err)) },
	})
	if err != nil {
		return errors.Join(err, engine.Close())
	}
	opened.Store(running)
	go diskSpace.watchDirectory(serving, directory.FS, config.DataDirectory)
	go directory.WatchFiles(serving, time.Tick(directoryCheckInterval))
	config.Logger.Info("serving", "address", network.LocalAddress(), "http_address", config.HTTPListener.Addr().String(),
		"data_directory", config.DataDirectory, "node_id", fmt.Sprintf("%016x", uint64(running.ID())), "cluster_id", running.GetClusterID().String())

	<-serving.Done()
	if ctx.Err() == nil {
		err = context.Cause(serving)
	} else {
		config.Logger.Info("handing over leaderships")
		if !waitForCallback(running.Drain, drainTimeout) {
			config.Logger.Warn("stopping with leaderships left", "timeout", drainTimeout)
		}
	}
	// Closed connections start the remaining elections at once.
	_ = network.Close()
	if !waitForCallback(running.Close, closeTimeout) {
		return errors.Join(err, fmt.Errorf("the replicas did not close within %v; the next start recovers them", closeTimeout))
	}
	runtime.Wait()
	config.Logger.Info("stopped")
	return errors.Join(err, engine.Close())
}

// waitForCallback calls start and reports whether it called back within timeout.
func waitForCallback(start func(done func()), timeout time.Duration) bool {
	finished := make(chan struct{})
	start(func() { close(finished) })
	select {
	case <-finished:
		return true
	case <-time.After(timeout):
		return false
	}
}
