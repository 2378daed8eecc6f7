package budget

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

func openCall(t *testing.T, connection *ConnectionBudget) *Call {
	call := new(Call)
	require.NoError(t, call.Open(t.Context(), &Connection{Budget: connection}, CallCost, 0))
	return call
}

func newSmallestPool() *Pool { return NewPool(ComputeLimits(MinScaledMemory).PoolCapacity) }

// Behind a balancer, the rest of every incomplete request may follow the bytes of one that waits.
func TestUnreadRequestDoesNotWaitForIncompleteOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 1 << 20
		pool, startedAt := newSmallestPool(), time.Now()
		var admitted []*Call
		for range pool.getInputLimit(ClassWriter) / size {
			admitted = append(admitted, openCall(t, pool.OpenConnectionBudget(nil)))
			require.NoError(t, admitted[len(admitted)-1].ReserveUnread(size, 0))
		}
		small, excess := openCall(t, admitted[0].Budget), openCall(t, admitted[0].Budget)
		require.NoError(t, small.ReserveUnread(maxSmallInputSize, 0))
		require.Zero(t, time.Since(startedAt))
		require.Equal(t, ErrNoMemory, excess.ReserveUnread(size, 0))
		require.Less(t, time.Since(startedAt), 200*time.Millisecond)
		require.False(t, pool.GetUsage().HasOversizedGrant)

		for _, call := range append(admitted, small, excess) {
			require.NoError(t, call.AcceptRequest(size, MaxFieldCount))
			call.Release()
		}
		require.Zero(t, pool.GetUsage())
	})
}

func TestUnreadRequestWaitsForCompleteOnesWhichLeaveRoomForOtherConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := newSmallestPool()
		connection, work := pool.OpenConnectionBudget(nil), &Reservation{Budget: pool.OpenConnectionBudget(nil)}
		first, second, other := openCall(t, connection), openCall(t, connection), openCall(t, pool.OpenConnectionBudget(nil))
		work.ForceGrowth(pool.Capacity)
		require.NoError(t, work.Resize(t.Context(), 2*pool.Capacity, 0), "the oversized grant")

		require.NoError(t, first.ReserveUnread(jorvikv1.MaxMessageSize, 0))
		accepted := make(chan error)
		go func() { accepted <- first.AcceptRequest(jorvikv1.MaxMessageSize, 1) }()
		synctest.Wait()
		startedAt := time.Now()
		require.NoError(t, other.ReserveUnread(jorvikv1.MaxMessageSize, 0))
		require.Zero(t, time.Since(startedAt))
		other.Release()

		time.AfterFunc(callInputTimeouts.Total/2, work.Release)
		require.NoError(t, second.ReserveUnread(jorvikv1.MaxMessageSize, 0))
		require.GreaterOrEqual(t, time.Since(startedAt), callInputTimeouts.Total/2)
		require.NoError(t, <-accepted)
	})
}

// The gateway would otherwise keep the other requests from being read, and then evict their client as stalled.
func TestUnreadRequestDoesNotWaitInFrontOfOthersOfItsConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 1 << 20
		pool, startedAt := newSmallestPool(), time.Now()
		incomplete, complete := openCall(t, pool.OpenConnectionBudget(nil)), openCall(t, pool.OpenConnectionBudget(nil))
		require.NoError(t, incomplete.ReserveUnread(size, 0))
		require.True(t, complete.TryReserveInput(pool.getInputLimit(ClassWriter)-size))
		complete.completeInput()

		require.Equal(t, ErrNoMemory, openCall(t, incomplete.Budget).ReserveUnread(size, 0))
		alone := openCall(t, pool.OpenConnectionBudget(nil))
		alone.SharesWindow = true
		require.Equal(t, ErrNoMemory, alone.ReserveUnread(size, 0))
		require.Zero(t, time.Since(startedAt))
		alone.SharesWindow = false
		require.Equal(t, ErrNoMemory, alone.ReserveUnread(size, 0))
		require.GreaterOrEqual(t, time.Since(startedAt), callInputTimeouts.Total)
	})
}
