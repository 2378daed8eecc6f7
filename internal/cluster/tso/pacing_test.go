package tso

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/network/transport"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

func (f *fixture) countRequests() (requestCount *int) {
	requestCount = new(int)
	f.Intercept(func(message simenv.Message) bool {
		if message.Channel == transport.ChannelOracleRequest {
			*requestCount++
		}
		return true
	})
	return requestCount
}

func (f *fixture) addClients(count int, isServer bool) (clients []*Client) {
	for i := range count {
		process := f.AddHost(keyspace.Address(fmt.Sprintf("client-%t-%d", isServer, i))).Start()
		clients = append(clients, NewClient(ClientConfig{Runtime: process, Network: process, Locator: f, IsServer: isServer}))
	}
	return clients
}

// runCalls makes callRate calls per second on random clients, checks their order, and returns the highest latency.
func (f *fixture) runCalls(clients []*Client, callRate int, duration time.Duration) (maxLatency time.Duration) {
	for end := f.Now() + duration; f.Now() < end; f.RunFor(time.Second / time.Duration(callRate)) {
		startedAt := f.Now()
		f.client = clients[f.Random().IntN(len(clients))]
		f.startCall(1, func(keyspace.Timestamp) { maxLatency = max(maxLatency, f.Now()-startedAt) })
	}
	f.waitForCalls()
	return maxLatency
}

func TestCallsShareRequests(t *testing.T) {
	f := newFixture(t, 1, simenv.NetworkConditions{})
	requestCount := f.countRequests()
	for range 300 {
		f.startCall(1, func(keyspace.Timestamp) {})
	}
	require.Equal(t, 1, *requestCount, "an idle client sends at once")
	f.waitForCalls()
	require.Equal(t, 2, *requestCount)
}

func TestCallsWaitAtTheLimitOfOpenRequests(t *testing.T) {
	f := newFixture(t, 1, simenv.NetworkConditions{})
	f.getTimestamp()
	f.roundLatency = resendDelay / 2
	requestCount := f.countRequests()
	for range maxInFlight + 100 {
		f.startCall(1, func(keyspace.Timestamp) {})
		f.RunFor(f.roundLatency / (2 * maxInFlight))
	}
	require.LessOrEqual(t, *requestCount, maxInFlight)
	f.waitForCalls()
	require.Greater(t, *requestCount, maxInFlight)
}

// The durations are simulated.
func TestRequestsStayWithinTheirBudget(t *testing.T) {
	for _, load := range []struct {
		isServer                      bool
		clientCount, callRate, budget int
	}{
		{true, 9, 20_000, serverRequestBudget},
		{true, 90, 20_000, serverRequestBudget},
		{true, 90, 80_000, serverRequestBudget},
		{false, 24, 80_000, gatewayRequestBudget},
	} {
		f := newFixture(t, 1, simenv.NetworkConditions{})
		clients := f.addClients(load.clientCount, load.isServer)
		f.runCalls(clients, load.callRate, 3*pacingWindow)
		requestCount := f.countRequests()
		maxLatency := f.runCalls(clients, load.callRate, time.Second)
		require.LessOrEqual(t, *requestCount, load.budget+2*load.clientCount, "%+v", load)
		require.Less(t, maxLatency, time.Second*time.Duration(load.clientCount)/time.Duration(load.budget)+4*f.roundLatency, "%+v", load)
	}
}

func TestOnlyBusyClientsOfOneKindAreDelayed(t *testing.T) {
	f := newFixture(t, 1, simenv.NetworkConditions{})
	servers, gateways := f.addClients(90, true), f.addClients(16, false)
	f.getTimestamp()
	require.Less(t, f.runCalls(servers, serverRequestBudget/4, time.Second), 4*f.roundLatency, "at a low rate")
	require.Greater(t, f.runCalls(servers, 5*serverRequestBudget, 3*pacingWindow), 20*f.roundLatency)
	require.Less(t, f.runCalls(gateways, serverRequestBudget, pacingWindow), 4*f.roundLatency, "gateways")
	f.runCalls(servers, serverRequestBudget/4, time.Second)
	require.Less(t, f.runCalls(servers, serverRequestBudget/4, time.Second), 4*f.roundLatency, "after the peak")
}

func TestNewBatchTakesTheWaitingCallsAtOnce(t *testing.T) {
	f := newFixture(t, 1, simenv.NetworkConditions{})
	f.startCall(1, func(keyspace.Timestamp) {})
	requestCount := f.countRequests()
	f.startCall(1, func(keyspace.Timestamp) {})
	f.startBatchCall(7, false, func(keyspace.Timestamp) {})
	require.Equal(t, 1, *requestCount)
	f.waitForCalls()
	require.Equal(t, 1, *requestCount)
}

func TestBusyOracleWithMoreFollowersStartsFewerRounds(t *testing.T) {
	countEntries := func(learnerCount, callRate int) int {
		f := newFixture(t, 1, simenv.NetworkConditions{})
		f.learners = slices.Repeat([]keyspace.Replica{{Address: "learner", IsLearner: true}}, learnerCount)
		f.roundLatency = 5 * time.Millisecond
		for id := range keyspace.Timestamp(callRate) {
			f.startBatchCall(id+1, false, func(keyspace.Timestamp) {})
			f.RunFor(time.Second / time.Duration(callRate))
		}
		f.waitForCalls()
		return len(f.entries)
	}
	require.Greater(t, countEntries(0, 4*busyRequestRate), 600, "two followers keep the short interval")
	require.Less(t, countEntries(2, 4*busyRequestRate), 510)
	require.Greater(t, countEntries(2, 800), 600, "a lower rate keeps the short interval")
}

func TestSlowOracleThatAnswersInOrderGetsNoResends(t *testing.T) {
	f := newFixture(t, 1, simenv.NetworkConditions{})
	f.roundLatency = 2 * resendDelay
	const callCount, callInterval = 100, 5 * time.Millisecond
	startCalls := func() {
		for range callCount {
			f.startCall(1, func(keyspace.Timestamp) {})
			f.RunFor(callInterval)
		}
	}
	startCalls()
	requestCount := f.countRequests()
	startCalls()
	f.waitForCalls()
	require.Equal(t, callCount, *requestCount)
}

func TestLostRequestIsResentWhileLaterOnesAreAnswered(t *testing.T) {
	f := newFixture(t, 1, simenv.NetworkConditions{})
	f.getTimestamp()
	isAnswered := false
	f.Intercept(func(simenv.Message) bool { return false })
	f.startCall(1, func(keyspace.Timestamp) { isAnswered = true })
	f.Intercept(nil)
	for end := f.Now() + resendDelay + 2*checkInterval; f.Now() < end; f.RunFor(time.Millisecond) {
		f.startCall(1, func(keyspace.Timestamp) {})
	}
	require.True(t, isAnswered)
}

func TestServerBacksOffWhileTheOracleIsSilent(t *testing.T) {
	f := newFixture(t, 1, simenv.NetworkConditions{})
	f.client = f.addClients(1, true)[0]
	f.getTimestamp()
	requestCount := f.countRequests()
	f.hasQuorum, f.searchCount = false, 0
	f.startCall(1, func(keyspace.Timestamp) {})
	f.RunFor(2 * time.Second)
	require.InDelta(t, 10, *requestCount, 2)
	require.InDelta(t, 10, f.searchCount, 2)
	f.hasQuorum = true
	require.True(t, f.RunUntil(func() bool { return f.openCount == 0 }, maxResendDelay+2*checkInterval))
}
