package shard_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/flow"
	"github.com/jorvik-market/jorvik/internal/kv"
)

func TestEqualCommandsReadTheirRowOnce(t *testing.T) {
	h := newHarness(t, 100)
	h.requireStatus(kv.StatusOK, h.send(newInsert(10)))
	h.requireStatus(kv.StatusOK, h.send(newCommit(couponKey, 10, 11)))
	h.writeCheckpoint()
	h.changeLeader()
	for expected, command := range map[kv.Status]kv.Command{kv.StatusOK: newStockRead(5), kv.StatusExists: newCommand(kv.OpInspect, couponKey, 0)} {
		h.visitedCellCount = 0
		lastID := h.send(slices.Repeat([]kv.Command{command}, 100)...)
		for index := range kv.RequestID(100) {
			h.requireStatus(expected, lastID-index)
		}
		require.Equal(t, 1, h.visitedCellCount, "operation %d", command.Op)
	}
}

func TestReadSharesTheRowOfAnEqualReadThatIsRunning(t *testing.T) {
	h := newHarness(t, 100)
	h.send(newDecrement(10, 1), newCommit(stockKey, 10, 11))
	h.RunFor(deferralTime)
	h.writeCheckpoint()
	h.host.StallDisk(time.Second)
	var earlierIDs []kv.RequestID
	for range 100 {
		earlierIDs = append(earlierIDs, h.send(newStockRead(5)))
	}
	laterID := h.send(newStockRead(12))
	h.RunFor(time.Second)
	for _, id := range earlierIDs {
		h.requireStock(100, id)
	}
	h.requireStock(99, laterID)
	sharedCellCount := h.visitedCellCount
	h.visitedCellCount = 0
	h.requireStock(100, h.send(newStockRead(5)))
	h.requireStock(99, h.send(newStockRead(12)))
	require.Equal(t, h.visitedCellCount, sharedCellCount, "cells that were read for the two snapshots")
}

func TestReadThatIsNoLongerRepeatedIsDropped(t *testing.T) {
	h := newHarness(t, 100)
	h.isQuorumLost = true
	abandoned := h.send(newStockRead(5))
	h.RunFor(2 * flow.WaiterTimeout)
	recent := h.send(newStockRead(6))
	h.RunFor(deferralTime)
	h.restoreQuorum()
	h.requireStock(100, recent)
	h.requireNoReply(abandoned)
}

func TestKeyReadPassesQueuedScans(t *testing.T) {
	const scanCount = 200
	h := newHarness(t, 100)
	h.deliverBatch(append(slices.Repeat([]kv.Command{newPushingScan(5, 6)}, scanCount), newStockRead(5))...)
	formerCount := len(h.replies)
	require.True(t, h.RunUntil(func() bool { return h.replies[h.lastID].Status != 0 }, time.Second))
	require.Less(t, len(h.replies)-formerCount, scanCount/10, "scans that were answered before the read")
	h.requireStock(100, h.lastID)
	h.requireStatus(kv.StatusOK, h.lastID-1)
}
