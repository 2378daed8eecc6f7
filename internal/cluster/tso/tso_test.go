package tso

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/loop"
	"github.com/jorvik-market/jorvik/internal/network/transport"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

const (
	testClusterID   = 7
	testRecordBytes = 64 << 10
)

// fixture is one oracle host and one client. It stands in for the Raft group, in
// which a proposal commits with the next confirmation, and for the locator.
type fixture struct {
	*simenv.Simulator
	t    *testing.T
	host *simenv.Host
	// followers are the other two voters, which only answer clock requests.
	followers [2]*simenv.Host
	loop      loop.Loop
	clock     *ServerClock
	oracle    *Oracle
	client    *Client

	hasQuorum                     bool
	termCount                     int
	proposedBound, committedBound keyspace.Timestamp
	proposalCount                 int
	// entries are this term's proposals, of which records has the first appliedCount.
	entries      [][]byte
	appliedCount int
	records      BatchRecords
	roundLatency time.Duration
	// highestTS is the highest timestamp that a call has returned.
	highestTS              keyspace.Timestamp
	openCount, searchCount int
	// learners are members besides the three voters.
	learners []keyspace.Replica
	// isFollowerDemoted makes the first follower a learner.
	isFollowerDemoted bool
}

func newFixture(t *testing.T, seed uint64, conditions simenv.NetworkConditions) *fixture {
	f := &fixture{Simulator: simenv.New(seed, simenv.Config{Network: conditions}), t: t, hasQuorum: true, roundLatency: time.Millisecond}
	f.host = f.AddHost("oracle")
	process := f.host.Start()
	f.loop, f.clock = process.NewLoop("group"), NewServerClock(process)
	process.Handle(transport.ChannelOracleRequest, func(from keyspace.Address, message []byte) { f.oracle.HandleRequest(from, message) })
	process.Handle(transport.ChannelClockReply, func(from keyspace.Address, message []byte) { f.oracle.HandleClockReply(from, message) })
	for index, address := range []keyspace.Address{"follower-1", "follower-2"} {
		f.followers[index] = f.AddHost(address)
		startFollower(f.followers[index])
	}
	f.startTerm()
	caller := f.AddHost("gateway").Start()
	f.client = NewClient(ClientConfig{Runtime: caller, Network: caller, Locator: f})
	return f
}

func startFollower(host *simenv.Host) {
	follower := host.Start()
	clock := NewServerClock(follower)
	follower.Handle(transport.ChannelClockRequest, func(from keyspace.Address, message []byte) {
		follower.Send(from, transport.ChannelClockReply, clock.BuildReply(message))
	})
}

// startTerm loses the proposal that has not committed.
func (f *fixture) startTerm() {
	if f.oracle != nil {
		f.oracle.Stop()
	}
	f.termCount++
	f.proposedBound, f.entries, f.appliedCount = f.committedBound, nil, 0
	f.oracle = NewOracle(OracleConfig{
		Runtime: f.host.Process(), Network: f.host.Process(), Group: f, ClusterID: testClusterID, PreviousBound: f.committedBound,
		ProposeBound: func(bound keyspace.Timestamp) { f.proposedBound, f.proposalCount = bound, f.proposalCount+1 },
		Records:      &f.records, MaxRecordBytes: testRecordBytes, Clock: f.clock,
	})
}

func (f *fixture) Loop() loop.Loop { return f.loop }

func (f *fixture) Descriptor() keyspace.Descriptor {
	voters := []keyspace.Replica{{Address: f.host.Address()}, {Address: f.followers[0].Address()}, {Address: f.followers[1].Address()}}
	voters[1].IsLearner = f.isFollowerDemoted
	return keyspace.Descriptor{Replicas: append(voters, f.learners...)}
}

func (f *fixture) Propose(entry []byte) { f.entries = append(f.entries, entry) }

func (f *fixture) Confirm(done func()) {
	term, bound, entryCount := f.termCount, f.proposedBound, len(f.entries)
	f.loop.After(f.roundLatency, func() {
		if f.hasQuorum && term == f.termCount {
			f.committedBound = bound
			for ; f.appliedCount < entryCount; f.appliedCount++ {
				require.NoError(f.t, f.records.Apply(f.entries[f.appliedCount]))
			}
			done()
		}
	})
}

func (f *fixture) GetLeader() (keyspace.Address, uint64) { return f.host.Address(), testClusterID }
func (f *fixture) Search()                               { f.searchCount++ }
func (f *fixture) OnLeaderChange(func())                 {}

// startCall checks real-time order and the bound when the call completes.
func (f *fixture) startCall(count int, onRange func(first keyspace.Timestamp)) {
	floor := f.highestTS
	f.openCount++
	f.client.GetTimestamps(count, func(first keyspace.Timestamp, err error) {
		require.NoError(f.t, err)
		last := first + keyspace.Timestamp(count) - 1
		require.Greater(f.t, first, floor)
		require.Less(f.t, last, f.committedBound)
		f.highestTS = max(f.highestTS, last)
		f.openCount--
		onRange(first)
	})
}

func (f *fixture) getTimestamp() (result keyspace.Timestamp) {
	f.startCall(1, func(first keyspace.Timestamp) { result = first })
	require.True(f.t, f.RunUntil(func() bool { return f.openCount == 0 }, time.Second))
	return result
}

func TestRangesAreDisjointAndOrderedThroughFaults(t *testing.T) {
	for seed := range uint64(20) {
		f := newFixture(t, seed, simenv.NetworkConditions{DropRate: 0.05, DuplicateRate: 0.1, ReorderRate: 0.1})
		ends := map[keyspace.Timestamp]keyspace.Timestamp{}
		for range 400 {
			count := 1 + f.Random().IntN(50_000)
			f.startCall(count, func(first keyspace.Timestamp) {
				end := first + keyspace.Timestamp(count)
				for otherFirst, otherEnd := range ends {
					if first < otherEnd && otherFirst < end {
						t.Fatalf("seed %d: [%d, %d) overlaps [%d, %d)", seed, first, end, otherFirst, otherEnd)
					}
				}
				ends[first] = end
			})
			if f.DrawBool(0.03) {
				f.listVoters()[f.Random().IntN(3)].JumpClock(f.DrawDuration(-time.Hour, time.Hour))
			}
			if f.DrawBool(0.03) {
				f.startTerm()
			}
			f.RunFor(f.DrawDuration(0, 5*time.Millisecond))
		}
		require.True(t, f.RunUntil(func() bool { return f.openCount == 0 }, 5*time.Second), "seed %d", seed)
	}
}

func TestNothingIsIssuedWithoutQuorum(t *testing.T) {
	f := newFixture(t, 1, simenv.NetworkConditions{})
	f.getTimestamp()
	f.hasQuorum = false
	var errs []error
	for range 2 * maxInFlight {
		f.client.GetTimestamps(1, func(_ keyspace.Timestamp, err error) { errs = append(errs, err) })
	}
	f.RunFor(callTimeout - time.Millisecond)
	require.Empty(t, errs)
	f.RunFor(time.Second)
	require.Len(t, errs, 2*maxInFlight)
	for _, err := range errs {
		require.ErrorIs(t, err, ErrUnavailable)
	}
	f.hasQuorum = true
	f.getTimestamp()
}

func TestInvalidCountIsAnError(t *testing.T) {
	f := newFixture(t, 1, simenv.NetworkConditions{})
	for _, count := range []int{0, MaxCount + 1} {
		var actual error
		f.client.GetTimestamps(count, func(_ keyspace.Timestamp, err error) { actual = err })
		f.RunFor(time.Second)
		require.ErrorContains(t, actual, "is outside")
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(encodeRequest(request{clusterID: 1, id: 2, count: 3}))
	f.Add(encodeRequest(request{clusterID: 1, id: 2, batches: []batchQuery{{id: 3}, {id: 4, isRecovery: true}}}))
	f.Fuzz(func(t *testing.T, message []byte) {
		if decoded, err := decodeRequest(message); err == nil {
			require.Equal(t, message, encodeRequest(decoded))
			require.True(t, (decoded.count > 0 || len(decoded.batches) > 0) && decoded.count <= MaxCount)
		}
		if decoded, err := decodeReply(message); err == nil {
			// The interval follows two fields of eight bytes. The decoder limits it, and accepts a varint with padding.
			interval, size := binary.Uvarint(message[16:])
			expected := binary.AppendUvarint(slices.Clone(message[:16]), min(interval, uint64(maxRequestInterval)))
			require.Equal(t, append(expected, message[16+size:]...), encodeReply(decoded))
		}
	})
}
