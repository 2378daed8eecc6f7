package health

import "time"

const (
	minBackoff = 20 * time.Second
	maxBackoff = 10 * time.Minute
)

// Backoff is the time after a server's degradation in which it gets no leadership back.
// A server without leaderships may look healthy only for lack of load, so each relapse doubles it.
// That bounds the moves of a leadership whatever the delays are.
type Backoff struct {
	isDegraded bool
	duration   time.Duration
	endsAt     time.Duration
}

// Update records whether the server is degraded now.
func (p *Backoff) Update(now time.Duration, isDegraded bool) {
	switch {
	case !isDegraded || p.isDegraded:
	case p.duration == 0 || now-p.endsAt > maxBackoff:
		p.duration = minBackoff
	case now >= p.endsAt:
		// A degradation that returns within the backoff belongs to the same fault.
		p.duration = min(2*p.duration, maxBackoff)
	}
	if isDegraded || p.isDegraded {
		p.endsAt = now + p.duration
	}
	p.isDegraded = isDegraded
}

// IsActive reports that the server is degraded, or has been healthy only briefly.
func (p *Backoff) IsActive(now time.Duration) bool { return p.isDegraded || now < p.endsAt }
