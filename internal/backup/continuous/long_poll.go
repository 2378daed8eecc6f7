package continuous

import (
	"time"

	"github.com/jorvik-market/jorvik/internal/base/loop"
)

// longPoll holds the newest request for the result of some work.
type longPoll[Result any] struct {
	respond func(*Result, error)
	// idleTimer fires unless another request arrives.
	idleTimer loop.Timer
}

// hold keeps respond, and calls onExpiry, which must answer, if that has not happened within pollDuration.
func (p *longPoll[Result]) hold(within scope, respond func(*Result, error), onExpiry func()) {
	if p.respond == nil {
		within.after(pollDuration, onExpiry)
	}
	p.respond = respond
}

func (p *longPoll[Result]) answer(result *Result, err error) {
	if respond := p.respond; respond != nil {
		p.respond = nil
		respond(result, err)
	}
}

func (p *longPoll[Result]) restartIdleTimer(within scope, timeout time.Duration, onIdle func()) {
	if p.idleTimer != nil {
		p.idleTimer.Stop()
	}
	p.idleTimer = within.after(timeout, onIdle)
}
