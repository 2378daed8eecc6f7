package shard_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/flow"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
)

func (h *harness) restoreList(rows ...kv.Row) (skippedIndexes []byte) {
	var list kv.RestoreList
	for index := range rows {
		list = list.Append(&rows[index])
	}
	command := newCommand(kv.OpRestoreList, rows[0].Key, 0)
	command.Value = list
	id := h.send(command)
	h.requireStatus(kv.StatusOK, id)
	return h.replies[id].Value
}

func newRestoredValue(name string) kv.Row {
	return kv.Row{Kind: kv.RowValue, Key: keyspace.AppendPrefix(nil, table, name), CommitTS: 3, Value: []byte(name)}
}

func TestRestoreListWritesOnlyAbsentKeys(t *testing.T) {
	h := newHarness(t, 2)
	var rows []kv.Row
	for index := range 100 {
		rows = append(rows, newRestoredValue(fmt.Sprint("row", index)))
	}
	repeated := rows[70]
	repeated.Value = []byte("other")
	require.Empty(t, h.restoreList(append(rows, repeated, kv.Row{Kind: kv.RowCounter, Key: stockKey, CommitTS: 3, Counter: 9})...))
	h.requireStock(2, h.send(newStockRead(10)))
	for _, row := range rows {
		id := h.send(newCommand(kv.OpInspect, row.Key, 0))
		h.requireStatus(kv.StatusExists, id)
		require.Equal(t, row.Value, h.replies[id].Value)
	}
}

func TestRestoreListNamesTheRowsThatNeedTheirOwnCommand(t *testing.T) {
	h := newHarness(t, 2)
	foreign, undated, locked := newRestoredValue("foreign"), newRestoredValue("undated"), newRestoredValue("coupon")
	foreign.Key, undated.CommitTS = primaryKey, 0
	h.requireStatus(kv.StatusOK, h.send(newInsert(5)))
	require.Equal(t, []byte{1, 2, 4}, h.restoreList(newRestoredValue("first"), foreign, undated, newRestoredValue("second"), locked))

	h.writeCheckpoint()
	require.Equal(t, []byte{0}, h.restoreList(newRestoredValue("third")), "only the disk shows that the key is absent")
}

func TestRestoreListWaitsWhileAFollowerLags(t *testing.T) {
	h, row := newHarness(t, 2), newRestoredValue("row")
	h.hasLaggingFollower = true
	command := newCommand(kv.OpRestoreList, row.Key, 0)
	command.Value = kv.RestoreList{}.Append(&row)
	id := h.send(command)
	h.requireStock(2, h.send(newStockRead(10)))
	h.RunFor(flow.ResendInterval / 2)
	h.requireNoReply(id)
	h.RunFor(flow.ResendInterval / 3)
	h.requireStatus(kv.StatusOK, id)
	h.requireStatus(kv.StatusExists, h.send(newCommand(kv.OpInspect, row.Key, 0)))
}

func TestLaggingFollowerBoundsTheRateOfRestoreLists(t *testing.T) {
	const listCount, valueSize = 100, 60 << 10
	h := newHarness(t, 2)
	h.hasLaggingFollower = true
	countAnsweredLists := func() int {
		formerCount := len(h.replies)
		for index := range listCount {
			row := newRestoredValue(fmt.Sprint(index))
			row.Value = make([]byte, valueSize)
			command := newCommand(kv.OpRestoreList, row.Key, 0)
			command.Value = kv.RestoreList{}.Append(&row)
			h.send(command)
		}
		h.RunFor(flow.ResendInterval)
		return len(h.replies) - formerCount
	}
	for range 2 {
		require.InDelta(t, 2<<20/valueSize, countAnsweredLists(), 1)
	}
	h.hasLaggingFollower = false
	require.Equal(t, listCount, countAnsweredLists())
}
