package shard_test

import (
	"bytes"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/loop"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/disk/storage"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/shard"
	"github.com/jorvik-market/jorvik/internal/network/transport"
	"github.com/jorvik-market/jorvik/internal/replication/replica"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

const (
	shardID                = 2
	table   keyspace.Table = 1
	// stepTime lets the leader finish a request. Several fit in a lock timeout.
	stepTime = time.Millisecond
	// deferralTime lets the leader answer a secondary that shares no round.
	deferralTime = 11 * time.Millisecond
)

var (
	stockKey   = keyspace.AppendPrefix(nil, table, "stock")
	couponKey  = keyspace.AppendPrefix(nil, table, "coupon")
	primaryKey = keyspace.AppendPrefix(nil, table+1, "order")
)

// harness is one shard's Raft group, its only router, and every primary.
type harness struct {
	*simenv.Simulator
	t            *testing.T
	host         *simenv.Host
	loop         loop.Loop
	service      *shard.Service
	keys         keyspace.Range
	machine      replica.StateMachine
	store        storage.Store
	appliedIndex uint64
	// visitedCellCount counts the cells that lookups have read from the store.
	visitedCellCount int

	// While isQuorumLost, rounds collect in pendingRounds.
	isQuorumLost  bool
	pendingRounds []func()

	hasLaggingFollower bool

	// While isOracleSilent, calls of the oracle collect in oracleCalls.
	isOracleSilent bool
	maxOracleLag   time.Duration
	oracleCalls    []func(keyspace.Timestamp, error)

	lastID      kv.RequestID
	replies     map[kv.RequestID]kv.Reply
	headers     []kv.ReplyHeader
	resolutions []resolution

	maxMessageSize, maxEntrySize int
	// valueTimeout, unless zero, is the time after which every value expires.
	valueTimeout time.Duration
}

// resolution is a call of ResolveLock or RecoverAttempt.
type resolution struct {
	startTS keyspace.Timestamp
	done    func(keyspace.Timestamp, error)
}

// newHarness returns a leader on which stockKey is a counter with the value stock.
func newHarness(t *testing.T, stock int64) *harness {
	const maxDelay = 10 * time.Microsecond
	config := simenv.Config{MaxTaskDelay: maxDelay, MaxBackgroundDelay: maxDelay, Network: simenv.NetworkConditions{MaxDelay: maxDelay}}
	h := &harness{Simulator: simenv.New(1, config), t: t, keys: table.Range(), replies: map[kv.RequestID]kv.Reply{}}
	h.host = h.AddHost("server")
	process := h.host.Start()
	h.loop = process.NewLoop("shard")
	h.Intercept(h.recordReplies)
	store, err := storage.NewMemoryEngine(process.FS()).Open("/store", storage.Owner{})
	require.NoError(t, err)
	h.store = store
	_, view, err := store.Load()
	require.NoError(t, err)
	h.service = shard.NewService(shard.Config{
		Runtime: process, Network: process, Resolver: h, Oracle: h, GetExpiry: h.getExpiry, OnPendingExpiry: func(keyspace.Range, bool) {},
	})
	h.machine, err = h.service.OpenMachine(h, nil, view)
	require.NoError(t, err)
	h.machine.StartLeading()
	h.requireStatus(kv.StatusOK, h.send(newPrewrite(1, kv.Mutation{Kind: kv.CreateCounter, Key: stockKey, Delta: stock})))
	h.requireStatus(kv.StatusOK, h.send(newCommit(stockKey, 1, 2)))
	return h
}

func (h *harness) Loop() loop.Loop                    { return h.loop }
func (h *harness) Leader() (keyspace.Address, uint64) { return "leader", 1 }
func (h *harness) Fail(err error)                     { h.t.Error(err) }

func (h *harness) getExpiry(_, _ []byte, commitTS keyspace.Timestamp) (keyspace.Timestamp, bool) {
	return keyspace.NewTimestamp(commitTS.Time().Add(h.valueTimeout)), h.valueTimeout != 0
}

func (h *harness) Descriptor() keyspace.Descriptor {
	return keyspace.Descriptor{ID: shardID, Range: h.keys}
}

func (h *harness) Propose(data []byte) {
	entry := bytes.Clone(data)
	h.maxEntrySize = max(h.maxEntrySize, len(entry))
	h.Confirm(func() {
		h.appliedIndex++
		h.machine.Apply(entry)
	})
}

func (h *harness) Confirm(done func()) {
	if h.isQuorumLost {
		h.pendingRounds = append(h.pendingRounds, done)
	} else {
		h.loop.Post(done)
	}
}

func (h *harness) HasLaggingFollower() bool  { return h.hasLaggingFollower }
func (h *harness) GetAppliedIndex() uint64   { return 0 }
func (h *harness) ObserveCommit(_, _ uint64) {}

func (h *harness) restoreQuorum() {
	for _, round := range h.pendingRounds {
		h.loop.Post(round)
	}
	h.isQuorumLost, h.pendingRounds = false, nil
	h.RunFor(stepTime)
}

// changeLeader drops the rounds that have not committed, and starts a new leadership.
func (h *harness) changeLeader() {
	h.machine.StopLeading()
	h.isQuorumLost, h.pendingRounds = false, nil
	h.machine.StartLeading()
}

func (h *harness) writeCheckpoint() {
	view, err := h.store.Commit(h.machine.BeginCheckpoint(h.appliedIndex))
	require.NoError(h.t, err)
	h.machine.FinishCheckpoint(countingView{view, &h.visitedCellCount})
}

type countingView struct {
	storage.View
	cellCount *int
}

// MayContain makes every key that is not in a write buffer need a lookup.
func (v countingView) MayContain(keyspace.Position, uint64) bool { return true }

func (v countingView) Lookup(keys [][]byte, visit func(int, storage.Cell) bool) error {
	return v.View.Lookup(keys, func(keyIndex int, cell storage.Cell) bool {
		*v.cellCount++
		return visit(keyIndex, cell)
	})
}

func (h *harness) ResolveLock(primary []byte, startTS keyspace.Timestamp, done func(keyspace.Timestamp, error)) {
	require.Equal(h.t, primaryKey, primary)
	h.resolutions = append(h.resolutions, resolution{startTS, done})
}

func (h *harness) RecoverAttempt(primary kv.Lock, done func(kv.Settlement, error)) {
	h.resolutions = append(h.resolutions, resolution{primary.StartTS, func(commitTS keyspace.Timestamp, err error) {
		done(kv.Settlement{CommitTS: commitTS}, err)
	}})
}

func (h *harness) GetTimestamps(_ int, done func(keyspace.Timestamp, error)) {
	if h.isOracleSilent {
		h.oracleCalls = append(h.oracleCalls, done)
	} else {
		done(1, nil)
	}
}

// waitForResolution returns the oldest call of ResolveLock, which must be for startTS.
func (h *harness) waitForResolution(startTS keyspace.Timestamp) resolution {
	h.t.Helper()
	require.True(h.t, h.RunUntil(func() bool { return len(h.resolutions) > 0 }, time.Minute))
	oldest := h.resolutions[0]
	h.resolutions = h.resolutions[1:]
	require.Equal(h.t, startTS, oldest.startTS)
	return oldest
}

func (h *harness) recordReplies(message simenv.Message) bool {
	header, replies, err := kv.DecodeReplyHeader(message.Data)
	require.NoError(h.t, err)
	h.headers, h.maxMessageSize = append(h.headers, header), max(h.maxMessageSize, len(message.Data))
	for reader := wire.NewReader(replies); reader.Len() > 0; {
		var reply kv.Reply
		id, err := reply.Decode(&reader)
		require.NoError(h.t, err)
		h.replies[id] = reply
	}
	return false
}

// send delivers commands in one batch, and returns the ID of the last. Without
// commands, it is a probe.
func (h *harness) send(commands ...kv.Command) kv.RequestID {
	h.deliverBatch(commands...)
	h.RunFor(stepTime)
	return h.lastID
}

// deliverBatch does not advance the time.
func (h *harness) deliverBatch(commands ...kv.Command) {
	message, start := kv.BeginBatch(kv.BeginRequest(nil, 1), shardID)
	for _, command := range commands {
		h.lastID++
		command.ID = h.lastID
		message = command.Append(message)
	}
	h.Deliver(simenv.Message{From: "server", To: "server", Channel: transport.ChannelShardRequest, Data: wire.EndSection(message, start)})
}

func (h *harness) requireStatus(expected kv.Status, id kv.RequestID) {
	h.t.Helper()
	h.RunUntil(func() bool { return h.replies[id].Status != 0 }, deferralTime)
	require.Equal(h.t, expected, h.replies[id].Status, "reply to request %d", id)
}

func (h *harness) requireNoReply(ids ...kv.RequestID) {
	h.t.Helper()
	for _, id := range ids {
		require.NotContains(h.t, h.replies, id)
	}
}

func (h *harness) requireStock(expected int64, readID kv.RequestID) {
	h.t.Helper()
	h.requireStatus(kv.StatusOK, readID)
	row, err := kv.DecodeRow(stockKey, h.replies[readID].Value)
	require.NoError(h.t, err)
	require.Equal(h.t, expected, row.Counter)
}

func (h *harness) countLocks() int {
	statistics, err := kv.DecodeShardStatistics(h.replies[h.send(newCommand(kv.OpGetStatistics, stockKey, 0))].Value)
	require.NoError(h.t, err)
	return statistics.LockCount
}

func newCommand(op kv.Op, key []byte, startTS keyspace.Timestamp) kv.Command {
	return kv.Command{Op: op, Lock: kv.Lock{Mutation: kv.Mutation{Key: key}, Attempt: kv.Attempt{StartTS: startTS}}}
}

func newPrewrite(startTS keyspace.Timestamp, mutation kv.Mutation) kv.Command {
	return kv.Command{Op: kv.OpPrewriteFirst, Lock: kv.Lock{Mutation: mutation, Attempt: kv.Attempt{StartTS: startTS, Priority: startTS}, Primary: primaryKey}}
}

func newDecrement(startTS keyspace.Timestamp, quantity int64) kv.Command {
	return newPrewrite(startTS, kv.Mutation{Kind: kv.Add, Key: stockKey, Delta: -quantity})
}

func newIncrement(startTS keyspace.Timestamp) kv.Command {
	return newPrewrite(startTS, kv.Mutation{Kind: kv.Add, Key: stockKey, Delta: 1, Bound: math.MaxInt64})
}

func newInsert(startTS keyspace.Timestamp) kv.Command {
	return newPrewrite(startTS, kv.Mutation{Kind: kv.Insert, Key: couponKey})
}

func newCommit(key []byte, startTS, commitTS keyspace.Timestamp) kv.Command {
	command := newCommand(kv.OpCommitSecondary, key, startTS)
	command.CommitTS = commitTS
	return command
}

func newRollback(key []byte, startTS keyspace.Timestamp) kv.Command {
	return newCommand(kv.OpRollbackSecondary, key, startTS)
}

func newStockRead(snapshotTS keyspace.Timestamp) kv.Command {
	return newCommand(kv.OpRead, stockKey, snapshotTS)
}

func (h *harness) GetMaxLag() time.Duration { return h.maxOracleLag }
