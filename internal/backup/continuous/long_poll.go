package continuous

import (
	"time"

	"github.com/jorvik-market/jorvik/internal/base/loop"
)

// longPoll holds the requests for the result of some work. During a failover, two coordinators may poll one task.
type longPoll[Result any] struct {
	responders []func(*Result, error)
	// idleTimer fires unless another request arrives.
	idleTimer loop.Timer
}

// hold keeps respond, and calls onExpiry, which must answer, if that has not happened within pollDuration.
func (p *longPoll[Result]) hold(within scope, respond func(*Result, error), onExpiry func()) {
	if len(p.responders) == 0 {
		within.after(pollDuration, onExpiry)
	}
	p.responders = append(p.responders, respond)
}

func (p *longPoll[Result]) answer(result *Result, err error) {
	responders := p.responders
	p.responders = nil
	for _, respond := range responders {
		respond(result, err)
	}
}

func (p *longPoll[Result]) restartIdleTimer(within scope, timeout time.Duration, onIdle func()) {
	if p.idleTimer != nil {
		p.idleTimer.Stop()
	}
	p.idleTimer = within.after(timeout, onIdle)
}
