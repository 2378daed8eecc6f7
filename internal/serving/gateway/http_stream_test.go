package gateway

import (
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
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
	// The read needs the overdraft of the smaller pool.
	for _, capacity := range []int64{1 << 30, watchResponseCost} {
		pool, call := newMemoryPool(capacity), new(callMemory)
		require.NoError(t, call.open(t.Context(), &limitedConnection{account: pool.openAccount(nil)}, callCost, 0))
		require.NoError(t, call.beginWork(watchResponseCost))
		recorder, flushCount := &deadlineRecorder{ResponseRecorder: httptest.NewRecorder()}, 0
		recorder.onFlush = func() {
			flushCount++
			require.NotZero(t, recorder.deadline)
			require.False(t, pool.getUsage().hasOverdraft)
			require.Less(t, pool.getUsage().usedBytes, int64(2*callCost))
		}
		stream := httpStream{ResponseWriter: recorder, memory: call}
		require.NoError(t, stream.writeLine("result", responseFormat, new(jorvikv1.WatchOrdersResponse)))
		require.Equal(t, 1, flushCount)
		require.Zero(t, recorder.deadline)
		require.EqualValues(t, callCost, pool.getUsage().usedBytes)
		require.Equal(t, "no", recorder.Header().Get("X-Accel-Buffering"))
	}
}
