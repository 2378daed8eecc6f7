package health

import "time"

const (
	minProbation = 5 * time.Second
	maxProbation = 10 * time.Minute
)

// Probation is the time after a server's degradation in which it gets no leadership back.
// A server without leaderships may look healthy only for lack of load, so each relapse doubles it.
type Probation struct {
	isDegraded bool
	duration   time.Duration
	endsAt     time.Duration
}

// Update records whether the server is degraded now.
func (p *Probation) Update(now time.Duration, isDegraded bool) {
	switch {
	case !isDegraded || p.isDegraded:
	case p.duration == 0 || now-p.endsAt > maxProbation:
		p.duration = minProbation
	case now >= p.endsAt:
		// A verdict that returns within the probation belongs to the same fault.
		p.duration = min(2*p.duration, maxProbation)
	}
	if isDegraded || p.isDegraded {
		p.endsAt = now + p.duration
	}
	p.isDegraded = isDegraded
}

// IsActive reports that the server is degraded, or has been healthy only briefly.
func (p *Probation) IsActive(now time.Duration) bool { return p.isDegraded || now < p.endsAt }
