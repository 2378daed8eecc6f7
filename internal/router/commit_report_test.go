package router_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
)

func TestLastAcknowledgedWriteIsReportedWhileTheShardHasNoLeader(t *testing.T) {
	h := newOneShardHarness(t)
	for _, index := range []uint64{9, 8} {
		encoded := newLeaderHeader(3).Append(nil)
		kv.SetAppliedIndex(encoded, index)
		header, _, err := kv.DecodeReplyHeader(encoded)
		require.NoError(t, err)
		h.deliverReplies("a", header, kv.StatusOK, h.sendRequest(0))
	}
	h.takeBatches()
	h.RunFor(time.Second)
	h.requireBatches()

	h.onCommand = func(_ keyspace.ShardID, command kv.Command) {
		report, isFound := kv.DecodeCommitReport(command.Append(nil))
		require.True(t, isFound)
		require.Equal(t, kv.CommitReport{Term: 3, Index: 9}, report)
	}
	h.runTask(func() { h.router.HandleDisconnect("a") })
	h.RunFor(time.Minute)
	h.takeBatches()
	h.RunFor(time.Second)
	batches, _ := h.takeBatches()
	for _, address := range []keyspace.Address{"a", "b", "c"} {
		require.Contains(t, batches, batch{to: address, shard: shardID, ids: []kv.RequestID{kv.NoReply}})
	}

	h.answerProbe("b", newLeaderHeader(4))
	h.RunFor(time.Second)
	h.requireBatches()
}
