package grpcapi

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/jorvik-market/jorvik/internal/serving/gateway/budget"
)

// MaxHealthRequestSize is small enough for budget.CallCost to cover the request.
const MaxHealthRequestSize = 1 << 10

// MaxAnonymousCallCount limits the open calls of one anonymous connection.
const MaxAnonymousCallCount = 64

var errTooManyAnonymousCalls = status.Errorf(codes.ResourceExhausted, "a connection without a token may have at most %d open calls", MaxAnonymousCallCount)

// openHealthCall reserves no window: the call reads its input without waiting for memory, and ends at any excess.
func (c *call) openHealthCall(ctx context.Context, fixedCost int64) error {
	callCount := c.connection.healthCallCount.Add(1)
	// No other connection's calls can take the memory of a client's own health check.
	if callCount == 1 && c.memory.AnonymousEntry == nil && fixedCost <= budget.CallCost+budget.UsualHTTPHeaderCost {
		c.memory.Class = budget.ClassReader
	} else {
		c.memory.Class = budget.ClassPublic
	}
	err := errTooManyAnonymousCalls
	if c.memory.AnonymousEntry == nil || callCount <= MaxAnonymousCallCount {
		err = c.memory.Open(ctx, c.connection.Connection, fixedCost, 0)
	}
	if err != nil {
		c.connection.healthCallCount.Add(-1)
	}
	return err
}

// closeHealthCall counts the call until its reply has been written, since that keeps its memory.
func (c *call) closeHealthCall() {
	if c.lastReply == nil || !c.lastReply.memory.DecrementOnRelease(&c.connection.healthCallCount) {
		c.connection.healthCallCount.Add(-1)
	}
}
