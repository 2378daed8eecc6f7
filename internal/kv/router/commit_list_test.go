package router_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
)

// sendCommits sends one commit for each position in one task. Its start_ts is the position plus one.
func (h *harness) sendCommits(positions ...int) {
	h.runTask(func() {
		for _, each := range positions {
			position := keyspace.Position(each)
			commit := kv.ListedCommit{StartTS: keyspace.Timestamp(each + 1), CommitTS: 1000, Slot: 1}
			h.router.SendSecondaryCommit(position, commit, h.process.Now()+defaultTimeout)
		}
	})
}

func TestCommitsOfOneFlushShareARequest(t *testing.T) {
	h := newOneShardHarness(t)
	var commitCounts []int
	h.onCommand = func(_ keyspace.ShardID, command kv.Command) {
		commitCounts = append(commitCounts, kv.CommitList(command.Value).Len())
	}
	h.sendCommits(5, 9, 1, 7)
	h.sendCommits(3)
	batches, _ := h.takeBatches()
	require.Len(t, batches, 2)
	require.Len(t, batches[0].ids, 1)
	require.Equal(t, []int{4, 1}, commitCounts)
	require.Len(t, batches[1].ids, 1)
}

// Shards split and messages are lost, and the directory hears of a split only after a refresh.
func TestEveryCommitReachesTheShardThatHoldsItsKey(t *testing.T) {
	const positionCount = 100
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		h := newOneShardHarness(t)
		routes, pending := slices.Clone(h.routes), random.Perm(positionCount)
		isCommitted := map[keyspace.Timestamp]bool{}
		isLosing := false
		h.onCommand = func(shard keyspace.ShardID, command kv.Command) {
			index := slices.IndexFunc(routes, func(route keyspace.Route) bool { return route.ID == shard })
			status := kv.StatusWrongShard
			if !isLosing && routes[index].Range.Contains(keyspace.GetPosition(command.Key)) {
				status = kv.StatusOK
				for i := range kv.CommitList(command.Value).Len() {
					if startTS := kv.CommitList(command.Value).Get(i).StartTS; routes[index].Range.Contains(keyspace.Position(startTS - 1)) {
						isCommitted[startTS] = true
					}
				}
			}
			if !isLosing {
				h.After(time.Millisecond, func() { h.deliverReplies("a", kv.ReplyHeader{Shard: shard, Term: 1}, status, &request{id: command.ID}) })
			}
		}
		for step := range 100 {
			isLosing = step < 30 && random.IntN(2) == 0
			if index := random.IntN(len(routes)); step < 30 && random.IntN(6) == 0 && routes[index].Range.End-routes[index].Range.Start > 1 {
				keys := &routes[index].Range
				child := newRoute(keyspace.ShardID(shardID+len(routes)), (keys.Start+keys.End)/2, keys.End, "a")
				keys.End = child.Range.Start
				routes = slices.Insert(routes, index+1, child)
			}
			if h.refreshCount > 0 {
				h.refreshCount = 0
				h.setRoutes(slices.Clone(routes)...)
			}
			count := min(len(pending), 10)
			h.sendCommits(pending[:count]...)
			pending = pending[count:]
			for _, route := range routes {
				h.answerProbe("a", kv.ReplyHeader{Shard: route.ID, Term: 1})
			}
			h.RunFor(150 * time.Millisecond)
		}
		require.Len(t, isCommitted, positionCount, "seed %d", seed)
	}
}
