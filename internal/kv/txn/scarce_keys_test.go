package txn_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

// submitOnEachWorker requires one transaction after the other to end with expected.
func (c *cluster) submitOnEachWorker(name string, expected kv.Status, secondaries ...kv.Mutation) {
	for i := range 2 {
		require.Equal(c.t, map[kv.Status]int{expected: 1}, c.countStatuses(submitTransaction(c.coordinator, fmt.Sprint(name, i), secondaries...)))
	}
}

func TestScarceKeyIsGuardedOnlyWhileItsTransactionsBreakOtherRules(t *testing.T) {
	c := newStockedCluster(t, simenv.Config{}, 0)
	invalidCoupon := kv.Mutation{Kind: kv.CompareAndPut, Key: makeKey(valueTable, "absent")}
	c.submitOnEachWorker("sold out", kv.StatusFenced, takeUnit)
	c.submitOnEachWorker("restock", kv.StatusCommitted, kv.Mutation{Kind: kv.Add, Key: stockKey, Delta: 50, Bound: 1000})
	c.submitOnEachWorker("first", kv.StatusCommitted, takeUnit)

	counts := c.countCommands()
	c.submitOnEachWorker("unguarded", kv.StatusCommitted, takeUnit)
	require.Zero(t, counts[kv.OpCheck])

	c.submitOnEachWorker("first invalid", kv.StatusFenced, takeUnit, invalidCoupon)
	c.RunFor(100 * time.Millisecond)
	clear(counts)
	for round := range 4 { // The failures prolong the guard beyond its first second.
		c.submitOnEachWorker(fmt.Sprint("invalid ", round), kv.StatusFenced, takeUnit, invalidCoupon)
		c.RunFor(500 * time.Millisecond)
	}
	require.Equal(t, map[kv.Op]int{kv.OpCheck: 16, kv.OpFence: 8}, counts)

	c.RunFor(time.Second)
	clear(counts)
	c.submitOnEachWorker("later", kv.StatusCommitted, takeUnit)
	require.Zero(t, counts[kv.OpCheck])
}

func TestCartChecksEachExhaustedKeyBeforeItLocksAny(t *testing.T) {
	c := newStockedCluster(t, simenv.Config{}, 0)
	takeOther := takeUnit
	takeOther.Key = makeKey(counterTable, "other")
	c.countStatuses(submitTransaction(c.coordinator, "create", kv.Mutation{Kind: kv.CreateCounter, Key: takeOther.Key}))
	c.submitOnEachWorker("sold out", kv.StatusFenced, takeUnit)
	c.submitOnEachWorker("other sold out", kv.StatusFenced, takeOther)
	c.submitOnEachWorker("restock", kv.StatusCommitted, kv.Mutation{Kind: kv.Add, Key: stockKey, Delta: 1, Bound: 1000})
	c.RunFor(100 * time.Millisecond)
	counts := c.countCommands()
	c.submitOnEachWorker("cart", kv.StatusFenced, takeUnit, takeOther)
	require.Equal(t, map[kv.Op]int{kv.OpCheck: 4, kv.OpFence: 2}, counts)
}

func TestSingleLineGetsTheLastUnitBeforeAnOlderCart(t *testing.T) {
	c := newStockedCluster(t, simenv.Config{}, 0)
	takeOther := takeUnit
	takeOther.Key = makeKey(counterTable, "other")
	c.countStatuses(submitTransaction(c.coordinator, "create", kv.Mutation{Kind: kv.CreateCounter, Key: takeOther.Key, Delta: 1}))
	restockKey := makeKey(primaryTable, "restock")
	c.Intercept(func(message simenv.Message) bool { // The restock stays locked while both queue.
		isHeld := false
		visitCommands(message, func(command *kv.Command) {
			isHeld = isHeld || !command.Op.HasMutation() && string(command.Key) == string(restockKey)
		})
		return !isHeld
	})
	restock := kv.Mutation{Kind: kv.Add, Key: stockKey, Delta: 1, Bound: 1000}
	submitTransaction(c.newCoordinator(c.AddHost("restocker").Start(), 0), "restock", restock)
	c.RunFor(10 * time.Millisecond)
	cart := submitTransaction(c.coordinator, "cart", takeUnit, takeOther)
	c.RunFor(100 * time.Millisecond)
	single := submitTransaction(c.newCoordinator(c.AddHost("later").Start(), 0), "single", takeUnit)
	c.RunFor(100 * time.Millisecond)
	c.Intercept(nil)
	c.countStatuses(cart, single)
	require.Equal(t, []kv.Status{kv.StatusFenced, kv.StatusCommitted}, []kv.Status{cart.Status, single.Status})
}
