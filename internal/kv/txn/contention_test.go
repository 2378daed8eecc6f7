package txn_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

// holdCoupon locks the coupon with an attempt that cannot be settled until the interception ends.
func (c *cluster) holdCoupon(observe func(simenv.Message)) *outcome {
	c.Intercept(func(message simenv.Message) bool {
		observe(message)
		isHolder := false
		visitCommands(message, func(command *kv.Command) {
			isHolder = isHolder || !command.Op.HasMutation() && string(command.Key) == string(makeKey(primaryTable, "holder"))
		})
		return !isHolder
	})
	holder := submitTransaction(c.newCoordinator(c.AddHost("holder").Start(), 0), "holder", redeem)
	c.RunFor(10 * time.Millisecond)
	return holder
}

func TestFailingTransactionsDoNotQueueForAContendedKey(t *testing.T) {
	const count = 500
	c := newStockedCluster(t, simenv.Config{}, 4)
	queuedCount := 0
	c.holdCoupon(func(message simenv.Message) {
		if containsOp(message, kv.OpPrewriteFirst) {
			queuedCount++
		}
	})
	c.RunFor(200 * time.Millisecond) // The contenders' start_ts are then younger.
	overdraw := kv.Mutation{Kind: kv.Add, Key: stockKey, Delta: -5}
	require.Equal(t, map[kv.Status]int{kv.StatusFenced: count}, c.countStatuses(submitMany(c.coordinator, count, redeem, overdraw)...))
	require.Zero(t, queuedCount)
}

func TestQueuedTransactionFailsOnceAnotherKeyRunsOut(t *testing.T) {
	c := newStockedCluster(t, simenv.Config{}, 1)
	c.holdCoupon(func(simenv.Message) {})
	c.RunFor(200 * time.Millisecond)
	waiters := submitMany(c.coordinator, 100, redeem, takeUnit)
	c.RunFor(time.Second)
	require.Zero(t, waiters[0].finishCount)

	require.Equal(t, map[kv.Status]int{kv.StatusCommitted: 1}, c.countStatuses(submitTransaction(c.coordinator, "last unit", takeUnit)))
	require.Equal(t, map[kv.Status]int{kv.StatusFenced: len(waiters)}, c.countStatuses(waiters...))
}

func TestOverloadedWindowRefusesBeforeAnotherOneQueues(t *testing.T) {
	c := newStockedCluster(t, simenv.Config{}, 1000)
	c.holdCoupon(func(simenv.Message) {})
	c.RunFor(200 * time.Millisecond)
	submitMany(c.coordinator, 200, redeem)
	c.RunFor(50 * time.Millisecond)
	submitTransaction(c.coordinator, "queued", redeem)
	c.RunFor(1200 * time.Millisecond) // The queue of the coupon's window times out.
	c.Intercept(func(message simenv.Message) bool { return message.To != c.routes[0].Leader })
	submitTransaction(c.coordinator, "unanswered", takeUnit)
	c.RunFor(300 * time.Millisecond) // The window of the primaries' shard closes.
	late := submitTransaction(c.coordinator, "late", redeem)
	c.RunFor(10 * time.Millisecond)
	require.ErrorIs(t, late.Err, txn.ErrOverloaded)
}

func TestYieldsDoNotLengthenTheLockTimeout(t *testing.T) {
	const keyCount = 5
	c := newStockedCluster(t, simenv.Config{}, 0)
	var maxRetryCount uint8
	c.Intercept(func(message simenv.Message) bool {
		visitCommands(message, func(command *kv.Command) { maxRetryCount = max(maxRetryCount, command.RetryCount) })
		return true
	})
	var carts []*outcome
	for index := range 10 * keyCount {
		carts = append(carts, submitTransaction(c.coordinator, fmt.Sprint(index),
			kv.Mutation{Kind: kv.InsertDependent, Key: makeKey(valueTable, fmt.Sprint(index%keyCount))},
			kv.Mutation{Kind: kv.InsertDependent, Key: makeKey(valueTable, fmt.Sprint((index+1)%keyCount))}))
	}
	require.Equal(t, map[kv.Status]int{kv.StatusCommitted: len(carts)}, c.countStatuses(carts...))
	require.LessOrEqual(t, maxRetryCount, uint8(2))
}

func TestExhaustedKeyIsCheckedWithoutAnyLock(t *testing.T) {
	c := newStockedCluster(t, simenv.Config{}, 0)
	for i := range 4 { // Each worker learns of the bound.
		c.countStatuses(submitTransaction(c.coordinator, fmt.Sprint("first-", i), takeUnit))
	}
	c.RunFor(time.Second)
	counts := c.countCommands()
	require.Equal(t, map[kv.Status]int{kv.StatusFenced: 10}, c.countStatuses(submitMany(c.coordinator, 10, takeUnit, redeem)...))
	require.Equal(t, map[kv.Op]int{kv.OpCheck: 10, kv.OpFence: 10}, counts)
}

func TestOverlappingRestocksDoNotStarveContenders(t *testing.T) {
	const roundCount, contenderCount = 300, 5
	c := newStockedCluster(t, simenv.Config{}, 0)
	restock := kv.Mutation{Kind: kv.Add, Key: stockKey, Delta: 1, Bound: math.MaxInt64}
	var restocks, contenders []*outcome
	for round := range roundCount {
		restocks = append(restocks, submitTransaction(c.coordinator, fmt.Sprint("restock-", round), restock))
		for index := range contenderCount {
			contenders = append(contenders, submitTransaction(c.coordinator, fmt.Sprint(round, "-", index), takeUnit))
		}
		c.RunFor(time.Millisecond)
	}
	for _, contender := range contenders[:len(contenders)/2] {
		require.Equal(t, 1, contender.finishCount)
	}
	require.Equal(t, map[kv.Status]int{kv.StatusCommitted: roundCount}, c.countStatuses(restocks...))
	statuses := c.countStatuses(contenders...)
	require.Equal(t, len(contenders), statuses[kv.StatusCommitted]+statuses[kv.StatusFenced])
	require.InDelta(t, roundCount, statuses[kv.StatusCommitted], roundCount/4)

	restock.Delta = 1000
	c.countStatuses(submitTransaction(c.coordinator, "large restock", restock))
	c.RunFor(time.Second)
	for i := range 4 { // Each worker learns that the key is free.
		c.countStatuses(submitTransaction(c.coordinator, fmt.Sprint("first-", i), takeUnit))
	}
	counts := c.countCommands()
	require.Equal(t, map[kv.Status]int{kv.StatusCommitted: 10}, c.countStatuses(submitMany(c.coordinator, 10, takeUnit)...))
	require.Zero(t, counts[kv.OpCheck]+counts[kv.OpPrewriteFirst])
}
