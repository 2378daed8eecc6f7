package budget

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// memoryTimeout is how long a unary call may wait for memory at each step.
const memoryTimeout = 10 * time.Second

// ErrHealthOnly refuses a call on a connection above the limit.
var ErrHealthOnly = status.Error(codes.Unavailable, "the gateway is at its limit of connections, and serves only health checks on this one; use another gateway")

// Call is a call's context, and its reservation from its headers to its last write.
// Each step reserves before it allocates. Outside runMethod, a call waits for its client.
type Call struct {
	context.Context
	Reservation
	// FixedCost is the call's cost without its request, which costs requestCost once it has been read.
	FixedCost, requestCost int64
	// RetainedCost is what a watch keeps of one read until the next.
	RetainedCost int64
	// SharesWindow is set if an unread request stops the input of the connection's other calls. It then never waits unread.
	SharesWindow bool
	// Caller is nil without a valid token.
	Caller *Caller
	// Refusals is nil unless the call places orders.
	Refusals interface{ CountRefusals(orderCount int) }
	// OrderCount is the number of those orders, or 0 before they have been decoded. A refusal then counts as one.
	OrderCount int
}

type callKey struct{}

func (c *Call) Value(key any) any {
	if key == (callKey{}) {
		return c
	}
	return c.Context.Value(key)
}

// GetCall returns the Call from which ctx derives.
func GetCall(ctx context.Context) *Call { return ctx.Value(callKey{}).(*Call) }

// Open admits a call whose client can send WindowSize bytes unasked. It never waits, since a
// waiting call has a cost too. The caller sets Owner first, and unless Open fails, calls Release.
func (c *Call) Open(ctx context.Context, connection *Connection, fixedCost, windowSize int64) error {
	c.Context, c.Budget, c.FixedCost = ctx, connection.Budget, fixedCost
	if connection.IsHealthOnly.Load() && !c.IsHealthCheck {
		return c.RecordRefusal(ErrHealthOnly)
	}
	if !c.TryResize(fixedCost + windowSize) {
		refusedCalls.Inc()
		return c.RecordRefusal(ErrNoMemory)
	}
	c.BeginClientWait()
	return nil
}

// RecordRefusal returns err, and counts it if it refuses an order. Later answers are counted with their latency.
func (c *Call) RecordRefusal(err error) error {
	if c.Refusals != nil && (status.Code(err) == codes.ResourceExhausted || errors.Is(err, ErrHealthOnly)) {
		c.Refusals.CountRefusals(max(c.OrderCount, 1))
	}
	return err
}

// ReserveUnread precedes the read of a request, up to its first size bytes. Open has reserved windowSize for it.
func (c *Call) ReserveUnread(size int, windowSize int64) error {
	if int64(size) <= windowSize || c.TryReserveMessage(c.FixedCost+windowSize, int64(size)) {
		c.BeginClientWait()
		return nil
	}
	timeouts := callInputTimeouts
	if c.SharesWindow {
		timeouts.Stall = 0
	}
	c.EndClientWait()
	defer c.BeginClientWait()
	return c.RecordRefusal(c.ReserveInput(c, int64(size), timeouts))
}

// AcceptRequest precedes the decoding of a request that has been read.
func (c *Call) AcceptRequest(size, fieldCount int) error {
	if fieldCount > MaxFieldCount {
		return ErrTooManyFields
	}
	c.requestCost = estimateRequestCost(size, fieldCount)
	return c.RecordRefusal(c.AcceptMessage(c, c.FixedCost+c.requestCost, memoryTimeout))
}

// BeginWork reserves readCost more for the reply.
func (c *Call) BeginWork(readCost int64) error {
	c.EndClientWait()
	if readCost == 0 {
		return nil
	}
	return c.Resize(c, c.FixedCost+c.requestCost+readCost, memoryTimeout)
}

// MarkAsPage makes the call yield memory to those that are not listings. It precedes BeginWork.
func (c *Call) MarkAsPage() { c.isPage = true }

// NewReply returns an empty reservation for one reply of the call.
func (c *Call) NewReply() Reservation { return Reservation{Owner: c.Owner, Budget: c.Budget} }

// ReleaseRead keeps only the memory of the call and its request, while a watch waits for its next read.
func (c *Call) ReleaseRead() {
	c.EndClientWait()
	c.TryResize(c.FixedCost + c.requestCost)
}

// DetachWork returns the reservation of work that continues after the call has returned.
func (c *Call) DetachWork() *Reservation {
	work := &Reservation{Owner: c.Owner, Budget: c.Budget}
	work.ForceGrowth(CallCost)
	c.TransferTo(work)
	return work
}
