package gateway

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// memoryTimeout is how long a unary call may wait for memory at each step.
const memoryTimeout = 10 * time.Second

var errHealthOnly = status.Error(codes.Unavailable, "the gateway is at its limit of connections, and serves only health checks on this one; use another gateway")

// callMemory is a call's context, and its reservation from its headers to its last write.
// Each step reserves before it allocates. Outside runMethod, a call waits for its client.
type callMemory struct {
	context.Context
	reservation
	// fixedCost is the call's cost without its request, which costs requestCost once it has been read.
	fixedCost, requestCost int64
	// retainedCost is what a watch keeps of one read until the next.
	retainedCost int64
	// refusals is nil unless the call places an order.
	refusals interface{ CountRefusal() }
}

type callMemoryKey struct{}

func (c *callMemory) Value(key any) any {
	if key == (callMemoryKey{}) {
		return c
	}
	return c.Context.Value(key)
}

func getCallMemory(ctx context.Context) *callMemory { return ctx.Value(callMemoryKey{}).(*callMemory) }

// open admits a call whose client can send windowSize bytes unasked. It never waits, since a
// waiting call has a cost too. The caller sets payer first, and unless open fails, calls release.
func (c *callMemory) open(ctx context.Context, connection *limitedConnection, fixedCost, windowSize int64) error {
	c.Context, c.account, c.fixedCost = ctx, connection.account, fixedCost
	if connection.isHealthOnly.Load() && !c.isHealthCheck {
		return c.recordRefusal(errHealthOnly)
	}
	if !c.tryResize(fixedCost + windowSize) {
		refusedCalls.Inc()
		return c.recordRefusal(errNoMemory)
	}
	c.beginClientWait()
	return nil
}

// recordRefusal returns err, and counts it if it refuses an order. Later answers are counted with their latency.
func (c *callMemory) recordRefusal(err error) error {
	if c.refusals != nil && (status.Code(err) == codes.ResourceExhausted || errors.Is(err, errHealthOnly)) {
		c.refusals.CountRefusal()
	}
	return err
}

// reserveUnread precedes the read of a request of up to size bytes. It covers the decoded
// request too, so that requests do not wait for each other's memory after they have been read.
func (c *callMemory) reserveUnread(size int, windowSize int64) error {
	err := c.resize(c, c.fixedCost+max(estimateUnreadRequestCost(size), windowSize), memoryTimeout)
	c.beginClientWait()
	return c.recordRefusal(err)
}

// acceptRequest precedes decoding, and releases what reserveUnread took in excess.
func (c *callMemory) acceptRequest(size, fieldCount int) error {
	if fieldCount > maxFieldCount {
		return errTooManyFields
	}
	c.requestCost = estimateRequestCost(size, fieldCount)
	return c.recordRefusal(c.resize(c, c.fixedCost+c.requestCost, memoryTimeout))
}

// beginWork reserves readCost more for the reply.
func (c *callMemory) beginWork(readCost int64) error {
	c.endClientWait()
	if readCost == 0 {
		return nil
	}
	return c.resize(c, c.fixedCost+c.requestCost+readCost, memoryTimeout)
}

// newReply returns an empty reservation for one reply of the call.
func (c *callMemory) newReply() reservation { return reservation{payer: c.payer, account: c.account} }

// releaseRead keeps only the memory of the call and its request, while a watch waits for its next read.
func (c *callMemory) releaseRead() {
	c.endClientWait()
	c.tryResize(c.fixedCost + c.requestCost)
}

// detachWork returns the reservation of work that continues after the call has returned.
func (c *callMemory) detachWork() *reservation {
	work := &reservation{payer: c.payer, account: c.account}
	work.forceGrowth(callCost)
	c.transferTo(work)
	return work
}
