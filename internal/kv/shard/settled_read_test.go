package shard_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/kv"
)

func newSettledRead(snapshotTS keyspace.Timestamp, keys ...[]byte) kv.Command {
	var list kv.KeyList
	for _, key := range keys {
		list = list.Append(key)
	}
	command := newCommand(kv.OpReadSettled, keys[0], snapshotTS)
	command.Value = list.Encode(snapshotTS + 1)
	return command
}

// readSettled requires an answer without a wait, and returns the snapshot of each key and the first key's counter.
func (h *harness) readSettled(snapshotTS keyspace.Timestamp, keys ...[]byte) (snapshots []keyspace.Timestamp, counter int64) {
	h.t.Helper()
	h.RunFor(2 * stepTime)
	reply := h.replies[h.send(newSettledRead(snapshotTS, keys...))]
	require.Equal(h.t, kv.StatusOK, reply.Status)
	for reader := wire.NewReader(reply.Value); reader.Len() > 0; {
		var row kv.SettledRow
		if row.Decode(&reader); len(snapshots) == 0 {
			counter = row.Counter
		}
		require.NoError(h.t, reader.Err())
		snapshots = append(snapshots, row.SnapshotTS)
	}
	return snapshots, counter
}

func TestSettledReadUsesTheLastSnapshotBeforeTheOldestLock(t *testing.T) {
	h := newHarness(t, 10)
	requireRead := func(snapshotTS, expectedTS keyspace.Timestamp, expectedStock int64) {
		t.Helper()
		snapshots, stock := h.readSettled(snapshotTS, stockKey)
		require.Equal(t, []keyspace.Timestamp{expectedTS}, snapshots)
		require.Equal(t, expectedStock, stock)
	}
	requireRead(10, 10, 10)
	h.requireLock(11, newDecrement(5, 1))
	requireRead(20, 10, 10)
	h.requireLock(21, newDecrement(6, 2))
	h.requireLock(21, newDecrement(7, 4))
	h.send(newCommit(stockKey, 7, 25))
	requireRead(30, 10, 10)
	h.send(newCommit(stockKey, 5, 15))
	requireRead(40, 20, 9)
	requireRead(12, 12, 10)
	h.send(newCommit(stockKey, 6, 22))
	requireRead(50, 50, 3)
}

func TestSettledReadGivesOnePositionOneSnapshot(t *testing.T) {
	h := newHarness(t, 10)
	adjacentKey := append(stockKey[:len(stockKey):len(stockKey)], 1)
	h.readSettled(10, stockKey)
	h.send(newDecrement(5, 1))
	snapshots, _ := h.readSettled(20, adjacentKey, stockKey, primaryKey)
	require.Equal(t, []keyspace.Timestamp{10, 10, 0}, snapshots, "the last key is in another shard")
}

func TestSettledReadHasNoRowBelowAnInheritedLockOrTheSafePoint(t *testing.T) {
	h := newHarness(t, 10)
	h.readSettled(10, stockKey)
	h.send(newDecrement(15, 1))
	h.send(newCommand(kv.OpSetSafePoint, stockKey, 12))
	snapshots, _ := h.readSettled(20, stockKey)
	require.Equal(t, []keyspace.Timestamp{0}, snapshots)
	h.changeLeader()
	for _, snapshotTS := range []keyspace.Timestamp{30, 40} {
		snapshots, _ = h.readSettled(snapshotTS, stockKey)
		require.Equal(t, []keyspace.Timestamp{0}, snapshots)
	}
}

func TestSettledReadNeedsAQuorumAndGetsStaleLocksSettled(t *testing.T) {
	h := newHarness(t, 10)
	h.send(newDecrement(5, 1))
	h.isQuorumLost = true
	id := h.send(newSettledRead(10, stockKey))
	h.RunFor(30 * time.Millisecond)
	h.requireNoReply(id)
	require.Len(t, h.resolutions, 1)
	h.restoreQuorum()
	h.requireStatus(kv.StatusOK, id)
}
