package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/network/transport"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

const (
	capacitySeedCount = 2
	// copysetLoad is the work of a loaded copyset's leaders at saleRate, in units of one server's CPU.
	copysetLoad = 1.15
)

var latePackets = simenv.Degradation{Delay: 30 * time.Millisecond}

// loadCopyset makes saleRate cost the three servers of one copyset copysetLoad, which their CPU meters see.
func (s *sale) loadCopyset() (copyset []*server) {
	leaders := s.findLeaders()
	shard := leaders[slices.IndexFunc(leaders, func(l leadership) bool { return l.Descriptor.ID != keyspace.MetaShardID })]
	var serviceTime time.Duration
	commandCount := 0
	for _, member := range shard.Descriptor.Replicas {
		target, cpuTime := s.findServer(member.Address), time.Duration(0)
		target.getCPUTime = func() time.Duration { return cpuTime }
		target.SetServiceTime(func(message simenv.Message) time.Duration {
			if message.Channel != transport.ChannelShardRequest {
				return 0
			}
			count := countCommands(message)
			cost := time.Duration(count) * serviceTime
			commandCount, cpuTime = commandCount+count, cpuTime+cost
			return cost
		})
		copyset = append(copyset, target)
	}
	s.startOrders(time.Second).waitForAnswers()
	serviceTime = time.Duration(copysetLoad*float64(time.Second)) / time.Duration(commandCount)
	return copyset
}

// requireStableService sends orders for settlingTime, after which all must get a timely outcome and no leadership may move.
func (s *sale) requireStableService(settlingTime time.Duration) {
	s.t.Helper()
	const stableTime = 10 * time.Second
	stream := s.startOrders(settlingTime + stableTime)
	s.RunFor(settlingTime)
	expectedTerms := s.getTerms()
	latencies := stream.getLatencies(settlingTime, codes.OK)
	require.Len(s.t, latencies, int(saleRate*stableTime/time.Second), "orders with an outcome")
	require.Less(s.t, getPercentile(latencies, 99), 500*time.Millisecond, "p99 latency")
	require.Equal(s.t, expectedTerms, s.getTerms())
}

func TestTwoSlowServersDoNotOverloadTheThird(t *testing.T) {
	runSaleOnSeeds(t, capacitySeedCount, func(s *sale) {
		copyset := s.loadCopyset()
		s.startOrders(3 * time.Second)
		s.RunFor(3 * time.Second)
		copyset[0].Degrade(latePackets)
		copyset[1].Degrade(latePackets)
		s.requireStableService(10 * time.Second)
	})
}

func TestOverloadedServerReturnsLeadershipsToSlowPeers(t *testing.T) {
	runSaleOnSeeds(t, capacitySeedCount, func(s *sale) {
		copyset := s.loadCopyset()
		copyset[0].Degrade(latePackets)
		copyset[1].Degrade(latePackets)
		s.startStream(newCartShape(1), saleRate, 5*time.Second).waitForAnswers()
		require.Zero(s.t, s.countLeaderships(copyset[0])+s.countLeaderships(copyset[1]), "leaderships of slow servers at a low load")
		s.requireStableService(15 * time.Second)
		require.Positive(s.t, s.countLeaderships(copyset[0]))
		require.Positive(s.t, s.countLeaderships(copyset[1]))
	})
}

func TestFailedServersAreReplacedUnderLoad(t *testing.T) {
	t.Parallel()
	for name, inject := range map[string]func(*sale, *server){
		"kill":             func(_ *sale, target *server) { target.Kill() },
		"full disk":        func(_ *sale, target *server) { target.SetDiskFull(true) },
		"without gateways": func(s *sale, target *server) { s.Partition([]*simenv.Host{target.Host}, s.getGatewayHosts()) },
	} {
		t.Run(name, func(t *testing.T) {
			runSaleOnSeeds(t, capacitySeedCount, func(s *sale) {
				copyset, shardCount := s.loadCopyset(), len(s.findLeaders())
				s.startOrders(8 * time.Second)
				s.RunFor(3 * time.Second)
				copyset[0].Degrade(latePackets)
				s.RunFor(2 * time.Second)
				copyset[0].Degrade(simenv.Degradation{})
				inject(s, copyset[1])
				s.RunFor(reactionTime)
				require.Zero(s.t, s.countLeaderships(copyset[1]))
				require.Len(s.t, s.findLeaders(), shardCount)
			})
		})
	}
}
