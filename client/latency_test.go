package client_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
)

// The gateway passes its health checks, and its quick errors leave it the fewest orders in flight.
// The clock is simulated, because a busy machine's scheduling delays make either gateway look slow.
func TestOrdersLeaveAGatewayWithoutOutcomesAndReturn(t *testing.T) {
	t.Parallel()
	synctest.Test(t, testOrdersLeaveAGatewayWithoutOutcomesAndReturn)
}

func testOrdersLeaveAGatewayWithoutOutcomesAndReturn(t *testing.T) {
	var isCutOff atomic.Bool
	isCutOff.Store(true)
	bad := &mockGateway{answerOrder: func(order *jorvikv1.PlaceOrderRequest) (*jorvikv1.PlaceOrderResult, error) {
		if isCutOff.Load() {
			return newFailure(codes.Unavailable), nil
		}
		return newCommit(order), nil
	}}
	store := newInMemoryClient(t, client.Config{}, bad, &mockGateway{})
	const orderCount = 500
	countBadOrders := func() int64 {
		formerCount := bad.orderCount.Load()
		requireAllCommitted(t, startOrders(store, orderCount)())
		return bad.orderCount.Load() - formerCount
	}
	waitForShare := func(isExpected func(count int64) bool) {
		matchCount := 0
		for deadline := time.Now().Add(testTimeout); matchCount < 10; time.Sleep(5 * time.Millisecond) {
			require.True(t, time.Now().Before(deadline), "the gateway's share of the orders did not change")
			if matchCount++; !isExpected(countBadOrders()) {
				matchCount = 0
			}
		}
	}
	waitForShare(func(count int64) bool { return count == 0 })
	isCutOff.Store(false)
	waitForShare(func(count int64) bool { return count > orderCount/10 })
}
