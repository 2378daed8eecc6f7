package client

import (
	"context"
	"errors"
	"io"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/serving/apicodec"
	"github.com/jorvik-market/jorvik/internal/serving/balancer"
	"github.com/jorvik-market/jorvik/internal/serving/clusterpin"
)

// orderStream is one PlaceOrders call and the orders in flight on it.
type orderStream struct {
	client  *Client
	gateway *gateway
	stream  grpc.BidiStreamingClient[jorvikv1.PlaceOrdersRequest, jorvikv1.PlaceOrdersResponse]
	cancel  context.CancelFunc
	message apicodec.Encoded // The sender's buffer.
	// isDraining means that the gateway has asked for the stream to be closed.
	isDraining atomic.Bool
	// stalledAt is when the sender was asked to replace the stream, or nil.
	stalledAt atomic.Pointer[time.Time]

	mutex        sync.Mutex
	batches      []*sentBatch // In sequence order.
	nextSequence uint64
	closeCause   error
	stall        streamStall
}

// sentBatch is the orders of one message. Lookups and deadlines are per batch, so an order needs
// neither a map entry nor a timer.
type sentBatch struct {
	firstSequence    uint64
	orders           []*pendingOrder // An element is nil once its order has been removed.
	pendingCount     int
	earliestDeadline time.Time
	sentAt           time.Time
}

func (b *sentBatch) removeOrder(index int) *pendingOrder {
	order := b.orders[index]
	if order != nil {
		b.orders[index] = nil
		b.pendingCount--
	}
	return order
}

func openOrderStream(gateway *gateway) (*orderStream, error) {
	ctx, cancel := context.WithCancel(gateway.getSession())
	stream, err := jorvikv1.NewOrderServiceClient(gateway.connection).PlaceOrders(ctx)
	if err != nil {
		cancel()
		return nil, err
	}
	_ = stream.Context() // It disables gRPC's own retry, which could otherwise race with the first send.
	s := &orderStream{client: gateway.client, gateway: gateway, stream: stream, cancel: cancel}
	s.client.goroutines.Go(s.receiveResults)
	return s, nil
}

func (s *orderStream) isOpen() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.closeCause == nil
}

// send takes ownership of orders and sends them as one message. It blocks under flow control.
func (s *orderStream) send(orders []*pendingOrder) {
	batch := &sentBatch{orders: orders[:0], sentAt: time.Now()}
	s.message = s.message[:0]
	for _, order := range orders {
		if !order.beginSend() {
			s.gateway.meter.RequestCount.Add(-1)
			s.client.failOrder(order, context.Canceled)
			continue
		}
		if len(batch.orders) == 0 || order.deadline.Before(batch.earliestDeadline) {
			batch.earliestDeadline = order.deadline
		}
		batch.orders = append(batch.orders, order)
		s.message = protowire.AppendBytes(append(s.message, byte(apicodec.TagElement)), order.encoded)
	}
	if batch.pendingCount = len(batch.orders); batch.pendingCount == 0 {
		return
	}
	if closeCause := s.addBatch(batch); closeCause != nil {
		s.gateway.meter.RequestCount.Add(-int64(len(batch.orders)))
		for _, order := range batch.orders {
			order.sendCount.Add(-1)
			order.ambiguousSendCount.Add(-1)
			s.client.retryOrder(order, closeCause)
		}
		return
	}
	// An error aborts the stream, and receiveResults then retries the batch.
	_ = s.stream.SendMsg(s.message)
}

// addBatch assigns the batch's sequence numbers, or returns the error that closed the stream.
func (s *orderStream) addBatch(batch *sentBatch) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.closeCause == nil {
		batch.firstSequence = s.nextSequence
		s.nextSequence += uint64(len(batch.orders))
		s.stall.recordSend(batch.sentAt, len(s.batches) > 0)
		s.gateway.meter.RecordSend(batch.sentAt)
		s.batches = append(s.batches, batch)
	}
	return s.closeCause
}

func (s *orderStream) receiveResults() {
	var orders []*pendingOrder
	var response apicodec.PlacementResults
	for responseCount := 0; ; responseCount++ {
		if err := s.stream.RecvMsg(&response); err != nil {
			s.close(err, responseCount)
			return
		}
		s.gateway.hasResponded.Store(true)
		if response.GetDraining() {
			s.gateway.isAvailable.Store(false)
			s.isDraining.Store(true)
			sendSignal(s.gateway.sender.wakeup)
		}
		orders = s.removeAnsweredOrders(response.GetResults(), orders[:0])
		for index, order := range orders {
			if order != nil {
				s.client.handleResult(order, response.GetResults()[index])
			}
		}
		clear(orders)
	}
}

// removeAnsweredOrders appends the order of each result to orders, or nil if that order has expired.
func (s *orderStream) removeAnsweredOrders(results []*jorvikv1.PlaceOrderResult, orders []*pendingOrder) []*pendingOrder {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var sample balancer.Sample
	removedCount := 0
	now, lateLimit := time.Now(), s.client.gateways.GetLateLimit()
	for _, result := range results {
		order, batch := s.removeOrder(result.GetSequence())
		if orders = append(orders, order); order == nil {
			continue
		}
		if removedCount++; result.GetErrorCode() == 0 {
			sample.RecordOutcome(now.Sub(batch.sentAt), lateLimit)
		} else {
			sample.RecordError()
		}
	}
	s.gateway.meter.RecordOrders(sample)
	s.releaseOrders(removedCount)
	s.stall.recordResults(now, results, len(s.batches) > 0)
	return orders
}

func (s *orderStream) removeOrder(sequence uint64) (*pendingOrder, *sentBatch) {
	nextIndex := sort.Search(len(s.batches), func(index int) bool { return s.batches[index].firstSequence > sequence })
	if nextIndex == 0 {
		return nil, nil
	}
	batch := s.batches[nextIndex-1]
	if offset := sequence - batch.firstSequence; offset < uint64(len(batch.orders)) {
		return batch.removeOrder(int(offset)), batch
	}
	return nil, nil
}

func (s *orderStream) removeExpiredOrders(now time.Time) (expired []*pendingOrder) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, batch := range s.batches {
		if !now.After(batch.earliestDeadline) {
			continue
		}
		for index, order := range batch.orders {
			if order != nil && now.After(order.deadline) {
				expired = append(expired, batch.removeOrder(index))
			}
		}
	}
	s.releaseOrders(len(expired))
	s.stall.hasExpiredOrders = s.stall.hasExpiredOrders || len(expired) > 0
	return expired
}

// releaseOrders accounts for removedCount removed orders and drops the batches that are now empty.
func (s *orderStream) releaseOrders(removedCount int) {
	s.gateway.meter.RequestCount.Add(-int64(removedCount))
	s.batches = slices.DeleteFunc(s.batches, func(batch *sentBatch) bool { return batch.pendingCount == 0 })
}

// close retries every order in flight after the stream ended with cause.
func (s *orderStream) close(cause error, responseCount int) {
	s.cancel()
	_, isClusterRefusal := clusterpin.ParseRefusal(cause)
	cause = s.gateway.convertError(cause)
	code := status.Code(cause)
	if errors.Is(cause, io.EOF) || code == codes.Canceled {
		code = codes.Unavailable
		cause = status.Errorf(code, "gateway %s closed the stream or stopped responding", s.gateway.address)
	}
	if code == codes.Unavailable {
		s.gateway.isAvailable.Store(false)
	}
	// The checks of the token and the cluster precede the first order. Any other error leaves the orders' state unknown.
	isRefused := responseCount == 0 && (isClusterRefusal || code == codes.Unauthenticated || code == codes.PermissionDenied)

	s.mutex.Lock()
	batches := s.batches
	s.batches, s.closeCause = nil, cause
	s.mutex.Unlock()
	for _, batch := range batches {
		s.gateway.meter.RequestCount.Add(-int64(batch.pendingCount))
		for _, order := range batch.orders {
			if order == nil {
				continue
			}
			if isRefused {
				order.ambiguousSendCount.Add(-1)
			}
			s.client.retryOrder(order, cause)
		}
	}
}
