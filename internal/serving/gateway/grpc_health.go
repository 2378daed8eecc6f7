package gateway

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// maxHealthRequestSize is small enough for callCost to cover the request.
const maxHealthRequestSize = 1 << 10

// maxAnonymousCallCount limits the open calls of one anonymous connection.
const maxAnonymousCallCount = 64

var errTooManyAnonymousCalls = status.Errorf(codes.ResourceExhausted, "a connection without a token may have at most %d open calls", maxAnonymousCallCount)

// openHealthCall reserves no window: the call reads its input without waiting for memory, and ends at any excess.
func (c *grpcCall) openHealthCall(ctx context.Context, fixedCost int64) error {
	callCount := c.connection.healthCallCount.Add(1)
	// No other connection's calls can take the memory of a client's own health check.
	if callCount == 1 && c.memory.anonymousEntry == nil && fixedCost <= callCost+usualHTTPHeaderCost {
		c.memory.class = classReader
	} else {
		c.memory.class = classPublic
	}
	err := errTooManyAnonymousCalls
	if c.memory.anonymousEntry == nil || callCount <= maxAnonymousCallCount {
		err = c.memory.open(ctx, c.connection.limitedConnection, fixedCost, 0)
	}
	if err != nil {
		c.connection.healthCallCount.Add(-1)
	}
	return err
}

// closeHealthCall counts the call until its reply has been written, since that keeps its memory.
func (c *grpcCall) closeHealthCall() {
	if c.lastReply == nil || !c.lastReply.memory.decrementOnRelease(&c.connection.healthCallCount) {
		c.connection.healthCallCount.Add(-1)
	}
}
