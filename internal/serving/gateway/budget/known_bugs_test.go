package budget

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// The pool knows no tokens, so one that opens many connections gets as many shares.
func TestKnownBugManyConnectionsOfOneCallerFillThePool(t *testing.T) {
	const size = 1 << 10
	pool := NewPool(testCapacity)
	flood := make([]*ConnectionBudget, testCapacity/size)
	for index := range flood {
		flood[index] = pool.OpenConnectionBudget(nil)
	}
	reserveUntilDenied(size, flood...)
	require.False(t, (&Reservation{Budget: pool.OpenConnectionBudget(nil)}).TryResize(size))
}

// A waiter polls, so memory that is released between two polls goes to a later request.
func TestKnownBugLaterRequestsPassOneThatWaitsForMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = testCapacity / 4
		pool := NewPool(testCapacity)
		oversized := &Reservation{Budget: pool.OpenConnectionBudget(nil)}
		require.NoError(t, oversized.Resize(t.Context(), 2*testCapacity, 0))
		(&Reservation{Budget: pool.OpenConnectionBudget(nil)}).ForceGrowth(size)
		busy := &Reservation{Budget: pool.OpenConnectionBudget(nil)}
		require.True(t, busy.TryResize(size))
		result := make(chan error)
		go func() {
			result <- (&Reservation{Budget: pool.OpenConnectionBudget(nil)}).Resize(t.Context(), size, time.Second)
		}()
		for range 10 {
			time.Sleep(50 * time.Millisecond)
			synctest.Wait()
			busy.Release()
			require.True(t, busy.TryResize(size))
		}
		require.Equal(t, ErrNoMemory, <-result)
	})
}
