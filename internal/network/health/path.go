package health

import "time"

// silenceTimeout is the wait after which a path counts as broken, not as slow.
const silenceTimeout = 300 * time.Millisecond

// path times the probes to one server, directly or through one relay.
type path struct {
	// delay is the last reply's round trip, plus the server's disk delay and the cost of lost packets.
	delay time.Duration
	// probedAt is the time of the last probe, and echoedAt that of the last one with a reply.
	probedAt, echoedAt time.Duration
	// awaitedSince is the start of the wait for the next reply, if isAwaited.
	awaitedSince           time.Duration
	isAwaited, hasReply    bool
	requestLoss, replyLoss lossRate
}

func (p *path) recordProbe(now time.Duration) {
	if p.probedAt = now; !p.isAwaited {
		p.isAwaited, p.awaitedSince = true, now
	}
}

// recordReply reports false for a reply that is repeated, overtaken or for an earlier process.
func (p *path) recordReply(now time.Duration, reply Reply) bool {
	if !p.isAwaited || reply.SentAt > p.probedAt || p.hasReply && reply.SentAt <= p.echoedAt {
		return false
	}
	p.requestLoss.update(reply.ObserverSegments)
	p.replyLoss.update(reply.ServerSegments)
	p.delay = now - reply.SentAt + reply.DiskDelay + p.requestLoss.getDelay() + p.replyLoss.getDelay()
	p.echoedAt, p.hasReply = reply.SentAt, true
	p.isAwaited, p.awaitedSince = reply.SentAt < p.probedAt, now
	return true
}

func (p *path) getWait(now time.Duration) time.Duration {
	if !p.isAwaited {
		return 0
	}
	return now - p.awaitedSince
}

func (p *path) getDelay(now time.Duration) time.Duration { return max(p.delay, p.getWait(now)) }

func (p *path) isSilent(now time.Duration) bool { return p.getWait(now) >= silenceTimeout }

func (p *path) isAnswering(now time.Duration) bool { return p.hasReply && !p.isSilent(now) }
