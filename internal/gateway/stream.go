package gateway

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/order"
	"github.com/jorvik-market/jorvik/internal/security"
)

const (
	// A stream stops reading while its unsent results cost more than its share of
	// limits.backlogBytes. Orders in progress do not count: those that wait for one
	// unavailable shard must not delay the others.
	maxStreamBacklogBytes = 32 << 20

	// maxResultCount keeps a response below the 4 MiB that clients accept by default.
	maxResultCount = 2048
)

// placementResult is the result of batch.orders[index].
type placementResult struct {
	batch   *orderBatch
	index   int
	outcome order.Outcome
	err     error
}

func (r *placementResult) getRequest() *jorvikv1.PlaceOrderRequest { return r.batch.orders[r.index] }

// orderStream serves one PlaceOrders call. One goroutine receives orders; the
// call's own goroutine sends, in each message, the results queued since the last.
type orderStream struct {
	gateway *Gateway
	stream  grpc.ServerStream

	// mutex guards the fields below it.
	mutex               sync.Mutex
	canSend, canReceive sync.Cond
	queue               []placementResult
	backlogBytes        int
	// acceptedCount is also the sequence of the next order.
	acceptedCount, sentCount uint64
	// Once isEnding is set no order is accepted, and the call returns endError
	// after the last result.
	isEnding         bool
	endError         error
	needsDrainNotice bool
}

func (s orderServer) PlaceOrders(stream jorvikv1.OrderService_PlaceOrdersServer) error {
	if err := s.authorizeContext(stream.Context(), security.RoleOrder); err != nil {
		return err
	}
	if !admitCall(&s.streamCount, s.limits.streamCount) {
		return status.Errorf(codes.ResourceExhausted, "the gateway has %d open streams", s.limits.streamCount)
	}
	defer s.streamCount.Add(-1)
	orders := newOrderStream(s.Gateway, stream)
	defer context.AfterFunc(s.draining, orders.startDrain)()
	return orders.serve()
}

func newOrderStream(gateway *Gateway, stream grpc.ServerStream) *orderStream {
	s := &orderStream{gateway: gateway, stream: stream}
	s.canSend.L, s.canReceive.L = &s.mutex, &s.mutex
	return s
}

func (s *orderStream) serve() error {
	go func() { s.stopAccepting(s.receiveOrders()) }()
	return s.sendResults()
}

func (s *orderStream) receiveOrders() error {
	for {
		batch := &orderBatch{stream: s}
		if err := s.stream.RecvMsg(batch); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if batch.orderCount > jorvikv1.MaxBatchSize {
			return status.Errorf(codes.InvalidArgument, "a message has %d orders, none of which was placed; the maximum is %d", batch.orderCount, jorvikv1.MaxBatchSize)
		}
		// The token may have been revoked since the stream was opened.
		if err := s.gateway.authorizeContext(s.stream.Context(), security.RoleOrder); err != nil {
			return err
		}
		batch.receivedAt = time.Now()
		if !s.acceptBatch(batch) {
			return nil
		}
		s.placeBatch(batch)
	}
}

func (s *orderStream) placeBatch(batch *orderBatch) {
	if err := s.gateway.phase.admitWrite(s.stream.Context()); err != nil {
		for index := range batch.orders {
			batch.FinishPlacement(index, order.Outcome{}, err)
		}
		return
	}
	s.gateway.orders.PlaceOrders(batch.orders, batch)
}

// acceptBatch waits while the client is behind in reading, and numbers the orders.
func (s *orderStream) acceptBatch(batch *orderBatch) bool {
	backlogLimit := min(int(s.gateway.limits.backlogBytes/max(s.gateway.streamCount.Load(), 1)), maxStreamBacklogBytes)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.backlogBytes > backlogLimit && !s.isEnding {
		s.canReceive.Wait()
	}
	if s.isEnding {
		return false
	}
	batch.firstSequence = s.acceptedCount
	s.acceptedCount += uint64(len(batch.orders))
	return true
}

// startDrain asks the client to close its side. Ending the stream at once would
// leave the orders that are on the wire without a result.
func (s *orderStream) startDrain() {
	time.AfterFunc(s.gateway.gracePeriod, func() { s.stopAccepting(errDraining) })
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.needsDrainNotice = true
	s.canSend.Signal()
}

func (s *orderStream) stopAccepting(err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isEnding {
		s.isEnding, s.endError = true, err
	}
	s.canSend.Signal()
	s.canReceive.Signal()
}

func (s *orderStream) queueResult(result placementResult) {
	s.mutex.Lock()
	s.queue = append(s.queue, result)
	s.backlogBytes += result.batch.resultCost
	isFirst := len(s.queue) == 1
	s.mutex.Unlock()
	if isFirst {
		s.canSend.Signal()
	}
}

// sendResults continues after a failed send, so that the metrics, and a drain,
// cover the orders of a client that has disconnected.
func (s *orderStream) sendResults() error {
	var results []placementResult
	var encoder resultEncoder
	var sendError error
	sendResponse := func(response *jorvikv1.PlaceOrdersResponse) {
		if sendError != nil {
			return
		}
		if sendError = s.stream.SendMsg(response); sendError != nil {
			s.stopAccepting(sendError)
		}
	}
	for {
		var needsDrainNotice bool
		if results, needsDrainNotice = s.exchangeResults(results); needsDrainNotice {
			sendResponse(&jorvikv1.PlaceOrdersResponse{Draining: true})
		} else if len(results) == 0 {
			return s.endError
		}
		s.gateway.traffic.recordResults(results)
		for chunk := range slices.Chunk(results, maxResultCount) {
			sendResponse(encoder.buildResponse(chunk))
		}
	}
}

// exchangeResults releases sent, whose memory becomes the queue, and waits for
// more results or the start of a drain. It returns neither at the end of the stream.
func (s *orderStream) exchangeResults(sent []placementResult) (results []placementResult, needsDrainNotice bool) {
	sentBytes := 0
	for index := range sent {
		sentBytes += sent[index].batch.resultCost
	}
	clear(sent)

	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sentCount += uint64(len(sent))
	s.backlogBytes -= sentBytes
	s.canReceive.Signal()
	for len(s.queue) == 0 && !s.needsDrainNotice && (!s.isEnding || s.sentCount < s.acceptedCount) {
		s.canSend.Wait()
	}
	results, needsDrainNotice = s.queue, s.needsDrainNotice
	s.queue, s.needsDrainNotice = sent[:0], false
	return results, needsDrainNotice
}
