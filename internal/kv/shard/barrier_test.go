package shard_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
)

func TestBusyShardStartsARoundBesideOneInFlightWithoutAFurtherRequest(t *testing.T) {
	const lockCount = 1000
	h := newHarness(t, 2*lockCount)
	var decrements []kv.Command
	for index := range keyspace.Timestamp(lockCount) {
		decrements = append(decrements, newDecrement(10+index, 1))
	}
	h.isQuorumLost = true
	h.send(decrements...)
	const laterCount = 6
	for index := range keyspace.Timestamp(laterCount) {
		h.send(newDecrement(2*lockCount+index, 1))
	}
	h.RunFor(3 * stepTime)
	require.LessOrEqual(t, len(h.pendingRounds), 4, "rounds for %d requests, %v apart", laterCount+1, stepTime)

	// Only the rounds that had started are released.
	for _, round := range h.pendingRounds {
		h.loop.Post(round)
	}
	h.requireStatus(kv.StatusOK, h.lastID)
}

func TestCachedAndLoadedRowsOfOneMessageShareARound(t *testing.T) {
	h := newHarness(t, 1)
	h.isQuorumLost = true
	insert := h.send(newDecrement(10, 1), newInsert(10))
	require.Len(t, h.pendingRounds, 1)
	h.restoreQuorum()
	h.requireStatus(kv.StatusOK, insert-1)
	h.requireStatus(kv.StatusOK, insert)
}

// The simulated disk's stall delays all background work.
func TestRoundsFollowAnEntryThatIsPackedOffTheLoop(t *testing.T) {
	const lockCount = 3000
	for _, changesLeader := range []bool{false, true} {
		h := newHarness(t, lockCount)
		h.host.StallDisk(10 * stepTime)
		var prewrites []kv.Command
		for index := range keyspace.Timestamp(lockCount) {
			prewrites = append(prewrites, newDecrement(10+index, 1))
		}
		lastPrewriteID := h.send(prewrites...)
		repeatedID := h.send(prewrites[0])
		smallEntryID := h.send(newIncrement(5000))
		h.RunFor(5 * stepTime)
		h.requireNoReply(lastPrewriteID, repeatedID, smallEntryID)

		if changesLeader {
			h.changeLeader()
			h.RunFor(10 * stepTime)
			h.requireNoReply(lastPrewriteID, repeatedID, smallEntryID)
			require.Zero(t, h.countLocks())
			continue
		}
		for _, id := range []kv.RequestID{lastPrewriteID, repeatedID, smallEntryID} {
			h.requireStatus(kv.StatusOK, id)
		}
		h.changeLeader()
		require.Equal(t, lockCount+1, h.countLocks())
	}
}
