package balancer

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// shareModel runs clients that divide their orders by their shares. All of them compare at the same moments.
type shareModel struct {
	now        time.Time
	random     *rand.Rand
	shares     [][]*shareState
	lateLimits []time.Duration
}

// modelOrderCount is the number of orders of one client in one interval.
const modelOrderCount = 400

func newShareModel(clientCount, gatewayCount int) *shareModel {
	m := &shareModel{random: rand.New(rand.NewPCG(1, 1)), lateLimits: make([]time.Duration, clientCount)}
	for range clientCount {
		var shares []*shareState
		for range gatewayCount {
			shares = append(shares, &shareState{share: 1})
		}
		m.shares = append(m.shares, shares)
	}
	return m
}

func (m *shareModel) getFraction(shares []*shareState, index int) float64 {
	total := 0.0
	for _, each := range shares {
		total += each.getShare(m.now)
	}
	return shares[index].getShare(m.now) / total
}

// getLoad returns a gateway's fraction of all orders.
func (m *shareModel) getLoad(index int) (load float64) {
	for _, shares := range m.shares {
		load += m.getFraction(shares, index) / float64(len(m.shares))
	}
	return load
}

// run adds getDelay to a latency with a long tail, which is the cluster's. It returns the range of the first gateway's load.
func (m *shareModel) run(duration time.Duration, getDelay func(index int, load float64) time.Duration) (minLoad, maxLoad float64) {
	minLoad = 1
	for end := m.now.Add(duration); m.now.Before(end); m.now = m.now.Add(comparisonInterval) {
		loads := make([]float64, len(m.shares[0]))
		for index := range loads {
			loads[index] = m.getLoad(index)
		}
		minLoad, maxLoad = min(minLoad, loads[0]), max(maxLoad, loads[0])
		for client, shares := range m.shares {
			samples := make([]Sample, len(shares))
			for index := range samples {
				for range int(modelOrderCount*m.getFraction(shares, index) + m.random.Float64()) {
					latency := 15*time.Millisecond + time.Duration(m.random.ExpFloat64()*float64(10*time.Millisecond))
					samples[index].RecordOutcome(latency+getDelay(index, loads[index]), m.lateLimits[client])
				}
			}
			m.lateLimits[client] = updateShares(m.now, shares, samples, m.lateLimits[client])
		}
	}
	return minLoad, maxLoad
}

func TestSlowClusterChangesNoShare(t *testing.T) {
	m := newShareModel(4, 4)
	for _, delay := range []time.Duration{0, time.Second, 0} {
		minLoad, maxLoad := m.run(time.Minute, func(int, float64) time.Duration { return delay })
		require.InDelta(t, 0.25, minLoad, 0.06, "delay %v", delay)
		require.InDelta(t, 0.25, maxLoad, 0.06, "delay %v", delay)
	}
}

// The gateway's mean latency stays below the limit for a late order.
func TestGatewayWithALongTailLosesItsShareUntilItRecovers(t *testing.T) {
	for _, gatewayCount := range []int{2, 16} {
		m, fairLoad := newShareModel(8, gatewayCount), 1/float64(gatewayCount)
		getDelay := func(index int, _ float64) time.Duration {
			if index == 0 && m.random.IntN(4) == 0 {
				return 80 * time.Millisecond
			}
			return 0
		}
		m.run(5*time.Second, getDelay)
		_, maxLoad := m.run(time.Minute, getDelay)
		require.Less(t, maxLoad, fairLoad/20, "%d gateways", gatewayCount)
		m.run(2*time.Minute, func(int, float64) time.Duration { return 0 })
		require.Greater(t, m.getLoad(0), fairLoad*0.8, "%d gateways after the recovery", gatewayCount)
	}
}

// Neither gateway can take all orders, so a client that moved them all would have to move them back.
func TestClientsSettleWithinEachGatewaysCapacity(t *testing.T) {
	m, capacities := newShareModel(16, 2), []float64{0.35, 0.85}
	getDelay := func(index int, load float64) time.Duration {
		return time.Duration(max(load/capacities[index]-1, 0) * float64(500*time.Millisecond))
	}
	m.run(5*time.Second, getDelay)
	minLoad, maxLoad := m.run(time.Minute, getDelay)
	require.Greater(t, minLoad, 1-capacities[1])
	require.Less(t, maxLoad, 1.15*capacities[0])
}

// Each of two gateways serves 60% of the orders, and refuses any more at once.
func TestPausedGatewayReturnsWhenTheOtherRefusesItsLoad(t *testing.T) {
	const capacity, latency = modelOrderCount * 6 / 10, 20 * time.Millisecond
	m := newShareModel(1, 2)
	shares, refusedCount := m.shares[0], 0
	for interval := range 100 {
		samples := make([]Sample, len(shares))
		for index := range samples {
			for order := range int(modelOrderCount*m.getFraction(shares, index) + m.random.Float64()) {
				if isStalled := index == 0 && interval >= 5 && interval < 7; !isStalled && order < capacity {
					samples[index].RecordOutcome(latency, m.lateLimits[0])
				} else if samples[index].RecordError(); interval >= 30 {
					refusedCount++
				}
			}
		}
		m.lateLimits[0] = updateShares(m.now, shares, samples, m.lateLimits[0])
		m.now = m.now.Add(comparisonInterval)
	}
	require.Zero(t, refusedCount)
}
