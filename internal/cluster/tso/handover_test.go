package tso

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/network/transport"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

func TestNoDateIsAheadOfTheClocksAfterAHandover(t *testing.T) {
	for seed := range uint64(10) {
		f := newFixture(t, seed, simenv.NetworkConditions{MaxDelay: time.Millisecond})
		requireNotAhead := func(timestamp keyspace.Timestamp) {
			require.False(t, timestamp.Time().After(f.GetTrueTime()), "seed %d: %v was issued by %v", seed, timestamp.Time(), f.GetTrueTime())
		}
		for range 300 {
			if f.DrawBool(0.2) { // Some terms end during their wait.
				f.startTerm()
			}
			f.startCall(1, requireNotAhead)
			f.startBatchCall(f.highestTS+1, false, requireNotAhead)
			f.RunFor(f.DrawDuration(0, 10*time.Millisecond))
		}
		f.waitForCalls()
	}
}

// The durations are simulated.
func TestHandoverPausesTimestampsForAtMostTheWindow(t *testing.T) {
	for name, clockJump := range map[string]time.Duration{"synchronized clocks": 0, "timestamps far ahead": -time.Hour} {
		f := newFixture(t, 1, simenv.NetworkConditions{})
		f.getTimestamp()
		for _, voter := range f.listVoters() {
			voter.JumpClock(clockJump)
		}
		f.startTerm()
		startedAt := f.Now()
		f.getTimestamp()
		require.Less(t, f.Now()-startedAt, 25*time.Millisecond, name)
	}
}

func TestDatesAdvanceBesideASilentVoterAndOneWrongClock(t *testing.T) {
	for _, isLeaderRestarted := range []bool{false, true} {
		for _, index := range []int{0, 2} {
			for _, delta := range []time.Duration{year, -time.Second, -year} {
				f := newFixture(t, 1, simenv.NetworkConditions{})
				f.requireOffset(0)
				f.followers[0].Kill()
				f.listVoters()[index].JumpClock(delta)
				for range 3 {
					f.RunFor(time.Second)
					if isLeaderRestarted {
						f.clock = NewServerClock(f.host.Process())
					}
					f.startTerm()
					f.requireOffset(0)
				}
			}
		}
	}
}

func TestInheritedTimeYieldsToClocksThatAgree(t *testing.T) {
	f := newFixture(t, 1, simenv.NetworkConditions{})
	f.requireOffset(0)
	f.followers[0].Kill()
	f.host.JumpClock(time.Hour)
	f.followers[1].JumpClock(time.Hour)
	f.startTerm()
	f.requireOffset(time.Hour)
}

func TestDatesAdvanceBesideADemotedVoterAndOneWrongClock(t *testing.T) {
	for _, delta := range []time.Duration{year, -year} {
		f := newFixture(t, 1, simenv.NetworkConditions{})
		f.requireOffset(0)
		f.followers[0].Kill()
		f.isFollowerDemoted = true
		f.followers[1].JumpClock(delta)
		f.requireOffset(0)
		f.startTerm()
		f.requireOffset(0)
	}
}

// No server remembers the majority's time, so nothing shows which of the two clocks is right.
func TestLimitDatesTrailByTheOutageIfTwoRestartedClocksDisagree(t *testing.T) {
	const outage = time.Minute
	for hostJump, followerJump := range map[time.Duration]time.Duration{-year: 0, 0: -year} {
		f := newFixture(t, 1, simenv.NetworkConditions{})
		f.requireOffset(0)
		f.oracle.Stop()
		f.followers[0].Kill()
		f.followers[1].Kill()
		f.RunFor(outage)
		f.host.JumpClock(hostJump)
		f.followers[1].JumpClock(followerJump)
		startFollower(f.followers[1])
		f.clock = NewServerClock(f.host.Process())
		f.startTerm()
		f.RunFor(time.Hour)
		require.WithinDuration(t, f.GetTrueTime().Add(-outage), f.getTimestamp().Time(), maxBoundLead)
	}
}

func TestReplyBoundsTheLagOfItsDate(t *testing.T) {
	for _, maxDelay := range []time.Duration{time.Millisecond, 30 * time.Millisecond} {
		f := newFixture(t, 1, simenv.NetworkConditions{MaxDelay: maxDelay})
		for range 100 {
			f.startTerm()
			sentAt := f.GetTrueTime()
			require.LessOrEqual(t, sentAt.Sub(f.getTimestamp().Time()), f.client.GetMaxLag())
			require.LessOrEqual(t, f.client.GetMaxLag(), 2*maxDelay+truncationLag+time.Millisecond)
			f.RunFor(50 * time.Millisecond)
		}
	}
}

// The same messages arrive if the leader's clock is fast by the delay, and only the requests are slow.
// Taking the leader's time would then advance the dates on one wrong clock.
func TestLimitDatesTrailByTheDelayOfClockReplies(t *testing.T) {
	const delay = 400 * time.Millisecond
	f := newFixture(t, 1, simenv.NetworkConditions{})
	f.Intercept(func(message simenv.Message) bool {
		if message.Channel == transport.ChannelClockReply {
			f.After(delay, func() { f.Deliver(message) })
		}
		return message.Channel != transport.ChannelClockReply
	})
	f.requireOffset(-delay)
}

// The durations are simulated.
func TestWindowFollowsTheIntervalBetweenRounds(t *testing.T) {
	const roundCount = 200
	for interval, maxPause := range map[time.Duration]time.Duration{time.Millisecond: minClockWindow, 30 * time.Millisecond: maxClockWindow} {
		f := newFixture(t, 1, simenv.NetworkConditions{})
		for range roundCount {
			f.RunFor(interval)
			f.getTimestamp()
		}
		require.Less(t, f.proposalCount, roundCount/3, "bounds at an interval of %v", interval)
		f.startTerm()
		startedAt := f.Now()
		require.False(t, f.getTimestamp().Time().After(f.GetTrueTime()))
		require.Less(t, f.Now()-startedAt, maxPause+5*time.Millisecond, "the pause at an interval of %v", interval)
	}
}
