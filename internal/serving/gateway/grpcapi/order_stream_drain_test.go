package grpcapi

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
	"github.com/jorvik-market/jorvik/internal/serving/gateway/admission"
	"github.com/jorvik-market/jorvik/internal/serving/gateway/budget"
	"github.com/jorvik-market/jorvik/internal/serving/gateway/traffic"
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
	encoded, err := jorvikv1.Codec{}.Marshal(message)
	if err != nil {
		return err
	}
	response := new(jorvikv1.PlaceOrdersResponse)
	if err := response.UnmarshalVT(encoded.Materialize()); err != nil {
		return err
	}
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
	}{{false, true, nil}, {true, true, nil}, {false, false, errConnectionAge}, {true, false, admission.ErrDraining}} {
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
			if g.policy.Draining, startDrain = context.WithCancel(t.Context()); test.isShutdown {
				startDrain()
			}
			defer startDrain()
			pool := budget.NewPool(1)
			other := &budget.Reservation{Budget: pool.OpenConnectionBudget(nil)}
			require.NoError(t, other.Resize(t.Context(), 2, 0))
			time.AfterFunc(delay, other.Release)

			stream, startedAt := newOrderStream(g, client, pool.OpenConnectionBudget(nil)), time.Now()
			stream.startDrain()
			time.AfterFunc(time.Second, stream.startDrain)
			require.Equal(t, test.expected, stream.serve())
			require.Equal(t, 2*orderCount, client.resultCount)
			require.Equal(t, 1, client.noticeCount)
			require.Less(t, time.Since(startedAt), delay+g.policy.GracePeriod)
		})
	}
}

// newIdleOrderStreams returns the streams of an open cluster whose coordinator starts no transaction.
func newIdleOrderStreams() *OrderStreams {
	orders := &order.Service{Writer: write.NewWriter(write.Config{Coordinator: idleCoordinator{}})}
	return NewOrderStreams(&admission.Policy{GracePeriod: 2 * time.Second}, traffic.NewRecorder(), orders, func(context.Context) error { return nil })
}
