package node

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/replication/replica"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

// batchChecker requests batch timestamps, and checks every answer against S17 and S25.
type batchChecker struct {
	*cluster
	ids      []keyspace.Timestamp
	answers  map[keyspace.Timestamp]keyspace.Timestamp
	issuedAt map[keyspace.Timestamp]time.Duration
	// closedTS is the highest that CloseFastAttempts has succeeded for, which it does unless isShardDown.
	closedTS    keyspace.Timestamp
	isShardDown bool
	closeCount  int
	// expiredID is the highest ID that has been answered as expired.
	expiredID keyspace.Timestamp
	openCount int
}

func startBatchChecker(c *cluster) *batchChecker {
	b := &batchChecker{cluster: c, answers: map[keyspace.Timestamp]keyspace.Timestamp{}, issuedAt: map[keyspace.Timestamp]time.Duration{}}
	c.tuneHost = func(config *replica.Config) { config.IdleCheckpointDelay = 300 * time.Millisecond }
	c.config.CloseFastAttempts = func(upTo keyspace.Timestamp, done func(error)) {
		b.closeCount++
		for _, id := range b.ids {
			require.False(c.t, id <= upTo && c.Now()-b.issuedAt[id] < 4*time.Second, "batch %d is closed too early", id)
		}
		c.After(c.DrawDuration(0, time.Second), func() {
			if b.isShardDown {
				done(errors.New("an order shard is down"))
				return
			}
			b.closedTS = max(b.closedTS, upTo)
			done(nil)
		})
	}
	c.bootstrap(3)
	return b
}

func (b *batchChecker) recordIssue(timestamp keyspace.Timestamp) {
	require.NotContains(b.t, b.issuedAt, timestamp, "a timestamp was issued twice")
	b.issuedAt[timestamp] = b.Now()
}

func (b *batchChecker) createBatch() keyspace.Timestamp {
	id := b.getTimestamp()
	b.recordIssue(id)
	b.ids = append(b.ids, id)
	return id
}

func (b *batchChecker) startRequest(id keyspace.Timestamp) {
	b.openCount++
	expiredID := b.expiredID
	b.oracle.GetBatchTimestamp(id, b.DrawBool(0.5), func(batchTS keyspace.Timestamp, err error) {
		b.openCount--
		require.NoError(b.t, err)
		if batchTS == 0 {
			require.LessOrEqual(b.t, id, b.closedTS, "the batch expired before its attempts were closed")
			b.expiredID = max(b.expiredID, id)
			return
		}
		require.Greater(b.t, id, expiredID, "an expired batch has a timestamp")
		if b.answers[id] == 0 {
			b.recordIssue(batchTS)
			b.answers[id] = batchTS
		}
		require.Equal(b.t, b.answers[id], batchTS)
	})
}

// requestAll repeats the request for every batch so far.
func (b *batchChecker) requestAll() {
	for _, id := range b.ids {
		b.startRequest(id)
	}
	require.True(b.t, b.RunUntil(func() bool { return b.openCount == 0 }, waitTimeout))
}

// injectFaults interrupts requests with each fault of the metadata group.
func (b *batchChecker) injectFaults() {
	restart := func(servers ...*server) {
		for _, s := range servers {
			s.LosePower()
		}
		for _, s := range servers {
			b.start(s)
		}
	}
	for _, inject := range []func(leader *server){
		func(leader *server) { restart(leader) },
		func(leader *server) {
			b.Isolate(leader.Host)
			b.RunFor(2 * time.Second)
			b.Heal()
		},
		func(*server) { restart(b.servers...) },
		func(*server) {
			// The new leader has its records from a snapshot.
			erased := b.servers[b.Random().IntN(len(b.servers))]
			erased.Kill()
			erased.ReplaceDisk(simenv.NewDisk())
			b.start(erased)
			b.waitUntilHealthy()
			b.transferMetaLeadership(erased)
		},
	} {
		leader := b.getMetaLeader()
		for range 50 {
			b.createBatch()
		}
		for _, id := range slices.Backward(b.ids[len(b.ids)-50:]) {
			b.startRequest(id)
			b.RunFor(b.DrawDuration(0, 500*time.Microsecond))
		}
		inject(leader)
		b.requestAll()
		b.waitUntilHealthy()
		b.RunFor(b.DrawDuration(0, 12*time.Second))
		b.requestAll()
	}
}

func TestBatchRecordsSurviveFaultsWhileAnOrderShardIsDown(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		b := startBatchChecker(c)
		b.isShardDown = true
		b.injectFaults()
		b.RunFor(12 * time.Second)
		b.requestAll()
		require.Positive(t, b.closeCount)
		require.Len(t, b.answers, len(b.ids))
	})
}

func TestBatchesExpireForGoodAfterTheirAttemptsAreClosed(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		b := startBatchChecker(c)
		b.RunFor(12 * time.Second)
		require.Zero(t, b.closeCount, "there is no record to drop")
		b.startRequest(b.createBatch())
		b.RunFor(12 * time.Second)
		b.requestAll()
		require.Equal(t, b.ids[0], b.expiredID)

		b.injectFaults()
		b.RunFor(12 * time.Second)
		b.requestAll()
		require.Equal(t, slices.Max(b.ids), b.expiredID)
		closeCount := b.closeCount
		b.RunFor(12 * time.Second)
		require.Equal(t, closeCount, b.closeCount, "every record has been dropped")
	})
}
