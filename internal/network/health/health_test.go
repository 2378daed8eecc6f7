package health

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

const (
	usualDelay = 2 * time.Millisecond
	lateDelay  = 40 * time.Millisecond
	noReply    = time.Duration(-1)
)

// observation runs an Observer against servers whose delays are below TickInterval.
type observation struct {
	*Observer
	now         time.Duration
	servers     []keyspace.Address
	incarnation uint64
	// cpuStates has what each server replies of its CPU.
	cpuStates map[keyspace.Address]CPUState
	// firstDiskDelay is what the first server replies of its disk.
	firstDiskDelay time.Duration
	isUnreported   bool
	actions        Actions
}

func newObservation(serverCount int) *observation {
	o := &observation{Observer: NewObserver(true, 0), incarnation: 1, cpuStates: map[keyspace.Address]CPUState{}}
	for i := range serverCount {
		o.servers = append(o.servers, keyspace.Address(fmt.Sprintf("server-%02d", i)))
	}
	return o
}

// run accumulates the resets and reroutes of duration in o.actions.
func (o *observation) run(duration time.Duration, getDelay func(Probe) time.Duration) {
	for end := o.now + duration; o.now < end; o.now += TickInterval {
		for _, server := range o.servers {
			o.Watch(o.now, server, !o.isUnreported)
		}
		actions := o.Tick(o.now)
		o.actions = Actions{actions.Probes, append(o.actions.Resets, actions.Resets...), append(o.actions.Reroutes, actions.Reroutes...)}
		for _, probe := range actions.Probes {
			if delay := getDelay(probe); delay != noReply {
				reply := Reply{SentAt: o.now, Incarnation: o.incarnation, CPU: o.cpuStates[probe.To]}
				if probe.To == o.servers[0] {
					reply.DiskDelay = o.firstDiskDelay
				}
				o.RecordReply(o.now+delay, probe, reply)
			}
		}
	}
}

// delayFirst returns the delays of a cluster in which only the first server differs.
func (o *observation) delayFirst(direct, relayed time.Duration) func(Probe) time.Duration {
	return func(probe Probe) time.Duration {
		switch {
		case probe.To != o.servers[0]:
			return usualDelay
		case probe.Relay == "":
			return direct
		}
		return relayed
	}
}

func TestSlowServerIsSuspectedAndNotRelayed(t *testing.T) {
	for _, serverCount := range []int{2, 9, 90} {
		o := newObservation(serverCount)
		o.run(time.Second, o.delayFirst(usualDelay, usualDelay))
		o.run(1300*time.Millisecond, o.delayFirst(lateDelay, lateDelay))
		require.Equal(t, []Suspect{{Address: o.servers[0]}}, o.ListSuspects(), "%d servers", serverCount)
		require.LessOrEqual(t, len(o.actions.Probes), serverCount+2, "a new suspicion goes to each server once")
		for range 2 * minBroadcastTicks {
			o.run(TickInterval, o.delayFirst(lateDelay, lateDelay))
			require.LessOrEqual(t, len(o.actions.Probes), maxProbesPerTick+2)
		}
		o.run(4*time.Second, o.delayFirst(usualDelay, usualDelay))
		require.NotEmpty(t, o.ListSuspects())
		o.run(10*time.Second, o.delayFirst(usualDelay, usualDelay))
		require.Empty(t, o.ListSuspects())
	}
}

func TestOnlyALastingOrSevereDiskDelayRaisesSuspicion(t *testing.T) {
	for _, test := range []struct {
		diskDelay, duration time.Duration
		isSuspect           bool
	}{
		{lateDelay, 1500 * time.Millisecond, false},
		{lateDelay, 2500 * time.Millisecond, true},
		{5 * lateDelay, time.Second, true},
	} {
		o := newObservation(9)
		o.run(2*time.Second, o.delayFirst(usualDelay, usualDelay))
		o.firstDiskDelay = test.diskDelay
		o.run(test.duration, o.delayFirst(usualDelay, usualDelay))
		o.firstDiskDelay = 0
		o.run(time.Second, o.delayFirst(usualDelay, usualDelay))
		require.Equal(t, test.isSuspect, len(o.ListSuspects()) > 0, "%v for %v", test.diskDelay, test.duration)
	}
}

func TestBadLinkIsRelayedAndASilentOneReset(t *testing.T) {
	for _, direct := range []time.Duration{lateDelay, noReply} {
		o := newObservation(9)
		o.run(time.Second, o.delayFirst(usualDelay, usualDelay))
		// The first relay has a bad link too.
		getDelay := func(probe Probe) time.Duration {
			if probe.Relay == o.servers[1] {
				return noReply
			}
			return o.delayFirst(direct, 2*usualDelay)(probe)
		}
		o.run(4*time.Second, getDelay)
		require.Equal(t, []Suspect{{Address: o.servers[0], Relay: o.servers[2]}}, o.ListSuspects())
		var expected []keyspace.Address
		if direct == noReply {
			expected = o.servers[:1]
		}
		require.Equal(t, expected, o.actions.Resets)
		require.Equal(t, expected, o.actions.Reroutes)
	}
}

func TestNoiseAndCommonFaultsRaiseNoSuspicion(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	o := newObservation(9)
	for name, getDelay := range map[string]func(Probe) time.Duration{
		"all late":   func(Probe) time.Duration { return lateDelay },
		"all silent": func(Probe) time.Duration { return noReply },
		"2% late": func(Probe) time.Duration {
			return map[bool]time.Duration{true: lateDelay, false: usualDelay}[random.IntN(50) == 0]
		},
	} {
		for range 600 {
			o.run(time.Second, getDelay)
			require.Empty(t, o.ListSuspects(), name)
		}
	}
	o.run(10*time.Second, o.delayFirst(usualDelay, usualDelay))
	o.run(500*time.Millisecond, o.delayFirst(noReply, noReply))
	o.run(time.Second, o.delayFirst(usualDelay, usualDelay))
	require.Empty(t, o.ListSuspects(), "one stall")
}

func TestOverloadRaisesSuspicionOnlyOfABrokenLink(t *testing.T) {
	random, o := rand.New(rand.NewPCG(1, 1)), newObservation(9)
	getSaturatedDelay := func(Probe) time.Duration { return time.Duration(random.Int64N(int64(lateDelay))) + usualDelay }
	withFirst := func(delay time.Duration) func(Probe) time.Duration {
		return func(probe Probe) time.Duration {
			if probe.To == o.servers[0] {
				return delay
			}
			return getSaturatedDelay(probe)
		}
	}
	o.cpuStates[o.servers[0]] = CPUState{IsBusy: true, Stall: lateDelay}
	o.run(time.Minute, withFirst(TickInterval-usualDelay))
	require.Empty(t, o.ListSuspects())
	o.run(2*brokenTimeout, withFirst(noReply))
	require.Len(t, o.ListSuspects(), 1)

	o.run(10*time.Second, withFirst(usualDelay))
	require.Empty(t, o.ListSuspects())
	o.run(time.Minute, o.delayFirst(lateDelay, lateDelay))
	require.Empty(t, o.ListSuspects(), "the only busy server")
	clear(o.cpuStates)
	o.run(5*time.Second, o.delayFirst(lateDelay, lateDelay))
	require.Len(t, o.ListSuspects(), 1, "after the overload")
}

func TestCongestionRaisesSuspicionOnlyOfABrokenLink(t *testing.T) {
	o := newObservation(90)
	for index, server := range o.servers {
		o.cpuStates[server] = CPUState{Stall: 60 * time.Millisecond}
		if index%4 == 0 {
			o.cpuStates[server] = CPUState{Stall: 200 * time.Millisecond}
		}
	}
	o.run(time.Minute, o.delayFirst(usualDelay, usualDelay))
	require.Empty(t, o.ListSuspects())
	require.LessOrEqual(t, len(o.actions.Probes), maxProbesPerTick)
	o.run(3*brokenTimeout, o.delayFirst(noReply, noReply))
	require.Equal(t, []Suspect{{Address: o.servers[0]}}, o.ListSuspects())
}

// A third of the time, bursts of 300 ms delay the server's replies, as its checkpoints and collections may.
func TestBurstsOfWorkRaiseNoSuspicion(t *testing.T) {
	o := newObservation(9)
	for range 100 {
		o.run(600*time.Millisecond, o.delayFirst(usualDelay, usualDelay))
		o.run(300*time.Millisecond, o.delayFirst(lateDelay, lateDelay))
		require.Empty(t, o.ListSuspects())
	}
}

// The round trips and stalls are like those of 90 virtual machines on shared hosts.
func TestOnlyTheLongestStallsOfANoisyClusterAreSuspect(t *testing.T) {
	random, o := rand.New(rand.NewPCG(1, 1)), newObservation(90)
	getDelay := func(Probe) time.Duration {
		return usualDelay + time.Duration(random.ExpFloat64()*float64(3*usualDelay))
	}
	var expected []Suspect
	for index, server := range o.servers {
		if o.cpuStates[server] = (CPUState{Stall: time.Duration(index%15) * time.Millisecond}); index%10 == 0 {
			o.cpuStates[server], expected = CPUState{Stall: 50 * time.Millisecond}, append(expected, Suspect{Address: server})
		}
	}
	o.run(2*time.Second, getDelay)
	for range 120 {
		require.Equal(t, expected, o.ListSuspects())
		o.run(time.Second, getDelay)
	}
}

func TestSuspicionsNameAtMostAThird(t *testing.T) {
	for seed := range uint64(20) {
		random, o := rand.New(rand.NewPCG(seed, 1)), newObservation(3+int(seed))
		for range 10 {
			delays := map[keyspace.Address]time.Duration{}
			for _, server := range o.servers {
				delays[server] = []time.Duration{usualDelay, usualDelay, lateDelay, noReply}[random.IntN(4)]
			}
			o.run(2*time.Second, func(probe Probe) time.Duration { return delays[probe.To] })
			require.LessOrEqual(t, len(o.BuildReport(o.now).Suspicions), len(o.servers)/3)
		}
	}
}

func TestRetransmissionsCountAsDelay(t *testing.T) {
	for percent, expectedCount := range map[uint32]int{1: 0, 5: 1} {
		o := newObservation(3)
		for range 12 {
			o.run(TickInterval, o.delayFirst(noReply, noReply))
			sentCount := 100 * uint32(o.now/TickInterval)
			o.RecordReply(o.now-TickInterval+usualDelay, Probe{To: o.servers[0]}, Reply{
				SentAt: o.now - TickInterval, Incarnation: 1, ServerSegments: Segments{sentCount, sentCount * percent / 100},
			})
		}
		require.Len(t, o.ListSuspects(), expectedCount, "%d%% loss", percent)
	}
}

func TestRestartEndsASuspicion(t *testing.T) {
	o := newObservation(3)
	o.run(time.Second, o.delayFirst(usualDelay, usualDelay))
	o.run(2*time.Second, o.delayFirst(noReply, noReply))
	require.NotEmpty(t, o.ListSuspects())
	o.incarnation++
	o.run(2*TickInterval, o.delayFirst(usualDelay, usualDelay))
	require.Empty(t, o.ListSuspects())
}

func TestDegradationNeedsAMajorityOfObservers(t *testing.T) {
	suspicions := []Suspicion{{Address: "x", Incarnation: 7}}
	gatewayAgainst, gatewayFor := Report{IsFromGateway: true, Suspicions: suspicions}, Report{IsFromGateway: true}
	peerAgainst, peerFor := Report{Suspicions: suspicions}, Report{Timely: []keyspace.Address{"x"}}
	for i, test := range []struct {
		reports  []Report
		expected bool
	}{
		{[]Report{gatewayAgainst, gatewayFor}, false},
		{[]Report{gatewayAgainst, gatewayAgainst, gatewayFor, peerFor, peerFor}, true},
		{[]Report{peerAgainst}, false},
		{[]Report{peerAgainst, peerAgainst, gatewayFor, {}, {}}, true},
		{[]Report{peerAgainst, peerAgainst, peerFor, peerFor}, false},
	} {
		classifier, restarted := NewClassifier("x", 7), NewClassifier("x", 8)
		for observer, report := range test.reports {
			report.Lifetime = time.Second
			classifier.RecordReport(0, keyspace.Address(fmt.Sprint(observer)), report)
			restarted.RecordReport(0, keyspace.Address(fmt.Sprint(observer)), report)
		}
		view, hasChanged := classifier.Update(0)
		require.Equal(t, [2]bool{test.expected, test.expected}, [2]bool{view.IsDegraded("x"), hasChanged}, "case %d", i)
		view, _ = restarted.Update(0)
		require.False(t, view.HasFaults(), "case %d after a restart", i)
		view, _ = classifier.Update(time.Second)
		require.True(t, !view.HasFaults() && classifier.IsIdle(), "case %d after the reports' lifetime", i)
	}
}

func TestDegradationOutlastsAlternatingReports(t *testing.T) {
	classifier, now := NewClassifier("y", 1), time.Duration(0)
	reports := []Report{{IsFromGateway: true, Lifetime: time.Second, Suspicions: []Suspicion{{Address: "x"}}}, {IsFromGateway: true, Lifetime: time.Second}}
	for i := range 20 {
		now += TickInterval / 2
		classifier.RecordReport(now, "gateway", reports[i%2])
		_, hasChanged := classifier.Update(now)
		require.Equal(t, i == 0, hasChanged, "report %d", i)
	}
	view, _ := classifier.Update(now + minDegradationTime)
	require.False(t, view.HasFaults())
}

func TestLeaderIsDegradedOnlyIfAnotherMemberReachesMore(t *testing.T) {
	members := []keyspace.Replica{{Address: "x"}, {Address: "y"}, {Address: "z"}}
	view := View{BrokenLinks: []Link{{"x", "y"}}, WorkingLinks: []Link{{"outsider", "y"}}}
	require.False(t, view.IsDegradedLeader("x", members))
	view.WorkingLinks = []Link{{"z", "y"}}
	require.True(t, view.IsDegradedLeader("x", members))
	require.False(t, view.IsDegradedLeader("z", members))
}

func TestBackoffDoublesWithEachRelapse(t *testing.T) {
	var p Backoff
	now := time.Duration(0)
	measureBackoff := func() (duration time.Duration) {
		p.Update(now, true)
		for p.Update(now, false); p.IsActive(now); duration += time.Second {
			now += time.Second
		}
		return duration
	}
	for expected := minBackoff; expected < 4*maxBackoff; expected *= 2 {
		require.Equal(t, min(expected, maxBackoff), measureBackoff())
	}
	now += 2 * maxBackoff
	require.Equal(t, minBackoff, measureBackoff())
}

func TestRoundTripFollowsTheNetworkAndNotTheServersLoad(t *testing.T) {
	o := newObservation(3)
	requireRoundTrip := func(expected time.Duration, getDelay func(Probe) time.Duration) {
		t.Helper()
		o.run(time.Second, getDelay)
		actual, _ := o.GetRoundTrip(o.now)
		require.Equal(t, expected, actual)
	}
	delayAll := func(Probe) time.Duration { return lateDelay }
	requireRoundTrip(lateDelay, delayAll)
	requireRoundTrip(usualDelay, o.delayFirst(lateDelay, lateDelay))
	for _, server := range o.servers {
		o.cpuStates[server] = CPUState{IsBusy: true}
	}
	requireRoundTrip(usualDelay, delayAll)
}

func TestServerThatCallsManySilentServersSendsFewProbesAndFindsEveryRelay(t *testing.T) {
	o := newObservation(90)
	o.Observer, o.isUnreported = NewObserver(false, 0), true
	silentServers := o.servers[:30]
	for range 30 * time.Second / TickInterval {
		o.run(TickInterval, func(probe Probe) time.Duration {
			if probe.Relay == "" && slices.Contains(silentServers, probe.To) {
				return noReply
			}
			return usualDelay
		})
		require.LessOrEqual(t, len(o.actions.Probes), 2*maxUnreportedPerTick)
	}
	require.Len(t, o.ListSuspects(), len(silentServers))
	for _, suspect := range o.ListSuspects() {
		require.NotEmpty(t, suspect.Relay, suspect.Address)
	}
}

func TestServerProbesALastingSuspectOnceASecond(t *testing.T) {
	o := newObservation(3)
	o.Observer, o.isUnreported = NewObserver(false, 0), true
	getDelay := o.delayFirst(noReply, usualDelay)
	o.run(2*time.Second, getDelay)
	require.Equal(t, []Suspect{{Address: o.servers[0], Relay: o.servers[1]}}, o.ListSuspects())
	o.run(2*time.Second, getDelay)
	probeCount := 0
	o.run(10*time.Second, func(probe Probe) time.Duration {
		probeCount++
		return getDelay(probe)
	})
	require.Equal(t, 10*(len(o.servers)+1), probeCount)
	o.run(8*time.Second, o.delayFirst(usualDelay, usualDelay))
	require.Empty(t, o.ListSuspects())
}
