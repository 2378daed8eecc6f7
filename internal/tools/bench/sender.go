package bench

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/prefetch"
	"github.com/jorvik-market/jorvik/internal/serving/balancer"
	"github.com/jorvik-market/jorvik/internal/tools/gatewaypool"
)

const (
	// sendInterval is the shortest time between two batches of a sender.
	sendInterval = time.Millisecond
	maxBatchSize = 2000
	// lateSendLimit is how long after the end of the schedule a blocked sender may still send.
	lateSendLimit = 5 * time.Second
	// The n-th retry of an order waits retryInterval << (n-1), for n up to retryLevelCount.
	retryInterval   = 5 * time.Millisecond
	retryLevelCount = 8
	recentCapacity  = 1024
)

type delayedSend struct {
	send
	due time.Duration
}

// committedOrder identifies an order whose commit was acknowledged.
type committedOrder struct {
	index    int64
	commitTS uint64
}

// sender sends the orders whose index equals number modulo the sender count, and records their replies.
type sender struct {
	*run
	number int64

	mutex            sync.Mutex
	statuses         []orderStatus
	outstandingCount int                                // Sends that are queued for a retry or in flight.
	retries          [retryLevelCount + 1][]delayedSend // By retryCount, each in order of due time. Level 0 has duplicates.
	firstOutcomes    map[int32]*jorvikv1.Outcome        // Of duplicated orders, until the second outcome arrives.
	latest           committedOrder
	held             []committedOrder // A stack of recent orders to capture or cancel.
	// group holds the orders of up to prefetch.GroupSize sends or replies.
	group       [prefetch.GroupSize]order
	samples     []sample
	newPayments []payment
}

func (s *sender) getStatus(index int64) *orderStatus { return &s.statuses[index/int64(len(s.senders))] }

// newTransport returns a transport that prefers the connection at gatewayIndex.
func (s *sender) newTransport(gatewayIndex int) transport {
	switch s.Interface {
	case InterfaceHTTP:
		return newCallTransport(s, s.httpPool.placeOrder)
	case InterfaceBatch:
		return newHTTPBatchTransport(s)
	case InterfaceClient:
		return &clientTransport{sender: s}
	case InterfaceUnary:
		return newUnaryTransport(s, gatewayIndex)
	case InterfaceStub:
		return newCallTransport(s, func(ctx context.Context, request *jorvikv1.PlaceOrderRequest) (*jorvikv1.PlaceOrderResponse, error) {
			return s.gateways.FindReady(gatewayIndex).PlaceOrder(ctx, request)
		})
	default:
		return newStreamTransport(s)
	}
}

// sendScheduled sends each order once it is due, whether or not earlier ones were answered.
func (s *sender) sendScheduled() {
	connection := s.newTransport(int(s.number))
	defer connection.close()
	var sends []send
	var earliest time.Duration
	for index := s.number; index < s.orderCount; {
		now := s.sleepUntil(max(s.getDue(index), earliest))
		if s.ctx.Err() != nil || now > s.schedule.duration+lateSendLimit {
			return
		}
		floorTS := s.ledger.acknowledgedTS.Load()
		for sends = sends[:0]; index < s.orderCount && len(sends) < maxBatchSize && s.getDue(index) <= now; index += int64(len(s.senders)) {
			sends = append(sends, send{index: int32(index), floorTS: floorTS})
		}
		if len(sends) < maxBatchSize {
			earliest = now + sendInterval
		}
		if s.Interface == InterfaceStream {
			assignRoute(sends, s.selectRoute(balancer.KindOrder, nil))
		}
		s.markSent(sends)
		connection.submit(sends)
	}
}

func (s *sender) markSent(sends []send) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.outstandingCount += len(sends)
	for index := range sends {
		sent := &sends[index]
		*s.getStatus(int64(sent.index)) = statusUnknown
		o := &s.group[0]
		s.generate(int64(sent.index), o)
		isFirst := true
		if s.copies != nil {
			sent.floorTS, isFirst = s.copies.recordSend(o.original, sent.floorTS)
		}
		if isFirst {
			s.ledger.recordSend(s.number, o)
		}
		if o.duplicated {
			duplicate := *sent
			duplicate.isDuplicate = true
			s.enqueueRetry(duplicate, 0)
		}
	}
}

func (s *sender) enqueueRetry(sent send, due time.Duration) {
	s.outstandingCount++
	s.retries[sent.retryCount] = append(s.retries[sent.retryCount], delayedSend{sent, due})
}

// sendRetries sends retries and duplicates through another gateway than the first sends.
func (s *sender) sendRetries() {
	connection := s.newTransport(int(s.number) + 1)
	defer connection.close()
	interval := retryInterval
	if s.Spec.DuplicateFraction > 0 {
		interval = sendInterval // A duplicate should arrive while the original is in flight.
	}
	var sends []send
	for s.ctx.Err() == nil {
		if sends = s.takeDueRetries(sends[:0]); len(sends) > 0 {
			connection.submit(sends)
		}
		if len(sends) < maxBatchSize {
			time.Sleep(interval)
		}
	}
}

func (s *sender) takeDueRetries(sends []send) []send {
	now := s.getElapsed()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for level, queue := range s.retries {
		for len(queue) > 0 && queue[0].due <= now && len(sends) < maxBatchSize {
			sends, queue = append(sends, queue[0].send), queue[1:]
		}
		s.retries[level] = queue
	}
	return sends
}

func (s *sender) isIdle() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.outstandingCount == 0
}

func (s *sender) failSends(sends []send, err error) {
	failure := newErrorReply(send{}, err)
	replies := make([]reply, len(sends))
	for index, sent := range sends {
		failure.send = sent
		replies[index] = failure
	}
	s.handleReplies(replies)
}

func (s *sender) handleReplies(replies []reply) {
	now := s.getElapsed()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.outstandingCount -= len(replies)
	s.samples = s.samples[:0]
	for group := range slices.Chunk(replies, len(s.group)) {
		for index := range group {
			s.generate(int64(group[index].index), &s.group[index])
			s.ledger.prefetchItems(&s.group[index])
		}
		for index := range group {
			s.handleReply(&group[index], &s.group[index], now)
		}
	}
	s.recorder.recordOrders(s.samples, now)
	s.ledger.recordClock(now)
	if len(s.newPayments) > 0 {
		s.payments.add(s.newPayments)
		s.newPayments = s.newPayments[:0]
	}
}

func (s *sender) handleReply(r *reply, o *order, now time.Duration) {
	if r.code != codes.OK {
		s.handleError(r, o, now)
		return
	}
	if o.duplicated {
		s.compareDuplicate(r)
	}
	if !r.isDuplicate {
		s.handleOutcome(r, o, now)
	}
}

func (s *sender) handleOutcome(r *reply, o *order, now time.Duration) {
	var earlier *jorvikv1.Outcome
	if s.copies != nil {
		earlier = s.copies.recordOutcome(o.original, r.outcome)
	}
	if earlier == nil {
		s.ledger.checkOutcome(o, r.outcome, r.floorTS, now)
	} else {
		s.compareOutcomes(earlier, r)
	}
	result := toResult(r.outcome)
	s.getStatus(o.index).setResult(result)
	isNewCommit := result == statusCommitted && earlier == nil
	s.samples = append(s.samples, sample{due: o.due, isRetried: r.retryCount > 0, isCommitted: isNewCommit})
	if !isNewCommit {
		return
	}
	s.latest = committedOrder{index: o.index, commitTS: r.outcome.CommitTs}
	if s.payments != nil {
		if kind, delay := s.getPayment(o.original); kind != settlementNone {
			s.newPayments = append(s.newPayments, payment{s.latest, kind, now + delay})
		}
	} else if len(s.held) < recentCapacity {
		s.held = append(s.held, s.latest)
	}
}

func (s *sender) handleError(r *reply, o *order, now time.Duration) {
	isTransient := gatewaypool.IsTransient(r.code)
	if !isTransient {
		s.violations.add("order %s: unexpected error %s: %s", s.getOrderID(int64(r.index)), r.code, r.message)
	}
	if r.isDuplicate {
		return
	}
	status := s.getStatus(int64(r.index))
	if r.retryCount == 0 {
		s.recorder.recordError(r.code.String(), r.message)
		if r.code != codes.ResourceExhausted {
			*status |= flagUnknown
		} else if *status |= flagRefused; !s.Spec.RetryRefused && !o.duplicated {
			// The duplicate of a refused order may commit, so only other refusals are final.
			status.setResult(statusRefused)
			return
		}
	}
	if isTransient {
		r.retryCount = min(r.retryCount+1, retryLevelCount)
		s.enqueueRetry(r.send, now+retryInterval<<(r.retryCount-1))
	}
}

func (s *sender) compareDuplicate(r *reply) {
	first, exists := s.firstOutcomes[r.index]
	if !exists {
		s.firstOutcomes[r.index] = proto.CloneOf(r.outcome)
		return
	}
	delete(s.firstOutcomes, r.index)
	s.compareOutcomes(first, r)
}

func (s *sender) compareOutcomes(first *jorvikv1.Outcome, r *reply) {
	if !proto.Equal(first, r.outcome) {
		s.violations.add("order %s has two outcomes: {%v} and {%v}", s.getOrderID(int64(r.index)), first, r.outcome)
	}
}

func (s *sender) getLatest() (committedOrder, bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.latest, s.latest.commitTS != 0
}

// takeHeld returns a committed order that no earlier call returned.
func (s *sender) takeHeld() (committedOrder, bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.held) == 0 {
		return committedOrder{}, false
	}
	held := s.held[len(s.held)-1]
	s.held = s.held[:len(s.held)-1]
	return held, true
}

func (s *sender) setFlag(index int64, flag orderStatus, isSet bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	status := s.getStatus(index)
	if *status &^= flag; isSet {
		*status |= flag
	}
}

func (s *sender) isCommitted(index int64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.getStatus(index).getResult() == statusCommitted
}
