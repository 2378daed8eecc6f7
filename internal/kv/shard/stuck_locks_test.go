package shard_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

// stuckTime is long enough for a lock to become stuck, and shorter than the timeout of a waiter.
const stuckTime = time.Second

// lockStock takes one unit for each of count attempts from firstTS on.
func (h *harness) lockStock(firstTS keyspace.Timestamp, count int) {
	var commands []kv.Command
	for index := range count {
		commands = append(commands, newDecrement(firstTS+keyspace.Timestamp(index), 1))
	}
	h.requireStatus(kv.StatusOK, h.send(commands...))
}

func TestStuckLocksLeaveRoomForTheSettlementOfOthersAndTakeTurns(t *testing.T) {
	const stuckCount, orphanTS = 40_000, 100_000
	h := newHarness(t, stuckCount)
	h.lockStock(10, stuckCount)
	h.RunFor(5 * time.Second)
	stuck := h.resolutions
	h.resolutions = nil
	for _, each := range stuck {
		each.done(0, errors.New("timeout"))
	}
	h.RunFor(time.Second)
	retries := h.resolutions
	h.resolutions = nil

	h.send(newInsert(orphanTS))
	read := h.send(newCommand(kv.OpRead, couponKey, orphanTS+1))
	h.RunFor(100 * time.Millisecond)
	require.Len(t, h.resolutions, 1)
	h.waitForResolution(orphanTS).done(0, nil)
	h.requireStatus(kv.StatusOK, read)

	retried := map[keyspace.Timestamp]bool{}
	for range 3 {
		require.Less(t, len(retries), stuckCount/2)
		for _, each := range retries {
			retried[each.startTS] = true
			each.done(0, errors.New("timeout"))
		}
		h.RunFor(time.Second)
		retries, h.resolutions = h.resolutions, nil
	}
	require.Len(t, retried, stuckCount)
}

func TestLocksOfOneAttemptShareOneResolution(t *testing.T) {
	h := newHarness(t, 1)
	for index := range 100 {
		h.send(newPrewrite(10, kv.Mutation{Kind: kv.Insert, Key: keyspace.AppendPrefix(nil, table, fmt.Sprint(index))}))
	}
	h.RunFor(5 * time.Second)
	require.Len(t, h.resolutions, 1)
	h.waitForResolution(10).done(11, nil)
	h.RunFor(deferralTime)
	require.Zero(t, h.countLocks())
}

// Such a read would otherwise visit every lock of its key in each pass. The sweep settles the others.
func TestReadBehindAStuckLockExaminesNoFurtherLock(t *testing.T) {
	h := newHarness(t, 10)
	h.lockStock(10, 1)
	h.send(newStockRead(11))
	stuck := h.waitForResolution(10)
	h.RunFor(stuckTime)
	h.lockStock(20, 1)
	read := h.send(newStockRead(30))
	h.RunFor(stuckTime)
	require.Empty(t, h.resolutions)

	stuck.done(0, nil)
	h.RunFor(100 * time.Millisecond)
	require.Len(t, h.resolutions, 1)
	h.waitForResolution(20).done(21, nil)
	h.requireStock(9, read)
}

func TestExclusiveChangeBehindAStuckLockHoldsBackNoPrewriteUntilThatSettles(t *testing.T) {
	h := newHarness(t, 100)
	h.lockStock(10, 1)
	change := h.send(newPrewrite(20, kv.Mutation{Kind: kv.AddUnbounded, Key: stockKey, Delta: -5}))
	waiting := h.send(newDecrement(30, 1))
	h.requireNoReply(change, waiting)
	h.RunFor(stuckTime)
	h.requireStatus(kv.StatusOK, waiting)
	h.lockStock(40, 1)

	h.waitForResolution(10).done(0, nil)
	h.send(newCommit(stockKey, 30, 50))
	later := h.send(newDecrement(60, 1))
	h.requireNoReply(change, later)
	h.send(newCommit(stockKey, 40, 51))
	h.requireStatus(kv.StatusOK, change)
}

func TestOnlyAReadWithTheFlagSkipsAStuckLock(t *testing.T) {
	h := newHarness(t, 100)
	h.lockStock(10, 2)
	sendSkipping := func(command kv.Command) kv.RequestID {
		command.Value = kv.AppendStuckLockFlag(command.Value, true)
		return h.send(command)
	}
	read, scan := h.send(newPushingRead(20, 21)), h.send(newPushingScan(20, 21))
	skippingRead, skippingScan := sendSkipping(newPushingRead(20, 21)), sendSkipping(newPushingScan(20, 21))
	h.RunFor(stuckTime / 2)
	h.requireNoReply(skippingRead, skippingScan)
	h.RunFor(stuckTime / 2)
	h.requireStock(100, skippingRead)
	page, err := kv.DecodePage(h.replies[skippingScan].Value)
	require.NoError(t, err)
	require.Len(t, page.Rows, 1)
	require.Equal(t, kv.SkippedLocks{Count: 2, MinStartTS: 10}, page.SkippedLocks)
	h.requireNoReply(read, scan)

	h.waitForResolution(10).done(15, nil)
	h.waitForResolution(11).done(0, nil)
	h.requireStock(99, read)
}

func TestResentScanIsNotRunBesideItself(t *testing.T) {
	h := newHarness(t, 100)
	h.writeCheckpoint()
	replyCount := 0
	h.Intercept(func(message simenv.Message) bool {
		if _, replies, _ := kv.DecodeReplyHeader(message.Data); len(replies) > 0 {
			replyCount++
		}
		return h.recordReplies(message)
	})
	h.host.StallDisk(time.Second)
	for range 3 {
		h.lastID = 100
		h.send(newPushingScan(5, 6))
	}
	h.RunFor(2 * time.Second)
	h.requireStatus(kv.StatusOK, h.lastID)
	require.Equal(t, 1, replyCount)

	h.lastID = 100 // The reply was lost.
	h.send(newPushingScan(5, 6))
	require.Equal(t, 2, replyCount)
}
