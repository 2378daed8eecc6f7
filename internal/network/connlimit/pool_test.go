package connlimit

import (
	"fmt"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

type testPool struct {
	Pool
	capacity int64
	evicted  []string
}

func newTestPool(capacity int64) *testPool {
	p := &testPool{capacity: capacity}
	p.GetCapacity = func() int64 { return p.capacity }
	return p
}

func (p *testPool) addConnection(name, ip string, cost int64) *Entry {
	return p.Add(&net.TCPAddr{IP: net.ParseIP(ip)}, cost, func() { p.evicted = append(p.evicted, name) })
}

func TestFloodDisplacesTheOldestConnectionsOfItsOwnSource(t *testing.T) {
	for _, floodIPs := range [][]string{{"192.0.2.2"}, {"2001:db8::1", "2001:db8::2", "2001:db8::3", "2001:db8::4"}} {
		p := newTestPool(30)
		p.addConnection("member", "192.0.2.1", 11)
		for index := range 4 {
			p.addConnection(fmt.Sprint(index), floodIPs[index%len(floodIPs)], 9)
		}
		require.Equal(t, []string{"0", "1"}, p.evicted)
	}
}

func TestFloodFromManySourcesSparesHandshakesInProgress(t *testing.T) {
	const capacity, baseCost, handshakeCost, floodInterval = 32 << 20, 24 << 10, 8 << 10, 500 * time.Microsecond
	for _, test := range []struct {
		sourceCount, handshakeCount int
		floodCost                   int64
		handshakeDuration           time.Duration
	}{
		{1, 100, baseCost, 2 * time.Second},
		{10, 1, baseCost, 2 * time.Second},
		{60_000, 1, baseCost, 400 * time.Millisecond},
		{60_000, 50, baseCost, 50 * time.Millisecond},
		{60_000, 1, maxUsualCost, 400 * time.Millisecond},
		{60_000, 1, 4 * maxUsualCost, 400 * time.Millisecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			p, floodCount := newTestPool(capacity), 0
			runFlood := func(duration time.Duration) {
				for range duration / floodInterval {
					source := floodCount % test.sourceCount
					p.addConnection("flood", fmt.Sprintf("10.0.%d.%d", source/256, source%256), baseCost).Charge(test.floodCost - baseCost)
					floodCount++
					time.Sleep(floodInterval)
				}
			}
			runFlood(time.Second)
			require.NotEmpty(t, p.evicted)
			for range test.handshakeCount {
				p.addConnection("member", "192.0.2.1", baseCost).Charge(handshakeCost)
			}
			runFlood(test.handshakeDuration)
			require.False(t, slices.Contains(p.evicted, "member"), "%+v", test)
			require.LessOrEqual(t, p.cost, p.capacity)
		})
	}
}

func TestCostlyConnectionDisplacesNoUsualOne(t *testing.T) {
	p := newTestPool(4 * maxUsualCost)
	p.addConnection("usual", "192.0.2.1", maxUsualCost)
	p.addConnection("costly", "192.0.2.1", 1).Charge(p.capacity)
	require.Equal(t, []string{"costly"}, p.evicted)
}

func TestEntriesThatHaveLeftCostNothing(t *testing.T) {
	p := newTestPool(30)
	removed, evicted := p.addConnection("removed", "192.0.2.1", 10), p.addConnection("evicted", "192.0.2.1", 10)
	require.True(t, removed.Remove())
	removed.Charge(100)
	require.Empty(t, p.evicted)
	p.capacity = 9
	p.Trim()
	evicted.Charge(-5)
	require.False(t, evicted.Remove())
	require.Equal(t, []string{"evicted"}, p.evicted)
	require.Zero(t, p.cost)
	require.Empty(t, p.groups)
}
