package client

import (
	"sync"
	"time"

	"google.golang.org/grpc/codes"
)

// checkHistory describes the recent health checks of an address, which may be a load balancer's.
type checkHistory struct {
	mutex                            sync.Mutex
	startedAt, succeededAt, failedAt time.Time
	answeredAt                       time.Time // The end of the last check that did not time out.
	isLatestSuccess                  bool
}

func (h *checkHistory) recordStart(now time.Time) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.startedAt, h.isLatestSuccess = now, false
}

func (h *checkHistory) recordEnd(now time.Time, code codes.Code, isAvailable bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if code != codes.DeadlineExceeded {
		h.answeredAt = now
	}
	if h.isLatestSuccess = isAvailable && code != codes.DeadlineExceeded; h.isLatestSuccess {
		h.succeededAt = now
	} else {
		h.failedAt = now
	}
}

// isUnanswered reports whether checks have ended within window, all by their timeout.
func (h *checkHistory) isUnanswered(now time.Time, window time.Duration) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return now.Sub(h.failedAt) < window && now.Sub(h.answeredAt) >= window
}

// expectsReadyGateway reports whether a call that starts now will probably reach a ready gateway, by the checks
// within window. If only some succeed, a round-robin balancer selects one just after the failed gateway's turn.
func (h *checkHistory) expectsReadyGateway(now time.Time, window time.Duration) bool {
	const minCheckAge = 50 * time.Millisecond // A check of a ready gateway has usually ended by then.
	h.mutex.Lock()
	defer h.mutex.Unlock()
	isFailedGatewaysTurn := !h.isLatestSuccess && now.Sub(h.startedAt) >= minCheckAge
	return now.Sub(h.succeededAt) < window && (now.Sub(h.failedAt) >= window || isFailedGatewaysTurn)
}
