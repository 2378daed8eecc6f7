package client

import (
	"math"
	"sync"
	"time"

	"github.com/jorvik-market/jorvik/internal/network/health"
)

const (
	comparisonInterval = 125 * time.Millisecond
	// A slow gateway gets 1/trialSpacing of its share of the orders, which shows its recovery and spares p99.
	trialSpacing = 500
	// A gateway without outcomes for stallTimeout gets no trial for trialPause, which outlasts
	// the 5 s after which a gateway that cannot reach the cluster fails its health check.
	stallTimeout = 3 * comparisonInterval
	trialPause   = 7 * time.Second
)

// latencyMeter sums one gateway's results since the last comparison.
type latencyMeter struct {
	mutex                    sync.Mutex
	totalLatency             time.Duration
	outcomeCount, errorCount int
}

func (m *latencyMeter) add(totalLatency time.Duration, outcomeCount, errorCount int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.totalLatency, m.outcomeCount, m.errorCount = m.totalLatency+totalLatency, m.outcomeCount+outcomeCount, m.errorCount+errorCount
}

// takeSample starts the next interval. oldestWait is that of the orders in flight.
func (m *latencyMeter) takeSample(oldestWait time.Duration) health.GatewaySample {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	sample := health.GatewaySample{Latency: oldestWait}
	if m.outcomeCount > 0 {
		sample = health.GatewaySample{Latency: m.totalLatency / time.Duration(m.outcomeCount), HasOutcomes: true}
	} else if m.errorCount > 0 {
		sample.Latency = math.MaxInt64
	}
	m.totalLatency, m.outcomeCount, m.errorCount = 0, 0, 0
	return sample
}

// compareGateways marks the gateways that answer orders much later than the others, or not at all.
func (c *Client) compareGateways() {
	for sleep(c.lifetime, comparisonInterval) {
		gateways := c.listGateways()
		scores, samples := make([]health.GatewayScore, len(gateways)), make([]health.GatewaySample, len(gateways))
		for index, each := range gateways {
			var oldestWait time.Duration
			if stream := each.sender.stream.Load(); stream != nil {
				oldestWait = stream.getOldestWait()
			}
			scores[index], samples[index] = each.score, each.latencies.takeSample(oldestWait)
		}
		health.CompareGateways(scores, samples)
		for index, each := range gateways {
			if !samples[index].HasOutcomes && samples[index].Latency >= stallTimeout {
				each.stalledAt = time.Now()
			}
			each.score = scores[index]
			each.isSlow.Store(scores[index].IsSlow)
			each.needsTrials.Store(scores[index].IsSlow && time.Since(each.stalledAt) > trialPause)
		}
	}
}
