package shard_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/flow"
	"github.com/jorvik-market/jorvik/internal/keyspace"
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
	droppedID := h.sendInserts(flow.MaxQueuedLoads+2, nil)
	h.requireStatus(kv.StatusOK, droppedID-1)
	h.requireNoReply(droppedID)
}
