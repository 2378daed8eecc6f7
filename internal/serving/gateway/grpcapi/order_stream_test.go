package grpcapi

import (
	"context"
	"io"
	"iter"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/mem"

	"github.com/jorvik-market/jorvik/internal/base/flow"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/orders/order"
	"github.com/jorvik-market/jorvik/internal/serving/gateway/budget"
)

// blockedStream is a client that sends without end, and reads only once unblocked.
type blockedStream struct {
	message       []byte
	receivedCount atomic.Int64
	unblocked     chan error
}

func (s *blockedStream) readMessageSize() (int, error) { return len(s.message), nil }

func (s *blockedStream) readMessage(int) (mem.Buffer, error) {
	s.receivedCount.Add(1)
	return mem.SliceBuffer(s.message), nil
}

func (s *blockedStream) Context() context.Context { return context.Background() }

func (s *blockedStream) SendMsg(any) error { return <-s.unblocked }

type idleCoordinator struct{ order.Coordinator }

func (idleCoordinator) IsOverloaded(*flow.Caller) bool { return false }

func (idleCoordinator) SubmitSequence(_ int, transactions iter.Seq[*txn.Transaction]) {
	for range transactions {
		panic("an idle coordinator has got a transaction")
	}
}

func TestStreamStopsReadingWhileItsClientDoesNot(t *testing.T) {
	for _, capacity := range []int64{1 << 30, 32 << 20, 1 << 20} {
		synctest.Test(t, func(t *testing.T) {
			// Orders without lines are answered at once, with no cluster.
			client := &blockedStream{message: encodeOrders(t, 1000, 0), unblocked: make(chan error)}
			pool := budget.NewPool(capacity)
			stream := newOrderStream(newIdleOrderStreams(), client, pool.OpenConnectionBudget(nil))
			ended := make(chan error)
			go func() { ended <- stream.serve() }()
			synctest.Wait()
			blockedCount := client.receivedCount.Load()
			if batchCost := measureFirstBatch(t, client.message, maxBatchCost).cost; capacity/2 > maxStreamBacklogBytes {
				require.Greater(t, stream.backlogBytes, maxStreamBacklogBytes)
			} else {
				require.LessOrEqual(t, pool.GetUsage().UsedBytes, max(capacity/2, batchCost))
			}

			for client.receivedCount.Load() == blockedCount {
				client.unblocked <- nil
				synctest.Wait()
			}
			client.unblocked <- io.ErrClosedPipe
			require.ErrorIs(t, <-ended, io.ErrClosedPipe)
			time.Sleep(time.Second) // The receiver may be waiting for memory.
			require.Equal(t, stream.acceptedCount, stream.sentCount)
			require.Zero(t, pool.GetUsage())
		})
	}
}
