package fault

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
	"github.com/jorvik-market/jorvik/internal/orders/order"
	"github.com/jorvik-market/jorvik/internal/testkit/testruntime"
	"github.com/jorvik-market/jorvik/internal/tools/bench"
	"github.com/jorvik-market/jorvik/internal/tools/localcluster"
)

func TestKillLeadersAndGateway(t *testing.T) {
	runScenario(t, localcluster.Config{}, 4, func(s *scenario) {
		killAndRestart := func(name string) {
			s.kill(name)
			s.waitUntilAvailable()
			s.restartAndWait(name)
		}
		s.forEachLeader(killAndRestart)
		killAndRestart("gateway-1")
	})
}

func TestPauseLeaders(t *testing.T) {
	runScenario(t, localcluster.Config{}, 3, func(s *scenario) {
		s.forEachLeader(func(name string) {
			s.pause(name)
			s.waitUntilAvailable()
			s.resume(name)
			s.waitUntilAvailable()
		})
	})
}

// The gateway resumes with requests in its sockets that are newer than the failover, and with routes
// that are older. It sends them to a leader that cannot learn that it was deposed.
func TestPauseLeaderWithGateway(t *testing.T) {
	network := newNetwork(t)
	runScenario(t, localcluster.Config{Advertise: network.startProxy}, 2, func(s *scenario) {
		s.forEachLeader(func(name string) {
			s.pause(name, "gateway-2")
			network.partition(func(from, to string) bool { return partitionKinds["reachable_only_by_gateways"](name, from, to) })
			s.waitUntilAvailable()
			s.resume("gateway-2", name)
			s.waitUntilAvailable()
			network.heal()
			s.waitUntilAvailable()
		})
	})
}

func TestLoseMajority(t *testing.T) {
	runScenario(t, localcluster.Config{}, 2, func(s *scenario) {
		majority := s.findHotVoters()[:2]
		s.kill(majority...)
		s.runTraffic()
		s.restartAndWait(majority...)

		followers := s.findHotVoters()[1:]
		s.pause(followers...)
		s.runTraffic()
		s.resume(followers...)
		s.waitUntilAvailable()
	})
}

// The gateways time out on commits that may have succeeded, and must not roll back their secondaries.
// Every server is paused, so that none settles those locks in the meantime.
func TestOutageLongerThanGatewayTimeout(t *testing.T) {
	const outage = 17 * time.Second
	runScenario(t, localcluster.Config{NodeCount: 3}, 2, func(s *scenario) {
		// Closed-loop clients keep some orders in each step of the protocol.
		bursting, cancel := context.WithCancel(t.Context())
		var group sync.WaitGroup
		for range 8 {
			group.Go(func() {
				for bursting.Err() == nil {
					assert.NoError(t, s.recording.WaitUntilAvailable(t.Context()))
				}
			})
		}
		defer group.Wait()
		defer cancel()
		s.runTraffic()
		s.pause(s.listServers()...)
		cancel()
		time.Sleep(outage)
		s.resume(s.listServers()...)
	})
}

func TestKillEverything(t *testing.T) {
	runScenario(t, localcluster.Config{GatewayFlags: []string{"--fault-abandon-rate=0.02"}}, 3, func(s *scenario) {
		s.kill(s.listProcesses()...)
		s.restartAndWait(s.listProcesses()...)
		// The gateways survive this time, and continue their transactions.
		s.kill(s.listServers()...)
		s.restartAndWait(s.listServers()...)
	})
}

func TestAbandonedAttempts(t *testing.T) {
	flags := []string{"--fault-abandon-rate=0.2"}
	runScenario(t, localcluster.Config{GatewayFlags: flags, ServerFlags: flags}, 10, func(s *scenario) {
		s.waitUntilAvailable()
		s.waitForPath("attempt_abandoned_before_batch_request", 1, s.Gateways()...)
		s.waitForPath("attempt_abandoned_after_answer", 1, s.Gateways()...)
		for _, path := range []string{"fast_attempt_recovery_abandoned", "fast_attempt_recovered_as_committed", "fast_attempt_recovered_as_rolled_back"} {
			s.waitForPath(path, 1, s.Servers()...)
		}
	})
}

func TestRollingRestartFailsNoOrder(t *testing.T) {
	runScenario(t, localcluster.Config{}, 2, func(s *scenario) {
		restartEach := func(names []string, config client.Config) {
			defer s.requireCommits(config)()
			for _, name := range names {
				if slices.Contains(s.listServers(), name) {
					s.waitUntilStoppable(name)
				}
				s.terminate(name)
				s.restart(name)
				s.waitUntilReady()
			}
		}
		// Gateways hide the restart of a server, and the client hides that of a gateway.
		withoutRetries := s.getConnection()
		withoutRetries.DisableRetries = true
		restartEach(s.listServers(), withoutRetries)
		restartEach(listNames(s.Gateways()), s.getConnection())
	})
}

// placeRequiredOrder retries only order.ErrOverloaded, and only with the race detector, which can slow
// the processes enough to cause it. An unknown outcome or any other refusal is returned.
func placeRequiredOrder(ctx context.Context, store *client.Client, request *jorvikv1.PlaceOrderRequest) client.Result {
	const retryTimeout, retryInterval = 30 * time.Second, 100 * time.Millisecond
	for deadline := time.Now().Add(retryTimeout); ; time.Sleep(retryInterval) {
		result := store.PlaceOrder(ctx, request)
		isOverloaded := result.Status == client.StatusRefused && errors.Is(result.Err, order.ErrOverloaded)
		if !testruntime.HasRaceDetector || !isOverloaded || time.Now().After(deadline) {
			return result
		}
	}
}

// requireCommits places orders until the returned function is called. Each must commit.
// With config.DisableRetries each gateway has its own client. A client of both would interrupt the orders of
// a gateway that gets no CPU for FailoverTimeout, and report them as unknown although they commit.
func (s *scenario) requireCommits(config client.Config) (stop func()) {
	addresses, addressesPerClient := config.Addresses, len(config.Addresses)
	if config.DisableRetries {
		addressesPerClient = 1
	}
	var stores []*client.Client
	for config.Addresses = range slices.Chunk(addresses, addressesPerClient) {
		store, err := client.New(config)
		require.NoError(s.t, err)
		stores = append(stores, store)
	}
	prefix := bench.NewPrefix()
	s.createCatalog(prefix, 1_000_000_000)
	ctx, cancel := context.WithCancel(s.t.Context())
	var group sync.WaitGroup
	var orderCount atomic.Int64
	for caller := range 4 {
		store := stores[caller%len(stores)]
		group.Go(func() {
			for ctx.Err() == nil {
				result := placeRequiredOrder(s.t.Context(), store, newOrder(prefix, int(orderCount.Add(1))))
				if !assert.Equal(s.t, client.StatusCommitted, result.Status, fmt.Sprint(result.Err)) {
					return
				}
			}
		})
	}
	return func() {
		cancel()
		group.Wait()
		for _, store := range stores {
			store.Close()
		}
		assert.Positive(s.t, orderCount.Load())
	}
}

// The cluster is idle, so no uncommitted entry delays the deposed leader's reply. Only the quorum
// round of the read itself prevents a stale answer (S5).
func TestDeposedLeaderAnswersNoRead(t *testing.T) {
	network := newNetwork(t)
	c := startCluster(t, localcluster.Config{Advertise: network.startProxy})
	// The read needs a timestamp at once, so the oracle must keep its leader.
	var prefix, leader string
	for deadline := time.Now().Add(recoveryTimeout); leader == "" || leader == c.findOracle(); {
		require.True(t, time.Now().Before(deadline), "%s leads the oracle and every stock shard", leader)
		prefix = bench.NewPrefix()
		leader = c.findVoters(prefix + "-item")[0]
	}
	c.createCatalog(prefix, 10)
	reader, err := client.New(client.Config{Addresses: c.GatewayAddresses()[1:], Timeout: recoveryTimeout})
	require.NoError(t, err)
	defer reader.Close()
	requireStock(t, reader, prefix, 10)
	c.waitUntilUnlocked()

	c.pause(leader)
	network.partition(func(from, to string) bool { return partitionKinds["reachable_only_by_gateways"](leader, from, to) })
	writer, err := client.New(client.Config{Addresses: c.GatewayAddresses()[:1], Timeout: recoveryTimeout})
	require.NoError(t, err)
	defer writer.Close()
	// The writer learns the new routes first, so that it leaves no prewrite in the leader's socket.
	requireStock(t, writer, prefix, 10)
	require.Equal(t, client.StatusCommitted, writer.PlaceOrder(t.Context(), newOrder(prefix, 1)).Status)
	c.resume(leader)
	requireStock(t, reader, prefix, 9)
}

// requireStock repeats its read, because each of a gateway's coordinator loops has its own routes.
func requireStock(t *testing.T, store *client.Client, prefix string, expected int64) {
	for range 64 {
		response, err := store.ReadSnapshot(t.Context(), &jorvikv1.ReadSnapshotRequest{ItemIds: []string{prefix + "-item"}})
		require.NoError(t, err)
		require.Len(t, response.Items, 1)
		require.Equal(t, expected, response.Items[0].Stock)
	}
}
