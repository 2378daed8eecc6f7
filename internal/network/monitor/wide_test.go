package monitor

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/loop"
	"github.com/jorvik-market/jorvik/internal/network/health"
	"github.com/jorvik-market/jorvik/internal/network/transport"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

type countingLoop struct {
	loop.Loop
	postCount int
}

func (l *countingLoop) Post(task func()) {
	l.postCount++
	l.Loop.Post(task)
}

func TestManyChangedReportsStartFewClassificationsAndBlockNoReader(t *testing.T) {
	s, _, monitors := startMonitors()
	m, counting := monitors[0], &countingLoop{Loop: monitors[0].loop}
	m.loop = counting
	for index := range 1000 {
		report := &health.Report{Lifetime: time.Second, Suspicions: []health.Suspicion{{Address: "b"}}}
		m.handleMessage(keyspace.Address(fmt.Sprint("observer-", index)), "", encodeProbe(1, 0, report))
	}
	require.Equal(t, maxUpdatesPerTick, counting.postCount)
	s.RunFor(health.TickInterval)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	view, _ := m.GetView()
	require.True(t, view.IsDegraded("b"))
}

// routedCluster has one shard, which "leader" leads.
type routedCluster struct{ fixedCluster }

func (routedCluster) GetRoutes() ([]keyspace.Route, uint64) {
	replicas := []keyspace.Replica{{Address: "leader"}, {Address: "follower"}}
	return []keyspace.Route{{Descriptor: keyspace.Descriptor{Replicas: replicas}, Leader: "leader"}}, 1
}

func TestFollowerRelaysToALeaderThatNoMetadataMemberReaches(t *testing.T) {
	s := simenv.New(1, simenv.Config{})
	var hosts []*simenv.Host
	var monitors []*Monitor
	for _, address := range []keyspace.Address{"a", "b", "c", "leader", "follower"} {
		host := s.AddHost(address)
		process := host.Start()
		m := New(Config{Runtime: process, Network: process})
		m.SetClusterID(1)
		m.Start(routedCluster{}, Server{GetDiskDelay: getNoDelay, GetLastSyncDelay: getNoDelay, OnViewChange: func(health.View) {}})
		hosts, monitors = append(hosts, host), append(monitors, m)
	}
	s.Partition(hosts[:3], hosts[3:4])
	hasArrived := false
	monitors[3].Handle(transport.ChannelShardRequest, func(keyspace.Address, []byte) { hasArrived = true })
	for s.Now() < 10*time.Second && !hasArrived {
		monitors[0].Send("leader", transport.ChannelShardRequest, []byte("request"))
		s.RunFor(100 * time.Millisecond)
	}
	require.True(t, hasArrived)
}

// A busy gateway probes every server, so 1,000 servers on one machine wake 40,000 times a second for these samples alone.
func TestKnownBugOneProbeStartsOverAHundredCPUSamples(t *testing.T) {
	s, _, monitors := startMonitors()
	sampleCount := 0
	monitors[0].server.CPUClock.GetCPUTime = func() time.Duration {
		sampleCount++
		return 0
	}
	monitors[0].handleMessage("b", "", encodeProbe(1, 0, nil))
	s.RunFor(10 * time.Second)
	require.Greater(t, sampleCount, 100)
}
