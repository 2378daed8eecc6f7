package fault

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
	"github.com/jorvik-market/jorvik/internal/tools/bench"
	"github.com/jorvik-market/jorvik/internal/tools/gatewaypool"
	"github.com/jorvik-market/jorvik/internal/tools/localcluster"
)

// The recorded traffic bypasses the Go client. This test checks what the client makes of retries,
// failovers and timeouts: above all, that an order which it calls refused never commits.
func TestClientResultsAreTrue(t *testing.T) {
	const initialStock = 1_000_000_000
	runScenario(t, localcluster.Config{GatewayFlags: []string{"--fault-abandon-rate=0.02"}}, 2, func(s *scenario) {
		prefix := bench.NewPrefix()
		s.createCatalog(prefix, initialStock)
		stop := s.startClientOrders(prefix)
		defer stop()

		s.pause("gateway-1")
		s.waitUntilAvailable()
		s.resume("gateway-1")
		// Orders wait in the gateways, which then die with them.
		leader := s.findVoters(prefix + "-item")[0]
		s.pause(leader)
		s.runTraffic()
		s.kill("gateway-1", "gateway-2")
		s.resume(leader)
		s.runTraffic()
		s.restartAndWait("gateway-1", "gateway-2")

		commitCount := s.checkClientResults(prefix, stop())
		assert.EqualValues(t, initialStock-commitCount, s.readStock(prefix))
	})
}

// startClientOrders places orders with random timeouts. stop returns their results by order number.
func (s *scenario) startClientOrders(prefix string) (stop func() map[int]client.Result) {
	const callerCount = 16
	store, err := client.New(s.getConnection())
	require.NoError(s.t, err)
	running, cancel := context.WithCancel(s.t.Context())
	var group sync.WaitGroup
	var mutex sync.Mutex
	results := map[int]client.Result{}
	for caller := range callerCount {
		random := rand.New(rand.NewPCG(*seed, uint64(caller)))
		group.Go(func() {
			for number := caller; gatewaypool.Sleep(running, 5*time.Millisecond); number += callerCount {
				ctx, cancel := context.WithTimeout(s.t.Context(), 50*time.Microsecond<<random.IntN(16))
				result := store.PlaceOrder(ctx, newOrder(prefix, number))
				cancel()
				mutex.Lock()
				results[number] = result
				mutex.Unlock()
			}
		})
	}
	return sync.OnceValue(func() map[int]client.Result {
		cancel()
		group.Wait()
		store.Close()
		return results
	})
}

// checkClientResults compares each result with the order's final outcome.
func (s *scenario) checkClientResults(prefix string, results map[int]client.Result) (commitCount int) {
	var group errgroup.Group
	group.SetLimit(128)
	outcomes := make(chan *jorvikv1.Outcome, len(results))
	statusCounts := map[client.Status]int{}
	for number, result := range results {
		statusCounts[result.Status]++
		group.Go(func() error {
			outcome, err := s.store.ResolveOrder(s.t.Context(), newOrder(prefix, number).OrderId)
			outcomes <- outcome
			isRefusalTrue := result.Status == client.StatusRefused && client.GetOutcomeStatus(outcome) == client.StatusAborted
			isTrue := isRefusalTrue || result.Status == client.StatusUnknown || proto.Equal(result.Outcome, outcome)
			assert.True(s.t, isTrue, "order %d has the result %+v and the outcome {%v}", number, result, outcome)
			return err
		})
	}
	require.NoError(s.t, group.Wait())
	s.logf("results of the client: %v", statusCounts)
	for _, status := range []client.Status{client.StatusCommitted, client.StatusUnknown, client.StatusRefused} {
		assert.Positive(s.t, statusCounts[status], "orders with status %v", status)
	}
	for range results {
		if (<-outcomes).GetCommitTs() != 0 {
			commitCount++
		}
	}
	return commitCount
}
