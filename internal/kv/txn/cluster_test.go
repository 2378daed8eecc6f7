package txn_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/loop"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/disk/storage"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/shard"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/network/transport"
	"github.com/jorvik-market/jorvik/internal/replication/replica"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

// Each table is one shard on its own host.
const (
	primaryTable keyspace.Table = iota + 1
	counterTable
	valueTable
)

var tables = []keyspace.Table{primaryTable, counterTable, valueTable}

func makeKey(table keyspace.Table, identifier string) []byte {
	return append(keyspace.AppendPrefix(nil, table, identifier), identifier...)
}

// cluster is the production coordinator, router and shards over a simulated
// network, with Raft replaced by a delay. It is also their directory and oracle.
type cluster struct {
	*simenv.Simulator
	t           *testing.T
	routes      []keyspace.Route
	timestamp   keyspace.Timestamp
	batches     map[keyspace.Timestamp]keyspace.Timestamp
	lossTS      keyspace.Timestamp
	oracleDelay time.Duration
	coordinator *txn.Coordinator
	slowLog     slowLog
}

func newCluster(t *testing.T, config simenv.Config) *cluster {
	c := &cluster{Simulator: simenv.New(1, config), t: t, timestamp: 1}
	c.batches = map[keyspace.Timestamp]keyspace.Timestamp{}
	for _, table := range tables {
		process := c.AddHost(keyspace.Address(fmt.Sprint("server-", table))).Start()
		descriptor := keyspace.Descriptor{
			ID: keyspace.ShardID(table) + 1, Range: table.Range(), Replicas: []keyspace.Replica{{Address: process.LocalAddress()}},
		}
		c.routes = append(c.routes, keyspace.Route{Descriptor: descriptor, Leader: process.LocalAddress()})
		store, err := storage.NewMemoryEngine(process.FS()).Open("/store", storage.Owner{})
		require.NoError(t, err)
		_, view, err := store.Load()
		require.NoError(t, err)
		service := shard.NewService(shard.Config{Runtime: process, Network: process, Resolver: c.newCoordinator(process, 0), Oracle: c})
		group := &delayGroup{t: t, loop: process.NewLoop("shard"), descriptor: descriptor}
		group.machine, err = service.OpenMachine(group, nil, view)
		require.NoError(t, err)
		group.loop.Post(group.machine.StartLeading)
	}
	c.coordinator = c.newCoordinator(c.AddHost("gateway").Start(), 0)
	return c
}

func (c *cluster) newCoordinator(process *simenv.Process, abandonRate float64) *txn.Coordinator {
	return txn.NewCoordinator(txn.Config{
		Runtime: process, Network: process, Directory: c, Oracle: c, LoopCount: 2, AbandonRate: abandonRate,
		SlowLog: &c.slowLog, SlowThreshold: txn.MinSlowThreshold,
		GetLossTimestamp: func(done func(keyspace.Timestamp, error)) { done(c.lossTS, nil) },
		FastLayout: txn.FastLayout{
			PrimaryTable: primaryTable, ListSecondaryKeys: listSecondaryKeys, GetCommitDeadline: getCommitDeadline,
			BuildFence: func(_, _ []byte, index int, status kv.Status) ([]byte, error) {
				return new(outcome).BuildFence(index, status), nil
			},
		},
	})
}

func (c *cluster) GetRoutes() ([]keyspace.Route, uint64) { return c.routes, 1 }

func (c *cluster) Refresh(keyspace.Position) {}

func (c *cluster) GetTimestamps(count int, done func(keyspace.Timestamp, error)) {
	first := c.timestamp
	c.timestamp += keyspace.Timestamp(count)
	c.After(c.oracleDelay+c.DrawDuration(0, time.Millisecond), func() { done(first, nil) })
}

func (*cluster) GetMaxLag() time.Duration { return 0 }

func (c *cluster) GetBatchTimestamp(batchID keyspace.Timestamp, _ bool, done func(keyspace.Timestamp, error)) {
	if _, isRecorded := c.batches[batchID]; !isRecorded { // An expired batch has the timestamp zero.
		c.batches[batchID] = c.timestamp
		c.timestamp++
	}
	c.After(c.oracleDelay+c.DrawDuration(0, time.Millisecond), func() { done(c.batches[batchID], nil) })
}

// delayGroup commits each proposal after a millisecond.
type delayGroup struct {
	t          *testing.T
	loop       loop.Loop
	descriptor keyspace.Descriptor
	machine    replica.StateMachine
	pending    []func()
}

func (g *delayGroup) Loop() loop.Loop                    { return g.loop }
func (g *delayGroup) Descriptor() keyspace.Descriptor    { return g.descriptor }
func (g *delayGroup) Leader() (keyspace.Address, uint64) { return g.descriptor.Replicas[0].Address, 1 }
func (g *delayGroup) Fail(err error)                     { g.t.Error(err) }

func (g *delayGroup) Propose(data []byte) {
	entry := bytes.Clone(data)
	g.Confirm(func() { g.machine.Apply(entry) })
}

func (g *delayGroup) Confirm(done func()) {
	g.pending = append(g.pending, done)
	g.loop.After(time.Millisecond, func() {
		next := g.pending[0]
		g.pending = g.pending[1:]
		next()
	})
}

func (g *delayGroup) GetAppliedIndex() uint64   { return 0 }
func (g *delayGroup) ObserveCommit(_, _ uint64) {}

// outcome is a txn.Handler that fences with the failed status.
type outcome struct {
	txn.Result
	finishCount int
}

func (o *outcome) BuildFence(_ int, status kv.Status) []byte { return []byte{byte(status)} }

func (o *outcome) Finish(result txn.Result) {
	o.Result = result
	o.finishCount++
}

// submitTransaction starts a transaction with the primary name and the given secondaries.
func submitTransaction(coordinator *txn.Coordinator, name string, secondaries ...kv.Mutation) *outcome {
	submitted := &outcome{}
	primary := kv.Mutation{Kind: kv.Insert, Key: makeKey(primaryTable, name), Value: []byte(name)}
	coordinator.Submit([]txn.Transaction{{
		Mutations: append([]kv.Mutation{primary}, secondaries...), Class: txn.ClassFaultInjected, Handler: submitted,
	}})
	return submitted
}

// submitFast is submitTransaction for a fast attempt, whose record lists its other keys.
func submitFast(coordinator *txn.Coordinator, name string, secondaries ...kv.Mutation) *outcome {
	submitted := &outcome{}
	primary := kv.Mutation{Kind: kv.Insert, Key: makeKey(primaryTable, name)}
	for _, secondary := range secondaries {
		primary.Value = wire.AppendBytes(primary.Value, secondary.Key)
	}
	coordinator.Submit([]txn.Transaction{{
		Mutations: append([]kv.Mutation{primary}, secondaries...), MayCommitFast: true, Class: txn.ClassFaultInjected, Handler: submitted,
	}})
	return submitted
}

func listSecondaryKeys(primary *kv.Lock) (keys [][]byte, err error) {
	record := primary.Value
	if isCaptureRecord(record) {
		record = record[captureHeaderSize:]
	}
	reader := wire.NewReader(record)
	for reader.Len() > 0 {
		keys = append(keys, reader.Bytes())
	}
	return keys, reader.Err()
}

func (c *cluster) waitUntil(condition func() bool) {
	c.t.Helper()
	require.True(c.t, c.RunUntil(condition, time.Minute))
}

// countStatuses waits for the outcomes. Errors count as status 0.
func (c *cluster) countStatuses(outcomes ...*outcome) map[kv.Status]int {
	c.t.Helper()
	counts := map[kv.Status]int{}
	for _, awaited := range outcomes {
		c.waitUntil(func() bool { return awaited.finishCount > 0 })
		require.Equal(c.t, 1, awaited.finishCount)
		counts[awaited.Status]++
	}
	return counts
}

func (c *cluster) read(snapshotTS keyspace.Timestamp, keys ...[]byte) txn.ReadResult {
	c.t.Helper()
	var result *txn.ReadResult
	c.coordinator.Read(snapshotTS, keys, func(r txn.ReadResult) { result = &r })
	c.waitUntil(func() bool { return result != nil })
	return *result
}

func (c *cluster) countLocks() (count int) {
	for _, table := range tables {
		isAnswered := false
		c.coordinator.GetShardStatistics(table.Range().Start, func(statistics kv.ShardStatistics, err error) {
			require.NoError(c.t, err)
			count, isAnswered = count+statistics.LockCount, true
		})
		c.waitUntil(func() bool { return isAnswered })
	}
	return count
}

// countCommands counts, from now on, the commands that are sent, by operation.
func (c *cluster) countCommands() map[kv.Op]int {
	counts := map[kv.Op]int{}
	c.Intercept(func(message simenv.Message) bool {
		visitCommands(message, func(command *kv.Command) { counts[command.Op]++ })
		return true
	})
	return counts
}

// containsOp reports whether message is a shard request with a command of op.
func containsOp(message simenv.Message, op kv.Op) (isFound bool) {
	visitCommands(message, func(command *kv.Command) { isFound = isFound || command.Op == op })
	return isFound
}

func visitCommands(message simenv.Message, visit func(*kv.Command)) {
	if message.Channel != transport.ChannelShardRequest {
		return
	}
	_ = kv.VisitBatches(message.Data, func(_ kv.SessionID, _ keyspace.ShardID, commands []byte) {
		var command kv.Command
		for reader := wire.NewReader(commands); reader.Len() > 0 && command.Decode(&reader) == nil; {
			visit(&command)
		}
	})
}

func (g *delayGroup) HasLaggingFollower() bool { return false }
