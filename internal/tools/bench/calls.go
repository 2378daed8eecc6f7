package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/jorvik-market/jorvik/client"
	"github.com/jorvik-market/jorvik/internal/base/flow"
	"github.com/jorvik-market/jorvik/internal/tools/gatewaypool"
)

// maxCallsPerBatch is the number of calls that share a message in the Go client.
const maxCallsPerBatch = 256

var (
	// errNothingToCheck ends a call that only checks an order, while there is none. It is not counted.
	errNothingToCheck = errors.New("no order has committed")
	// errSkipped is the cause of a miss that is not an answer of the store.
	errSkipped = errors.New("the call was skipped")
	// errHoldExpired is the cause of a capture or a cancellation that came too late, which is a miss.
	errHoldExpired = errors.New("the hold had expired")
)

// call is one call of an operation.
type call struct {
	number  int64 // Among this worker's calls of the operation.
	due     time.Duration
	order   committedOrder // Of a capture or a cancellation.
	floorTS uint64         // The highest commit_ts acknowledged before the first send of a write.
	err     error          // The result of the latest send.
}

// operation is a kind of call other than placing an order.
type operation struct {
	name       string
	batchSize  int  // The most calls that share a message.
	usesClient bool // The Go client has its own timeout.
	// beginWrite precedes the first send of a call, and is nil for a read. A write is repeated until
	// it has a result, which reconciliation needs.
	beginWrite func(*call) error
	// send sends calls once, checks the answers, and sets each call's err.
	send func(ctx context.Context, gateway *gatewaypool.Gateway, calls []call)
}

// sendEach adapts a function that sends one call to operation.send.
func sendEach(send func(context.Context, *gatewaypool.Gateway, *call) error) func(context.Context, *gatewaypool.Gateway, []call) {
	return func(ctx context.Context, gateway *gatewaypool.Gateway, calls []call) {
		for index := range calls {
			calls[index].err = send(ctx, gateway, &calls[index])
		}
	}
}

// isTransient reports whether err means that a call was refused or that its result is unknown.
func isTransient(err error) bool {
	return err != nil && (gatewaypool.IsTransient(status.Code(err)) || errors.Is(err, client.ErrUnknown) ||
		errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled))
}

// caller sends the calls of one operation, without waiting for earlier ones.
type caller struct {
	*run
	operation
	callContext context.Context // Each gRPC call registers with its context under a mutex, so callers do not share one.
	cancel      context.CancelFunc
	group       sync.WaitGroup
	batches     *pool[[]call]
	log         intervalBuffers
	latency     flow.CallLatency
}

func (r *run) newCaller(op operation) *caller {
	c := &caller{run: r, operation: op, log: intervalBuffers{recorder: r.recorder, name: op.name}}
	c.callContext, c.cancel = context.WithCancel(r.ctx)
	c.batches = newPool(r.ctx, &c.group, maxCallsInFlight, c.runBatch)
	return c
}

// submit starts calls, which it retains. One goroutine calls it.
func (c *caller) submit(calls []call) {
	for batch := range slices.Chunk(calls, c.batchSize) {
		if c.ctx.Err() != nil || !c.batches.trySubmit(batch) {
			c.skipCalls(&c.log, batch)
		}
	}
}

func (r *run) skipCalls(log *intervalBuffers, calls []call) {
	for index := range calls {
		calls[index].err = errSkipped
	}
	r.recordCalls(log, calls)
}

// finish waits for the submitted calls.
func (c *caller) finish() {
	c.batches.close()
	c.group.Wait()
	c.cancel()
	c.log.flush()
}

func (c *caller) runBatch(calls []call) {
	if c.beginWrite == nil {
		c.sendCalls(c.callContext, calls)
		c.recordCalls(&c.log, calls)
		return
	}
	begun := calls[:0]
	for _, each := range calls {
		each.floorTS = c.ledger.acknowledgedTS.Load()
		if each.err = c.beginWrite(&each); each.err == nil {
			begun = append(begun, each)
		} else {
			c.recordCalls(&c.log, []call{each})
		}
	}
	if len(begun) == 0 {
		return
	}
	c.sendWrites(begun)
	c.recordCalls(&c.log, begun)
	if open := (openWrites{c.operation, keepTransient(begun)}); c.completeWrites(c.callContext, &open) != nil {
		c.openWritesMutex.Lock()
		defer c.openWritesMutex.Unlock()
		c.openWrites = append(c.openWrites, open)
	}
}

func (c *caller) sendWrites(calls []call) {
	ctx := context.WithoutCancel(c.callContext) // See sendRead.
	if !c.usesClient {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(c.callContext, c.limitTimeout(gatewaypool.CallTimeout))
		defer cancel()
	}
	c.sendCalls(ctx, calls)
}

func (c *caller) sendCalls(ctx context.Context, calls []call) {
	c.callGateway(func(gateway *gatewaypool.Gateway) bool {
		sentAt := time.Now()
		c.send(ctx, gateway, calls)
		c.latency.Record(time.Since(sentAt))
		return calls[0].err == nil
	})
}

// recordCalls records the results of first sends. Every error is a miss.
func (r *run) recordCalls(log *intervalBuffers, calls []call) {
	now := r.getElapsed()
	intervals := make([]interval, 0, maxCallsPerBatch)
	var firstError error
	for index := range calls {
		each, end := &calls[index], now
		if each.err != nil {
			if errors.Is(each.err, errNothingToCheck) {
				continue
			}
			r.checkError(log.name, each.err)
			if end = endMissed; status.Code(each.err) == codes.ResourceExhausted {
				end = endRefused
			}
			if firstError == nil {
				firstError = each.err
			}
		}
		intervals = append(intervals, interval{each.due, end})
	}
	log.add(calls[0].number, intervals)
	if firstError != nil {
		r.recorder.recordError(log.name+" miss", firstError.Error())
	}
}

// checkError takes an error that a correct store cannot cause for a wrong answer.
func (r *run) checkError(name string, err error) {
	if err != nil && !isTransient(err) && !errors.Is(err, errSkipped) && !errors.Is(err, errHoldExpired) {
		r.violations.add("%s: %v", name, err)
	}
}

// openWrites are calls of one operation whose effect is unknown.
type openWrites struct {
	operation
	calls []call
}

func keepTransient(calls []call) []call {
	return slices.DeleteFunc(calls, func(each call) bool { return !isTransient(each.err) })
}

// completeWrites repeats open.calls, and removes those that get a result.
func (r *run) completeWrites(ctx context.Context, open *openWrites) error {
	if len(open.calls) == 0 {
		return nil
	}
	return r.gateways.Retry(ctx, func(ctx context.Context, gateway *gatewaypool.Gateway) error {
		open.send(ctx, gateway, open.calls)
		for _, each := range open.calls {
			r.checkError(open.name, each.err)
		}
		if open.calls = keepTransient(open.calls); len(open.calls) > 0 {
			return status.Errorf(codes.Unavailable, "a %s has no result: %v", open.name, open.calls[0].err)
		}
		return nil
	})
}

// completeOpenWrites finishes the writes that had no result when the measurement ended.
func (r *run) completeOpenWrites(ctx context.Context) error {
	return r.forEachChunk(ctx, int64(len(r.openWrites)), 1, func(ctx context.Context, index, _ int64) error {
		return r.completeWrites(ctx, &r.openWrites[index])
	})
}

// checkWriteTS checks and records the commit_ts of a write.
func (r *run) checkWriteTS(write *call, commitTS uint64) error {
	if !r.ledger.checkCommitTS(commitTS, write.floorTS) {
		return fmt.Errorf("commit_ts is %d, but %d was acknowledged before the call was sent", commitTS, write.floorTS)
	}
	return nil
}

// callSchedule is every step-th call of an operation that has a constant rate, from the call first on.
type callSchedule struct {
	rate        int64 // Over all workers.
	first, step int64
	minInterval time.Duration // Between two groups of calls.
	// latency, unless nil, lengthens minInterval as in the Go client.
	latency *flow.CallLatency
}

func (g *generator) getCallDue(rate, number int64) time.Duration {
	return time.Duration(float64(g.toGlobal(number)) / float64(rate) * float64(time.Second))
}

// followSchedule passes the calls of schedule to submit once they are due, or to skip if the measurement is over.
func (r *run) followSchedule(schedule callSchedule, submit, skip func([]call)) {
	var now time.Duration
	for number := schedule.first; schedule.rate > 0; {
		due := r.getCallDue(schedule.rate, number)
		if due >= r.schedule.duration {
			return
		}
		if due > now {
			due = max(due, now+schedule.minInterval)
			if schedule.latency != nil {
				due = max(due, now+schedule.latency.GetGatherTime())
			}
		}
		now = r.sleepUntil(due)
		handle, end := submit, min(now+1, r.schedule.duration)
		if r.ctx.Err() != nil || now > r.schedule.duration+lateSendLimit {
			handle, end = skip, r.schedule.duration
		}
		var calls []call
		for ; len(calls) < maxBatchSize; number += schedule.step {
			if due = r.getCallDue(schedule.rate, number); due >= end {
				break
			}
			calls = append(calls, call{number: number, due: due})
		}
		handle(calls)
	}
}

// repeatOperation sends this worker's share of rate calls a second, and waits for them.
func (r *run) repeatOperation(op operation, rate int64) {
	c := r.newCaller(op)
	defer c.finish()
	schedule := callSchedule{rate: rate, step: 1, minInterval: sendInterval / 4}
	if op.batchSize > 1 {
		schedule.minInterval, schedule.latency = sendInterval, &c.latency
	}
	r.followSchedule(schedule, c.submit, func(calls []call) { r.skipCalls(&c.log, calls) })
}

// startCalls starts every operation that has a rate.
func (r *run) startCalls(group *sync.WaitGroup) {
	repeat := func(op operation, rate int64) { group.Go(func() { r.repeatOperation(op, rate) }) }
	repeat(r.newStockReads(), r.Spec.StockReadRate)
	repeat(operation{name: "order_read", batchSize: 1, send: sendEach(r.readOrder)}, r.Spec.OrderReadRate)
	repeat(operation{name: "list", batchSize: 1, send: sendEach(r.listOrders)}, r.Spec.ListRate)
	repeat(operation{name: "restock", batchSize: 1, beginWrite: r.beginRestock, send: sendEach(r.restockItem)}, r.Spec.RestockRate)
	repeat(r.newRecentSettlements(settlementCapture), r.Spec.CaptureRate)
	repeat(r.newRecentSettlements(settlementCancel), r.Spec.CancelRate)
	if r.Spec.CachedReadRate > 0 {
		group.Go(r.repeatCachedReads)
	}
}
