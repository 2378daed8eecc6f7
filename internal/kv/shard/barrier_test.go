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
