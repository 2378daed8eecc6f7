package client

import (
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"
)

// latencyMeter sums one gateway's results since the last comparison, and holds the result of that comparison.
type latencyMeter struct {
	mutex  sync.Mutex
	sample latencySample

	// lateLimit is a time.Duration, and lostShare the bits of one minus the gateway's share.
	lateLimit atomic.Int64
	lostShare atomic.Uint64
}

func (m *latencyMeter) getLateLimit() time.Duration { return time.Duration(m.lateLimit.Load()) }

func (m *latencyMeter) add(sample latencySample) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.sample.totalLatency += sample.totalLatency
	m.sample.outcomeCount += sample.outcomeCount
	m.sample.lateCount += sample.lateCount
	m.sample.errorCount += sample.errorCount
}

// takeSample starts the next interval.
func (m *latencyMeter) takeSample() latencySample {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	sample := m.sample
	m.sample = latencySample{}
	return sample
}

// isSlow reports that the gateway has less than a full share.
func (m *latencyMeter) isSlow() bool { return m.lostShare.Load() != 0 }

// drawCandidacy returns true with the probability of the gateway's share.
func (m *latencyMeter) drawCandidacy() bool {
	return !m.isSlow() || rand.Float64() >= math.Float64frombits(m.lostShare.Load())
}

// compareGateways updates the gateways' shares in every comparisonInterval.
func (c *Client) compareGateways() {
	var lateLimit time.Duration
	for sleep(c.lifetime, comparisonInterval) {
		gateways, now := c.listGateways(), time.Now()
		shares, samples := make([]*gatewayShare, len(gateways)), make([]latencySample, len(gateways))
		for index, each := range gateways {
			shares[index], samples[index] = &each.share, each.latencies.takeSample()
			if stream := each.sender.stream.Load(); stream != nil {
				samples[index].oldestWait = stream.getOldestWait()
			}
		}
		lateLimit = updateShares(now, shares, samples, lateLimit)
		for _, each := range gateways {
			each.latencies.lateLimit.Store(int64(lateLimit))
			each.latencies.lostShare.Store(math.Float64bits(1 - each.share.getShare(now)))
		}
	}
}
