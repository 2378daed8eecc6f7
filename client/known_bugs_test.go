package client_test

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
)

// A capture should wait for a shared message for at most 1 s.
func TestKnownBugManyCapturesOfAnUnavailableShardDelayTheOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const blockedCount, outage = 20_000, 5 * time.Second
		startTime := time.Now()
		store := newInMemoryClient(t, client.Config{}, &mockGateway{captureOrder: func(_ context.Context, orderID string, _ bool) error {
			if strings.HasPrefix(orderID, "blocked") {
				time.Sleep(outage - time.Since(startTime))
			}
			return nil
		}})
		for number := range blockedCount {
			store.CaptureOrderAsync(fmt.Sprint("blocked-", number), func(*jorvikv1.Order, error) {})
		}
		_, err := store.CaptureOrder(t.Context(), "healthy")
		require.NoError(t, err)
		require.GreaterOrEqual(t, time.Since(startTime), outage)
	})
}

// The mock is a balancer that gives the first call to a paused gateway, and everything else to a healthy one.
func TestKnownBugCallThatABalancerGivesToAPausedGatewayIsNotSentAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = 20 * time.Second
		var sendCount atomic.Int64
		store := newInMemoryClient(t, client.Config{Timeout: timeout}, &mockGateway{captureOrder: func(context.Context, string, bool) error {
			if sendCount.Add(1) == 1 {
				time.Sleep(2 * timeout)
			}
			return nil
		}})
		startTime := time.Now()
		_, err := store.CaptureOrder(t.Context(), "order")
		require.ErrorIs(t, err, client.ErrUnknown)
		require.GreaterOrEqual(t, time.Since(startTime), timeout)
	})
}
