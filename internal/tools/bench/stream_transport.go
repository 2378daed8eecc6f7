package bench

import (
	"cmp"
	"context"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/serving/apicodec"
	"github.com/jorvik-market/jorvik/internal/serving/balancer"
	"github.com/jorvik-market/jorvik/internal/tools/gatewaypool"
)

const (
	// A stream without a result for silenceTimeout gets a health check, and is cancelled if that takes
	// healthTimeout. Together they are the Go client's default FailoverTimeout.
	silenceTimeout, healthTimeout = 250 * time.Millisecond, 750 * time.Millisecond
	// maxQueuedMessageCount messages may wait for the flow control of one stream before its sender blocks.
	maxQueuedMessageCount = 1024
)

// streamTransport sends orders on one PlaceOrders stream for each gateway that it uses.
type streamTransport struct {
	sender  *sender
	streams []*orderStream // By route.index. An element may be nil.
	order   order
}

func newStreamTransport(owner *sender) *streamTransport {
	return &streamTransport{sender: owner, streams: make([]*orderStream, len(owner.Connection.Addresses))}
}

func assignRoute(sends []send, selected *route) {
	for index := range sends {
		sends[index].routeIndex = uint16(selected.index)
	}
}

// submit sends first sends to their route, and retries and duplicates to any other.
func (t *streamTransport) submit(sends []send) {
	routes := t.sender.routes.List()
	if sends[0].retryCount == 0 && !sends[0].isDuplicate {
		t.sendMessage(routes[sends[0].routeIndex], sends)
		return
	}
	slices.SortStableFunc(sends, func(a, b send) int { return cmp.Compare(a.routeIndex, b.routeIndex) })
	for len(sends) > 0 {
		count := sort.Search(len(sends), func(index int) bool { return sends[index].routeIndex > sends[0].routeIndex })
		selected := t.sender.selectRoute(balancer.KindOrder, routes[sends[0].routeIndex])
		assignRoute(sends[:count], selected)
		t.sendMessage(selected, sends[:count])
		sends = sends[count:]
	}
}

func (t *streamTransport) sendMessage(target *route, sends []send) {
	stream := t.streams[target.index]
	if stream != nil && stream.isDraining.Load() {
		close(stream.messages) // Its receiver continues until every send has a result.
		stream = nil
	}
	for stream == nil || !stream.register(sends) {
		var err error
		stream, err = t.openStream(target)
		if t.streams[target.index] = stream; err != nil {
			target.beginFailurePause()
			t.sender.failSends(sends, err)
			return
		}
	}
	message := streamMessages.Get().(*apicodec.Encoded)
	*message = (*message)[:0]
	for _, s := range sends {
		t.sender.generate(int64(s.index), &t.order)
		*message = t.sender.appendStreamedRequest(*message, &t.order)
	}
	select {
	case stream.messages <- message:
	case <-stream.done: // The receiver fails the registered sends.
	}
}

var streamMessages = sync.Pool{New: func() any { return new(apicodec.Encoded) }}

// close leaves the streams open for their remaining results, until the run's context is cancelled.
func (t *streamTransport) close() {}

func (t *streamTransport) openStream(target *route) (*orderStream, error) {
	ctx, cancel := context.WithCancel(t.sender.ctx)
	gateway := target.getConnection(int(t.sender.number))
	client, err := gateway.PlaceOrders(ctx)
	if err != nil {
		cancel()
		return nil, err
	}
	stream := &orderStream{
		sender: t.sender, route: target, client: client, cancel: cancel, done: ctx.Done(),
		messages: make(chan *apicodec.Encoded, maxQueuedMessageCount),
	}
	t.sender.background.Go(stream.sendMessages)
	t.sender.background.Go(stream.receive)
	t.sender.background.Go(func() { stream.cancelWhenStalled(ctx, gateway) })
	return stream, nil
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
	route  *route
	cancel context.CancelFunc
	done   <-chan struct{}
	// messages keeps a gateway that has stopped reading from delaying the orders of the others.
	messages chan *apicodec.Encoded
	// isDraining means that the gateway has asked for the stream to be closed.
	isDraining atomic.Bool

	mutex         sync.Mutex
	pending       []pendingSend // Starts with the oldest unanswered send.
	firstSequence uint64        // Of pending[0].
	hasFailed     bool
	lastResultAt  time.Duration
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
	s.route.meter.RequestCount.Add(int64(len(sends)))
	s.route.meter.RecordSend(s.sender.start.Add(now))
	return true
}

func (s *orderStream) sendMessages() {
	for {
		select {
		case <-s.done:
			return
		case message, isOpen := <-s.messages:
			if !isOpen {
				_ = s.client.CloseSend()
				return
			}
			// If SendMsg fails, RecvMsg returns the cause and the receiver fails the registered sends.
			_ = s.client.SendMsg(*message)
			streamMessages.Put(message)
		}
	}
}

func (s *orderStream) receive() {
	defer s.cancel()
	var replies []reply
	response := apicodec.PlacementResults{ReusesOutcomes: true}
	for {
		if err := s.client.RecvMsg(&response); err != nil {
			if !s.isDraining.Load() {
				s.route.beginFailurePause()
			}
			// Whatever closed the stream, the outcome of its unanswered orders is unknown.
			s.sender.failSends(s.takeUnanswered(), status.Error(codes.Unavailable, err.Error()))
			return
		}
		if response.Draining {
			s.isDraining.Store(true)
			s.route.beginFailurePause()
		}
		replies = s.matchResults(response.Results, replies[:0])
		s.sender.handleReplies(replies)
	}
}

func (s *orderStream) matchResults(results []*jorvikv1.PlaceOrderResult, replies []reply) []reply {
	orderID := make([]byte, 0, 128)
	var sample balancer.Sample
	lateLimit := s.sender.routes.GetLateLimit()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lastResultAt = s.sender.getElapsed()
	for _, result := range results {
		offset := result.Sequence - s.firstSequence
		if offset >= uint64(len(s.pending)) || s.pending[offset].isAnswered {
			s.sender.violations.add("order %s: sequence %d was not sent or was already answered", result.OrderId, result.Sequence)
			continue
		}
		pending := &s.pending[offset]
		if pending.isAnswered = true; result.ErrorCode == 0 {
			sample.RecordOutcome(s.lastResultAt-pending.sentAt, lateLimit)
		} else {
			sample.RecordError()
		}
		if orderID = s.sender.appendOrderID(orderID[:0], int64(pending.index)); string(orderID) != result.OrderId {
			s.sender.violations.add("sequence %d has order_id %s, expected %s", result.Sequence, result.OrderId, string(orderID))
		}
		replies = append(replies, reply{send: pending.send, outcome: result.Outcome, code: codes.Code(result.ErrorCode), message: result.ErrorMessage})
	}
	s.route.meter.RequestCount.Add(-int64(len(replies)))
	s.route.meter.RecordOrders(sample)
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
	s.route.meter.RequestCount.Add(-int64(len(sends)))
	return sends
}

// cancelWhenStalled abandons a gateway that is paused or unreachable. Without an alternative it waits for CallTimeout.
func (s *orderStream) cancelWhenStalled(ctx context.Context, gateway *gatewaypool.Gateway) {
	for gatewaypool.Sleep(ctx, silenceTimeout/2) {
		oldestWait, silence := s.getWaits()
		if oldestWait > gatewaypool.CallTimeout {
			s.cancel()
		} else if silence > silenceTimeout && !gateway.IsResponding(ctx, healthTimeout) {
			if _, silence = s.getWaits(); silence > healthTimeout && s.sender.selectRoute(balancer.KindStream, s.route) != s.route {
				s.cancel()
			}
		}
	}
}

// getWaits returns the age of the oldest unanswered send, and the part of it since the last result.
func (s *orderStream) getWaits() (oldestWait, silence time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.pending) == 0 {
		return 0, 0
	}
	now := s.sender.getElapsed()
	return now - s.pending[0].sentAt, now - max(s.pending[0].sentAt, s.lastResultAt)
}
