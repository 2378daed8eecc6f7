package router_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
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

func TestLeaderWithoutAnAcknowledgedWriteAnswersNothing(t *testing.T) {
	for name, test := range map[string]struct {
		term       uint64
		inherited  kv.CommitReport
		isAnswered bool
	}{
		"complete log":  {4, kv.CommitReport{Term: 3, Index: 9}, true},
		"older release": {4, kv.CommitReport{}, true},
		"shorter log":   {4, kv.CommitReport{Term: 3, Index: 8}, false},
		"earlier term":  {4, kv.CommitReport{Term: 2, Index: 20}, false},
		"accepted loss": {3 + keyspace.UnseenTermCount, kv.CommitReport{Term: 2 + keyspace.UnseenTermCount, Index: 8}, true},
	} {
		t.Run(name, func(t *testing.T) {
			h := newOneShardHarness(t)
			h.deliverReplies("a", kv.ReplyHeader{Shard: shardID, Term: 3, AppliedIndex: 9}, kv.StatusOK, h.sendRequest(0))
			header, _, err := kv.DecodeReplyHeader(kv.ReplyHeader{Shard: shardID, Term: test.term, Inherited: test.inherited, AppliedIndex: 30}.Append(nil))
			require.NoError(t, err)
			sent := h.sendRequest(0)
			h.deliverReplies("a", header, kv.StatusOK, sent)
			require.Equal(t, test.isAnswered, len(sent.statuses) == 1)
		})
	}
}

// secondaryCommit is a request that follows its transaction's answer.
type secondaryCommit struct{ request }

func (c *secondaryCommit) AppendCommand(buffer []byte, id kv.RequestID, _ int) []byte {
	return kv.AppendCommit(buffer, id, kv.OpCommitSecondary, 1, 2, false, c.position.Key())
}

// Its lock is settled through the primary, so its loss is no reason to stop a shard.
func TestCommitOfASecondaryIsNotReported(t *testing.T) {
	h, sent := newOneShardHarness(t), &secondaryCommit{}
	h.runTask(func() { sent.id = h.router.SendWrite(0, sent, 0, defaultTimeout, 0) })
	h.deliverReplies("a", kv.ReplyHeader{Shard: shardID, Term: 3, AppliedIndex: 9}, kv.StatusOK, &sent.request)
	require.Len(t, sent.statuses, 1)
	h.takeBatches()
	h.runTask(func() { h.router.HandleDisconnect("a") })
	h.RunFor(time.Second)
	h.requireBatches()
}
