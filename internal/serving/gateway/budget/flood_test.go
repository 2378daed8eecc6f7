package budget

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The model is one FIFO resource that answers modelCapacity orders in each step of 1 ms, and refuses beyond modelBacklog.
const modelCapacity, modelBacklog = 100, 150 * 100

type modelCaller struct {
	floodLimiter
	// ordersPerStep are sent, of which the resource refuses only those of a caller above 10.
	ordersPerStep               int
	answeredCount, limitedCount int
	latencies                   []time.Duration
}

type modelOrder struct {
	caller *modelCaller
	sentAt time.Time
}

type floodModel struct {
	now         time.Time
	baseLatency time.Duration
	others      protectedOrders
	callers     []*modelCaller
	queue       []modelOrder
}

func newFloodModel(ordersPerStep ...int) *floodModel {
	m := &floodModel{now: time.Unix(1e9, 0), baseLatency: 5 * time.Millisecond}
	for _, count := range ordersPerStep {
		m.callers = append(m.callers, &modelCaller{ordersPerStep: count})
	}
	return m
}

// run returns the fraction of the capacity that was used, and restarts the callers' counts.
func (m *floodModel) run(duration time.Duration) (utilization float64) {
	for _, caller := range m.callers {
		caller.answeredCount, caller.limitedCount, caller.latencies = 0, 0, nil
	}
	answeredCount := 0
	for end := m.now.Add(duration); m.now.Before(end); m.now = m.now.Add(time.Millisecond) {
		m.callers = append(m.callers[1:], m.callers[0]) // No caller is always the first.
		for _, caller := range m.callers {
			m.sendOrders(caller)
		}
		for count := 0; count < modelCapacity && len(m.queue) > 0 && m.now.Sub(m.queue[0].sentAt) >= m.baseLatency; count++ {
			caller, latency, counts := m.queue[0].caller, m.now.Sub(m.queue[0].sentAt), AnswerCounts{Answered: 1}
			for index, lateLatency := range LateLatencies {
				if latency > lateLatency {
					counts.Late[index] = 1
				}
			}
			caller.recordAnswers(counts, &m.others)
			caller.answeredCount, caller.latencies = caller.answeredCount+1, append(caller.latencies, latency)
			m.queue, answeredCount = m.queue[1:], answeredCount+1
		}
	}
	return float64(answeredCount) / float64(modelCapacity*duration.Milliseconds())
}

func (m *floodModel) sendOrders(caller *modelCaller) {
	sentCount := caller.ordersPerStep
	admittedCount := caller.admitOrders(m.now, sentCount, sentCount, 100*sentCount, &m.others)
	caller.limitedCount += sentCount - admittedCount
	if sentCount > 10 {
		admittedCount = min(admittedCount, max(modelBacklog-len(m.queue), 0))
	}
	m.queue = append(m.queue, slices.Repeat([]modelOrder{{caller, m.now}}, admittedCount)...)
	caller.recordAnswers(AnswerCounts{Refused: sentCount - admittedCount}, &m.others)
}

func TestLightCallerDoesNotWaitBehindAFlood(t *testing.T) {
	m := newFloodModel(300, 2)
	flood, light := m.callers[0], m.callers[1]
	m.run(3 * time.Second)
	require.Greater(t, m.run(20*time.Second), 0.9)
	require.Less(t, slices.Max(light.latencies), 50*time.Millisecond)
	require.Zero(t, light.limitedCount)

	light.ordersPerStep = 0
	m.run(3 * time.Second)
	m.run(time.Second)
	require.Zero(t, flood.limitedCount, "without another caller")
}

func TestFloodKeepsAThirdWhateverDelaysTheOthersAndAllOnceItEnds(t *testing.T) {
	m := newFloodModel(300, 2)
	flood := m.callers[0]
	m.baseLatency = 60 * time.Millisecond
	m.run(5 * time.Second)
	require.Greater(t, m.run(20*time.Second), 0.3)

	flood.ordersPerStep = 90
	m.run(2 * time.Second)
	m.run(time.Second)
	require.Zero(t, flood.limitedCount, "below the capacity")
}

func TestCallersThatOverloadTogetherAreNotLimited(t *testing.T) {
	m := newFloodModel(30, 30, 30, 30, 30, 30, 10)
	m.baseLatency = 30 * time.Millisecond
	m.run(10 * time.Second)
	for _, caller := range m.callers {
		require.Zero(t, caller.limitedCount)
	}
}

func TestRetriesAfterAnOutageDoNotKeepACallerLimited(t *testing.T) {
	const ordersPerStep, retryInterval = 20, 500
	for _, baseLatency := range []time.Duration{25 * time.Millisecond, 70 * time.Millisecond} {
		m := newFloodModel(ordersPerStep, 1)
		caller, backlog := m.callers[0], 0
		m.baseLatency = baseLatency
		runWithRetries := func(duration time.Duration) {
			for end := m.now.Add(duration); m.now.Before(end); {
				retryCount := (backlog + retryInterval - 1) / retryInterval
				caller.ordersPerStep, backlog = ordersPerStep+retryCount, backlog-retryCount
				m.run(time.Millisecond)
				backlog += caller.limitedCount
			}
		}
		runWithRetries(5 * time.Second)
		backlog = 5000 * ordersPerStep // The cluster has refused the orders of 5 s.
		caller.openCount += backlog
		caller.recordAnswers(AnswerCounts{Refused: backlog}, &m.others)
		caller.getPeriod().sentCount += backlog
		runWithRetries(10 * time.Second)
		require.Zero(t, backlog, "orders to retry with a latency of %v", baseLatency)
		require.Zero(t, caller.limit)
	}
}
