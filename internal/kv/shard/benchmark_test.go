package shard_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/loop"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/disk/storage"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/resident"
	"github.com/jorvik-market/jorvik/internal/kv/shard"
	"github.com/jorvik-market/jorvik/internal/network/transport"
	"github.com/jorvik-market/jorvik/internal/replication/replica"
)

// directShard is a leader and a follower whose loop, log and network are function calls.
type directShard struct {
	transport.Network
	replica.Group
	loop.Runtime
	inlineLoop
	leader, follower replica.StateMachine
	handleRequest    transport.Handler
	proposals        [][]byte
	replies          []byte
	times            struct{ evaluation, leaderApply, followerApply time.Duration }
	logBytes         int
}

type inlineLoop struct{ tasks []func() }

func (l *inlineLoop) Post(task func())                       { l.tasks = append(l.tasks, task) }
func (l *inlineLoop) After(time.Duration, func()) loop.Timer { return nil }
func (l *inlineLoop) Background(work, done func())           { work(); l.Post(done) }
func (l *inlineLoop) Close()                                 {}

func (l *inlineLoop) runTasks() {
	for i := 0; i < len(l.tasks); i++ {
		l.tasks[i]()
	}
	l.tasks = l.tasks[:0]
}

func (s *directShard) Loop() loop.Loop                    { return &s.inlineLoop }
func (s *directShard) Leader() (keyspace.Address, uint64) { return "leader", 1 }
func (s *directShard) GetAppliedIndex() uint64            { return 1 }
func (s *directShard) Propose(data []byte)                { s.proposals = append(s.proposals, bytes.Clone(data)) }
func (s *directShard) Confirm(done func())                { s.Post(done) }
func (s *directShard) Descriptor() keyspace.Descriptor {
	return keyspace.Descriptor{ID: shardID, Range: table.Range()}
}
func (s *directShard) Handle(_ transport.Channel, handler transport.Handler) {
	s.handleRequest = handler
}
func (s *directShard) Send(_ keyspace.Address, _ transport.Channel, parts ...[]byte) {
	s.replies = append(s.replies[:0], parts[0]...)
}
func (s *directShard) Release([]byte)                                            {}
func (s *directShard) GetTimestamps(_ int, done func(keyspace.Timestamp, error)) { done(1, nil) }

func newDirectShard(b *testing.B, isResident kv.ResidencyFunc) *directShard {
	s := &directShard{Runtime: loop.NewSystem()}
	for _, machine := range []*replica.StateMachine{&s.follower, &s.leader} {
		store, err := storage.NewEngine(storage.Config{FS: vfs.NewMem(), IsSynchronous: true}).Open("/store", storage.Owner{})
		require.NoError(b, err)
		_, view, err := store.Load()
		require.NoError(b, err)
		*machine, err = shard.NewService(shard.Config{
			Runtime: s, Network: s, Oracle: s, Loop: s.Loop(),
			ResidentBudget: resident.NewBudget(4 << 30), GetResidency: func(keyspace.Table) kv.ResidencyFunc { return isResident },
		}).OpenMachine(s, nil, view)
		require.NoError(b, err)
	}
	s.leader.StartLeading()
	s.runTasks()
	return s
}

// runRound returns the slot in each reply to commands.
func (s *directShard) runRound(b *testing.B, commands []kv.Command) (slots []kv.LockSlot) {
	message, start := kv.BeginBatch(kv.BeginRequest(nil, 1), shardID)
	for i := range commands {
		message = commands[i].Append(message)
	}
	addTime := func(total *time.Duration, work func()) {
		startTime := time.Now()
		work()
		*total += time.Since(startTime)
	}
	addTime(&s.times.evaluation, func() { s.handleRequest("gateway", wire.EndSection(message, start)); s.runTasks() })
	for _, proposal := range s.proposals {
		addTime(&s.times.leaderApply, func() { s.leader.Apply(proposal); s.runTasks() })
		addTime(&s.times.followerApply, func() { s.follower.Apply(proposal) })
		s.logBytes += len(proposal)
	}
	s.proposals = nil
	_, replies, err := kv.DecodeReplyHeader(s.replies)
	require.NoError(b, err)
	for reader := wire.NewReader(replies); reader.Len() > 0; {
		var reply kv.Reply
		if _, err := reply.Decode(&reader); err != nil || reply.Status != kv.StatusOK && reply.Status != kv.StatusCommitted {
			b.Fatalf("status %d, error %v", reply.Status, err)
		}
		if reply.Slot != 0 {
			slots = append(slots, reply.Slot)
		}
	}
	return slots
}

// runOrders sends the mutations of orderCount orders in rounds, each with the commits of the round before.
func (s *directShard) runOrders(b *testing.B, firstTS keyspace.Timestamp, orderCount int, mutate func(order int, primary []byte) []kv.Mutation) {
	const ordersPerRound = 500
	random := rand.NewChaCha8([32]byte{byte(firstTS >> 32)})
	var commits []kv.Command
	for first := 0; first < orderCount; first += ordersPerRound {
		batchID := firstTS + keyspace.Timestamp(6*(first+ordersPerRound))
		var prewrites []kv.Command
		for order := first; order < first+ordersPerRound; order++ {
			primary := make([]byte, 22)
			_, _ = random.Read(primary)
			primary[0], primary[5] = byte(table), 0x1f
			for _, mutation := range mutate(order, primary) {
				prewrite := newPrewrite(firstTS+keyspace.Timestamp(6*order), mutation)
				if prewrite.ID, prewrite.Op, prewrite.Primary = 1, kv.OpPrewriteFast, primary; bytes.Equal(mutation.Key, primary) {
					prewrite.Primary, prewrite.BatchID = nil, batchID
				}
				prewrites = append(prewrites, prewrite)
			}
		}
		slots := s.runRound(b, append(commits, prewrites...))
		list := newCommand(kv.OpCommitSecondaries, stockKey, 0)
		for i, prewrite := range prewrites {
			list.Value = kv.CommitList(list.Value).Append(kv.ListedCommit{Slot: slots[i], StartTS: prewrite.StartTS, CommitTS: batchID - 1})
		}
		commits = []kv.Command{list}
	}
	s.runRound(b, append(commits, newCommand(kv.OpGetStatistics, stockKey, 0)))
}

func buildKey(prefix string, number int) []byte {
	identifier := fmt.Sprint(prefix, uint32(number)*2654435761)
	return append(keyspace.AppendPrefix(nil, table, identifier), identifier...)
}

// BenchmarkShard reports what an order costs each kind of shard, without Raft, checkpoints or the network.
func BenchmarkShard(b *testing.B) {
	const orderCount = 400_000
	isResident := func(key, value []byte) bool { return len(value) == 0 && len(key) < 30 }
	create := func(kind kv.MutationKind, prefix string) func(int, []byte) []kv.Mutation {
		return func(number int, _ []byte) []kv.Mutation {
			return []kv.Mutation{{Kind: kind, Key: buildKey(prefix, number), Delta: 1 << 30}}
		}
	}
	for _, kind := range []struct {
		name           string
		rowCount       int
		create, mutate func(order int, primary []byte) []kv.Mutation
	}{
		{"order", 0, nil, func(order int, primary []byte) []kv.Mutation {
			record := fmt.Appendf(nil, "\x01%s%s\x04sale%d%s", buildKey("shopper-", order)[5:], buildKey("code-", order)[5:], order%100, buildKey("item-", order%800)[5:])
			return []kv.Mutation{{Kind: kv.Insert, Key: primary, Value: record}}
		}},
		{"stock", 1000, create(kv.CreateCounter, "item-"), func(int, []byte) []kv.Mutation {
			return []kv.Mutation{{Kind: kv.Add, MayExhaust: true, Key: buildKey("item-", rand.IntN(1+rand.IntN(1000))), Delta: -1}}
		}},
		{"coupon", orderCount, create(kv.Insert, "code-"), func(order int, primary []byte) []kv.Mutation {
			return []kv.Mutation{{Kind: kv.CompareAndPut, Key: buildKey("code-", order*7%orderCount), Value: primary[5:]}}
		}},
		{"shopper", orderCount, create(kv.CreateCounter, "shopper-"), func(int, []byte) []kv.Mutation {
			return []kv.Mutation{{Kind: kv.Add, Key: buildKey("shopper-", rand.IntN(orderCount)), Delta: -1999, Value: []byte{1, 0xcf, 0x0f}}}
		}},
	} {
		b.Run(kind.name, func(b *testing.B) {
			for b.Loop() {
				s := newDirectShard(b, nil)
				if kind.rowCount > 0 {
					s = newDirectShard(b, isResident)
					s.runOrders(b, 1<<32, kind.rowCount, kind.create)
				}
				s.times, s.logBytes = directShard{}.times, 0
				s.runOrders(b, 2<<32, orderCount, kind.mutate)
				b.ReportMetric(float64(s.times.evaluation)/orderCount, "evaluation-ns/order")
				b.ReportMetric(float64(s.times.leaderApply)/orderCount, "leader-apply-ns/order")
				b.ReportMetric(float64(s.times.followerApply)/orderCount, "follower-apply-ns/order")
				b.ReportMetric(float64(s.logBytes)/orderCount, "log-bytes/order")
			}
		})
	}
}

func (s *directShard) HasLaggingFollower() bool { return false }

func (*directShard) GetMaxLag() time.Duration { return 0 }
