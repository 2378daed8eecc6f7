package client

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/serving/balancer"
)

// maxOrderBytes is far above any valid order. A larger one could fail the stream that it shares.
const maxOrderBytes = 64 << 10

const maxInlineRefusals = 1000

var errTooManyOrders = status.Error(codes.ResourceExhausted, "the client has Config.MaxPendingOrders orders pending")

// PlaceOrder places an order and waits for its result. It retries under the same order ID until the
// order has an outcome, ctx ends or Config.Timeout passes.
func (c *Client) PlaceOrder(ctx context.Context, request *jorvikv1.PlaceOrderRequest) Result {
	if err := ctx.Err(); err != nil {
		return Result{Status: StatusRefused, Err: err}
	}
	results := make(chan Result, 1)
	order := &pendingOrder{done: func(result Result) { results <- result }}
	c.startOrder(order, request)
	select {
	case result := <-results:
		return result
	case <-ctx.Done():
		order.isCancelled.Store(true)
		return order.newFailure(ctx.Err())
	}
}

// PlaceOrderAsync is PlaceOrder for high rates: it never blocks, and starts no goroutine or timer for an order that it accepts.
// The caller may reuse request as soon as it returns.
//
// It calls done exactly once, possibly before it returns. Callbacks run concurrently on the client's
// goroutines and must not block; they may call PlaceOrderAsync.
func (c *Client) PlaceOrderAsync(request *jorvikv1.PlaceOrderRequest, done func(Result)) {
	c.startOrder(&pendingOrder{done: done}, request)
}

// pendingOrder is an order without a result. Its owner (see the package comment) accesses the plain
// fields; a cancelled PlaceOrder call accesses only the atomic ones.
type pendingOrder struct {
	encoded      []byte // A PlaceOrderRequest.
	done         func(Result)
	deadline     time.Time
	lastGateway  *gateway
	lastError    error
	failureCount int32

	sendCount atomic.Int32
	// ambiguousSendCount counts the sends that were not refused, and so may take effect.
	ambiguousSendCount atomic.Int32
	isCancelled        atomic.Bool

	// inlineEncoding holds a usual order, which then takes one allocation.
	inlineEncoding [160]byte
}

func (o *pendingOrder) encodeRequest(request *jorvikv1.PlaceOrderRequest) error {
	size := request.SizeVT()
	if size > maxOrderBytes {
		return status.Errorf(codes.InvalidArgument, "the order is %d bytes, and the limit is %d", size, maxOrderBytes)
	}
	o.encoded = slices.Grow(o.inlineEncoding[:0], size)[:size]
	_, err := request.MarshalToSizedBufferVT(o.encoded)
	return err
}

// beginSend records a send, or returns false if the caller has cancelled the order. It increments
// before it reads isCancelled and PlaceOrder does the reverse, so an order that was reported as refused
// is never sent afterwards.
func (o *pendingOrder) beginSend() bool {
	o.ambiguousSendCount.Add(1)
	if o.isCancelled.Load() {
		return false
	}
	o.sendCount.Add(1)
	return true
}

// newFailure returns the result of an order that ends without an outcome.
func (o *pendingOrder) newFailure(cause error) Result {
	result := Result{Status: StatusRefused, Err: cause, SendCount: int(o.sendCount.Load())}
	// ALREADY_EXISTS is permanent, so it also proves that no earlier send can commit.
	if o.ambiguousSendCount.Load() > 0 && status.Code(cause) != codes.AlreadyExists {
		result.Status, result.Err = StatusUnknown, wrapUnknown(cause)
	}
	return result
}

func (c *Client) startOrder(order *pendingOrder, request *jorvikv1.PlaceOrderRequest) {
	if c.pendingOrderCount.Add(1) > int64(c.config.MaxPendingOrders) {
		c.refuseOrder(order, errTooManyOrders)
		return
	}
	err := order.encodeRequest(request)
	if err != nil {
		c.refuseOrder(order, err)
		return
	}
	now := time.Now()
	order.deadline = now.Add(c.config.Timeout)
	if !c.dispatchOrder(now, order) {
		c.refuseOrder(order, ErrClosed)
	}
}

// refuseOrder is failOrder within startOrder. A callback may place another order, which may be refused
// too, so beyond maxInlineRefusals the callback gets a new goroutine instead of a deeper stack.
func (c *Client) refuseOrder(order *pendingOrder, cause error) {
	defer c.inlineRefusalCount.Add(-1)
	c.pendingOrderCount.Add(-1)
	if result := order.newFailure(cause); c.inlineRefusalCount.Add(1) > maxInlineRefusals {
		go order.done(result)
	} else {
		order.done(result)
	}
}

// dispatchOrder returns false, and leaves order to its caller, if the client is closed.
func (c *Client) dispatchOrder(now time.Time, order *pendingOrder) bool {
	for {
		gateway := c.selectGateway(now, balancer.KindOrder, order.lastGateway)
		if order.lastGateway = gateway; gateway.sender.enqueue(order) {
			return true
		}
		if c.lifetime.Err() != nil { // Otherwise only that gateway has been removed.
			return false
		}
	}
}

// handleResult processes a gateway's answer to one send.
func (c *Client) handleResult(order *pendingOrder, result *jorvikv1.PlaceOrderResult) {
	if code := codes.Code(result.GetErrorCode()); code != codes.OK {
		if isRefusal(code) {
			order.ambiguousSendCount.Add(-1)
		}
		c.retryOrder(order, status.Error(code, result.GetErrorMessage()))
		return
	}
	outcomeStatus := GetOutcomeStatus(result.GetOutcome())
	if outcomeStatus == StatusUnknown {
		c.failOrder(order, status.Errorf(codes.Internal, "the gateway returned outcome status %v", result.GetOutcome().GetStatus()))
		return
	}
	answer := Result{Status: outcomeStatus, Outcome: result.GetOutcome(), State: result.GetState(), SendCount: int(order.sendCount.Load())}
	c.finishOrder(order, answer)
}

// retryOrder schedules the next send of an order that failed with cause, or fails the order.
func (c *Client) retryOrder(order *pendingOrder, cause error) {
	code := status.Code(cause)
	switch {
	case c.lifetime.Err() != nil:
		c.failOrder(order, ErrClosed)
	case !c.canRetry(code, int(order.sendCount.Load())) || order.isCancelled.Load():
		c.failOrder(order, cause)
	default:
		order.lastError = cause
		order.failureCount++
		c.retries.schedule(order, getBackoff(code, int(order.failureCount)))
	}
}

func (c *Client) expireOrder(order *pendingOrder) {
	c.failOrder(order, wrapInterruption(context.DeadlineExceeded, order.lastError))
}

func (c *Client) failOrder(order *pendingOrder, cause error) {
	c.finishOrder(order, order.newFailure(cause))
}

func (c *Client) finishOrder(order *pendingOrder, result Result) {
	c.pendingOrderCount.Add(-1)
	order.done(result)
}

func wrapUnknown(cause error) error {
	return fmt.Errorf("%w: %w", ErrUnknown, cause)
}

// wrapInterruption returns a context's error together with the last failure, which may be nil.
func wrapInterruption(contextError, lastError error) error {
	if lastError == nil {
		return contextError
	}
	return fmt.Errorf("%w; last error: %w", contextError, lastError)
}
