package client

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/jorvik-market/jorvik/internal/base/flow"
)

const (
	maxBatchOrderCount = 2048
	maxBatchBytes      = 1 << 20
)

// orderSender batches the orders of one gateway onto a stream, which it opens on demand.
type orderSender struct {
	client  *Client
	gateway *gateway
	wakeup  chan struct{}
	stream  atomic.Pointer[orderStream] // Written by run.
	// isStalling means that stream may soon need a replacement.
	isStalling atomic.Bool

	mutex    sync.Mutex
	queue    []*pendingOrder
	isClosed bool
	// retiredStreams are draining or have stalled. They still have orders in flight.
	retiredStreams []*orderStream
}

func newOrderSender(gateway *gateway) *orderSender {
	return &orderSender{client: gateway.client, gateway: gateway, wakeup: make(chan struct{}, 1)}
}

// enqueue takes ownership of order, or returns false if the gateway is closed.
func (s *orderSender) enqueue(order *pendingOrder) bool {
	s.mutex.Lock()
	if s.isClosed {
		s.mutex.Unlock()
		return false
	}
	s.queue = append(s.queue, order)
	s.gateway.meter.RequestCount.Add(1)
	isFirst := len(s.queue) == 1
	s.mutex.Unlock()
	if isFirst {
		sendSignal(s.wakeup)
	}
	return true
}

func (s *orderSender) run() {
	for {
		select {
		case <-s.gateway.lifetime.Done():
			s.mutex.Lock()
			s.isClosed = true
			s.mutex.Unlock()
			s.retryQueuedOrders(status.Errorf(codes.Unavailable, "the connection to gateway %s is closed", s.gateway.address))
			return
		case <-s.wakeup:
		}
		s.sendQueuedOrders()
		time.Sleep(flow.GetClientGatherTime(s.gateway.meter.RequestCount.Load()))
	}
}

// sendQueuedOrders sends until it has emptied the queue once. The next enqueue then signals wakeup.
func (s *orderSender) sendQueuedOrders() {
	for hasMore := true; hasMore; {
		stream := s.stream.Load()
		isOpen := stream != nil && stream.isOpen()
		if isOpen && stream.isDraining.Load() {
			_ = stream.stream.CloseSend() // It is idempotent, and receiveResults gets any error.
			s.retireStream(stream)
			s.retryQueuedOrders(status.Errorf(codes.Unavailable, "gateway %s is shutting down or replacing the connection", s.gateway.address))
			return
		}
		if isOpen && stream.stalledAt.Load() != nil {
			_ = stream.stream.CloseSend()
			s.retireStream(stream)
			isOpen = false
		}
		if !isOpen {
			var err error
			if stream, err = openOrderStream(s.gateway); err != nil {
				s.gateway.isAvailable.Store(false)
				s.retryQueuedOrders(err)
				return
			}
			s.stream.Store(stream)
		}
		var orders []*pendingOrder
		orders, hasMore = s.removeBatch()
		stream.send(orders)
	}
}

// retireStream lets the next order open a new stream, without waiting for this one's slowest order.
func (s *orderSender) retireStream(stream *orderStream) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.retiredStreams = append(s.retiredStreams, stream)
	s.stream.Store(nil)
}

func (s *orderSender) listStreams() []*orderStream {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.retiredStreams = slices.DeleteFunc(s.retiredStreams, func(stream *orderStream) bool { return !stream.isOpen() })
	if stream := s.stream.Load(); stream != nil {
		return append(slices.Clone(s.retiredStreams), stream)
	}
	return slices.Clone(s.retiredStreams)
}

func (s *orderSender) removeBatch() (orders []*pendingOrder, hasMore bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	orderCount, byteCount := 0, 0
	for orderCount < min(len(s.queue), maxBatchOrderCount) && byteCount < maxBatchBytes {
		byteCount += len(s.queue[orderCount].encoded)
		orderCount++
	}
	orders = slices.Clone(s.queue[:orderCount])
	s.queue = slices.Delete(s.queue, 0, orderCount)
	return orders, len(s.queue) > 0
}

func (s *orderSender) retryQueuedOrders(cause error) {
	for _, order := range s.removeQueuedOrders(func(*pendingOrder) bool { return true }) {
		s.client.retryOrder(order, cause)
	}
}

// expireOrders fails the queued and in-flight orders whose deadline has passed.
func (s *orderSender) expireOrders(now time.Time) {
	orders := s.removeQueuedOrders(func(order *pendingOrder) bool { return now.After(order.deadline) })
	streams := s.listStreams()
	for _, stream := range streams {
		orders = append(orders, stream.removeExpiredOrders(now)...)
	}
	s.replaceStalledStreams(now, streams)
	for _, order := range orders {
		s.client.expireOrder(order)
	}
}

func (s *orderSender) removeQueuedOrders(matches func(*pendingOrder) bool) (removed []*pendingOrder) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.queue = slices.DeleteFunc(s.queue, func(order *pendingOrder) bool {
		isMatch := matches(order)
		if isMatch {
			removed = append(removed, order)
		}
		return isMatch
	})
	s.gateway.meter.RequestCount.Add(-int64(len(removed)))
	return removed
}
