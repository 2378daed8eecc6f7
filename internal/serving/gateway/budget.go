package gateway

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/jorvik-market/jorvik/internal/network/connlimit"
	"github.com/jorvik-market/jorvik/internal/network/security"
	"github.com/jorvik-market/jorvik/internal/serving/process"
)

const (
	trimInterval = 50 * time.Millisecond
	// evictionInterval is the unit of stallTickCount.
	evictionInterval = time.Second
)

// resourceBudget is the state of one gateway's limits.
type resourceBudget struct {
	limits                           limits
	memory                           *memoryPool
	grpcConnections, httpConnections *connectionLimiter
	// callCount and streamCount are incremented by admitUnaryCall and admitStreamCall, and decremented by their callers.
	callCount, streamCount atomic.Int64

	authenticator *security.Authenticator
	anonymous     *connlimit.Pool // Nil without tokens.
}

// newResourceBudget returns the budget of a gateway that stays within memoryBudget.
func newResourceBudget(memoryBudget process.ByteSize, authenticator *security.Authenticator) *resourceBudget {
	b := &resourceBudget{limits: computeLimits(memoryBudget), authenticator: authenticator}
	b.memory = newMemoryPool(b.limits.poolCapacity)
	b.anonymous = b.newAnonymousPool()
	b.grpcConnections, b.httpConnections = b.newConnectionLimiter(grpcConnectionCost), b.newConnectionLimiter(httpConnectionCost)
	return b
}

func (b *resourceBudget) newConnectionLimiter(idleCost int64) *connectionLimiter {
	return &connectionLimiter{
		memory: b.memory, limit: b.limits.connectionCount, idleCost: idleCost, anonymous: b.anonymous,
		healthOnly: connlimit.Pool{GetCapacity: func() int64 { return healthOnlyCount }},
	}
}

// enforceLimits closes stalled and surplus anonymous connections, and applies revoked tokens, until ctx ends.
func (b *resourceBudget) enforceLimits(ctx context.Context) {
	var revocations sync.WaitGroup
	defer revocations.Wait()
	revocations.Go(func() { b.applyRevocations(ctx) }) // It can wait for the token file.
	for trimTicks, evictionTicks := time.Tick(trimInterval), time.Tick(evictionInterval); ; {
		select {
		case <-trimTicks:
			if b.anonymous != nil {
				b.anonymous.Trim()
			}
		case <-evictionTicks:
			b.memory.evictStalled()
			reservedBytes.Set(float64(b.memory.getUsage().usedBytes))
		case <-ctx.Done():
			return
		}
	}
}

// admitUnaryCall increments callCount, unless it is at the limit of the call's class.
func (b *resourceBudget) admitUnaryCall(call *callMemory) error {
	if limit := call.class.scaleLimit(b.limits.callCount); !incrementBelowLimit(&b.callCount, limit) {
		return call.recordRefusal(status.Errorf(codes.ResourceExhausted, "the gateway has %d calls in progress; nothing was changed", limit))
	}
	return nil
}

// admitStreamCall increments streamCount, unless it is at the limit of the call's class or the pool cannot hold the request.
func (b *resourceBudget) admitStreamCall(call *callMemory) error {
	// A stream keeps its request's memory without end, so the overdraft cannot cover it.
	call.returnOverdraft()
	if call.requestCost > 0 && !call.tryResize(call.fixedCost+call.requestCost) {
		refusedCalls.Inc()
		return errNoMemory
	}
	if limit := call.class.scaleLimit(b.limits.streamCount); !incrementBelowLimit(&b.streamCount, limit) {
		return status.Errorf(codes.ResourceExhausted, "the gateway has %d open streams", limit)
	}
	return nil
}

func incrementBelowLimit(count *atomic.Int64, limit int64) bool {
	if count.Add(1) <= limit {
		return true
	}
	count.Add(-1)
	refusedCalls.Inc()
	return false
}
