package balancer

import (
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"
)

// Meter measures one gateway for one Balancer. It is safe for concurrent use.
type Meter struct {
	// RequestCount is the number of orders and unary calls that are queued or in flight. The sender keeps it.
	RequestCount atomic.Int64

	mutex sync.Mutex
	// orders and calls sum the current interval.
	orders, calls Sample
	// awaitedSince is the time of the first order that was sent after the last result, or zero.
	awaitedSince time.Time

	// lostShare has the bits of one minus the share.
	lostShare atomic.Uint64
	// state and isActive are guarded by the Balancer's mutex.
	state    shareState
	isActive bool
}

// RecordSend notes that orders were sent at now.
func (m *Meter) RecordSend(now time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.awaitedSince.IsZero() {
		m.awaitedSince = now
	}
}

// RecordOrders adds the results of one response.
func (m *Meter) RecordOrders(sample Sample) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.orders.totalLatency += sample.totalLatency
	m.orders.outcomeCount += sample.outcomeCount
	m.orders.lateCount += sample.lateCount
	m.orders.errorCount += sample.errorCount
	m.awaitedSince = time.Time{}
}

// RecordCall adds a unary call that succeeded. lateLimit is the result of Balancer.GetLateLimit.
func (m *Meter) RecordCall(latency, lateLimit time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.calls.RecordOutcome(latency, lateLimit)
}

// IsPaused reports that the gateway has no share, because its orders get no outcome.
func (m *Meter) IsPaused() bool { return m.getShare() == 0 }

func (m *Meter) getShare() float64 { return 1 - math.Float64frombits(m.lostShare.Load()) }

// drawCandidacy returns true with the probability of the gateway's share.
func (m *Meter) drawCandidacy(random *rand.Rand) bool {
	return m.lostShare.Load() == 0 || random.Float64() < m.getShare()
}

// takeSamples starts the next interval.
func (m *Meter) takeSamples(now time.Time) (orders, calls Sample) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	orders, calls, m.orders, m.calls = m.orders, m.calls, Sample{}, Sample{}
	if m.RequestCount.Load() == 0 {
		m.awaitedSince = time.Time{}
	} else if !m.awaitedSince.IsZero() {
		orders.silence = now.Sub(m.awaitedSince)
	}
	return orders, calls
}
