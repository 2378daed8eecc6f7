package shard_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
)

func TestNoTaskBuildsAnOversizedEntry(t *testing.T) {
	const keyCount, valueSize, expectedMaxSize = 1000, 13 << 10, 5 << 20
	h, random := newHarness(t, 100), rand.NewChaCha8([32]byte{})
	var loaded, waiting, rollbacks []kv.Command
	for index := range keyCount {
		insert := kv.Mutation{Kind: kv.Insert, Key: fmt.Append(keyspace.AppendPrefix(nil, table, fmt.Sprint(index)), index), Value: make([]byte, valueSize)}
		_, _ = random.Read(insert.Value)
		loaded, waiting = append(loaded, newPrewrite(10, insert)), append(waiting, newPrewrite(20, insert))
		rollbacks = append(rollbacks, newRollback(insert.Key, 10))
	}
	h.requireStatus(kv.StatusOK, h.send(loaded...))
	require.Less(t, h.maxEntrySize, expectedMaxSize, "after a load")

	lastID := h.send(waiting...)
	h.isQuorumLost = true
	h.send(rollbacks...)
	h.requireNoReply(lastID-keyCount+1, lastID)
	h.restoreQuorum()
	for index := range kv.RequestID(keyCount) {
		h.requireStatus(kv.StatusOK, lastID-index)
	}
	require.Less(t, h.maxEntrySize, expectedMaxSize, "after waiters were granted")
}
