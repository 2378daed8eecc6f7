package tso

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

func (f *fixture) startBatchCall(id keyspace.Timestamp, isRecovery bool, onReply func(batchTS keyspace.Timestamp)) {
	f.openCount++
	f.client.GetBatchTimestamp(id, isRecovery, func(batchTS keyspace.Timestamp, err error) {
		require.NoError(f.t, err)
		f.openCount--
		onReply(batchTS)
	})
}

func (f *fixture) waitForCalls() {
	require.True(f.t, f.RunUntil(func() bool { return f.openCount == 0 }, callTimeout))
}

func (f *fixture) getBatchTimestamp(id keyspace.Timestamp, isRecovery bool) (result keyspace.Timestamp) {
	f.startBatchCall(id, isRecovery, func(batchTS keyspace.Timestamp) { result = batchTS })
	f.waitForCalls()
	return result
}

func TestBatchHasOneTimestampOfItsOwnThroughFaults(t *testing.T) {
	for seed := range uint64(20) {
		f := newFixture(t, seed, simenv.NetworkConditions{DropRate: 0.05, DuplicateRate: 0.1, ReorderRate: 0.1})
		ids := []keyspace.Timestamp{f.getTimestamp()}
		answers, floors := map[keyspace.Timestamp]keyspace.Timestamp{}, map[keyspace.Timestamp]keyspace.Timestamp{}
		isIssued := map[keyspace.Timestamp]bool{}
		recordIssue := func(timestamp keyspace.Timestamp) {
			require.False(t, isIssued[timestamp], "seed %d: %d was issued twice", seed, timestamp)
			isIssued[timestamp], f.highestTS = true, max(f.highestTS, timestamp)
		}
		for range 1000 {
			f.startCall(1, func(timestamp keyspace.Timestamp) {
				recordIssue(timestamp)
				ids = append(ids, timestamp)
			})
			id := ids[max(len(ids)-1-f.Random().IntN(10), 0)]
			if floors[id] == 0 {
				floors[id] = f.highestTS
			}
			f.startBatchCall(id, f.DrawBool(0.5), func(batchTS keyspace.Timestamp) {
				if answers[id] == 0 {
					require.Greater(t, batchTS, floors[id], "seed %d", seed)
					recordIssue(batchTS)
					answers[id] = batchTS
				}
				require.Equal(t, answers[id], batchTS, "seed %d", seed)
				require.Equal(t, batchTS, f.records.find(id), "seed %d: the reply preceded its entry", seed)
			})
			if f.DrawBool(0.02) {
				f.startTerm()
			}
			f.RunFor(f.DrawDuration(0, 2*time.Millisecond))
		}
		f.waitForCalls()
		require.Empty(t, f.oracle.batches.proposed)
	}
}

func TestExactlyTheBatchesUpToTheExpiryHaveExpired(t *testing.T) {
	f := newFixture(t, 1, simenv.NetworkConditions{})
	const expiredID = 20
	f.getBatchTimestamp(expiredID, false)
	kept := f.getBatchTimestamp(expiredID+1, false)
	f.oracle.ExpireBatches(expiredID)
	for range 2 {
		for _, isRecovery := range []bool{true, false} {
			require.Zero(t, f.getBatchTimestamp(expiredID-1, isRecovery))
			require.Zero(t, f.getBatchTimestamp(expiredID, isRecovery))
			require.Equal(t, kept, f.getBatchTimestamp(expiredID+1, isRecovery))
			require.Greater(t, f.getBatchTimestamp(expiredID+2, isRecovery), kept)
		}
		f.startTerm()
	}
	require.Equal(t, 2, f.records.Count())
}

// An operator has accepted the loss. "Expired" would roll back an order that was answered.
func TestLostRecordGetsANewTimestamp(t *testing.T) {
	f := newFixture(t, 1, simenv.NetworkConditions{})
	lostID, keptID := f.getTimestamp(), f.getTimestamp()
	kept := f.getBatchTimestamp(keptID, false)
	checkpoint := f.records.Append(nil)
	lost := f.getBatchTimestamp(lostID, false)

	var err error
	f.records, err = DecodeBatchRecords(checkpoint)
	require.NoError(t, err)
	f.startTerm()
	require.Greater(t, f.getBatchTimestamp(lostID, true), lost)
	require.Equal(t, kept, f.getBatchTimestamp(keptID, true))
}

func TestLimitRefusesOnlyNewBatchesOfCoordinators(t *testing.T) {
	f := newFixture(t, 1, simenv.NetworkConditions{})
	first := f.getBatchTimestamp(1, false)
	id := keyspace.Timestamp(2)
	for ; f.records.size < testRecordBytes; id += 1000 {
		for offset := range keyspace.Timestamp(1000) {
			f.startBatchCall(id+offset, true, func(batchTS keyspace.Timestamp) { require.NotZero(t, batchTS) })
		}
		f.waitForCalls()
	}
	require.Zero(t, f.getBatchTimestamp(id, false))
	require.Equal(t, first, f.getBatchTimestamp(1, false))
	recovered := f.getBatchTimestamp(id, true)
	require.NotZero(t, recovered)
	require.Equal(t, recovered, f.getBatchTimestamp(id, false))

	f.oracle.ExpireBatches(id)
	f.getTimestamp()
	require.NotZero(t, f.getBatchTimestamp(id+1, false))
}

// The durations are simulated.
func TestRequestsShareEntriesAndWaitForNoEarlierRound(t *testing.T) {
	f := newFixture(t, 1, simenv.NetworkConditions{})
	f.roundLatency = 20 * time.Millisecond
	const requestCount, requestInterval = 2000, 100 * time.Microsecond
	for id := range keyspace.Timestamp(requestCount) {
		startedAt := f.Now()
		checkLatency := func(keyspace.Timestamp) { require.Less(t, f.Now()-startedAt, f.roundLatency+4*minRoundInterval) }
		if id%2 == 0 {
			f.startBatchCall(id+1, false, checkLatency)
		} else {
			f.startCall(1, checkLatency)
		}
		f.RunFor(requestInterval)
	}
	f.waitForCalls()
	require.LessOrEqual(t, len(f.entries), int(requestCount*requestInterval/minRoundInterval)+2)
}

func TestRecordsMatchAMapThroughExpiryAndCheckpoints(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var records BatchRecords
	expected := map[keyspace.Timestamp]keyspace.Timestamp{}
	const maxID = 30_000
	for clock := keyspace.Timestamp(1000); clock < maxID; clock++ {
		if id := clock - keyspace.Timestamp(random.IntN(1000)); id > records.expiredID && expected[id] == 0 {
			expected[id] = 2 * clock
			require.NoError(t, records.Apply(encodeRecordsEntry(2*clock, []keyspace.Timestamp{id})))
		}
		if random.IntN(2000) > 0 {
			continue
		}
		upTo := clock - keyspace.Timestamp(random.IntN(int(clock)))/4
		require.NoError(t, records.Apply(encodeExpiryEntry(upTo)))
		decoded, err := DecodeBatchRecords(records.Append(nil))
		require.NoError(t, err)
		require.Equal(t, []any{records.expiredID, records.size}, []any{decoded.expiredID, decoded.size})
		records = decoded
		for id := range keyspace.Timestamp(maxID) {
			if id <= upTo {
				delete(expected, id)
			}
			if actual := records.find(id); actual != expected[id] {
				t.Fatalf("batch %d has timestamp %d, expected %d", id, actual, expected[id])
			}
		}
		require.Len(t, expected, records.Count())
	}
	require.NotZero(t, records.expiredID)
}

func FuzzBatchRecords(f *testing.F) {
	var records BatchRecords
	entry := encodeRecordsEntry(100, []keyspace.Timestamp{7, 3})
	require.NoError(f, records.Apply(entry))
	f.Add(records.Append(nil), encodeExpiryEntry(5))
	f.Add(new(BatchRecords).Append(nil), entry)
	f.Fuzz(func(t *testing.T, checkpoint, entry []byte) {
		if decoded, err := DecodeBatchRecords(checkpoint); err == nil && decoded.Apply(entry) == nil {
			require.GreaterOrEqual(t, decoded.Count(), len(decoded.blocks))
		}
	})
}

// BenchmarkApplyRecord applies 20,000 records a second, whose IDs are up to 50 ms old.
func BenchmarkApplyRecord(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 2))
	var records BatchRecords
	ids := make([]keyspace.Timestamp, 20)
	for clock := keyspace.NewTimestamp(time.Now()); b.Loop(); clock += 1 << keyspace.LogicalBits {
		for i := range ids {
			age := keyspace.Timestamp(1 + random.IntN(50))
			ids[i] = clock - age<<keyspace.LogicalBits + age*20 + keyspace.Timestamp(i)
		}
		if err := records.Apply(encodeRecordsEntry(clock, ids)); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(records.count), "ns/record")
	b.ReportMetric(float64(len(records.Append(nil)))/float64(records.count), "B/record")
}
