package workload

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/gatewaypool"
)

const (
	// sendInterval is the shortest time between two batches of a lane.
	sendInterval = time.Millisecond
	maxBatchSize = 2000
	// lateSendLimit is how long after the end of the schedule a blocked lane may still send.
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

// lane sends the orders whose index equals number modulo the lane count, and records their replies.
type lane struct {
	*run
	number int64

	mutex            sync.Mutex
	statuses         []orderStatus
	outstandingCount int                                // Sends that are queued for a retry or in flight.
	retries          [retryLevelCount + 1][]delayedSend // By retryCount, each in order of due time. Level 0 has duplicates.
	firstOutcomes    map[int32]*jorvikv1.Outcome        // Of duplicated orders, until the second outcome arrives.
	latest           committedOrder
	held             []committedOrder // A stack of recent orders to capture or cancel.
	scratch          order
	samples          []sample
}

func (l *lane) getStatus(index int64) *orderStatus { return &l.statuses[index/int64(len(l.lanes))] }

// newTransport returns a transport that prefers the connection at gatewayIndex.
func (l *lane) newTransport(gatewayIndex int) transport {
	switch l.Interface {
	case InterfaceHTTP:
		return newCallTransport(l, l.httpPool.placeOrder)
	case InterfaceUnary:
		return &unaryTransport{lane: l, gatewayIndex: gatewayIndex}
	case InterfaceStub:
		return newCallTransport(l, func(ctx context.Context, request *jorvikv1.PlaceOrderRequest) (*jorvikv1.PlaceOrderResponse, error) {
			return l.gateways.FindReady(gatewayIndex).PlaceOrder(ctx, request)
		})
	default:
		return &streamTransport{lane: l, gatewayIndex: gatewayIndex}
	}
}

// sendScheduled sends each order once it is due, whether or not earlier ones were answered.
func (l *lane) sendScheduled() {
	sender := l.newTransport(int(l.number))
	defer sender.close()
	var sends []send
	var earliest time.Duration
	for index := l.number; index < l.orderCount; {
		now := l.sleepUntil(max(l.getDue(index), earliest))
		if l.ctx.Err() != nil || now > l.schedule.duration+lateSendLimit {
			return
		}
		floorTS := l.ledger.acknowledgedTS.Load()
		for sends = sends[:0]; index < l.orderCount && len(sends) < maxBatchSize && l.getDue(index) <= now; index += int64(len(l.lanes)) {
			sends = append(sends, send{index: int32(index), floorTS: floorTS})
		}
		if len(sends) < maxBatchSize {
			earliest = now + sendInterval
		}
		l.markSent(sends)
		sender.submit(sends)
	}
}

func (l *lane) markSent(sends []send) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.outstandingCount += len(sends)
	for _, s := range sends {
		*l.getStatus(int64(s.index)) = statusUnknown
		l.generate(int64(s.index), &l.scratch)
		l.ledger.recordSend(&l.scratch)
		if l.scratch.duplicated {
			s.isDuplicate = true
			l.enqueueRetry(s, 0)
		}
	}
}

func (l *lane) enqueueRetry(s send, due time.Duration) {
	l.outstandingCount++
	l.retries[s.retryCount] = append(l.retries[s.retryCount], delayedSend{s, due})
}

// sendRetries sends retries and duplicates through another gateway than the first sends.
func (l *lane) sendRetries() {
	sender := l.newTransport(int(l.number) + 1)
	defer sender.close()
	interval := retryInterval
	if l.Spec.DuplicateFraction > 0 {
		interval = sendInterval // A duplicate should arrive while the original is in flight.
	}
	var sends []send
	for l.ctx.Err() == nil {
		if sends = l.takeDueRetries(sends[:0]); len(sends) > 0 {
			sender.submit(sends)
		}
		if len(sends) < maxBatchSize {
			time.Sleep(interval)
		}
	}
}

func (l *lane) takeDueRetries(sends []send) []send {
	now := l.getElapsed()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for level, queue := range l.retries {
		for len(queue) > 0 && queue[0].due <= now && len(sends) < maxBatchSize {
			sends, queue = append(sends, queue[0].send), queue[1:]
		}
		l.retries[level] = queue
	}
	return sends
}

func (l *lane) isIdle() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.outstandingCount == 0
}

func (l *lane) failSends(sends []send, err error) {
	failure := newErrorReply(send{}, err)
	replies := make([]reply, len(sends))
	for index, s := range sends {
		failure.send = s
		replies[index] = failure
	}
	l.handleReplies(replies)
}

func (l *lane) handleReplies(replies []reply) {
	now := l.getElapsed()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.outstandingCount -= len(replies)
	l.samples = l.samples[:0]
	for index := range replies {
		r := &replies[index]
		l.generate(int64(r.index), &l.scratch)
		if r.code != codes.OK {
			l.handleError(r, now)
			continue
		}
		if l.scratch.duplicated {
			l.compareDuplicate(r)
		}
		if !r.isDuplicate {
			l.handleOutcome(r, now)
		}
	}
	l.recorder.recordOrders(l.samples, now)
}

func (l *lane) handleOutcome(r *reply, now time.Duration) {
	o := &l.scratch
	l.ledger.checkOutcome(o, r.outcome, r.floorTS, now)
	result := toResult(r.outcome)
	l.getStatus(o.index).setResult(result)
	l.samples = append(l.samples, sample{due: o.due, isRetried: r.retryCount > 0, isCommitted: result == statusCommitted})
	if result != statusCommitted {
		return
	}
	l.latest = committedOrder{index: o.index, commitTS: r.outcome.CommitTs}
	if len(l.held) < recentCapacity {
		l.held = append(l.held, l.latest)
	}
}

func (l *lane) handleError(r *reply, now time.Duration) {
	isTransient := gatewaypool.IsTransient(r.code)
	if !isTransient {
		l.violations.add("order %s: unexpected error %s: %s", l.getOrderID(int64(r.index)), r.code, r.message)
	}
	if r.isDuplicate {
		return
	}
	status := l.getStatus(int64(r.index))
	if r.retryCount == 0 {
		l.recorder.recordError(r.code, r.message)
		if r.code != codes.ResourceExhausted {
			*status |= flagUnknown
		} else if *status |= flagRefused; !l.Spec.RetryRefused && !l.scratch.duplicated {
			// The duplicate of a refused order may commit, so only other refusals are final.
			status.setResult(statusRefused)
			return
		}
	}
	if isTransient {
		r.retryCount = min(r.retryCount+1, retryLevelCount)
		l.enqueueRetry(r.send, now+retryInterval<<(r.retryCount-1))
	}
}

func (l *lane) compareDuplicate(r *reply) {
	first, exists := l.firstOutcomes[r.index]
	if !exists {
		l.firstOutcomes[r.index] = r.outcome
		return
	}
	delete(l.firstOutcomes, r.index)
	if !proto.Equal(first, r.outcome) {
		l.violations.add("order %s has two outcomes: {%v} and {%v}", l.getOrderID(int64(r.index)), first, r.outcome)
	}
}

func (l *lane) getLatest() (committedOrder, bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.latest, l.latest.commitTS != 0
}

// takeHeld returns a committed order that no earlier call returned, and sets flag in its status.
func (l *lane) takeHeld(flag orderStatus) (committedOrder, bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.held) == 0 {
		return committedOrder{}, false
	}
	held := l.held[len(l.held)-1]
	l.held = l.held[:len(l.held)-1]
	*l.getStatus(held.index) |= flag
	return held, true
}
