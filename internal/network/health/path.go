package health

import (
	"slices"
	"time"
)

const (
	// silenceTimeout is the wait after which a path counts as broken, not as slow.
	silenceTimeout = 300 * time.Millisecond
	// A burst of work delays some probes, and a slow link all of the last standingReplyCount.
	standingReplyCount = 5
	// A server's own merges and backups slow its disk for a second or two, which costs less than a handover.
	// Its standing delay is the lower quartile of the last diskReplyCount, because some replies catch a slow disk idle.
	diskReplyCount = 20
	// stallWeight is the number of a server's CPU stalls that an order is taken to meet: its request and its commit each need a CPU.
	stallWeight = 2
)

// path times the probes to one server, directly or through one relay.
type path struct {
	// roundTrips and diskDelays are those of the last replies, the newest first.
	roundTrips    [standingReplyCount]time.Duration
	diskDelays    [diskReplyCount]time.Duration
	cpu           CPUState
	lastSyncDelay time.Duration
	// networkRoundTrip is the least of roundTrips. It does not rise while the server is busy, whose own queues delay the probes.
	networkRoundTrip time.Duration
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
	copy(p.roundTrips[1:], p.roundTrips[:])
	copy(p.diskDelays[1:], p.diskDelays[:])
	p.roundTrips[0], p.diskDelays[0], p.cpu = now-reply.SentAt, reply.DiskDelay, reply.CPU
	p.lastSyncDelay = reply.LastSyncDelay
	if least := p.getLeastRoundTrip(); least < p.networkRoundTrip || !reply.CPU.IsBusy {
		p.networkRoundTrip = least
	}
	p.echoedAt, p.hasReply = reply.SentAt, true
	p.isAwaited, p.awaitedSince = reply.SentAt < p.probedAt, now
	return true
}

func (p *path) getLeastRoundTrip() time.Duration { return slices.Min(p.roundTrips[:]) }

func (p *path) getWait(now time.Duration) time.Duration {
	if !p.isAwaited {
		return 0
	}
	return now - p.awaitedSince
}

// getDelay returns the delay of the last reply, or the wait for the next one if that is longer.
func (p *path) getDelay(now time.Duration) time.Duration {
	return max(p.roundTrips[0]+p.diskDelays[0]+p.getTailDelay(), p.getWait(now))
}

// getStandingDelay returns the delay that does not come and go with bursts of work.
func (p *path) getStandingDelay() time.Duration {
	diskDelays := p.diskDelays
	slices.Sort(diskDelays[:])
	return p.getLeastRoundTrip() + diskDelays[diskReplyCount/4] + p.getTailDelay()
}

// getTailDelay returns the cost of lost packets and CPU stalls, which set p99 although most probes miss them.
func (p *path) getTailDelay() time.Duration {
	return p.requestLoss.getDelay() + p.replyLoss.getDelay() + stallWeight*p.cpu.Stall
}

func (p *path) isSilent(now time.Duration) bool { return p.getWait(now) >= silenceTimeout }

func (p *path) isAnswering(now time.Duration) bool { return p.hasReply && !p.isSilent(now) }
