package shard_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
)

var (
	orderKey = append(keyspace.AppendPrefix(nil, table+1, "order"), "order"...)
	holdKey  = kv.AppendDependentKey(nil, stockKey, orderKey)
)

func newDecrementWithHold(startTS keyspace.Timestamp) kv.Command {
	command := newDecrement(startTS, 1)
	command.Primary, command.Value = orderKey, []byte("held")
	return command
}

func (h *harness) requireHold(expected string, readID kv.RequestID) {
	h.t.Helper()
	h.requireStatus(kv.StatusOK, readID)
	row, err := kv.DecodeRow(holdKey, h.replies[readID].Value)
	require.NoError(h.t, err)
	require.Equal(h.t, expected, string(row.Value))
}

func TestCounterLockBlocksReadsOfItsDependentKeyOnly(t *testing.T) {
	for name, change := range map[string]func(*harness){"nothing": func(*harness) {}, "election": (*harness).changeLeader} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 5)
			h.requireStatus(kv.StatusOK, h.send(newDecrementWithHold(10)))
			change(h)
			sendScan := func(start []byte) kv.RequestID {
				scan := newCommand(kv.OpScan, start, 20)
				scan.Value = kv.ScanBounds{End: table.Range().End.Key(), Limit: 1}.Encode()
				return h.send(scan)
			}
			laterKey := append(kv.AppendDependentKey(nil, stockKey, orderKey), 'x')
			readID, scanID := h.send(newCommand(kv.OpRead, holdKey, 20)), sendScan(holdKey)
			h.requireStatus(kv.StatusOK, h.send(newCommand(kv.OpRead, laterKey, 20)))
			h.requireStatus(kv.StatusOK, sendScan(laterKey))
			h.requireNoReply(readID, scanID)

			h.send(newCommit(stockKey, 10, 11))
			h.requireHold("held", readID)
			h.requireStatus(kv.StatusOK, scanID)
			require.Contains(t, string(h.replies[scanID].Value), "held")
			h.requireStock(4, h.send(newStockRead(20)))
		})
	}
}

func TestDependentKeyTakesItsVersionsInEitherOrder(t *testing.T) {
	h := newHarness(t, 5)
	h.requireStatus(kv.StatusOK, h.send(newDecrementWithHold(10)))
	h.requireStatus(kv.StatusOK, h.send(newPrewrite(20, kv.Mutation{Kind: kv.InsertDependent, Key: holdKey, Value: []byte("captured")})))
	h.requireStatus(kv.StatusOK, h.send(newCommit(holdKey, 20, 21)))
	h.writeCheckpoint()
	h.requireStatus(kv.StatusOK, h.send(newCommit(stockKey, 10, 11)))
	for range 2 {
		for snapshotTS, expected := range map[keyspace.Timestamp]string{10: "", 15: "held", 30: "captured"} {
			h.requireHold(expected, h.send(newCommand(kv.OpRead, holdKey, snapshotTS)))
		}
		h.writeCheckpoint()
	}
}

func TestRollbackOfACounterLockWritesNoDependentKey(t *testing.T) {
	h := newHarness(t, 5)
	h.requireStatus(kv.StatusOK, h.send(newDecrementWithHold(10)))
	h.send(newRollback(stockKey, 10))
	h.requireHold("", h.send(newCommand(kv.OpRead, holdKey, 20)))
}

func TestDependentKeyThatNoReadCouldTraceIsInvalid(t *testing.T) {
	h := newHarness(t, 5)
	for name, change := range map[string]func(*kv.Command){
		"another kind":     func(c *kv.Command) { c.Kind = kv.AddOrCreate },
		"no primary":       func(c *kv.Command) { c.Primary = nil },
		"a key with a tag": func(c *kv.Command) { c.Key = holdKey },
		"a long primary":   func(c *kv.Command) { c.Primary = make([]byte, kv.MaxKeySize) },
	} {
		command := newDecrementWithHold(10)
		change(&command)
		id := h.send(command)
		require.Equal(t, kv.StatusInvalid, h.replies[id].Status, name)
	}
}
