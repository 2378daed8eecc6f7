package monitor

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/network/health"
	"github.com/jorvik-market/jorvik/internal/network/transport"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

type fixedCluster struct{}

func (fixedCluster) GetRoutes() ([]keyspace.Route, uint64) { return nil, 0 }
func (fixedCluster) ListMetaMembers() []keyspace.Address   { return []keyspace.Address{"a", "b", "c"} }

func getNoDelay() time.Duration { return 0 }

func startMonitors() (s *simenv.Simulator, hosts []*simenv.Host, monitors []*Monitor) {
	s = simenv.New(1, simenv.Config{})
	for _, address := range (fixedCluster{}).ListMetaMembers() {
		host := s.AddHost(address)
		process := host.Start()
		m := New(Config{Runtime: process, Network: process})
		m.SetClusterID(1)
		m.Start(fixedCluster{}, Server{GetDiskDelay: getNoDelay, GetLastSyncDelay: getNoDelay, OnViewChange: func(health.View) {}})
		hosts, monitors = append(hosts, host), append(monitors, m)
	}
	return s, hosts, monitors
}

func TestRelayCarriesRequestsAndReplies(t *testing.T) {
	s, hosts, monitors := startMonitors()
	s.Partition(hosts[:1], hosts[1:2])
	monitors[1].Handle(transport.ChannelOracleRequest, func(from keyspace.Address, message []byte) {
		monitors[1].Send(from, transport.ChannelOracleReply, message)
	})
	monitors[1].Handle(transport.ChannelRaft, func(keyspace.Address, []byte) { t.Error("a Raft message was relayed") })
	var actual []keyspace.Address
	monitors[0].Handle(transport.ChannelOracleReply, func(from keyspace.Address, message []byte) {
		require.Equal(t, "request", string(message))
		actual = append(actual, from)
	})
	for s.Now() < 2*time.Second && actual == nil {
		monitors[0].Send("b", transport.ChannelOracleRequest, []byte("request"))
		monitors[0].Send("b", transport.ChannelRaft, nil)
		s.RunFor(50 * time.Millisecond)
	}
	require.Equal(t, []keyspace.Address{"b"}, actual)
}

func TestOnlyWellFormedEnvelopesOfTheOwnClusterAreDelivered(t *testing.T) {
	_, _, monitors := startMonitors()
	deliveredCount := 0
	for _, channel := range []transport.Channel{transport.ChannelShardRequest, transport.ChannelRaft} {
		monitors[0].Handle(channel, func(keyspace.Address, []byte) { deliveredCount++ })
	}
	valid := encodeEnvelope(kindForwarded, 1, envelope{"c", transport.ChannelShardRequest, nil})
	probe := encodeProbe(1, 1, &health.Report{Suspicions: []health.Suspicion{{Address: "c"}}, Timely: []keyspace.Address{"b"}})
	for _, message := range [][]byte{valid, probe} {
		for size := range message {
			monitors[0].handleMessage("b", "", message[:size])
		}
	}
	for _, e := range []envelope{{"c", transport.ChannelRaft, nil}, {"c", transport.ChannelCount, nil}, {"c", transport.ChannelMonitor, valid}} {
		monitors[0].handleMessage("b", "", encodeEnvelope(kindForwarded, 1, e))
	}
	monitors[0].handleMessage("b", "", encodeEnvelope(kindForwarded, 2, envelope{"c", transport.ChannelShardRequest, nil}))
	require.Zero(t, deliveredCount)
	monitors[0].handleMessage("b", "", valid)
	require.Equal(t, 1, deliveredCount)
}

func TestTimedFSReportsOperationsInProgress(t *testing.T) {
	var now time.Duration
	var timed *TimedFS
	delays := map[errorfs.OpKind]time.Duration{}
	stalling := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		now += 6 * time.Second
		delays[op.Kind] = timed.GetDelay().Round(time.Second)
		return nil
	}))
	timed = NewTimedFS(stalling, func() time.Duration { return now })
	file, err := timed.Create("file", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write([]byte("data"))
	require.NoError(t, err)
	require.NoError(t, file.Sync())
	_, err = file.ReadAt(make([]byte, 4), 0)
	require.NoError(t, err)
	require.Equal(t, map[errorfs.OpKind]time.Duration{
		errorfs.OpCreate: time.Second, errorfs.OpFileWrite: time.Second, errorfs.OpFileSync: time.Second, errorfs.OpFileReadAt: 6 * time.Second,
	}, delays)
	require.Zero(t, timed.GetDelay())
}

func TestPeerAddressThatIsNotUTF8IsAValidLabel(t *testing.T) {
	_, _, monitors := startMonitors()
	require.NotPanics(t, func() { monitors[0].logSuspects(nil, []health.Suspect{{Address: "d\xfc:7402", Relay: "b"}}) })
}
