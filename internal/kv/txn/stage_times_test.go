package txn_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

// slowLog keeps the slow transactions by their primary keys.
type slowLog map[string]txn.SlowTransaction

func (l *slowLog) ShouldRecord(txn.Class, time.Duration) bool { return *l != nil }
func (l *slowLog) Record(slow txn.SlowTransaction)            { (*l)[string(slow.PrimaryKey)] = slow }

// requireSlowStage checks that the transaction name has spent most of its time in stage, on the shard of table, or on none for 0.
func (c *cluster) requireSlowStage(name string, stage txn.Stage, table keyspace.Table) {
	c.t.Helper()
	slow, isLogged := c.slowLog[string(makeKey(primaryTable, name))]
	require.True(c.t, isLogged)
	require.Equal(c.t, stage.String(), slow.Stage.String())
	require.Greater(c.t, slow.StageDuration, slow.Duration/2)
	var expected keyspace.ShardID
	if table != 0 {
		expected = c.routes[table-1].ID
	}
	require.Equal(c.t, expected, slow.Route.ID)
}

func newSlowLogCluster(t *testing.T) *cluster {
	c := newStockedCluster(t, simenv.Config{}, 100)
	c.slowLog = slowLog{}
	return c
}

// silenceShard drops the messages to the shard of table for duration.
func (c *cluster) silenceShard(table keyspace.Table, duration time.Duration) {
	isSilent := true
	c.Intercept(func(message simenv.Message) bool { return !isSilent || message.To != c.routes[table-1].Leader })
	c.After(duration, func() { isSilent = false })
}

var (
	stockDecrement = kv.Mutation{Kind: kv.Add, Key: stockKey, Delta: -1}
	valueInsertion = kv.Mutation{Kind: kv.Insert, Key: makeKey(valueTable, "new")}
)

func TestFastTransactionIsNotLogged(t *testing.T) {
	c := newSlowLogCluster(t)
	c.RunFor(time.Second)
	c.countStatuses(submitFast(c.coordinator, "order", stockDecrement))
	c.RunFor(time.Second)
	require.Empty(t, c.slowLog)
}

func TestSlowTransactionNamesTheSilentShard(t *testing.T) {
	for _, table := range []keyspace.Table{counterTable, valueTable} {
		for _, submit := range []func(*txn.Coordinator, string, ...kv.Mutation) *outcome{submitFast, submitTransaction} {
			c := newSlowLogCluster(t)
			c.silenceShard(table, 900*time.Millisecond)
			c.countStatuses(submit(c.coordinator, "order", stockDecrement, valueInsertion))
			c.requireSlowStage("order", txn.StagePrewrite, table)
		}
	}
}

func TestSlowTransactionNamesTheWindowThatItQueuedAt(t *testing.T) {
	c := newSlowLogCluster(t)
	c.silenceShard(counterTable, time.Minute)
	for _, name := range []string{"first of loop 1", "first of loop 2"} {
		submitFast(c.coordinator, name, stockDecrement)
	}
	c.RunFor(300 * time.Millisecond)
	c.countStatuses(submitFast(c.coordinator, "queued", valueInsertion, stockDecrement))
	c.requireSlowStage("queued", txn.StageAdmission, counterTable)
}

func TestSlowTransactionNamesTheOracle(t *testing.T) {
	for _, submit := range []func(*txn.Coordinator, string, ...kv.Mutation) *outcome{submitFast, submitTransaction} {
		c := newSlowLogCluster(t)
		c.oracleDelay = 300 * time.Millisecond
		c.countStatuses(submit(c.coordinator, "order", stockDecrement))
		c.requireSlowStage("order", txn.StageTimestamp, 0)
	}
}

func TestSlowTransactionNamesTheLockedKeyAndTheLateCommit(t *testing.T) {
	c := newSlowLogCluster(t)
	host := c.AddHost("other gateway")
	resolvableAt := c.Now() + 500*time.Millisecond
	c.Intercept(func(message simenv.Message) bool {
		if message.From == host.Address() {
			return !containsOp(message, kv.OpCommitPrimary)
		}
		// The locked key's shard cannot ask the primary's whether the holder has committed.
		return c.Now() >= resolvableAt || message.From != c.routes[valueTable-1].Leader || message.To != c.routes[0].Leader
	})
	holder := submitTransaction(c.newCoordinator(host.Start(), 0), "holder", valueInsertion)
	c.RunFor(10 * time.Millisecond)
	c.countStatuses(submitFast(c.coordinator, "waiter", stockDecrement, valueInsertion), holder)
	c.requireSlowStage("waiter", txn.StageLockWait, valueTable)
	c.requireSlowStage("holder", txn.StageCommit, primaryTable)
}
