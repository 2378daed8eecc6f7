package client

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/grpc/codes"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/serving/balancer"
)

// A stream without an answer for maxStreamStall is replaced, because a load balancer keeps it on a
// gateway that has become unready or is paused.
const maxStreamStall = balancer.StallPause

// streamStall measures for how long an order stream has had no answer. The stream's mutex guards it.
type streamStall struct {
	// startedAt is the time of the last answer if orders still wait, or else of the first send after it, or zero.
	startedAt    time.Time
	lastResultAt time.Time
	// idleEndedAt is the time of the last send on an idle stream.
	idleEndedAt time.Time
	// hasExpiredOrders is set from an order's expiry until the next result.
	hasExpiredOrders bool
}

func (s *streamStall) recordSend(now time.Time, hasPendingOrders bool) {
	if s.startedAt = cmp.Or(s.startedAt, now); !hasPendingOrders && !s.hasExpiredOrders {
		s.idleEndedAt = now
	}
}

func (s *streamStall) recordResults(now time.Time, results []*jorvikv1.PlaceOrderResult, hasPendingOrders bool) {
	s.lastResultAt, s.hasExpiredOrders = now, false
	if slices.ContainsFunc(results, isAnswer) {
		if s.startedAt = now; !hasPendingOrders {
			s.startedAt = time.Time{}
		}
	}
}

// isAnswer reports whether another gateway would give the same result.
func isAnswer(result *jorvikv1.PlaceOrderResult) bool {
	code := codes.Code(result.GetErrorCode())
	return code == codes.OK || code == codes.InvalidArgument || isFinalAnswer(code)
}

// getDuration counts idle time only if a later result was no answer either.
func (s *streamStall) getDuration(now time.Time, hasPendingOrders bool) time.Duration {
	if s.startedAt.IsZero() {
		return 0
	}
	duration := s.lastResultAt.Sub(s.startedAt)
	if hasPendingOrders || s.hasExpiredOrders {
		duration = max(duration, min(now.Sub(s.startedAt), now.Sub(s.idleEndedAt)))
	}
	return duration
}

// needsReplacement reports whether the stream has stalled while its address leads to a ready gateway.
// Otherwise a new stream would turn refusals into a balancer's errors, whose effect is unknown.
func (s *orderStream) needsReplacement() bool {
	s.mutex.Lock()
	hasStalled := s.stall.getDuration(time.Now(), len(s.batches) > 0) > maxStreamStall
	s.mutex.Unlock()
	if !hasStalled {
		return false
	}
	if s.gateway.checkHealth(); s.gateway.isAvailable.Load() {
		return true
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.stall.startedAt = time.Time{}
	return false
}

// isAbandoned reports whether all orders of a silent stream have expired. A paused gateway neither ends a
// stream nor unblocks its send. The margin excludes a send that is about to start.
func (s *orderStream) isAbandoned(now time.Time) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.batches) == 0 && s.stall.hasExpiredOrders && s.stall.getDuration(now, false) > 2*maxStreamStall
}
