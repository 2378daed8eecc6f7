package shard_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
)

// newPlacement returns an order's decrement of one unit. Only the order at start_ts 100 has primaryKey.
func newPlacement(startTS keyspace.Timestamp) kv.Command {
	command := newDecrement(startTS, 1)
	if command.MayExhaust = true; startTS != 100 {
		command.Primary = append(keyspace.AppendPrefix(nil, table+1, "other"), byte(startTS))
	}
	return command
}

// newSellingHarness returns a selling counter whose last unit is locked at start_ts 100.
func newSellingHarness(t *testing.T) *harness {
	h := newHarness(t, 9)
	for startTS := keyspace.Timestamp(10); startTS < 90; startTS += 10 {
		h.send(newPlacement(startTS), newCommit(stockKey, startTS, startTS+1))
	}
	h.requireStatus(kv.StatusOK, h.send(newPlacement(100)))
	return h
}

func TestReservedFailureSettlesAnOrphanedLock(t *testing.T) {
	h := newSellingHarness(t)
	h.RunFor(100 * time.Millisecond)
	require.Empty(t, h.resolutions)
	h.requireStatus(kv.StatusReserved, h.send(newPlacement(110)))
	h.RunFor(10 * time.Millisecond)
	require.Len(t, h.resolutions, 1)
	h.waitForResolution(100).done(0, nil)
	h.RunFor(stepTime)
	h.requireStatus(kv.StatusOK, h.send(newPlacement(120)))
}

func TestRetryWaitsForTheLockOfItsOwnOrder(t *testing.T) {
	h, retry := newSellingHarness(t), newPlacement(110)
	retry.Primary = primaryKey
	waiter := h.send(retry)
	h.requireNoReply(waiter)
	h.send(newRollback(stockKey, 100))
	h.requireStatus(kv.StatusOK, waiter)
}

func TestClosedGatePrecedesAReservedFailure(t *testing.T) {
	h := newSellingHarness(t)
	h.send(newCommit(stockKey, 100, 101))
	h.setGate(110, kv.Gate{IsPaused: true})
	h.requireStatus(kv.StatusOK, h.send(newIncrement(120)))
	h.requireStatus(kv.StatusClosed, h.send(newPlacement(130)))
}

func TestOverlappingIncrementsDoNotStarveARejection(t *testing.T) {
	h := newHarness(t, 0)
	h.send(newIncrement(10))
	waiter := h.send(newPlacement(20))
	h.requireStatus(kv.StatusOK, h.send(newIncrement(30)))
	h.lastID = waiter - 1
	h.send(newPlacement(20)) // The router's repetition does not renew the wait.
	h.requireNoReply(waiter)
	h.lastID += 10
	h.send(newRollback(stockKey, 10))
	h.requireStatus(kv.StatusReserved, waiter)
}
