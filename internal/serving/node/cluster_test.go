package node

import (
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/cluster/bootstrap"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/cluster/tso"
	"github.com/jorvik-market/jorvik/internal/disk/storage"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/replication/replica"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

const (
	testTable     keyspace.Table = 1
	testDirectory                = "data"
	// waitTimeout is simulated time.
	waitTimeout = 3 * time.Minute
)

var (
	seedCount  = flag.Uint64("seeds", 3, "number of seeds for each simulated scenario")
	testTables = []meta.TableSpec{{Table: testTable, ShardsPerNode: 1}, {Table: 2, ShardsPerNode: 1}}
)

// cluster is simulated servers and one gateway.
type cluster struct {
	*simenv.Simulator
	t        *testing.T
	config   meta.Config
	tuneHost func(*replica.Config)
	// clusterID and seeds are the --cluster-id and --join of each process that starts.
	clusterID meta.ClusterID
	seeds     []keyspace.Address
	servers   []*server
	names     nameTable

	gateway     *simenv.Host
	metadata    *meta.Client
	oracle      *tso.Client
	coordinator *txn.Coordinator
	writtenKeys [][]byte
}

type server struct {
	*simenv.Host
	node     *Node
	zone     string
	fatalErr error
}

// runSeeds runs scenario on an empty cluster once per seed. With -v it prints the logs.
func runSeeds(t *testing.T, scenario func(t *testing.T, c *cluster)) {
	t.Parallel()
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			config := simenv.Config{SlowTaskRate: 0.001}
			if testing.Verbose() {
				config.Log, config.LogLevel = t.Output(), slog.LevelDebug
			}
			c := &cluster{Simulator: simenv.New(seed, config), t: t, seeds: []keyspace.Address{"server-0", "server-1", "server-2"}}
			c.config.DeadNodeDelay = 20 * time.Second
			c.gateway = c.AddHost("gateway")
			c.restartGateway()
			scenario(t, c)
		})
	}
}

func (c *cluster) restartGateway() {
	c.gateway.Kill()
	process := c.gateway.Start()
	c.metadata = meta.NewClient(meta.ClientConfig{Runtime: process, Network: c.addNames(process), ClusterID: c.clusterID, Seeds: c.seeds})
	c.oracle = tso.NewClient(tso.ClientConfig{Runtime: process, Network: process, Locator: c.metadata.Locator()})
	c.coordinator = txn.NewCoordinator(txn.Config{Runtime: process, Network: process, Directory: c.metadata, Oracle: c.oracle})
}

func (c *cluster) addServers(count int) {
	for range count {
		added := &server{Host: c.AddHost(keyspace.Address(fmt.Sprint("server-", len(c.servers))))}
		c.servers = append(c.servers, added)
		c.start(added)
	}
}

func (c *cluster) start(s *server) {
	require.NoError(c.t, c.startWithFlags(s, c.clusterID, c.seeds...))
}

func (c *cluster) startWithFlags(s *server, id meta.ClusterID, seeds ...keyspace.Address) error {
	process := s.Start()
	var err error
	s.node, err = Open(Config{
		Runtime: process, Network: c.addNames(process), FS: process.FS(), Engine: storage.NewMemoryEngine(process.FS()), Directory: testDirectory,
		ClusterID: id, Seeds: seeds, Zone: s.zone, Logger: process.Logger(), MemoryBudget: MinMemoryBudget, Meta: c.config, TuneHost: c.tuneHost,
		OnFatal: func(err error) {
			if !errors.Is(err, meta.ErrRestart) {
				s.fatalErr = err
				return
			}
			c.After(c.DrawDuration(0, 50*time.Millisecond), func() {
				if process.IsAlive() {
					s.Kill()
					require.NoError(c.t, c.startWithFlags(s, id, seeds...))
				}
			})
		},
	})
	return err
}

// newClient returns the metadata client of a new process, as a command would have.
func (c *cluster) newClient(seeds ...keyspace.Address) (*meta.Client, *simenv.Host) {
	return c.newClientOf(c.clusterID, seeds...)
}

func (c *cluster) newClientOf(id meta.ClusterID, seeds ...keyspace.Address) (*meta.Client, *simenv.Host) {
	host := c.AddHost(keyspace.Address(fmt.Sprint("command-", c.Random().Uint64())))
	process := host.Start()
	return meta.NewClient(meta.ClientConfig{Runtime: process, Network: c.addNames(process), ClusterID: id, Seeds: seeds, IsDirectoryLazy: true}), host
}

// bootstrap starts and initializes serverCount servers, and writes some rows.
func (c *cluster) bootstrap(serverCount int) {
	c.addServers(serverCount)
	c.bootstrapRunningServers()
}

func (c *cluster) bootstrapRunningServers() {
	c.RunFor(2 * time.Second)
	result, err := c.initialize(c.metadata)
	require.NoError(c.t, err)
	require.Len(c.t, c.servers, result.NodeCount)
	c.waitUntilHealthy()
	c.writeRows()
}

// initialize keeps the ID of the first cluster that it creates or completes.
func (c *cluster) initialize(client *meta.Client) (bootstrap.Result, error) {
	result, err := awaitResult(c, func(done func(bootstrap.Result, error)) {
		(&bootstrap.Initializer{Client: client, Tables: testTables}).Run(done)
	})
	if err == nil && c.clusterID == 0 {
		if c.clusterID = result.ClusterID; client != c.metadata {
			c.restartGateway()
		}
	}
	return result, err
}

// awaitResult runs the simulation until start has called back.
func awaitResult[T any](c *cluster, start func(done func(T, error))) (value T, err error) {
	isDone := false
	start(func(v T, e error) { value, err, isDone = v, e, true })
	require.True(c.t, c.RunUntil(func() bool { return isDone }, waitTimeout), "no callback")
	return value, err
}

func (c *cluster) awaitError(start func(done func(error))) error {
	_, err := awaitResult(c, func(done func(struct{}, error)) { start(func(err error) { done(struct{}{}, err) }) })
	return err
}

func (c *cluster) waitUntil(check func() error) {
	c.t.Helper()
	deadline := c.Now() + waitTimeout
	for err := check(); err != nil; err = check() {
		require.Less(c.t, c.Now(), deadline, "still: %v", err)
		c.RunFor(100 * time.Millisecond)
	}
}

func (c *cluster) getStatus() meta.Status {
	status, err := awaitResult(c, c.metadata.GetStatus)
	require.NoError(c.t, err)
	return status
}

func (c *cluster) getTimestamp() keyspace.Timestamp {
	timestamp, err := awaitResult(c, func(done func(keyspace.Timestamp, error)) { c.oracle.GetTimestamps(1, done) })
	require.NoError(c.t, err)
	return timestamp
}

func (c *cluster) findServer(address keyspace.Address) *server {
	return c.servers[slices.IndexFunc(c.servers, func(s *server) bool { return s.Address() == address })]
}

func (c *cluster) getMetaLeader() *server { return c.findServer(c.getStatus().Meta.Leader) }

// checkHealth returns nil if every running server is ready, and every group has a
// leader and at least three members, all of them running voters.
func (c *cluster) checkHealth() error {
	isRunning := map[keyspace.NodeID]bool{}
	for _, s := range c.servers {
		if s.Process() != nil {
			if err := s.node.CheckReady(); err != nil {
				require.Regexp(c.t, `^\[[A-Z_]+\] `, err.Error(), "the message has no code of the runbook")
				return fmt.Errorf("%s: %w", s.Address(), err)
			}
			isRunning[s.node.ID()] = true
		}
	}
	status, err := awaitResult(c, c.metadata.GetStatus)
	if err != nil {
		return err
	}
	for _, shard := range append(status.Shards, meta.ShardStatus{Route: status.Meta}) {
		hasBadMember := slices.ContainsFunc(shard.Replicas, func(r keyspace.Replica) bool { return r.IsLearner || !isRunning[r.NodeID] })
		if shard.Leader == "" || len(shard.Replicas) < 3 || hasBadMember {
			return fmt.Errorf("shard is %+v", shard)
		}
	}
	return nil
}

func (c *cluster) waitUntilHealthy() {
	c.t.Helper()
	c.waitUntil(c.checkHealth)
}

// waitUntilBalanced waits until every live node has the given counts.
func (c *cluster) waitUntilBalanced(replicaCount, leaderCount int) {
	c.t.Helper()
	c.waitUntil(func() error {
		for _, node := range c.getStatus().Nodes {
			if node.IsLive && (node.ReplicaCount != replicaCount || node.LeaderCount != leaderCount) {
				return fmt.Errorf("node is %+v", node)
			}
		}
		return c.checkHealth()
	})
}

type insertHandler func(txn.Result)

func (insertHandler) BuildFence(int, kv.Status) []byte { return nil }
func (h insertHandler) Finish(result txn.Result)       { h(result) }

// writeRows commits rows all over the test table, each with its key as the value.
func (c *cluster) writeRows() {
	c.t.Helper()
	for range 20 {
		key := keyspace.AppendPrefix(nil, testTable, fmt.Sprint(len(c.writtenKeys)))
		c.writtenKeys = append(c.writtenKeys, key)
		result, err := awaitResult(c, func(done func(txn.Result, error)) {
			c.coordinator.Submit([]txn.Transaction{{
				Mutations: []kv.Mutation{{Kind: kv.Insert, Key: key, Value: key}},
				Handler:   insertHandler(func(result txn.Result) { done(result, result.Err) }),
			}})
		})
		require.NoError(c.t, err)
		require.Contains(c.t, []kv.Status{kv.StatusCommitted, kv.StatusExists}, result.Status)
	}
}

func (c *cluster) readRows(snapshotTS keyspace.Timestamp) ([]kv.Row, error) {
	return awaitResult(c, func(done func([]kv.Row, error)) {
		c.coordinator.Read(snapshotTS, c.writtenKeys, func(result txn.ReadResult) { done(result.Rows, result.Err) })
	})
}

// requireRows writes more rows and then checks every row written so far.
func (c *cluster) requireRows() {
	c.t.Helper()
	c.writeRows()
	rows, err := c.readRows(0)
	require.NoError(c.t, err)
	for i, key := range c.writtenKeys {
		require.Equal(c.t, key, rows[i].Value)
	}
}
