package budget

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

// Budget is the state of one gateway's limits.
type Budget struct {
	Limits                           Limits
	Memory                           *Pool
	GRPCConnections, HTTPConnections *ConnectionLimiter
	// CallCount is changed by AdmitUnaryCall and FinishUnaryCall. StreamCount is incremented by AdmitStreamCall, and decremented by its callers.
	CallCount, StreamCount atomic.Int64
	// callerCount counts the callers that have a part of CallCount.
	callerCount atomic.Int64

	authenticator *security.Authenticator
	anonymous     *connlimit.Pool // Nil without tokens.
	callers       callerTable
}

// New returns the budget of a gateway that stays within memoryBudget.
func New(memoryBudget process.ByteSize, authenticator *security.Authenticator) *Budget {
	b := &Budget{Limits: ComputeLimits(memoryBudget), authenticator: authenticator}
	b.Memory = NewPool(b.Limits.PoolCapacity)
	b.anonymous = b.newAnonymousPool()
	b.GRPCConnections, b.HTTPConnections = b.newConnectionLimiter(GRPCConnectionCost), b.newConnectionLimiter(HTTPConnectionCost)
	return b
}

func (b *Budget) newConnectionLimiter(idleCost int64) *ConnectionLimiter {
	return &ConnectionLimiter{
		memory: b.Memory, limit: b.Limits.ConnectionCount, idleCost: idleCost, anonymous: b.anonymous, callers: &b.callers,
		healthOnly: connlimit.Pool{GetCapacity: func() int64 { return HealthOnlyCount }},
	}
}

// EnforceLimits closes stalled and surplus anonymous connections, and applies revoked tokens, until ctx ends.
func (b *Budget) EnforceLimits(ctx context.Context) {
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
			b.Memory.evictStalled()
			reservedBytes.Set(float64(b.Memory.GetUsage().UsedBytes))
		case <-ctx.Done():
			return
		}
	}
}

// AdmitUnaryCall counts a call until FinishUnaryCall, unless CallCount is at the limit of its class. The limit is
// a quarter higher for a writer that has less than an equal share of it, so no caller's backlog gets another refused.
func (b *Budget) AdmitUnaryCall(call *Call) error {
	limit := call.Class.scaleLimit(b.Limits.CallCount)
	maxCount, ownCount := limit, b.addCallerCalls(call.Caller, 1)
	if callerCount := b.callerCount.Load(); call.Class == ClassWriter && callerCount > 1 && ownCount*callerCount <= limit {
		maxCount += limit / 4
	}
	if !incrementBelowLimit(&b.CallCount, maxCount) {
		b.addCallerCalls(call.Caller, -1)
		return call.RecordRefusal(status.Errorf(codes.ResourceExhausted, "the gateway has %d calls in progress; nothing was changed", limit))
	}
	return nil
}

// FinishUnaryCall ends a call of caller, which may be nil, that AdmitUnaryCall has admitted.
func (b *Budget) FinishUnaryCall(caller *Caller) {
	b.addCallerCalls(caller, -1)
	b.CallCount.Add(-1)
}

func (b *Budget) addCallerCalls(caller *Caller, delta int64) (callCount int64) {
	if caller == nil {
		return 0
	}
	if callCount = caller.callCount.Add(delta); callCount == 0 || callCount == delta {
		b.callerCount.Add(delta)
	}
	return callCount
}

// AdmitStreamCall increments StreamCount, unless it is at the limit of the call's class or the pool cannot hold the request.
func (b *Budget) AdmitStreamCall(call *Call) error {
	// A stream keeps its request's memory without end, so the oversized grant cannot cover it.
	call.returnOversizedGrant()
	if call.requestCost > 0 && !call.TryResize(call.FixedCost+call.requestCost) {
		refusedCalls.Inc()
		return ErrNoMemory
	}
	if limit := call.Class.scaleLimit(b.Limits.StreamCount); !incrementBelowLimit(&b.StreamCount, limit) {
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
