package grpcapi

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/serving/apicodec"
	"github.com/jorvik-market/jorvik/internal/serving/gateway/budget"
)

// requestedStream is a client that sends message once for each element of requests.
type requestedStream struct {
	message     []byte
	requests    chan struct{}
	resultCodes chan codes.Code
}

func (s *requestedStream) readMessageSize() (int, error) {
	if _, isOpen := <-s.requests; !isOpen {
		return 0, io.EOF
	}
	return len(s.message), nil
}

func (s *requestedStream) readMessage(int) (mem.Buffer, error) {
	return mem.SliceBuffer(s.message), nil
}

func (s *requestedStream) Context() context.Context { return context.Background() }

func (s *requestedStream) SendMsg(encoded any) error {
	var response jorvikv1.PlaceOrdersResponse
	err := proto.Unmarshal(encoded.(apicodec.Encoded), &response)
	for _, result := range response.Results {
		s.resultCodes <- codes.Code(result.ErrorCode)
	}
	return err
}

func TestStreamRefusesOrdersThatHaveWaitedTooLongForMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// An order without lines that is not refused is answered as invalid, with no cluster.
		const refused, admitted = codes.ResourceExhausted, codes.InvalidArgument
		client := &requestedStream{message: encodeOrders(t, 1, 0), requests: make(chan struct{}), resultCodes: make(chan codes.Code)}
		pool := budget.NewPool(1 << 20)
		ended := make(chan error)
		go func() { ended <- newOrderStream(newIdleOrderStreams(), client, pool.OpenConnectionBudget(nil)).serve() }()
		sendAfterWait := func(wait time.Duration) codes.Code {
			otherCall := &budget.Reservation{Budget: pool.OpenConnectionBudget(nil)}
			otherCall.ForceGrowth(pool.Capacity)
			require.NoError(t, otherCall.Resize(t.Context(), 2*pool.Capacity, 0), "the oversized grant")
			client.requests <- struct{}{}
			time.Sleep(wait)
			otherCall.Release()
			return <-client.resultCodes
		}
		require.Equal(t, admitted, sendAfterWait(maxInputLag*2/3))
		require.Equal(t, refused, sendAfterWait(maxInputLag*2/3), "the waits add up")
		require.Equal(t, refused, sendAfterWait(time.Minute))
		time.Sleep(maxRefusalTime + maxInputLag/2)
		require.Equal(t, admitted, sendAfterWait(time.Millisecond), "after the shortage")
		close(client.requests)
		require.NoError(t, <-ended)
		require.Zero(t, pool.GetUsage())
	})
}
