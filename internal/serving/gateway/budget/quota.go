package budget

import (
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/jorvik-market/jorvik/internal/base/flow"
	"github.com/jorvik-market/jorvik/internal/network/security"
	"github.com/jorvik-market/jorvik/internal/orders/order"
)

// Caller is a token, or a connection of a gateway without tokens.
type Caller struct {
	share flow.Caller
	// authenticator is nil for a connection.
	authenticator *security.Authenticator
	token         security.TokenID
	others        *protectedOrders
	// callCount is the caller's part of Budget.CallCount.
	callCount atomic.Int64
	// decoderSlots bounds the caller's requests that hold or wait for the pool's.
	decoderSlots *semaphore.Weighted

	mutex sync.Mutex
	// attempts is nil until the token has had a maximum rate. It holds one second of that rate.
	attempts *rate.Limiter
	flood    floodLimiter
}

// callerTable has a *Caller for each security.TokenID that has been valid.
type callerTable struct {
	callers   sync.Map
	protected protectedOrders
}

func (t *callerTable) getCaller(authenticator *security.Authenticator, token security.TokenID) *Caller {
	caller, exists := t.callers.Load(token)
	if !exists {
		caller, _ = t.callers.LoadOrStore(token, &Caller{authenticator: authenticator, token: token, others: &t.protected, decoderSlots: newDecoderSlots()})
	}
	return caller.(*Caller)
}

var errFlood = status.Error(codes.ResourceExhausted,
	"this caller sends more orders than the cluster answers, and delays those of other callers; this send changed nothing")

// TakeQuota charges orderCount attempts of byteCount bytes to the caller, as far as its maximum rate and the other callers allow.
// RecordAnswers must later count each of them. c may be nil.
func (c *Caller) TakeQuota(orderCount, byteCount int) order.Quota {
	if c == nil {
		return order.Quota{}
	}
	quota, token := order.Quota{Caller: &c.share, ExcessError: errFlood}, c.authenticator.GetToken(c.token)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now, allowedCount := time.Now(), orderCount
	if token.MaxRate > 0 {
		allowedCount = c.takeAttempts(now, orderCount, token.MaxRate)
	}
	if allowedCount < orderCount {
		quota.ExcessError = status.Errorf(codes.ResourceExhausted,
			"token %q is above its maximum of %d order attempts a second; this send changed nothing", token.Name, token.MaxRate)
	}
	admittedCount := c.flood.admitOrders(now, orderCount, allowedCount, byteCount, c.others)
	if quota.ExcessCount = orderCount - admittedCount; admittedCount < allowedCount {
		floodRefusals.Add(float64(allowedCount - admittedCount))
	}
	return quota
}

// SkipQuota replaces TakeQuota for orders that fail before they could start. c may be nil.
func (c *Caller) SkipQuota(orderCount int) {
	if c != nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.flood.openCount += orderCount
	}
}

// RecordAnswers counts the results of the caller's orders. c may be nil.
func (c *Caller) RecordAnswers(counts AnswerCounts) {
	if c != nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.flood.recordAnswers(counts, c.others)
	}
}

func (c *Caller) takeAttempts(now time.Time, count, maxRate int) (takenCount int) {
	if c.attempts == nil || c.attempts.Burst() != maxRate {
		c.attempts = rate.NewLimiter(rate.Limit(maxRate), maxRate)
	}
	takenCount = max(min(count, int(c.attempts.TokensAt(now))), 0)
	c.attempts.ReserveN(now, takenCount)
	return takenCount
}

// CountCall adds an ended call of the API to jorvik_gateway_calls_total, unless it had no valid token.
func (c *Call) CountCall(method string, code codes.Code) {
	if c.Caller != nil {
		calls.WithLabelValues(c.Caller.authenticator.GetToken(c.Caller.token).Name, method, code.String()).Inc()
	}
}

// GetTokenName returns the name of the token whose order.Quota has share. It is empty without tokens, and for a revoked one.
func (b *Budget) GetTokenName(share *flow.Caller) string {
	for _, value := range b.callers.callers.Range {
		if caller := value.(*Caller); &caller.share == share {
			return caller.authenticator.GetToken(caller.token).Name
		}
	}
	return ""
}
