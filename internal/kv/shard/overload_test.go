package shard_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/flow"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
)

// sendInserts sends count prewrites of new keys in one batch, and returns the ID of the last.
func (h *harness) sendInserts(count int, value []byte) kv.RequestID {
	commands := make([]kv.Command, count)
	for i := range commands {
		key := keyspace.AppendPrefix(nil, table, fmt.Sprint(h.lastID, "-", i))
		commands[i] = newPrewrite(10, kv.Mutation{Kind: kv.Insert, Key: fmt.Append(key, h.lastID, "-", i), Value: value})
	}
	return h.send(commands...)
}

func TestLeaderWithoutQuorumDropsPrewritesAtItsLimit(t *testing.T) {
	h := newHarness(t, 1)
	h.isQuorumLost = true
	keptID := h.sendInserts(flow.MaxUnappliedBytes/kv.MaxValueSize, make([]byte, kv.MaxValueSize))
	require.True(t, h.RunUntil(func() bool { return len(h.pendingRounds) > 0 }, deferralTime))
	droppedID := h.send(newDecrement(11, 1))
	h.restoreQuorum()
	h.requireStatus(kv.StatusOK, keptID)
	h.requireStatus(kv.StatusOK, h.send(newDecrement(12, 1)))
	h.requireNoReply(droppedID)
}

func TestLeaderDropsPrewritesAtItsLimitOfLoads(t *testing.T) {
	h := newHarness(t, 1)
	h.writeCheckpoint()
	droppedID := h.sendInserts(flow.MaxQueuedLoads+2, nil)
	h.requireStatus(kv.StatusOK, droppedID-1)
	h.requireNoReply(droppedID)
}

// storeLargeValue commits a value of the size of the largest order at couponKey, at timestamp 11.
func (h *harness) storeLargeValue() (size int) {
	const valueSize = 15 << 10
	insert := newInsert(10)
	insert.Value = make([]byte, valueSize)
	h.requireStatus(kv.StatusOK, h.send(insert))
	h.requireStatus(kv.StatusOK, h.send(newCommit(couponKey, 10, 11)))
	return valueSize
}

func TestLargeReadIsAnsweredInBoundedMessages(t *testing.T) {
	h := newHarness(t, 1)
	valueSize := h.storeLargeValue()
	reads := slices.Repeat([]kv.Command{newCommand(kv.OpRead, couponKey, 20)}, 3000)
	reads[700] = newStockRead(20)
	lastID := h.send(reads...)
	for index := range reads {
		h.requireStatus(kv.StatusOK, lastID-kv.RequestID(index))
	}
	h.requireStock(1, lastID-kv.RequestID(len(reads)-1-700))
	require.Greater(t, len(h.replies[lastID].Value), valueSize)
	require.LessOrEqual(t, h.maxMessageSize, flow.MaxReplyBytes)
}

func TestLeaderDropsLargeRepliesAtTheLimitOfAMessage(t *testing.T) {
	h := newHarness(t, 1)
	valueSize := h.storeLargeValue()
	lookups := slices.Repeat([]kv.Command{newCommand(kv.OpInspect, couponKey, 0)}, 2*flow.MaxReplyBytes/valueSize)
	smallID := h.send(append(lookups, newCommand(kv.OpInspect, append(slices.Clone(couponKey), 0), 0))...)
	h.requireStatus(kv.StatusNotFound, smallID)
	h.requireStatus(kv.StatusExists, smallID-kv.RequestID(len(lookups)))
	h.requireNoReply(smallID - 1)
	require.Less(t, h.maxMessageSize, flow.MaxReplyBytes+2*valueSize)
}
