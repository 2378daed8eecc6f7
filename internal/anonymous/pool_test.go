package anonymous

import (
	"fmt"
	"net"
	"testing"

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
