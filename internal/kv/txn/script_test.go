package txn_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/network/transport"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

const (
	// stepTime lets every message that is not held have its effect. It is below the lock timeout.
	stepTime = 15 * time.Millisecond
	// scriptedAddress is that of the gateway whose messages a script holds.
	scriptedAddress keyspace.Address = "scripted"
)

var (
	orderKey = makeKey(primaryTable, "order")
	holdKey  = makeKey(valueTable, "hold")
	addHold  = kv.Mutation{Kind: kv.InsertDependent, Key: holdKey, Value: []byte("held")}
)

// script runs one fast order, named "order", in a chosen interleaving. It is also the oracle of
// that order's gateway. The cluster's own coordinator is every other client.
type script struct {
	*cluster
	host    *simenv.Host
	gateway *txn.Coordinator
	holds   []*messageHold
	// refusesBatches is the oracle at its limit of records.
	refusesBatches bool
}

// messageHold keeps back up to limit matching messages, or all if that is zero.
type messageHold struct {
	script   *script
	matches  func(simenv.Message) bool
	limit    int
	messages []simenv.Message
}

func newScript(t *testing.T, stock int64) *script {
	s := &script{cluster: newStockedCluster(t, simenv.Config{}, stock)}
	s.host = s.AddHost(scriptedAddress)
	process := s.host.Start()
	s.gateway = txn.NewCoordinator(txn.Config{Runtime: process, Network: process, Directory: s, Oracle: s})
	s.Intercept(func(message simenv.Message) bool {
		for _, hold := range s.holds {
			if (hold.limit == 0 || len(hold.messages) < hold.limit) && hold.matches(message) {
				hold.messages = append(hold.messages, message)
				return false
			}
		}
		return true
	})
	return s
}

func (s *script) GetBatchTimestamp(batchID keyspace.Timestamp, isRecovery bool, done func(keyspace.Timestamp, error)) {
	if s.refusesBatches {
		done(0, nil)
	} else {
		s.cluster.GetBatchTimestamp(batchID, isRecovery, done)
	}
}

func (s *script) getLeader(table keyspace.Table) keyspace.Address { return s.routes[table-1].Leader }

func (s *script) holdMessages(limit int, matches func(simenv.Message) bool) *messageHold {
	hold := &messageHold{script: s, matches: matches, limit: limit}
	s.holds = append(s.holds, hold)
	return hold
}

// holdCommands holds the gateway's messages to table that have a command of op.
func (s *script) holdCommands(table keyspace.Table, op kv.Op) *messageHold {
	return s.holdMessages(0, func(message simenv.Message) bool {
		return message.From == scriptedAddress && message.To == s.getLeader(table) && containsOp(message, op)
	})
}

// holdReplies holds the messages from table to the gateway that are more than the answer to a probe.
func (s *script) holdReplies(table keyspace.Table, limit int) *messageHold {
	return s.holdMessages(limit, func(message simenv.Message) bool {
		if message.From != s.getLeader(table) || message.To != scriptedAddress || message.Channel != transport.ChannelShardReply {
			return false
		}
		_, replies, err := kv.DecodeReplyHeader(message.Data)
		require.NoError(s.t, err)
		return len(replies) > 0
	})
}

// waitForMessage also lets the effects of the other messages finish.
func (h *messageHold) waitForMessage() {
	h.script.t.Helper()
	h.script.waitUntil(func() bool { return len(h.messages) > 0 })
	h.script.RunFor(stepTime)
}

// deliver delivers the held messages, again if it has been called before.
func (h *messageHold) deliver() {
	for _, message := range h.messages {
		h.script.Deliver(message)
	}
	h.script.RunFor(stepTime)
}

// release ends the hold, and delivers its messages.
func (h *messageHold) release() {
	h.script.holds = slices.DeleteFunc(h.script.holds, func(hold *messageHold) bool { return hold == h })
	h.deliver()
}

func (s *script) submitOrder(secondaries ...kv.Mutation) *outcome {
	order := submitFast(s.gateway, "order", secondaries...)
	s.RunFor(stepTime)
	return order
}

// readKey raises the commit floor of the key's shard, and returns the read's snapshot.
func (s *script) readKey(key []byte) keyspace.Timestamp {
	result := s.read(0, key)
	require.NoError(s.t, result.Err)
	return result.SnapshotTS
}

// closeShard makes the shard of table grant only classic locks, as a new leader does.
func (s *script) closeShard(table keyspace.Table) {
	layout := txn.FastLayout{PrimaryTable: table}
	process := s.AddHost("closer").Start()
	closer := txn.NewCoordinator(txn.Config{Runtime: process, Network: process, Directory: s, Oracle: s, FastLayout: layout})
	s.waitForCall(func(done func(error)) { closer.CloseFastAttempts(s.timestamp+1_000_000, done) })
}

func (s *script) waitForCall(start func(done func(error))) {
	s.t.Helper()
	isDone := false
	start(func(err error) {
		require.NoError(s.t, err)
		isDone = true
	})
	s.waitUntil(func() bool { return isDone })
}

// resolveOrder is the API's ResolveOrder.
func (s *script) resolveOrder() (result txn.Result) {
	s.waitForCall(func(done func(error)) {
		s.coordinator.Fence(orderKey, []byte("aborted"), func(actual txn.Result) {
			result = actual
			done(actual.Err)
		})
	})
	return result
}

// answerWithoutFlip returns an order of takeUnit and redeem that was answered from its locks, and whose
// gateway died before it committed any key. If pushedKey is not nil, a read of it preceded its prewrite.
func (s *script) answerWithoutFlip(pushedKey []byte) *outcome {
	s.holdCommands(primaryTable, kv.OpCommitAnswered)
	var order *outcome
	if pushedKey == nil {
		order = s.submitOrder(takeUnit, redeem)
	} else {
		prewrite := s.holdCommands(keyspace.GetPosition(pushedKey).Table(), kv.OpPrewriteFast)
		order = s.submitOrder(takeUnit, redeem)
		s.readKey(pushedKey)
		prewrite.release()
	}
	require.Equal(s.t, kv.StatusCommitted, order.Status)
	s.RunFor(stepTime)
	s.host.Kill()
	return order
}

// requireCommit requires the answer "committed", and each of the order's keys to change exactly at its commit_ts.
func (s *script) requireCommit(order *outcome, secondaries ...kv.Mutation) {
	s.t.Helper()
	require.Equal(s.t, map[kv.Status]int{kv.StatusCommitted: 1}, s.countStatuses(order))
	s.requireEffectsAt(order.CommitTS, secondaries...)
}

func (s *script) requireEffectsAt(commitTS keyspace.Timestamp, secondaries ...kv.Mutation) {
	s.t.Helper()
	for _, mutation := range append(slices.Clone(secondaries), kv.Mutation{Kind: kv.Insert, Key: orderKey}) {
		getRow := func(snapshotTS keyspace.Timestamp) kv.Row {
			result := s.read(snapshotTS, mutation.Key)
			require.NoError(s.t, result.Err)
			return result.Rows[0]
		}
		latest, before, after := getRow(0), getRow(commitTS-1), getRow(commitTS)
		require.Equal(s.t, latest, after, "key %q", mutation.Key)
		if mutation.Kind.IsCounter() {
			require.Equal(s.t, before.Counter+mutation.Delta, after.Counter, "key %q at %d", mutation.Key, commitTS)
		} else {
			require.Equal(s.t, commitTS, after.CommitTS, "key %q", mutation.Key)
		}
	}
}

// requireNoEffects is for an order of takeUnit and redeem.
func (s *script) requireNoEffects(stock int64) {
	s.t.Helper()
	rows := s.read(0, orderKey, stockKey, couponKey).Rows
	require.Equal(s.t, kv.RowAbsent, rows[0].Kind)
	require.Equal(s.t, stock, rows[1].Counter)
	require.Empty(s.t, rows[2].Value)
}
