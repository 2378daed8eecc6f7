package grpcapi

import (
	"context"
	"errors"
	"io"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/network/security"
	"github.com/jorvik-market/jorvik/internal/orders/order"
	"github.com/jorvik-market/jorvik/internal/serving/apicodec"
	"github.com/jorvik-market/jorvik/internal/serving/gateway/admission"
	"github.com/jorvik-market/jorvik/internal/serving/gateway/budget"
	"github.com/jorvik-market/jorvik/internal/serving/gateway/traffic"
)

const (
	// A stream stops reading while its unsent results cost more than maxStreamBacklogBytes.
	// Orders in progress do not count: those that wait for one unavailable shard must not
	// delay the others.
	maxStreamBacklogBytes = 32 << 20

	// A message is decoded in batches that cost at most batchByteCost times its size, and at
	// most maxBatchCost. A usual message is one batch.
	batchByteCost = 32
	maxBatchCost  = 8 << 20
	// largeBatchCost is that of about 400 usual orders, which take half a millisecond to start.
	largeBatchCost = 1 << 20

	// maxResultCount keeps a response below the 4 MiB that clients accept by default.
	maxResultCount = 2048

	// After a response, a busy stream gathers results for gatherTimePerOrder for each order in progress.
	// That adds little to their latency, and saves both ends a write and wake-ups (journal/gateway.md).
	gatherTimePerOrder = 500 * time.Nanosecond
	minGatherTime      = 100 * time.Microsecond
	maxGatherTime      = time.Millisecond
)

var errTooManyOrders = status.Errorf(codes.InvalidArgument, "a message has more than the maximum of %d orders, none of which was placed", jorvikv1.MaxBatchSize)

// messageStream is the part of call that an orderStream uses.
type messageStream interface {
	Context() context.Context
	readMessageSize() (int, error)
	readMessage(size int) (mem.Buffer, error)
	SendMsg(response any) error
}

// orderStream serves one PlaceOrders call. One goroutine receives orders; the
// call's own goroutine sends, in each message, the results queued since the last.
type orderStream struct {
	*OrderStreams
	stream messageStream
	budget *budget.ConnectionBudget
	caller *budget.Caller
	// isReading is set while the receiver waits for the client, and isLate after a drain's grace period.
	isReading, isLate atomic.Bool
	lateInputSize     atomic.Int64
	// lag belongs to the receiver.
	lag inputLag

	// mutex guards the fields below it.
	mutex               sync.Mutex
	canSend, canReceive sync.Cond
	queue               *resultQueue
	backlogBytes        int
	// acceptedCount is also the sequence of the next order.
	acceptedCount, sentCount uint64
	// Once isEnding is set no order is accepted, and the call returns endError
	// after the last result.
	isEnding                     bool
	endError                     error
	isDraining, needsDrainNotice bool
}

// OrderStreams serves the PlaceOrders calls of one gateway.
type OrderStreams struct {
	policy  *admission.Policy
	traffic *traffic.Recorder
	orders  *order.Service
	// admitWrite returns the error of every order while the cluster accepts none.
	admitWrite   func(context.Context) error
	decoderSlots *semaphore.Weighted
}

// NewOrderStreams returns the handler of PlaceOrders. admitWrite precedes each batch of orders.
func NewOrderStreams(policy *admission.Policy, recorder *traffic.Recorder, orders *order.Service, admitWrite func(context.Context) error) *OrderStreams {
	return &OrderStreams{
		policy: policy, traffic: recorder, orders: orders, admitWrite: admitWrite,
		decoderSlots: semaphore.NewWeighted(int64(runtime.GOMAXPROCS(0)+1) / 2),
	}
}

// ServeStream serves one call of a Server.
func (s *OrderStreams) ServeStream(stream jorvikv1.OrderService_PlaceOrdersServer) error {
	if err := s.policy.AdmitStream(stream.Context(), security.RoleOrder); err != nil {
		return err
	}
	defer s.policy.Budget.StreamCount.Add(-1)
	call := stream.(*grpc.GenericServerStream[jorvikv1.PlaceOrdersRequest, jorvikv1.PlaceOrdersResponse]).ServerStream.(*call)
	call.memory.EndClientWait() // A stream may be idle.
	orders := newOrderStream(s, call, call.memory.Budget)
	orders.caller = call.memory.Caller
	defer context.AfterFunc(s.policy.Draining, orders.startDrain)()
	if age := s.policy.MaxConnectionAge; age > 0 {
		defer time.AfterFunc(getStreamLifetime(call.connection, age), orders.startDrain).Stop()
	}
	if s.policy.Authenticator.IsEnabled() {
		go func() {
			if err := s.policy.WaitForRevocation(stream.Context(), security.RoleOrder); err != nil {
				orders.stopAccepting(err)
			}
		}()
	}
	return orders.serve()
}

func newOrderStream(streams *OrderStreams, stream messageStream, connectionBudget *budget.ConnectionBudget) *orderStream {
	s := &orderStream{OrderStreams: streams, stream: stream, budget: connectionBudget}
	s.canSend.L, s.canReceive.L = &s.mutex, &s.mutex
	return s
}

func (s *orderStream) serve() error {
	go func() { s.stopAccepting(s.receiveOrders()) }()
	return s.sendResults()
}

func (s *orderStream) receiveOrders() error {
	memory := &budget.Reservation{Budget: s.budget}
	for {
		s.isReading.Store(true)
		size, err := s.stream.readMessageSize()
		s.isReading.Store(false)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if s.isLate.Load() {
			s.lateInputSize.Add(int64(size))
		}
		err = s.receiveMessage(size, memory)
		memory.Release()
		if err != nil {
			return err
		}
	}
}

// receiveMessage reads a message, and then reserves memory for it and for one batch, so that its
// batches never wait for another stream's memory.
func (s *orderStream) receiveMessage(size int, memory *budget.Reservation) error {
	if !memory.TryReserveMessage(0, int64(size)) {
		startedAt := time.Now()
		if err := memory.ReserveInput(s.stream.Context(), int64(size), budget.StreamInputTimeouts); err != nil {
			return err
		}
		s.lag.recordWait(startedAt, time.Now())
	}
	memory.BeginClientWait()
	s.isReading.Store(true)
	buffer, err := s.stream.readMessage(size)
	s.isReading.Store(false)
	if err != nil {
		return err
	}
	defer buffer.Free()
	memory.EndClientWait()
	readAt, batchCost := time.Now(), int64(min(batchByteCost*size, maxBatchCost))
	if err := memory.AcceptMessage(s.stream.Context(), int64(budget.RequestByteCost*size)+batchCost, 0); err != nil {
		return err
	}
	receivedAt, message := time.Now(), buffer.ReadOnlyData()
	s.lag.recordWait(readAt, receivedAt)
	orderCount, err := countOrders(message)
	if err != nil {
		return convertDecodingError(err)
	} else if orderCount > jorvikv1.MaxBatchSize {
		return errTooManyOrders
	}
	// The token may have been revoked since the stream was opened.
	if err := s.policy.AuthorizeContext(s.stream.Context(), security.RoleOrder); err != nil {
		return err
	}
	var coveredBatch *orderBatch
	var coveredCost int64
	defer func() {
		if coveredBatch != nil {
			memory.TryResize(coveredCost)
			memory.TransferTo(&coveredBatch.memory)
		}
	}()
	for spans := make([]orderSpan, orderCount); len(spans) > 0; {
		extent, err := measureBatch(message, batchCost, spans)
		if err != nil {
			return convertDecodingError(err)
		}
		batch := &orderBatch{
			stream: s, spans: spans[:extent.orderCount], receivedAt: receivedAt,
			memory: budget.Reservation{Budget: s.budget}, resultCost: int(extent.cost) / extent.orderCount,
		}
		if batch.isRefused = s.lag.isExcessive(receivedAt); !s.reserveBatch(batch, extent.cost) {
			batch.memory.ForceGrowth(max(extent.cost-batchCost, 1))
			coveredBatch, coveredCost = batch, min(extent.cost, batchCost)
		}
		if err := s.startBatch(batch, message[:extent.size], extent); err != nil {
			batch.memory.Release()
			return err
		}
		message, spans = message[extent.size:], spans[extent.orderCount:]
	}
	return nil
}

// startBatch decodes and places a batch. Large ones take turns on half of the cores, since
// hundreds of runnable decoders would starve the coordinator's loops and the health checks.
func (s *orderStream) startBatch(batch *orderBatch, data []byte, extent batchExtent) error {
	if extent.cost > largeBatchCost {
		if err := s.decoderSlots.Acquire(s.stream.Context(), 1); err != nil {
			return status.FromContextError(err).Err()
		}
		defer s.decoderSlots.Release(1)
	}
	batch.text = string(data)
	if !s.acceptBatch(batch) {
		return admission.ErrDraining // The stream ends with its earlier error.
	}
	s.placeBatch(batch)
	return nil
}

func (s *orderStream) placeBatch(batch *orderBatch) {
	err := s.admitBatch()
	if err == nil && batch.isRefused {
		err = budget.ErrNoMemory
	}
	if err != nil {
		s.caller.SkipQuota(len(batch.spans))
		order.FailPlacements(batch, err)
		return
	}
	s.orders.PlaceOrders(batch, s.caller.TakeQuota(len(batch.spans), len(batch.text)))
}

// reserveBatch waits while the client is behind in reading, or while memory is short and
// the stream has earlier orders. Without earlier orders it returns false: the batch uses the memory of its message.
func (s *orderStream) reserveBatch(batch *orderBatch, cost int64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.sentCount < s.acceptedCount && !s.isEnding {
		isClientBehind := s.backlogBytes > maxStreamBacklogBytes
		if !isClientBehind && batch.memory.TryResize(cost) {
			return true
		}
		startedAt := time.Now()
		if s.canReceive.Wait(); !isClientBehind {
			s.lag.recordWait(startedAt, time.Now())
		}
	}
	return false
}

// acceptBatch numbers the orders, unless the stream is ending.
func (s *orderStream) acceptBatch(batch *orderBatch) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isEnding {
		return false
	}
	batch.firstSequence = s.acceptedCount
	s.acceptedCount += uint64(len(batch.spans))
	return true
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

func (s *orderStream) queueResult(batch *orderBatch, index int, orderID string, outcome *order.Outcome, err error) {
	s.mutex.Lock()
	isFirst := s.queue == nil
	if isFirst {
		s.queue = resultQueues.Get().(*resultQueue)
	}
	s.queue.add(batch, index, orderID, outcome, err)
	s.backlogBytes += batch.resultCost
	s.mutex.Unlock()
	if isFirst {
		s.canSend.Signal()
	}
}

// sendResults continues after a failed send, so that the metrics, and a drain,
// cover the orders of a client that has disconnected.
func (s *orderStream) sendResults() error {
	var sendError error
	sendResponse := func(response any) {
		if sendError != nil {
			return
		}
		if sendError = s.stream.SendMsg(response); sendError != nil {
			s.stopAccepting(sendError)
		}
	}
	for {
		queue, needsDrainNotice := s.takeResults()
		if needsDrainNotice {
			sendResponse(&jorvikv1.PlaceOrdersResponse{Draining: true})
		} else if queue == nil {
			return s.endError
		}
		if queue != nil {
			s.recordResults(queue)
			start := 0
			for chunk := range slices.Chunk(queue.results, maxResultCount) {
				end := int(chunk[len(chunk)-1].end)
				sendResponse(apicodec.Encoded(queue.encoded[start:end]))
				s.releaseResults(chunk)
				start = end
			}
			queue.results, queue.encoded = queue.results[:0], queue.encoded[:0]
			resultQueues.Put(queue)
			time.Sleep(s.getGatherTime())
		}
	}
}

func (s *orderStream) recordResults(queue *resultQueue) {
	tally := s.traffic.BeginTally()
	for _, result := range queue.results {
		if tally.AddAnswer(result.kind, result.batch.receivedAt) {
			s.traffic.SampleItems(result.batch.GetRequest(int(result.index), &queue.sample))
		}
	}
	tally.Commit()
	s.caller.RecordAnswers(tally.CountAnswers())
}

func (s *orderStream) getGatherTime() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	openCount := int(s.acceptedCount - s.sentCount)
	if s.queue != nil {
		openCount -= len(s.queue.results)
	}
	if gatherTime := time.Duration(openCount) * gatherTimePerOrder; gatherTime >= minGatherTime {
		return min(gatherTime, maxGatherTime)
	}
	return 0
}

// takeResults waits for results or the start of a drain. It returns neither at the end of the stream.
func (s *orderStream) takeResults() (queue *resultQueue, needsDrainNotice bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.queue == nil && !s.needsDrainNotice && (!s.isEnding || s.sentCount < s.acceptedCount) {
		s.canSend.Wait()
	}
	queue, needsDrainNotice = s.queue, s.needsDrainNotice
	s.queue, s.needsDrainNotice = nil, false
	return queue, needsDrainNotice
}

func (s *orderStream) releaseResults(sent []queuedResult) {
	sentBytes := 0
	for index := range sent {
		batch := sent[index].batch
		sentBytes += batch.resultCost
		if batch.sentCount++; batch.sentCount == len(batch.spans) {
			batch.memory.Release()
		}
	}
	clear(sent)

	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sentCount += uint64(len(sent))
	s.backlogBytes -= sentBytes
	s.canReceive.Signal()
}
