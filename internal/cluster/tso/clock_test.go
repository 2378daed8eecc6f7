package tso

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/network/transport"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

const year = 365 * 24 * time.Hour

func (f *fixture) listVoters() []*simenv.Host {
	return []*simenv.Host{f.host, f.followers[0], f.followers[1]}
}

func (f *fixture) requireOffset(expected time.Duration) {
	f.t.Helper()
	f.RunFor(2 * clockPollInterval)
	require.WithinDuration(f.t, f.GetTrueTime().Add(expected), f.getTimestamp().Time(), 10*time.Millisecond)
}

func TestOneWrongClockMovesNoTimestamp(t *testing.T) {
	for index := range 3 {
		for _, delta := range []time.Duration{year, -year} {
			f := newFixture(t, 1, simenv.NetworkConditions{})
			f.listVoters()[index].JumpClock(delta)
			f.requireOffset(0)
			f.startTerm()
			require.WithinDuration(t, f.GetTrueTime(), f.getTimestamp().Time(), 260*time.Millisecond)
			f.requireOffset(0)
		}
	}
}

func TestOracleFollowsTheMedianClock(t *testing.T) {
	f := newFixture(t, 1, simenv.NetworkConditions{})
	f.followers[0].JumpClock(time.Hour)
	f.followers[1].JumpClock(year)
	f.requireOffset(time.Hour)
}

func TestNewLeaderTakesTheLowerOfTwoClocks(t *testing.T) {
	f := newFixture(t, 1, simenv.NetworkConditions{})
	f.followers[0].Kill()
	f.host.JumpClock(year)
	f.startTerm()
	f.requireOffset(0)
}

func TestReadingOfASilentVoterAdvances(t *testing.T) {
	f := newFixture(t, 1, simenv.NetworkConditions{})
	f.requireOffset(0)
	f.followers[0].Kill()
	f.followers[1].JumpClock(-year)
	f.RunFor(time.Minute)
	f.requireOffset(0)
}

// Otherwise the first orders after an outage would be dated before it.
func TestRequestsWaitForAMajorityOfClocks(t *testing.T) {
	f := newFixture(t, 1, simenv.NetworkConditions{})
	f.getTimestamp()
	f.RunFor(time.Hour)
	resumeAt := f.Now() + 100*time.Millisecond
	f.Intercept(func(message simenv.Message) bool {
		return message.Channel != transport.ChannelClockReply || f.Now() > resumeAt
	})
	f.startTerm()
	actual := f.getTimestamp().Time()
	require.WithinDuration(t, f.GetTrueTime(), actual, 10*time.Millisecond)
}

func TestTimestampsAheadOfTheClocksNearlyStop(t *testing.T) {
	f := newFixture(t, 1, simenv.NetworkConditions{})
	first := f.getTimestamp()
	for _, voter := range f.listVoters() {
		voter.JumpClock(-time.Hour)
	}
	const termCount = 10
	for range termCount {
		f.RunFor(time.Second)
		f.startTerm()
		require.LessOrEqual(t, f.committedBound.Time().Sub(f.getTimestamp().Time()), 10*time.Millisecond)
	}
	require.LessOrEqual(t, f.getTimestamp().Time().Sub(first.Time()), (250+10*termCount)*time.Millisecond)
}

func TestDelayedReplyKeepsTheReadingThatItConfirms(t *testing.T) {
	origin, clock := time.Unix(1e9, 0), majorityClock{readings: map[keyspace.Address]clockReading{}}
	clock.observe("voter", origin.Add(time.Second), time.Second, time.Second)
	clock.observe("voter", origin.Add(2*time.Second), 2*time.Second, time.Minute)
	clock.observe("voter", origin.Add(year), 0, time.Minute) // An older request's.
	require.Equal(t, origin, clock.readings["voter"].origin)
}

func TestOracleWorksAtTheLargestClock(t *testing.T) {
	f := newFixture(t, 1, simenv.NetworkConditions{})
	f.oracle.clock = majorityClock{readings: f.oracle.clock.readings, origin: time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC), isKnown: true}
	require.Equal(t, MaxTimestamp, f.oracle.Issue())
	f.getTimestamp()
	f.startTerm()
	require.Greater(t, f.getTimestamp(), MaxTimestamp)
}

func TestLateClockReplyIsNoReading(t *testing.T) {
	f := newFixture(t, 1, simenv.NetworkConditions{})
	f.getTimestamp()
	var replies []simenv.Message
	f.Intercept(func(message simenv.Message) bool {
		if message.Channel == transport.ChannelClockReply {
			replies = append(replies, message)
		}
		return message.Channel != transport.ChannelClockReply
	})
	f.startTerm()
	f.RunFor(time.Second)
	late := replies[len(replies)-1]
	f.RunFor(keyspace.MaxClockLag)
	for index, reply := range []simenv.Message{late, replies[len(replies)-1]} {
		f.oracle.HandleClockReply(reply.From, reply.Data)
		f.RunFor(time.Millisecond)
		require.Equal(t, index > 0, f.oracle.clock.isKnown)
	}
}
