package simenv

import "time"

// SetServiceTime gives the host a capacity: it handles the messages for which
// getServiceTime is positive one at a time, in the order of their arrival.
func (h *Host) SetServiceTime(getServiceTime func(Message) time.Duration) {
	h.getServiceTime = getServiceTime
}

func (p *Process) serveMessage(message Message, handle func()) {
	var serviceTime time.Duration
	if p.host.getServiceTime != nil {
		serviceTime = p.host.getServiceTime(message)
	}
	if serviceTime == 0 {
		handle()
		return
	}
	s := p.simulator
	p.busyEndTime = max(p.busyEndTime, s.now) + serviceTime
	s.schedule(p, p.busyEndTime-s.now, handle)
}
