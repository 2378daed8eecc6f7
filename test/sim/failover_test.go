package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

const failoverSeedCount = 5

func TestFailoverBoundsTheSlowestOrder(t *testing.T) {
	t.Parallel()
	cutOff := func(s *sale, target *server) {
		others := s.getGatewayHosts()
		for _, each := range s.servers {
			if each != target {
				others = append(others, each.Host)
			}
		}
		s.Partition([]*simenv.Host{target.Host}, others)
	}
	for name, test := range map[string]struct {
		inject func(*sale, *server)
		limit  time.Duration
	}{
		"kill":      {func(_ *sale, target *server) { target.Kill() }, 200 * time.Millisecond},
		"pause":     {func(_ *sale, target *server) { target.Pause() }, 500 * time.Millisecond},
		"partition": {cutOff, 500 * time.Millisecond},
	} {
		for role, getTarget := range map[string]func(*sale) *server{
			"oracle": func(s *sale) *server { return s.oracle },
			"leader": func(s *sale) *server { return s.other },
		} {
			t.Run(name+" of "+role, func(t *testing.T) {
				runSaleOnSeeds(t, failoverSeedCount, func(s *sale) {
					stream := s.startOrders(3 * time.Second)
					s.RunFor(s.DrawDuration(time.Second, 1200*time.Millisecond))
					test.inject(s, getTarget(s))
					latencies := stream.getLatencies(0, codes.OK)
					require.Len(s.t, latencies, stream.totalCount, "orders with an outcome")
					require.Less(s.t, slices.Max(latencies), test.limit, "slowest order")
				})
			})
		}
	}
}

// Reads settle the locks of the orders that wait for the new leader, and a round takes about 20 ms.
func TestFailoverBoundsTheSlowestCallOfASaleWithReads(t *testing.T) {
	t.Parallel()
	if quickSeedCount < coverageSeedCount {
		t.Skip("the trace has one thread, so the race detector would only slow it")
	}
	for name, test := range map[string]struct {
		inject func(*simenv.Host)
		limit  time.Duration
	}{
		"kill":  {(*simenv.Host).Kill, 200 * time.Millisecond},
		"pause": {(*simenv.Host).Pause, 500 * time.Millisecond},
	} {
		for _, isOracle := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, oracle %t", name, isOracle), func(t *testing.T) {
				t.Parallel()
				r := startReadTrace(t, max(*firstSeedFlag, 1), 0)
				r.SetNetworkConditions(simenv.NetworkConditions{MaxDelay: 6 * time.Millisecond})
				for _, each := range r.servers {
					each.SlowDisk(2*time.Millisecond, 5*time.Second)
				}
				r.After(2*time.Second, func() {
					leaders := r.findLeaders()
					oracle := leaders[slices.IndexFunc(leaders, func(l leadership) bool { return l.Descriptor.ID == keyspace.MetaShardID })].server
					test.inject(leaders[slices.IndexFunc(leaders, func(l leadership) bool { return (l.server == oracle) == isOracle })].server.Host)
				})
				r.run()
				require.Less(t, r.getLatency("order", 100), test.limit, "slowest order")
				for _, call := range []string{"fresh read", "stale read", "list", "cancel", "feed"} {
					require.Less(t, r.getLatency(call, 100), test.limit+250*time.Millisecond, "slowest %s", call)
				}
			})
		}
	}
}

func TestServerThatLosesHalfItsCPULosesItsLeaderships(t *testing.T) {
	t.Parallel()
	for _, meanBurst := range []time.Duration{10 * time.Millisecond, 40 * time.Millisecond} {
		t.Run(meanBurst.String(), func(t *testing.T) {
			runSaleOnSeeds(t, failoverSeedCount, func(s *sale) {
				const duration, reactionTime = 10 * time.Second, 5 * time.Second
				stream := s.startOrders(duration)
				s.oracle.StealCPU(0.5, meanBurst, duration)
				s.RunFor(reactionTime)
				require.Zero(s.t, s.countLeaderships(s.oracle))
				stream.requireUnaffected(reactionTime, s.healthyP99+latencyMargin)
				require.Zero(s.t, s.countLeaderships(s.oracle))
			})
		})
	}
}

// The other servers' stalls are as long as those that make a single server degraded.
func TestOnlyTheWorstOfServersWithStolenCPULosesItsLeaderships(t *testing.T) {
	runSaleOnSeeds(t, failoverSeedCount, func(s *sale) {
		const duration = 15 * time.Second
		expected := s.getTerms()
		stream := s.startOrders(duration)
		for _, each := range s.servers {
			if each == s.oracle {
				each.StealCPU(0.2, 10*time.Millisecond, 10*time.Second)
			} else {
				each.StealCPU(0.2, 10*time.Millisecond, duration)
			}
		}
		s.RunFor(10*time.Second + 100*time.Millisecond)
		require.Equal(s.t, expected, s.getTerms(), "terms while all servers lose the same share")
		s.oracle.StealCPU(0.6, 50*time.Millisecond, 5*time.Second)
		stream.waitForAnswers()
		require.Zero(s.t, s.countLeaderships(s.oracle))
	})
}
