package client

import (
	"sync"
	"time"
)

// checkHistory describes the recent health checks of an address, which may be a load balancer's.
type checkHistory struct {
	mutex                            sync.Mutex
	startedAt, succeededAt, failedAt time.Time
	isLatestSuccess                  bool
}

func (h *checkHistory) recordStart(now time.Time) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.startedAt, h.isLatestSuccess = now, false
}

func (h *checkHistory) recordEnd(now time.Time, isSuccess bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.isLatestSuccess = isSuccess; isSuccess {
		h.succeededAt = now
	} else {
		h.failedAt = now
	}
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
