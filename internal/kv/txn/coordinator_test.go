package txn_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/flow"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/network/transport"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

var (
	stockKey  = makeKey(counterTable, "stock")
	couponKey = makeKey(valueTable, "coupon")
	takeUnit  = kv.Mutation{Kind: kv.Add, Key: stockKey, Delta: -1, MayExhaust: true}
	redeem    = kv.Mutation{Kind: kv.CompareAndPut, Key: couponKey, Value: []byte("redeemed")}

	unreliable = simenv.Config{Network: simenv.NetworkConditions{DropRate: 0.02, ReorderRate: 0.05, DuplicateRate: 0.1}}
)

func newStockedCluster(t *testing.T, config simenv.Config, stock int64) *cluster {
	c := newCluster(t, config)
	loaded := submitTransaction(c.coordinator, "catalog",
		kv.Mutation{Kind: kv.CreateCounter, Key: stockKey, Delta: stock}, kv.Mutation{Kind: kv.Insert, Key: couponKey})
	require.Equal(t, map[kv.Status]int{kv.StatusCommitted: 1}, c.countStatuses(loaded))
	c.read(0, stockKey, couponKey)
	return c
}

func submitMany(coordinator *txn.Coordinator, count int, secondaries ...kv.Mutation) (outcomes []*outcome) {
	for i := range count {
		outcomes = append(outcomes, submitTransaction(coordinator, fmt.Sprint(i), secondaries...))
	}
	return outcomes
}

func TestContendedKeysAreSoldExactly(t *testing.T) {
	for name, testCase := range map[string]struct {
		config      simenv.Config
		secondaries []kv.Mutation
		count, sold int
	}{
		"last units":             {simenv.Config{}, []kv.Mutation{takeUnit}, 3000, 4},
		"one coupon":             {simenv.Config{}, []kv.Mutation{takeUnit, redeem}, 1000, 1},
		"last units, unreliable": {unreliable, []kv.Mutation{takeUnit}, 200, 4},
		"one coupon, unreliable": {unreliable, []kv.Mutation{takeUnit, redeem}, 200, 1},
	} {
		t.Run(name, func(t *testing.T) {
			c := newStockedCluster(t, testCase.config, 4)
			counts := c.countStatuses(submitMany(c.coordinator, testCase.count, testCase.secondaries...)...)
			require.Equal(t, map[kv.Status]int{kv.StatusCommitted: testCase.sold, kv.StatusFenced: testCase.count - testCase.sold}, counts)
			require.EqualValues(t, 4-testCase.sold, c.read(0, stockKey).Rows[0].Counter)
		})
	}
}

func TestInvalidMutationFailsAloneAndRecordsNoFence(t *testing.T) {
	c := newStockedCluster(t, simenv.Config{}, 4)
	oversized := kv.Mutation{Kind: kv.Put, Key: couponKey, Value: make([]byte, kv.MaxValueSize+1)}
	invalid, valid := submitTransaction(c.coordinator, "a", takeUnit, oversized), submitTransaction(c.coordinator, "b", takeUnit, redeem)
	require.Equal(t, map[kv.Status]int{kv.StatusCommitted: 1}, c.countStatuses(valid))
	c.waitUntil(func() bool { return invalid.finishCount > 0 })
	require.ErrorIs(t, invalid.Err, kv.ErrInvalidCommand)
	require.Equal(t, map[kv.Status]int{kv.StatusCommitted: 1}, c.countStatuses(submitTransaction(c.coordinator, "a", takeUnit)))
	require.EqualValues(t, 2, c.read(0, stockKey).Rows[0].Counter)
}

func TestOppositeLockOrdersDoNotDeadlock(t *testing.T) {
	c := newStockedCluster(t, simenv.Config{}, 1)
	var outcomes []*outcome
	for i := range 100 {
		shared := kv.Mutation{Kind: kv.Put, Key: makeKey(valueTable, fmt.Sprint(i%5))}
		next := kv.Mutation{Kind: kv.Put, Key: makeKey(primaryTable, fmt.Sprint("shared-", i%7))}
		outcomes = append(outcomes, submitTransaction(c.coordinator, fmt.Sprint(i), shared, next))
	}
	require.Equal(t, map[kv.Status]int{kv.StatusCommitted: 100}, c.countStatuses(outcomes...))
}

func TestUnansweredCommitIsUnknownAndRollsNothingBack(t *testing.T) {
	c := newStockedCluster(t, simenv.Config{}, 4)
	isCommitSent := false
	c.Intercept(func(message simenv.Message) bool {
		isCommitSent = isCommitSent || containsOp(message, kv.OpCommitPrimary)
		return !isCommitSent || message.To != "gateway" || message.Channel != transport.ChannelShardReply
	})
	order := submitTransaction(c.coordinator, "order", takeUnit, redeem)
	c.countStatuses(order)
	require.ErrorIs(t, order.Err, txn.ErrUnavailable)
	c.Intercept(nil)

	rows := c.read(0, makeKey(primaryTable, "order"), stockKey, couponKey).Rows
	require.Equal(t, []string{"order", "3", "redeemed"}, []string{string(rows[0].Value), fmt.Sprint(rows[1].Counter), string(rows[2].Value)})
}

func TestAbandonedAttemptsAreAtomicAndSwept(t *testing.T) {
	const count = 400
	c := newStockedCluster(t, simenv.Config{}, count)
	outcomes := submitMany(c.newCoordinator(c.AddHost("faulty").Start(), 1), count, takeUnit)
	require.Equal(t, map[kv.Status]int{0: count}, c.countStatuses(outcomes...))
	require.Positive(t, c.countLocks())
	c.RunFor(4 * time.Second)
	require.Zero(t, c.countLocks())

	keys := [][]byte{stockKey}
	for i := range count {
		keys = append(keys, makeKey(primaryTable, fmt.Sprint(i)))
	}
	rows, committedCount := c.read(0, keys...).Rows, 0
	for _, row := range rows[1:] {
		if row.Kind == kv.RowValue {
			committedCount++
		}
	}
	require.True(t, 0 < committedCount && committedCount < count, "%d committed", committedCount)
	require.EqualValues(t, count-committedCount, rows[0].Counter)
}

func TestOrphanHoldsItsUnitForOneLockTimeout(t *testing.T) {
	c := newStockedCluster(t, simenv.Config{}, 1)
	crashingHost := c.AddHost("crashing")
	submitTransaction(c.newCoordinator(crashingHost.Start(), 0), "orphan", takeUnit)
	c.Intercept(func(message simenv.Message) bool {
		return message.From != "crashing" || !containsOp(message, kv.OpCommitPrimary)
	})
	c.RunFor(10 * time.Millisecond)
	crashingHost.Kill()

	order := submitTransaction(c.coordinator, "order", takeUnit)
	require.True(t, c.RunUntil(func() bool { return order.finishCount > 0 }, 100*time.Millisecond), "simulated time")
	require.Equal(t, kv.StatusCommitted, order.Status)
}

func TestExhaustedKeyIsTriedAgainAfterRestock(t *testing.T) {
	c := newStockedCluster(t, simenv.Config{}, 0)
	require.Equal(t, map[kv.Status]int{kv.StatusFenced: 10}, c.countStatuses(submitMany(c.coordinator, 10, takeUnit)...))
	c.countStatuses(submitTransaction(c.coordinator, "restock", kv.Mutation{Kind: kv.Add, Key: stockKey, Delta: 1, Bound: 1}))
	require.Equal(t, map[kv.Status]int{kv.StatusFenced: 1}, c.countStatuses(submitTransaction(c.coordinator, "0", takeUnit)), "S7")
	require.Equal(t, map[kv.Status]int{kv.StatusCommitted: 1}, c.countStatuses(submitTransaction(c.coordinator, "new", takeUnit)))
}

func TestShardWithoutLeaderRefusesBeforeLockingAndSparesOthers(t *testing.T) {
	c := newStockedCluster(t, simenv.Config{}, 100)
	c.Intercept(func(message simenv.Message) bool { return message.To != c.routes[valueTable-1].Leader })
	stuck := submitMany(c.coordinator, 2, redeem)
	c.RunFor(500 * time.Millisecond)

	refused, unaffected := submitTransaction(c.coordinator, "refused", takeUnit, redeem), submitTransaction(c.coordinator, "unaffected", takeUnit)
	require.True(t, c.RunUntil(func() bool { return unaffected.finishCount > 0 }, 20*time.Millisecond), "simulated time")
	c.countStatuses(append(stuck, refused)...)
	require.ErrorIs(t, refused.Err, txn.ErrOverloaded)
	require.ErrorIs(t, stuck[0].Err, txn.ErrUnavailable)
}

func TestSlowClusterGetsABoundedBacklog(t *testing.T) {
	const loopCount, limitPerLoop, submittedCount = 2, flow.ShardFloor, 15_000
	c := newStockedCluster(t, simenv.Config{}, submittedCount)
	c.RunFor(time.Second) // The prefetched start_ts expire.
	c.oracleDelay = 1200 * time.Millisecond
	require.Equal(t, loopCount*limitPerLoop, c.countStatuses(submitMany(c.coordinator, submittedCount, takeUnit)...)[kv.StatusCommitted])
}

func TestSnapshotRange(t *testing.T) {
	c := newStockedCluster(t, simenv.Config{}, 4)
	before := c.read(0, stockKey).SnapshotTS
	c.countStatuses(submitTransaction(c.coordinator, "order", takeUnit))
	require.EqualValues(t, 4, c.read(before, stockKey).Rows[0].Counter)
	require.ErrorIs(t, c.read(c.timestamp+1000, stockKey).Err, txn.ErrSnapshotOutOfRange)

	safePoint, isCollected := c.read(0).SnapshotTS, false
	c.coordinator.CollectGarbage(tables, safePoint, func(err error) { isCollected = err == nil })
	c.waitUntil(func() bool { return isCollected })
	require.ErrorIs(t, c.read(before, stockKey).Err, txn.ErrSnapshotOutOfRange)
	require.EqualValues(t, 3, c.read(safePoint, stockKey).Rows[0].Counter)
}

func TestConcurrentFreshReadsGetDistinctSnapshots(t *testing.T) {
	c := newStockedCluster(t, simenv.Config{}, 4)
	snapshots := map[keyspace.Timestamp]int64{}
	for range 50 {
		c.coordinator.Read(0, [][]byte{stockKey}, func(r txn.ReadResult) { snapshots[r.SnapshotTS] = r.Rows[0].Counter })
	}
	c.RunFor(time.Second)
	require.Len(t, snapshots, 50)
}
