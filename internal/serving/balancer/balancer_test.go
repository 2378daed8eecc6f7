package balancer

import (
	"flag"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var seedFlag = flag.Uint64("seed", 1, "`seed` of the model's latencies and of its clients' choices")

// The model advances in steps of 1 ms, in each of which every client sends one message.
const messageOrderCount = 16

// modelGateway is one client's connection to a modelMachine.
type modelGateway struct {
	meter   Meter
	machine *modelMachine
}

func (g *modelGateway) GetMeter() *Meter   { return &g.meter }
func (g *modelGateway) IsSelectable() bool { return !g.machine.isDead }

type modelMessage struct {
	client  *Balancer[*modelGateway]
	gateway *modelGateway
	sentAt  time.Time
	// remainingSteps counts the steps in which the machine must still run.
	remainingSteps int
}

type modelMachine struct {
	isDead, isPaused bool
	// isStolen makes the machine alternate between running and pausing, each for 30 ms on average.
	isStolen bool
	// capacity is the number of messages that the machine starts in a step.
	capacity, credit float64
	queued, started  []modelMessage
	messageCount     int
}

type clusterModel struct {
	now       time.Time
	random    *rand.Rand
	kind      RequestKind
	machines  []*modelMachine
	clients   []*Balancer[*modelGateway]
	latencies []time.Duration
}

func newClusterModel(clientCount, machineCount int) *clusterModel {
	m := &clusterModel{now: time.Unix(1e9, 0), random: rand.New(rand.NewPCG(*seedFlag, 0))}
	for range machineCount {
		m.machines = append(m.machines, &modelMachine{capacity: 100})
	}
	for range clientCount {
		client := New[*modelGateway](m.now)
		client.random = m.random
		for _, machine := range m.machines {
			client.Add(&modelGateway{machine: machine})
		}
		m.clients = append(m.clients, client)
	}
	return m
}

// run returns the p99 of the messages that were answered within duration, and restarts each machine's messageCount.
func (m *clusterModel) run(duration time.Duration) time.Duration {
	m.latencies = m.latencies[:0]
	for _, machine := range m.machines {
		machine.messageCount = 0
	}
	for end := m.now.Add(duration); m.now.Before(end); m.now = m.now.Add(time.Millisecond) {
		for _, client := range m.clients {
			gateway, _ := client.Select(m.now, m.kind, nil)
			gateway.meter.RequestCount.Add(messageOrderCount)
			if m.kind == KindOrder {
				gateway.meter.RecordSend(m.now)
			}
			gateway.machine.messageCount++
			message := modelMessage{client, gateway, m.now, 15 + int(m.random.ExpFloat64()*7)}
			gateway.machine.queued = append(gateway.machine.queued, message)
		}
		for _, machine := range m.machines {
			m.stepMachine(machine)
		}
	}
	slices.Sort(m.latencies)
	return m.latencies[len(m.latencies)*99/100]
}

func (m *clusterModel) stepMachine(machine *modelMachine) {
	if machine.isStolen && m.random.IntN(30) == 0 {
		machine.isPaused = !machine.isPaused
	}
	if machine.isPaused {
		return
	}
	machine.credit = min(machine.credit, 1) + machine.capacity
	for ; machine.credit >= 1 && len(machine.queued) > 0; machine.credit-- {
		machine.started, machine.queued = append(machine.started, machine.queued[0]), machine.queued[1:]
	}
	unanswered := machine.started[:0]
	for _, message := range machine.started {
		if message.remainingSteps--; message.remainingSteps > 0 {
			unanswered = append(unanswered, message)
			continue
		}
		latency, meter := m.now.Sub(message.sentAt), &message.gateway.meter
		m.latencies = append(m.latencies, latency)
		meter.RequestCount.Add(-messageOrderCount)
		if m.kind == KindCall {
			meter.RecordCall(latency, message.client.GetLateLimit())
			continue
		}
		var sample Sample
		for range messageOrderCount {
			sample.RecordOutcome(latency, message.client.GetLateLimit())
		}
		meter.RecordOrders(sample)
	}
	machine.started = unanswered
}

// getLoad returns a machine's messages in the last run, relative to an even split.
func (m *clusterModel) getLoad(index int) float64 {
	totalCount := 0
	for _, machine := range m.machines {
		totalCount += machine.messageCount
	}
	return float64(m.machines[index].messageCount*len(m.machines)) / float64(totalCount)
}

func TestGatewaysThatLoseHalfTheirCPUDoNotSetTheTail(t *testing.T) {
	for _, kind := range []RequestKind{KindOrder, KindCall} {
		m := newClusterModel(16, 16)
		m.kind = kind
		healthy := m.run(5 * time.Second)
		for _, machine := range m.machines[:4] {
			machine.isStolen = true
		}
		first := m.run(5 * time.Second)
		later := m.run(30 * time.Second)
		t.Logf("kind %d: p99 %v while healthy, %v in the first 5 s, then %v at load %.3f", kind, healthy, first, later, m.getLoad(0))
		require.LessOrEqual(t, later, healthy*5/4, "kind %d", kind)
	}
}

func TestPausedOrDeadGatewayLosesItsTrafficWithin100msAndRegainsIt(t *testing.T) {
	for _, machineCount := range []int{2, 16} {
		for _, isDead := range []bool{false, true} {
			m := newClusterModel(64, machineCount)
			m.run(time.Second)
			m.machines[0].isPaused, m.machines[0].isDead = !isDead, isDead
			m.run(100 * time.Millisecond)
			m.run(time.Second)
			require.Less(t, m.getLoad(0), 0.05, "%d gateways, isDead %v", machineCount, isDead)
			m.machines[0].isPaused, m.machines[0].isDead = false, false
			for start := m.now; m.getLoad(0) < 0.2; m.run(time.Second) {
				require.Less(t, m.now.Sub(start), 3*time.Minute, "%d gateways, isDead %v", machineCount, isDead)
			}
		}
	}
}

func TestClientUsesFewGatewaysUntilTheyAreOverloaded(t *testing.T) {
	m := newClusterModel(1, 16)
	countUsed := func() (usedCount int) {
		for index := range m.machines {
			if m.getLoad(index) > 0.25 {
				usedCount++
			}
		}
		return usedCount
	}
	m.run(500 * time.Millisecond)
	require.LessOrEqual(t, countUsed(), minActiveCount+2)
	for _, machine := range m.machines {
		machine.capacity = 0.1
	}
	m.run(10 * time.Second)
	require.Less(t, m.run(10*time.Second), 1500*time.Millisecond)
	require.GreaterOrEqual(t, countUsed(), 10)
}

// A herd would exceed a gateway's capacity, which is 1.5 times an even split.
func TestManyClientsStayWithinEachGatewaysCapacity(t *testing.T) {
	m := newClusterModel(32, 8)
	healthy := m.run(time.Second)
	for _, machine := range m.machines {
		machine.capacity = 6
	}
	m.machines[0].capacity = 1
	m.run(5 * time.Second)
	for second := range 25 {
		p99 := m.run(time.Second)
		require.Less(t, p99, 2*healthy, "second %d", second)
	}
}

func TestOnlyOrdersProbeASlowGateway(t *testing.T) {
	m := newClusterModel(1, 2)
	m.machines[0].capacity = 0.002
	m.run(5 * time.Second)
	for m.clients[0].List()[0].meter.IsPaused() || m.clients[0].List()[0].meter.RequestCount.Load() > 0 {
		m.machines[0].capacity = 100
		m.run(comparisonInterval)
	}
	var counts [2]int
	for _, kind := range []RequestKind{KindOrder, KindCall} {
		for range 100_000 {
			if gateway, _ := m.clients[0].Select(m.now, kind, nil); gateway.machine == m.machines[0] {
				counts[kind]++
			}
		}
	}
	require.Positive(t, counts[KindOrder])
	require.Zero(t, counts[KindCall])
}
