package simenv

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/network/transport"
)

func TestEventsRunInTimeOrder(t *testing.T) {
	simulator := New(1, Config{})
	var times []time.Duration
	for range 1000 {
		simulator.After(simulator.DrawDuration(0, time.Second), func() { times = append(times, simulator.Now()) })
	}
	require.True(t, simulator.RunUntil(func() bool { return len(times) == 1000 }, time.Second))
	require.True(t, slices.IsSorted(times))
	require.False(t, simulator.RunUntil(func() bool { return false }, time.Second))
}

func TestLoopKeepsPostOrderAcrossPause(t *testing.T) {
	simulator := New(1, Config{SlowTaskRate: 0.1})
	host := simulator.AddHost("a")
	eventLoop := host.Start().NewLoop("test")
	var order []int
	for i := range 100 {
		eventLoop.Post(func() { order = append(order, i) })
	}
	simulator.RunUntil(func() bool { return len(order) > 0 }, time.Second)
	host.Pause()
	countAtPause := len(order)
	simulator.RunFor(time.Second)
	require.Len(t, order, countAtPause)
	host.Resume()
	simulator.RunFor(time.Second)
	require.Len(t, order, 100)
	require.True(t, slices.IsSorted(order))
}

func TestCancelledTasksDoNotRun(t *testing.T) {
	simulator := New(1, Config{})
	failTest := func() { t.Error("a cancelled task ran") }
	process := simulator.AddHost("a").Start()
	process.NewLoop("stopped").After(time.Millisecond, failTest).Stop()

	closedLoop, hasWorkRun := process.NewLoop("closed"), false
	closedLoop.Background(func() { hasWorkRun = true }, failTest)
	closedLoop.Post(closedLoop.Close)
	closedLoop.Post(failTest)

	crashedHost := simulator.AddHost("b")
	crashedHost.Start().NewLoop("crashed").Background(failTest, failTest)
	crashedHost.Kill()
	crashedHost.Start()

	simulator.RunFor(time.Second)
	require.True(t, hasWorkRun)
}

func TestStalledDiskHoldsBackgroundWork(t *testing.T) {
	simulator := New(1, Config{})
	host, isDone := simulator.AddHost("a"), false
	host.Start().NewLoop("test").Background(func() {}, func() { isDone = true })
	host.StallDisk(time.Second)
	require.True(t, simulator.RunUntil(func() bool { return isDone }, time.Minute))
	require.Greater(t, simulator.Now(), time.Second)
}

type testPeer struct {
	*Host
	received    []string
	disconnects []keyspace.Address
}

func startPeer(simulator *Simulator, address keyspace.Address) *testPeer {
	peer := &testPeer{Host: simulator.AddHost(address)}
	process := peer.Start()
	process.Handle(transport.ChannelRaft, func(_ keyspace.Address, data []byte) {
		peer.received = append(peer.received, string(data))
	})
	process.OnDisconnect(func(address keyspace.Address) { peer.disconnects = append(peer.disconnects, address) })
	return peer
}

func (p *testPeer) sendText(to *testPeer, text string) {
	p.Process().Send(to.Address(), transport.ChannelRaft, []byte(text))
}

func runExchange(seed uint64, conditions NetworkConditions) (received []string, fingerprint uint64) {
	simulator := New(seed, Config{Network: conditions})
	sender, receiver := startPeer(simulator, "a"), startPeer(simulator, "b")
	for i := range 200 {
		sender.sendText(receiver, fmt.Sprintf("%03d", i))
	}
	simulator.RunFor(time.Second)
	return receiver.received, simulator.Fingerprint()
}

func TestNetworkConditions(t *testing.T) {
	received, _ := runExchange(1, NetworkConditions{})
	require.Len(t, received, 200)
	require.True(t, slices.IsSorted(received))

	received, _ = runExchange(1, NetworkConditions{DropRate: 0.5})
	require.InDelta(t, 100, len(received), 30)

	received, _ = runExchange(1, NetworkConditions{DuplicateRate: 0.5})
	require.InDelta(t, 300, len(received), 30)

	received, _ = runExchange(1, NetworkConditions{ReorderRate: 0.5})
	require.Len(t, received, 200)
	require.False(t, slices.IsSorted(received))
}

func TestFingerprintDependsOnlyOnSeed(t *testing.T) {
	conditions := NetworkConditions{DropRate: 0.1, DuplicateRate: 0.1, ReorderRate: 0.1}
	_, first := runExchange(1, conditions)
	_, replayed := runExchange(1, conditions)
	_, other := runExchange(2, conditions)
	require.Equal(t, first, replayed)
	require.NotEqual(t, first, other)
}

func TestOneWayPartition(t *testing.T) {
	simulator := New(1, Config{})
	a, b := startPeer(simulator, "a"), startPeer(simulator, "b")
	simulator.PartitionOneWay([]*Host{a.Host}, []*Host{b.Host})
	a.sendText(b, "dropped")
	b.sendText(a, "delivered")
	simulator.Heal()
	a.sendText(b, "healed")
	simulator.RunFor(time.Second)
	require.Equal(t, []string{"delivered"}, a.received)
	require.Equal(t, []string{"healed"}, b.received)
}

func TestInterceptedMessageArrivesWhenDelivered(t *testing.T) {
	simulator := New(1, Config{})
	a, b := startPeer(simulator, "a"), startPeer(simulator, "b")
	var held Message
	simulator.Intercept(func(message Message) bool { held = message; return false })
	a.sendText(b, "held")
	simulator.RunFor(time.Second)
	require.Empty(t, b.received)
	simulator.Deliver(held)
	simulator.RunFor(time.Second)
	require.Equal(t, []string{"held"}, b.received)
}

func TestCrashReportsDisconnectUnlessSilent(t *testing.T) {
	for _, isSilent := range []bool{false, true} {
		simulator := New(1, Config{})
		a, b := startPeer(simulator, "a"), startPeer(simulator, "b")
		a.sendText(b, "connect")
		b.Crash(CrashMode{IsSilent: isSilent})
		simulator.RunFor(time.Second)
		require.Equal(t, !isSilent, slices.Contains(a.disconnects, "b"))
		require.Empty(t, b.received)
	}
}
