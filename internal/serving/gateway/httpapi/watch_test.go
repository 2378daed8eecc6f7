package httpapi

import (
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/serving/gateway/budget"
)

type deadlineRecorder struct {
	*httptest.ResponseRecorder
	deadline time.Time
	onFlush  func()
}

func (r *deadlineRecorder) SetWriteDeadline(deadline time.Time) error {
	r.deadline = deadline
	return nil
}

func (r *deadlineRecorder) Flush() { r.onFlush() }

func TestLineOfAWatchHoldsItsMemoryAndItsDeadlineOnlyWhileItIsWritten(t *testing.T) {
	// The read needs the oversized grant of the smaller pool.
	for _, capacity := range []int64{1 << 30, budget.WatchResponseCost} {
		pool, call := budget.NewPool(capacity), new(budget.Call)
		require.NoError(t, call.Open(t.Context(), &budget.Connection{Budget: pool.OpenConnectionBudget(nil)}, budget.CallCost, 0))
		require.NoError(t, call.BeginWork(budget.WatchResponseCost))
		recorder, flushCount := &deadlineRecorder{ResponseRecorder: httptest.NewRecorder()}, 0
		recorder.onFlush = func() {
			flushCount++
			require.NotZero(t, recorder.deadline)
			require.False(t, pool.GetUsage().HasOversizedGrant)
			require.Less(t, pool.GetUsage().UsedBytes, int64(2*budget.CallCost))
		}
		stream := lineStream{ResponseWriter: recorder, memory: call}
		require.NoError(t, stream.writeLine("result", ResponseFormat, new(jorvikv1.WatchOrdersResponse)))
		require.Equal(t, 1, flushCount)
		require.Zero(t, recorder.deadline)
		require.EqualValues(t, budget.CallCost, pool.GetUsage().UsedBytes)
		require.Equal(t, "no", recorder.Header().Get("X-Accel-Buffering"))
	}
}
