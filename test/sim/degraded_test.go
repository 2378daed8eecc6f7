package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/network/transport"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

const (
	saleRate = 300
	// From reactionTime after a fault begins, p99 is within latencyMargin of the healthy one.
	reactionTime  = 3 * time.Second
	latencyMargin = 10 * time.Millisecond
	faultTime     = 5 * time.Second
)

// degradeServer makes a server's network slow while the workload keeps it in use.
func (f *injector) degradeServer() {
	target, duration := f.drawServer(), f.DrawDuration(time.Second, 4*time.Second)
	degradation := drawElement(f.Random(),
		simenv.Degradation{Delay: 30 * time.Millisecond}, simenv.Degradation{Delay: 400 * time.Millisecond},
		simenv.Degradation{BytesPerSecond: 20 << 10}, simenv.Degradation{RetransmissionRate: 0.1})
	f.logFault("degrade", "host", target.Address(), "degradation", degradation, "duration", duration)
	target.Degrade(degradation)
	f.After(duration, func() { target.Degrade(simenv.Degradation{}) })
	f.sendBurstsFor(duration)
}

// breakLink separates a server from one other host, or from all gateways.
func (f *injector) breakLink() {
	target, duration := f.drawServer().Host, f.DrawDuration(time.Second, 4*time.Second)
	others := drawElement(f.Random(), []*simenv.Host{drawElement(f.Random(), f.getHosts()...)}, f.getGatewayHosts())
	f.logFault("break link", "host", target.Address(), "others", getAddresses(others), "duration", duration)
	f.Partition([]*simenv.Host{target}, others)
	f.After(duration, f.Heal)
	f.sendBurstsFor(duration)
}

func (f *injector) sendBurstsFor(duration time.Duration) {
	f.extendFaults(duration)
	for delay := time.Duration(0); delay < duration; delay += time.Second {
		f.runWhileActive(delay, f.workload.startBurst)
	}
}

func (c *cluster) getGatewayHosts() (hosts []*simenv.Host) {
	for _, each := range c.gateways {
		hosts = append(hosts, each.Host)
	}
	return hosts
}

// sale is a balanced cluster of six servers and two gateways.
type sale struct {
	*overload
	healthyP99 time.Duration
	// oracle leads the metadata group. Both it and other lead shards.
	oracle, other *server
}

func runSale(t *testing.T, trace func(*sale)) { runSaleOnSeeds(t, traceSeedCount, trace) }

func runSaleOnSeeds(t *testing.T, defaultSeedCount uint64, trace func(*sale)) {
	runOverloadOnSeeds(t, defaultSeedCount, 6, 2, 0, func(o *overload) {
		o.RunFor(5 * time.Second)
		s := &sale{overload: o}
		s.healthyP99 = getPercentile(s.startOrders(time.Second).getLatencies(0, codes.OK), 99)
		for _, leader := range o.findLeaders() {
			if leader.Descriptor.ID == keyspace.MetaShardID {
				s.oracle = leader.server
			}
		}
		s.other = o.servers[slices.IndexFunc(o.servers, func(each *server) bool { return each != s.oracle && s.countLeaderships(each) > 0 })]
		trace(s)
	})
}

func (s *sale) startOrders(duration time.Duration) *orderStream {
	return s.startStream(newCartShape(1), int(saleRate*duration/time.Second), duration)
}

// requireRecovery sends orders from the start of a fault on.
func (s *sale) requireRecovery() {
	s.t.Helper()
	stream := s.startOrders(faultTime)
	latencies := stream.getLatencies(reactionTime, codes.OK)
	require.Len(s.t, latencies, int(saleRate*(faultTime-reactionTime)/time.Second), "orders with an outcome")
	require.Less(s.t, getPercentile(latencies, 99), s.healthyP99+latencyMargin, "p99 latency")
}

func (s *sale) countLeaderships(target *server) (count int) {
	for _, leader := range s.findLeaders() {
		if leader.server == target {
			count++
		}
	}
	return count
}

func (s *sale) getTerms() map[keyspace.ShardID]uint64 {
	terms := map[keyspace.ShardID]uint64{}
	for _, leader := range s.findLeaders() {
		terms[leader.Descriptor.ID] = leader.Term
	}
	return terms
}

func (s *sale) getNodeStatus(target *server) meta.NodeStatus {
	status, err := waitForResult(s.simulation, s.gateways[0].metaClient.GetStatus)
	require.NoError(s.t, err)
	return status.Nodes[slices.IndexFunc(status.Nodes, func(node meta.NodeStatus) bool { return node.Address == target.Address() })]
}

func TestDegradedServerLosesItsLeaderships(t *testing.T) {
	t.Parallel()
	degrade := func(degradation simenv.Degradation) func(*sale, *server) {
		return func(_ *sale, target *server) { target.Degrade(degradation) }
	}
	faults := map[string]func(*sale, *server){
		"late packets":     degrade(simenv.Degradation{Delay: 30 * time.Millisecond}),
		"lost packets":     degrade(simenv.Degradation{RetransmissionRate: 0.01}),
		"saturated link":   degrade(simenv.Degradation{BytesPerSecond: 30 << 10}),
		"slow disk":        func(_ *sale, target *server) { target.SlowDisk(60*time.Millisecond, 2*faultTime) },
		"without gateways": func(s *sale, target *server) { s.Partition([]*simenv.Host{target.Host}, s.getGatewayHosts()) },
	}
	for name, inject := range faults {
		t.Run(name, func(t *testing.T) {
			runSale(t, func(s *sale) {
				inject(s, s.oracle)
				s.requireRecovery()
				require.Zero(s.t, s.countLeaderships(s.oracle))
			})
		})
	}
}

func TestFollowersEvictALeaderThatHearsNoSuspicion(t *testing.T) {
	runSale(t, func(s *sale) {
		s.oracle.Degrade(simenv.Degradation{Delay: 30 * time.Millisecond})
		s.Intercept(func(message simenv.Message) bool {
			return message.To != s.oracle.Address() || message.Channel != transport.ChannelMonitor
		})
		s.requireRecovery()
		require.Zero(s.t, s.countLeaderships(s.oracle))
	})
}

func TestLeadershipReturnsAfterBackoff(t *testing.T) {
	runSale(t, func(s *sale) {
		var returnTimes []time.Duration
		for range 2 {
			s.other.Degrade(simenv.Degradation{Delay: 30 * time.Millisecond})
			s.startOrders(2 * time.Second).waitForAnswers()
			require.True(s.t, s.getNodeStatus(s.other).IsDegraded)
			require.Zero(s.t, s.countLeaderships(s.other))
			s.other.Degrade(simenv.Degradation{})
			healedAt := s.Now()
			require.True(s.t, s.RunUntil(func() bool { return s.countLeaderships(s.other) > 0 }, time.Minute))
			returnTimes = append(returnTimes, s.Now()-healedAt)
		}
		require.Greater(s.t, returnTimes[0], 10*time.Second)
		require.Greater(s.t, returnTimes[1], 15*time.Second)
	})
}

func TestFaultsOfNoSingleServerMoveNothing(t *testing.T) {
	t.Parallel()
	late := simenv.Degradation{Delay: 30 * time.Millisecond}
	degradeServers := func(s *sale, degradation simenv.Degradation) {
		for _, each := range s.servers {
			each.Degrade(degradation)
		}
	}
	for name, inject := range map[string]func(*sale){
		"none":             func(*sale) {},
		"one late gateway": func(s *sale) { s.gateways[0].Degrade(late) },
		"all servers late": func(s *sale) { degradeServers(s, late) },
		// The round trips exceed the margin for a late reply, but not the baseline of an overload.
		"all servers slightly late": func(s *sale) { degradeServers(s, simenv.Degradation{Delay: 7 * time.Millisecond}) },
	} {
		t.Run(name, func(t *testing.T) {
			runSale(t, func(s *sale) {
				expected := s.getTerms()
				inject(s)
				s.startOrders(3*time.Second).requireUnaffected(0, time.Second)
				require.Equal(s.t, expected, s.getTerms())
			})
		})
	}
}

func TestOneGatewayReachesTheOracleThroughARelay(t *testing.T) {
	runSale(t, func(s *sale) {
		expected := s.getTerms()
		s.Partition([]*simenv.Host{s.gateways[0].Host}, []*simenv.Host{s.oracle.Host, s.other.Host})
		s.requireRecovery()
		require.Equal(s.t, expected, s.getTerms())
		s.Heal()
		s.startStream(newCartShape(1), 300, 6*time.Second).waitForAnswers()
		require.Empty(s.t, s.gateways[0].monitor.ListSuspects())
	})
}

func TestServerThatReachesBothEndsOfABrokenLinkLeads(t *testing.T) {
	runSale(t, func(s *sale) {
		members := s.findLeaders()[slices.IndexFunc(s.findLeaders(), func(l leadership) bool { return l.Descriptor.ID != keyspace.MetaShardID })].Descriptor.Replicas
		s.Partition([]*simenv.Host{s.findServer(members[0].Address).Host}, []*simenv.Host{s.findServer(members[1].Address).Host})
		s.requireRecovery()
		for _, leader := range s.findLeaders() {
			require.Len(s.t, leader.Descriptor.ListVoters(), replicationFactor, "voters of shard %d", leader.Descriptor.ID)
		}
	})
}

func TestLocksSettleAcrossABrokenLink(t *testing.T) {
	runSale(t, func(s *sale) {
		// No server reaches the other copyset directly, but for the oracle's leader.
		members := keyspace.ListAddresses(s.findLeaders()[len(s.findLeaders())-1].Descriptor.Replicas)
		var sides [2][]*simenv.Host
		for _, each := range s.servers {
			if index := map[bool]int{true: 1}[slices.Contains(members, each.Address())]; each != s.oracle {
				sides[index] = append(sides[index], each.Host)
			}
		}
		s.Partition(sides[0], sides[1])
		stream := s.startOrders(time.Second).waitForAnswers()
		require.Equal(s.t, stream.totalCount, stream.committedCount)
		// The gateways' commits are lost from now on, so the shards must recover the attempts.
		s.Intercept(func(message simenv.Message) bool {
			if !slices.Contains(getAddresses(s.getGatewayHosts()), message.From) || !hasCommand(message, isCommitOrList) {
				return true
			}
			// A prewrite that shares a message with a commit is repeated with it, and would never arrive.
			if message.Data = removeCommits(message.Data); message.Data != nil {
				s.Deliver(message)
			}
			return false
		})
		s.startOrders(time.Second).waitForAnswers()
		s.RunFor(5 * time.Second)
		routes, _ := s.gateways[0].metaClient.GetRoutes()
		for _, route := range routes {
			statistics, err := waitForResult(s.simulation, func(done func(kv.ShardStatistics, error)) {
				s.gateways[0].coordinator.GetShardStatistics(route.Range.Start, done)
			})
			require.NoError(s.t, err)
			require.Zero(s.t, statistics.LockCount, "locks of shard %d", route.ID)
		}
	})
}

func isCommitOrList(op kv.Op) bool { return op.IsCommit() || op.IsCommitList() }

func hasCommand(message simenv.Message, isSelected func(kv.Op) bool) (isFound bool) {
	if message.Channel == transport.ChannelShardRequest {
		_ = kv.VisitBatches(message.Data, func(_ kv.SessionID, _ keyspace.ShardID, commands []byte) {
			var command kv.Command
			for reader := wire.NewReader(commands); reader.Len() > 0 && command.Decode(&reader) == nil; {
				isFound = isFound || isSelected(command.Op)
			}
		})
	}
	return isFound
}

// removeCommits returns a shard request with only the other commands of request.
func removeCommits(request []byte) (remainder []byte) {
	_ = kv.VisitBatches(request, func(session kv.SessionID, shard keyspace.ShardID, commands []byte) {
		var command kv.Command
		var retained []byte
		for reader := wire.NewReader(commands); reader.Len() > 0 && command.Decode(&reader) == nil; {
			size := len(commands) - reader.Len()
			if !isCommitOrList(command.Op) {
				retained = append(retained, commands[:size]...)
			}
			commands = commands[size:]
		}
		if len(retained) == 0 {
			return
		}
		if remainder == nil {
			remainder = kv.BeginRequest(nil, session)
		}
		batch, start := kv.BeginBatch(remainder, shard)
		remainder = wire.EndSection(append(batch, retained...), start)
	})
	return remainder
}

func TestServerThatAcceptsNoConnectionIsNotLive(t *testing.T) {
	runSale(t, func(s *sale) {
		s.Intercept(func(message simenv.Message) bool { return message.To != s.other.Address() })
		s.RunFor(10 * time.Second)
		for range 10 {
			require.False(s.t, s.getNodeStatus(s.other).IsLive)
			s.RunFor(300 * time.Millisecond)
		}
		s.Intercept(nil)
		s.RunFor(3 * time.Second)
		require.True(s.t, s.getNodeStatus(s.other).IsLive)
	})
}

func TestIdleClusterSendsNoProbe(t *testing.T) {
	runSale(t, func(s *sale) {
		s.RunFor(20 * time.Second)
		counts := s.countMessages()
		s.RunFor(20 * time.Second)
		require.Zero(s.t, counts[transport.ChannelMonitor])
	})
}
