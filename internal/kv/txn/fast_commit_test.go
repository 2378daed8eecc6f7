package txn_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

// dropCommands loses the messages of host that have a command of op.
func (c *cluster) dropCommands(host *simenv.Host, op kv.Op) {
	c.Intercept(func(message simenv.Message) bool { return message.From != host.Address() || !containsOp(message, op) })
}

func (c *cluster) inspect(name string) txn.Result {
	var result *txn.Result
	c.coordinator.Inspect(makeKey(primaryTable, name), func(r txn.Result) { result = &r })
	c.waitUntil(func() bool { return result != nil })
	return *result
}

func TestAnsweredOrderSurvivesItsCoordinatorAtTheSameTimestamp(t *testing.T) {
	c := newStockedCluster(t, simenv.Config{}, 4)
	host := c.AddHost("crashing")
	c.dropCommands(host, kv.OpCommitAnswered)
	order := submitFast(c.newCoordinator(host.Start(), 0), "order", takeUnit, redeem)
	require.Equal(t, map[kv.Status]int{kv.StatusCommitted: 1}, c.countStatuses(order))
	host.Kill()
	require.Equal(t, 3, c.countLocks())

	require.Equal(t, order.CommitTS, c.inspect("order").CommitTS)
	require.EqualValues(t, 4, c.read(order.CommitTS-1, stockKey).Rows[0].Counter)
	require.EqualValues(t, 3, c.read(order.CommitTS, stockKey).Rows[0].Counter)
}

func TestFastContendersBuyExactlyTheStock(t *testing.T) {
	for name, config := range map[string]simenv.Config{"reliable": {}, "unreliable": unreliable} {
		t.Run(name, func(t *testing.T) {
			const count, stock = 300, 40
			c := newStockedCluster(t, config, stock)
			var outcomes []*outcome
			for i := range count {
				outcomes = append(outcomes, submitFast(c.coordinator, fmt.Sprint(i), takeUnit))
			}
			require.Equal(t, map[kv.Status]int{kv.StatusCommitted: stock, kv.StatusFenced: count - stock}, c.countStatuses(outcomes...))
			require.Zero(t, c.read(0, stockKey).Rows[0].Counter)
		})
	}
}

func TestCoordinatorFreesThePrimaryOfAnAttemptWithASilentShard(t *testing.T) {
	c := newStockedCluster(t, simenv.Config{}, 4)
	c.Intercept(func(message simenv.Message) bool { return message.To != c.routes[valueTable-1].Leader })
	order := submitFast(c.coordinator, "order", takeUnit, redeem)
	c.RunFor(50 * time.Millisecond)
	require.Equal(t, kv.StatusNotFound, c.inspect("order").Status)
	require.Zero(t, order.finishCount)

	c.Intercept(nil)
	require.Equal(t, map[kv.Status]int{kv.StatusCommitted: 1}, c.countStatuses(order))
	require.EqualValues(t, 3, c.read(0, stockKey).Rows[0].Counter)
}

func TestAbandonedFastAttemptsAreAtomic(t *testing.T) {
	const count = 400
	c := newStockedCluster(t, simenv.Config{}, count)
	faulty := c.newCoordinator(c.AddHost("faulty").Start(), 1)
	outcomes := make([]*outcome, count)
	for i := range outcomes {
		outcomes[i] = submitFast(faulty, fmt.Sprint(i), takeUnit)
	}
	answeredCount := c.countStatuses(outcomes...)[kv.StatusCommitted]
	committedCount := 0
	for i, each := range outcomes {
		if result := c.inspect(fmt.Sprint(i)); result.Status == kv.StatusExists {
			committedCount++
		} else {
			require.NotEqual(t, kv.StatusCommitted, each.Status)
		}
	}
	require.True(t, 0 < answeredCount && answeredCount < committedCount && committedCount < count, "%d answered and %d committed", answeredCount, committedCount)
	require.EqualValues(t, count-committedCount, c.read(0, stockKey).Rows[0].Counter)
}
