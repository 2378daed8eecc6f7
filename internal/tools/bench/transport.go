package bench

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/serving/apicodec"
	"github.com/jorvik-market/jorvik/internal/tools/gatewaypool"
)

// send is one transmission of an order.
type send struct {
	floorTS     uint64 // The highest commit_ts acknowledged before the order's first send.
	index       int32
	retryCount  uint8
	isDuplicate bool
}

// reply is the result of a send: an outcome or an error.
type reply struct {
	send
	outcome *jorvikv1.Outcome // The transport may reuse it after handleReplies.
	code    codes.Code
	message string
}

func newErrorReply(s send, err error) reply {
	failure := status.Convert(err)
	return reply{send: s, code: failure.Code(), message: failure.Message()}
}

// transport sends orders, and passes exactly one reply for each to its sender.
type transport interface {
	// submit blocks under backpressure. It is called by one goroutine and does not retain sends.
	submit(sends []send)
	// close is called after the last submit. Replies may still follow.
	close()
}

// streamTransport sends orders on a PlaceOrders stream, which it replaces when it fails.
type streamTransport struct {
	sender       *sender
	gatewayIndex int
	stream       *orderStream
	request      apicodec.Encoded
	order        order
}

func (t *streamTransport) submit(sends []send) {
	t.request = t.request[:0]
	for _, s := range sends {
		t.sender.generate(int64(s.index), &t.order)
		t.request = t.sender.appendStreamedRequest(t.request, &t.order)
	}
	if t.stream != nil && t.stream.isDraining.Load() {
		_ = t.stream.client.CloseSend() // Its receiver continues until every send has a result.
		t.stream = nil
		t.gatewayIndex++
	}
	for t.stream == nil || !t.stream.register(sends) {
		if err := t.openStream(); err != nil {
			t.sender.failSends(sends, err)
			return
		}
	}
	// If SendMsg fails, Recv returns the cause and the receiver fails the registered sends.
	_ = t.stream.client.SendMsg(t.request)
}

// close leaves the stream open for its remaining results, until the run's context is cancelled.
func (t *streamTransport) close() {}

func (t *streamTransport) openStream() error {
	if t.stream != nil {
		t.gatewayIndex++
	}
	ctx, cancel := context.WithCancel(t.sender.ctx)
	client, err := t.sender.gateways.FindReady(t.gatewayIndex).PlaceOrders(ctx)
	if err != nil {
		cancel()
		return err
	}
	stream := &orderStream{sender: t.sender, client: client, cancel: cancel}
	t.stream = stream
	t.sender.background.Go(stream.receive)
	t.sender.background.Go(func() { stream.cancelWhenStalled(ctx) })
	return nil
}

type pendingSend struct {
	send
	sentAt     time.Duration
	isAnswered bool
}

// orderStream matches the results of one stream to its sends.
type orderStream struct {
	sender *sender
	client jorvikv1.OrderService_PlaceOrdersClient
	cancel context.CancelFunc
	// isDraining means that the gateway has asked for the stream to be closed.
	isDraining atomic.Bool

	mutex         sync.Mutex
	pending       []pendingSend // Starts with the oldest unanswered send.
	firstSequence uint64        // Of pending[0].
	hasFailed     bool
}

// register returns false if the stream has failed.
func (s *orderStream) register(sends []send) bool {
	now := s.sender.getElapsed()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.hasFailed {
		return false
	}
	for _, sent := range sends {
		s.pending = append(s.pending, pendingSend{send: sent, sentAt: now})
	}
	return true
}

func (s *orderStream) receive() {
	defer s.cancel()
	var replies []reply
	response := apicodec.PlacementResults{ReusesOutcomes: true}
	for {
		if err := s.client.RecvMsg(&response); err != nil {
			// Whatever closed the stream, the outcome of its unanswered orders is unknown.
			s.sender.failSends(s.takeUnanswered(), status.Error(codes.Unavailable, err.Error()))
			return
		}
		if response.Draining {
			s.isDraining.Store(true)
		}
		replies = s.matchResults(response.Results, replies[:0])
		s.sender.handleReplies(replies)
	}
}

func (s *orderStream) matchResults(results []*jorvikv1.PlaceOrderResult, replies []reply) []reply {
	orderID := make([]byte, 0, 128)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, result := range results {
		offset := result.Sequence - s.firstSequence
		if offset >= uint64(len(s.pending)) || s.pending[offset].isAnswered {
			s.sender.violations.add("order %s: sequence %d was not sent or was already answered", result.OrderId, result.Sequence)
			continue
		}
		pending := &s.pending[offset]
		pending.isAnswered = true
		if orderID = s.sender.appendOrderID(orderID[:0], int64(pending.index)); string(orderID) != result.OrderId {
			s.sender.violations.add("sequence %d has order_id %s, expected %s", result.Sequence, result.OrderId, string(orderID))
		}
		replies = append(replies, reply{send: pending.send, outcome: result.Outcome, code: codes.Code(result.ErrorCode), message: result.ErrorMessage})
	}
	for len(s.pending) > 0 && s.pending[0].isAnswered {
		s.pending = s.pending[1:]
		s.firstSequence++
	}
	return replies
}

func (s *orderStream) takeUnanswered() []send {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var sends []send
	for _, pending := range s.pending {
		if !pending.isAnswered {
			sends = append(sends, pending.send)
		}
	}
	s.pending, s.hasFailed = nil, true
	return sends
}

// cancelWhenStalled abandons a gateway that is paused or unreachable.
func (s *orderStream) cancelWhenStalled(ctx context.Context) {
	for gatewaypool.Sleep(ctx, time.Second) {
		s.mutex.Lock()
		isStalled := len(s.pending) > 0 && s.sender.getElapsed()-s.pending[0].sentAt > gatewaypool.CallTimeout
		s.mutex.Unlock()
		if isStalled {
			s.cancel()
		}
	}
}
