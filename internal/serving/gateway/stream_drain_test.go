package gateway

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/mem"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/orders/order"
	"github.com/jorvik-market/jorvik/internal/orders/write"
)

// channelStream is a client that sends the messages of a channel, and reads at once.
type channelStream struct {
	ctx                      context.Context
	messages                 chan []byte
	message                  []byte
	resultCount, noticeCount int
}

func (s *channelStream) readMessageSize() (int, error) {
	select {
	case s.message = <-s.messages:
		if s.message != nil {
			return len(s.message), nil
		}
	case <-s.ctx.Done():
	}
	return 0, io.EOF
}

func (s *channelStream) readMessage(int) (mem.Buffer, error) { return mem.SliceBuffer(s.message), nil }

func (s *channelStream) Context() context.Context { return s.ctx }

func (s *channelStream) SendMsg(message any) error {
	response := message.(*jorvikv1.PlaceOrdersResponse)
	if s.resultCount += len(response.Results); response.Draining {
		s.noticeCount++
	}
	return nil
}

func TestDrainWaitsForTheGatewayButNotForTheClient(t *testing.T) {
	const delay, orderCount = 5 * time.Second, 100
	for _, test := range []struct {
		isShutdown, isClosed bool
		expected             error
	}{{false, true, nil}, {true, true, nil}, {false, false, errConnectionAge}, {true, false, errDraining}} {
		synctest.Test(t, func(t *testing.T) {
			// Orders without lines are answered at once, with no cluster.
			client := &channelStream{ctx: t.Context(), messages: make(chan []byte, 2)}
			client.messages <- encodeOrders(t, orderCount, 0)
			client.messages <- encodeOrders(t, orderCount, 0)
			if test.isClosed {
				close(client.messages)
			}
			g := newIdleOrderStreams()
			var startDrain context.CancelFunc
			if g.policy.draining, startDrain = context.WithCancel(t.Context()); test.isShutdown {
				startDrain()
			}
			defer startDrain()
			pool := newMemoryPool(1)
			other := &reservation{account: pool.openAccount(nil)}
			require.NoError(t, other.resize(t.Context(), 2, 0))
			time.AfterFunc(delay, other.release)

			stream, startedAt := newOrderStream(g, client, pool.openAccount(nil)), time.Now()
			stream.startDrain()
			time.AfterFunc(time.Second, stream.startDrain)
			require.Equal(t, test.expected, stream.serve())
			require.Equal(t, 2*orderCount, client.resultCount)
			require.Equal(t, 1, client.noticeCount)
			require.Less(t, time.Since(startedAt), delay+g.policy.gracePeriod)
		})
	}
}

// newIdleOrderStreams returns the streams of an open cluster whose coordinator starts no transaction.
func newIdleOrderStreams() *orderStreams {
	orders := &order.Service{Writer: write.NewWriter(write.Config{Coordinator: idleCoordinator{}})}
	return newOrderStreams(&admissionPolicy{gracePeriod: 2 * time.Second}, newTrafficRecorder(), orders, func(context.Context) error { return nil })
}
