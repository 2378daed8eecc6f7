package router_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/flow"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
)

const shardID = 2

func newOneShardHarness(t *testing.T) *harness { return newHarness(t, newRoute(shardID, 0, 100, "a")) }

func newLeaderHeader(term uint64) kv.ReplyHeader { return kv.ReplyHeader{Shard: shardID, Term: term} }

func TestCommandsShareOneMessagePerServer(t *testing.T) {
	h := newHarness(t, newRoute(2, 0, 10, "a"), newRoute(3, 10, 20, "b"), newRoute(4, 20, 30, "a"))
	r := []*request{{position: 0}, {position: 10}, {position: 9}, {position: 20}, {position: 19}}
	h.sendRequests(defaultTimeout, r...)
	require.Equal(t, 2, h.messageCount)
	h.requireBatches(newBatch("a", 2, r[0], r[2]), newBatch("b", 3, r[1], r[4]), newBatch("a", 4, r[3]))
}

func TestLargeBatchIsSplitInOrder(t *testing.T) {
	h := newOneShardHarness(t)
	requests, value := make([]*request, 200), make([]byte, 32<<10)
	for i := range requests {
		requests[i] = &request{value: value}
	}
	h.sendRequests(defaultTimeout, requests...)
	require.Greater(t, h.messageCount, 1)
	batches, _ := h.takeBatches()
	var actual []kv.RequestID
	for _, each := range batches {
		actual = append(actual, each.ids...)
	}
	require.Equal(t, newBatch("a", shardID, requests...).ids, actual)
}

func TestRepeatedReplyDoesNotAnswerALaterRequest(t *testing.T) {
	h := newOneShardHarness(t)
	first := h.sendRequest(0)
	h.deliverReplies("a", newLeaderHeader(1), kv.StatusCommitted, first)
	second := h.sendRequest(0)
	h.deliverReplies("a", newLeaderHeader(1), kv.StatusCommitted, first)
	require.Equal(t, []kv.Status{kv.StatusCommitted}, first.statuses)
	require.Empty(t, second.statuses)
}

func TestCancelReportsWhetherAShardMayHaveTheCommand(t *testing.T) {
	h := newOneShardHarness(t)
	h.runTask(func() { require.False(t, h.router.Cancel(h.router.Send(0, &request{}, 0, time.Hour))) })
	h.requireBatches()

	// A command that was sent may hold a lock, even while it is queued again.
	sent := h.sendRequest(0)
	h.deliverReplies("a", newLeaderHeader(1), kv.StatusWrongShard, sent)
	h.runTask(func() { require.True(t, h.router.Cancel(sent.id)) })
	h.takeBatches()
	h.deliverReplies("a", newLeaderHeader(1), kv.StatusOK, sent)
	h.RunFor(2 * defaultTimeout)
	h.requireBatches()
	require.Empty(t, sent.statuses)
}

func TestUnansweredCommandTimesOutOnce(t *testing.T) {
	h := newOneShardHarness(t)
	routed, unrouted := &request{position: 0}, &request{position: 100}
	h.sendRequests(5*time.Second, routed, unrouted)
	h.RunFor(4900 * time.Millisecond)
	require.Empty(t, append(routed.statuses, unrouted.statuses...))
	h.RunFor(time.Second)
	h.deliverReplies("a", newLeaderHeader(1), kv.StatusOK, routed)
	require.Equal(t, []kv.Status{kv.StatusTimeout}, routed.statuses)
	require.Equal(t, []kv.Status{kv.StatusTimeout}, unrouted.statuses)

	eventCount := h.EventCount()
	h.RunFor(time.Minute)
	require.Equal(t, eventCount, h.EventCount(), "an idle router has no timer")
}

func TestLostCommandIsRepeatedToALiveLeader(t *testing.T) {
	h := newOneShardHarness(t)
	lost := h.sendRequest(0)
	h.takeBatches()
	for range 30 {
		h.RunFor(50 * time.Millisecond)
		h.answerProbe("a", newLeaderHeader(1))
		require.True(t, h.isReachable(0))
	}
	h.requireBatches(newBatch("a", shardID, lost))
}

func TestOpenCommandsMoveToTheNextLeader(t *testing.T) {
	for name, loseLeader := range map[string]func(*harness){
		"silence":    func(h *harness) { h.RunFor(500 * time.Millisecond) },
		"disconnect": func(h *harness) { h.runTask(func() { h.router.HandleDisconnect("a") }) },
		"redirect":   func(h *harness) { h.answerProbe("a", kv.ReplyHeader{Shard: shardID}) },
	} {
		t.Run(name, func(t *testing.T) {
			h := newOneShardHarness(t)
			answered, open := h.sendRequest(0), h.sendRequest(1)
			h.deliverReplies("a", newLeaderHeader(1), kv.StatusOK, answered)
			h.takeBatches()
			loseLeader(h)
			h.RunFor(50 * time.Millisecond)
			require.False(t, h.isReachable(0))
			batches, isProbed := h.takeBatches()
			require.Empty(t, batches)
			require.Equal(t, map[keyspace.Address]bool{"a": true, "b": true, "c": true}, isProbed)

			h.answerProbe("c", newLeaderHeader(2))
			h.requireBatches(newBatch("c", shardID, open))
			require.True(t, h.isReachable(0))
		})
	}
}

func TestReelectedLeaderGetsOpenCommandsAgain(t *testing.T) {
	h := newOneShardHarness(t)
	open := h.sendRequest(0)
	h.answerProbe("a", newLeaderHeader(1))
	h.requireBatches(newBatch("a", shardID, open))
	h.answerProbe("a", newLeaderHeader(2))
	h.requireBatches(newBatch("a", shardID, open))
}

func TestDelayedReplyDoesNotRestoreAFormerLeader(t *testing.T) {
	h := newOneShardHarness(t)
	early := h.sendRequest(0)
	h.answerProbe("b", newLeaderHeader(2))
	h.takeBatches()
	// The reply passed its quorum round (S5), so it is valid.
	h.deliverReplies("a", newLeaderHeader(1), kv.StatusOK, early)
	require.Equal(t, []kv.Status{kv.StatusOK}, early.statuses)
	h.requireBatches(newBatch("b", shardID, h.sendRequest(0)))
}

func TestHintFindsALeaderThatTheDirectoryLacks(t *testing.T) {
	h := newOneShardHarness(t)
	open := h.sendRequest(0)
	h.takeBatches()
	h.answerProbe("a", kv.ReplyHeader{Shard: shardID, LeaderHint: "d"})
	batches, isProbed := h.takeBatches()
	require.Empty(t, batches)
	require.True(t, isProbed["d"])
	h.answerProbe("d", newLeaderHeader(2))
	h.requireBatches(newBatch("d", shardID, open))
}

func TestCommandFollowsASplit(t *testing.T) {
	h := newOneShardHarness(t)
	moved := h.sendRequest(70)
	h.takeBatches()
	// The directory may list the parent's new range before it lists the child.
	h.setRoutes(newRoute(shardID, 0, 50, "a"))
	h.deliverReplies("a", newLeaderHeader(1), kv.StatusWrongShard, moved, moved)
	h.RunFor(50 * time.Millisecond)
	h.requireBatches()
	require.Positive(t, h.refreshCount)
	require.False(t, h.isReachable(70))

	h.setRoutes(newRoute(shardID, 0, 50, "a"), newRoute(3, 50, 100, "b"))
	h.RunFor(50 * time.Millisecond)
	h.requireBatches(newBatch("b", 3, moved))
	require.Empty(t, moved.statuses)
}

func TestShardWithABacklogIsUnreachableUntilItDrains(t *testing.T) {
	h := newOneShardHarness(t)
	requests := newRequests(10_000)
	h.sendRequests(defaultTimeout, requests...)
	h.takeBatches()
	for _, answered := range requests[:40] {
		h.RunFor(50 * time.Millisecond)
		h.deliverReplies("a", newLeaderHeader(1), kv.StatusOK, answered)
	}
	require.False(t, h.isReachable(0))
	h.requireBatches()
	h.deliverReplies("a", newLeaderHeader(1), kv.StatusOK, requests[40:]...)
	require.True(t, h.isReachable(0))
}

func TestLostCommandIsRepeatedWhileTheShardStaysCongested(t *testing.T) {
	const lagSteps = 6
	h := newOneShardHarness(t)
	lost := h.sendRequest(0)
	h.takeBatches()
	var steps [][]*request
	for step := range 30 {
		requests := newRequests(400)
		h.sendRequests(defaultTimeout, requests...)
		steps = append(steps, requests)
		h.RunFor(50 * time.Millisecond)
		if step >= lagSteps {
			h.deliverReplies("a", newLeaderHeader(1), kv.StatusOK, steps[step-lagSteps]...)
			require.False(t, h.isReachable(0))
		}
	}
	batches, _ := h.takeBatches()
	require.True(t, slices.ContainsFunc(batches, func(each batch) bool { return slices.Contains(each.ids, lost.id) }))
}

// newWideHarness has shardCount shards of one position each, with a leader of its own.
func newWideHarness(t *testing.T, shardCount int) (h *harness, requests []*request) {
	var routes []keyspace.Route
	for position := range keyspace.Position(shardCount) {
		routes = append(routes, newRoute(shardID+keyspace.ShardID(position), position, position+1, keyspace.Address(fmt.Sprint("leader-", position))))
		requests = append(requests, &request{position: position})
	}
	return newHarness(t, routes...), requests
}

func TestGatherTimeFollowsFanOutAndLatency(t *testing.T) {
	const latency = 8 * time.Millisecond
	for shardCount, expected := range map[int]time.Duration{6: latency / 32, 12: latency / 8, 96: latency} {
		h, requests := newWideHarness(t, shardCount)
		for range 1000 / shardCount {
			h.sendRequests(defaultTimeout, requests...)
			h.RunFor(latency)
			for i, route := range h.routes {
				h.deliverReplies(route.Leader, kv.ReplyHeader{Shard: route.ID, Term: 1}, kv.StatusOK, requests[i])
			}
		}
		require.InEpsilon(t, expected, h.router.GetGatherTime(), 0.05)
	}
}

func TestGatherTimeIgnoresRepliesThatTakeLongerThanARound(t *testing.T) {
	for _, op := range []kv.Op{kv.OpScan, kv.OpRollbackSecondary} {
		h, requests := newWideHarness(t, 96)
		for _, each := range requests {
			each.op = op
		}
		h.sendRequests(defaultTimeout, requests...)
		h.RunFor(8 * time.Millisecond)
		for i, route := range h.routes {
			h.deliverReplies(route.Leader, kv.ReplyHeader{Shard: route.ID, Term: 1}, kv.StatusOK, requests[i])
		}
		require.Zero(t, h.router.GetGatherTime(), "op %d", op)
	}
}

func TestProbeRateIsBoundedWhenEveryShardIsSilent(t *testing.T) {
	h, requests := newWideHarness(t, 500)
	h.sendRequests(defaultTimeout, requests...)
	h.RunFor(time.Second)
	h.messageCount = 0
	h.RunFor(2 * time.Second)
	require.InEpsilon(t, 2*1000*3, h.messageCount, 0.3, "1,000 shards a second, of three replicas each")
}

func TestBacklogIsFoundWhileOtherCommandsPassIt(t *testing.T) {
	const lagSteps = 12
	h := newOneShardHarness(t)
	var slowRequests [][]*request
	for step := range 4 * lagSteps {
		requests := newRequests(400)
		h.sendRequests(defaultTimeout, requests...)
		h.RunFor(50 * time.Millisecond)
		answered := requests[200:]
		if slowRequests = append(slowRequests, requests[:200]); step >= lagSteps {
			answered = append(answered, slowRequests[step-lagSteps]...)
		}
		h.deliverReplies("a", newLeaderHeader(1), kv.StatusOK, answered...)
	}
	require.False(t, h.isReachable(0))
}

func TestShardGetsABoundedBurstAfterItsBacklog(t *testing.T) {
	h := newOneShardHarness(t)
	requests := newRequests(1000)
	h.sendRequests(defaultTimeout, requests...)
	for _, answered := range requests[:6] {
		h.RunFor(50 * time.Millisecond)
		h.deliverReplies("a", newLeaderHeader(1), kv.StatusOK, answered)
	}
	require.False(t, h.isReachable(0))
	h.deliverReplies("a", newLeaderHeader(1), kv.StatusOK, requests[6:]...)
	h.answerProbe("a", newLeaderHeader(1))

	sentCount := 0
	for ; sentCount < 10*len(requests) && h.isReachable(0); sentCount++ {
		h.sendRequest(0)
	}
	require.InEpsilon(t, len(requests)+flow.ShardFloor, sentCount, 0.01)
}

func TestReplyToCancelledRequestLeavesShardReachable(t *testing.T) {
	h := newOneShardHarness(t)
	requests := newRequests(300)
	h.sendRequests(defaultTimeout, requests...)
	h.deliverReplies("a", newLeaderHeader(1), kv.StatusOK, requests[0])
	require.True(t, h.isReachable(0), "before the reply to the cancelled request")
	h.runTask(func() { h.router.Cancel(requests[1].id) })
	h.deliverReplies("a", newLeaderHeader(1), kv.StatusOK, requests[1])
	require.True(t, h.isReachable(0), "after the reply to the cancelled request, with zero latency")
}

// openBatchPrewrite is the fast prewrite of a primary, whose batch is open while batchID is kv.OpenBatchID.
type openBatchPrewrite struct {
	request
	batchID keyspace.Timestamp
}

func (p *openBatchPrewrite) AppendCommand(buffer []byte, id kv.RequestID, _ int) []byte {
	attempt := kv.Attempt{StartTS: 1, Priority: 1, BatchID: p.batchID, LeadingKeyIndex: 1}
	mutation := kv.Mutation{Kind: kv.Insert, Key: p.position.Key()}
	return mutation.AppendBody(kv.AppendMutationHeader(buffer, id, kv.OpPrewriteFast, &attempt, false), nil)
}

func TestPrewriteKeepsTheIDOfItsOwnBatch(t *testing.T) {
	const firstBatchID, secondBatchID = 7, 9
	h := newHarness(t, newRoute(shardID, 0, 100, "a"), newRoute(shardID+1, 100, 200, "b"))
	actual := map[keyspace.Position]keyspace.Timestamp{}
	h.onCommand = func(_ keyspace.ShardID, command kv.Command) {
		actual[keyspace.GetPosition(command.Key)] = command.BatchID
	}
	queuePrewrite := func(position keyspace.Position) *openBatchPrewrite {
		prewrite := &openBatchPrewrite{request{position: position}, kv.OpenBatchID}
		h.router.SendWrite(position, prewrite, 0, defaultTimeout, 0)
		return prewrite
	}
	h.router.SetTime(0)
	sent, delayed := queuePrewrite(0), queuePrewrite(100)
	h.router.HandleDisconnect("b") // The second prewrite is encoded already, and stays queued.
	sent.batchID, delayed.batchID = firstBatchID, firstBatchID
	h.router.Flush(firstBatchID)

	queuePrewrite(1)
	h.router.HandleReplies("c", kv.ReplyHeader{Shard: shardID + 1, Term: 2}, nil)
	h.router.Flush(secondBatchID)
	require.Equal(t, map[keyspace.Position]keyspace.Timestamp{0: firstBatchID, 100: firstBatchID, 1: secondBatchID}, actual)
}
