package shard_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/flow"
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
