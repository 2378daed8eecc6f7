package health

import (
	"cmp"
	"slices"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// TickInterval is the period of Observer.Tick while it has links.
const TickInterval = 100 * time.Millisecond

// SlowLinkDelay is the round trip from which a quorum across a link makes orders take seconds.
// It exceeds the round trip to a distant zone.
const SlowLinkDelay = 500 * time.Millisecond

const (
	// watchDuration is how long a server is probed after the last call of Watch.
	watchDuration = 3 * time.Second
	// A gateway sends maxProbesPerTick probes a tick, and at most as many again to doubtful servers.
	maxProbesPerTick = 25
	// maxRelayProbesPerTick reported suspects are probed through a relay in one tick. Each such probe takes four messages.
	maxRelayProbesPerTick = 4
	serverProbeTicks      = 2
	// In a congestion every server watches many unreported links, and all watch the metadata group, which their probes would
	// keep late. So maxUnreportedPerTick such links have a turn in one tick, and after relaySearchTicks each has one in sparseProbeTicks.
	maxUnreportedPerTick = 3
	relaySearchTicks     = 30
	sparseProbeTicks     = 10
	// minBroadcastTicks spaces the rounds that bring a changed report to all servers at once.
	minBroadcastTicks = 5

	// A standing delay is late above twice the baseline plus lateMargin.
	lateMargin = 10 * time.Millisecond
	// One reply is late by itself at outlierFactor times that limit, as after a timeout of TCP.
	outlierFactor = 8
	// From congestedDelay beyond the network's round trip, the baseline shows that most servers wait for shared cores or disks.
	congestedDelay = 100 * time.Millisecond
	// A late tick adds lateScore to a link and a timely one subtracts 1, so a link that is
	// late a seventh of the time hardly reaches suspectScore, and one stall of 500 ms does not.
	lateScore    = 6
	suspectScore = 7 * lateScore
	// recoveryTicks consecutive timely ticks end a suspicion. A lossy link without load has
	// about one late tick in ten, which 20 did not tell from a recovery.
	recoveryTicks = 50
	// brokenTimeout is the silence that is reported. It exceeds two of TCP's retransmissions.
	brokenTimeout = time.Second
	// resetTimeout is the silence after which a suspect's connection is replaced.
	resetTimeout = 3 * time.Second
	// reconnectionTime is how long the other observers may need to reach a restarted server too.
	reconnectionTime = resetTimeout + 2*brokenTimeout
)

// Reply is a server's answer to a probe.
type Reply struct {
	// SentAt is the observer's time of the probe.
	SentAt    time.Duration
	DiskDelay time.Duration
	// LastSyncDelay is what a write would take on a server that is idle, and so has no DiskDelay.
	LastSyncDelay time.Duration
	CPU           CPUState
	// Incarnation identifies the server's process, and is not zero.
	Incarnation uint64
	// These describe each end's first hop. The observer adds its own on arrival.
	ServerSegments, ObserverSegments Segments
}

// Probe is a probe to send. Relay is empty for the direct path.
type Probe struct{ To, Relay keyspace.Address }

// Actions is the outcome of a tick.
type Actions struct {
	Probes []Probe
	// Resets are the servers whose connections deliver nothing and must be replaced.
	Resets []keyspace.Address
	// Reroutes are the servers whose former path has lost the requests in flight.
	Reroutes []keyspace.Address
}

// Observer watches the servers that one process works with.
type Observer struct {
	isGateway bool
	// links is sorted by address.
	links                    []*link
	tickCount, broadcastTick int
	// suspicions is immutable, and hasNewSuspicions is set until all servers have been sent it.
	suspicions       []Suspicion
	hasNewSuspicions bool
	// relayCount rotates the choice of relays.
	relayCount uint64
}

type link struct {
	address                           keyspace.Address
	incarnation                       uint64
	watchedAt, reportedUntil, resetAt time.Duration
	direct                            path
	score, timelyTicks                int
	// isDoubtful reports a late reply, after which a gateway probes in every tick.
	isDoubtful bool
	// suspectTick is the tick at which the suspicion began, or zero.
	suspectTick int
	relayRoute  relayRoute
	// hasTurn allows probes in the current tick. turnTick is the last tick that allowed them while the link was unreported.
	hasTurn  bool
	turnTick int
	// relayTick is the last tick that allowed a probe through a relay while the link was reported.
	relayTick int
	// firstTick precedes the first tick of the watch, and probeTick is that of the last direct probe.
	firstTick, probeTick int
	// reconnectingUntil keeps a restarted server out of Report.Timely. The first observer to reach
	// it would otherwise make the others' links, which are about to work, look broken.
	reconnectingUntil time.Duration
}

func (l *link) isReported(now time.Duration) bool { return now < l.reportedUntil }

func (l *link) isSuspect() bool { return l.suspectTick != 0 }

// NewObserver returns an Observer. Processes with different seeds prefer different relays.
func NewObserver(isGateway bool, seed uint64) *Observer {
	return &Observer{isGateway: isGateway, relayCount: seed}
}

func (o *Observer) searchLink(address keyspace.Address) (index int, isFound bool) {
	return slices.BinarySearchFunc(o.links, address, func(l *link, address keyspace.Address) int { return cmp.Compare(l.address, address) })
}

func (o *Observer) findLink(address keyspace.Address) *link {
	if index, isFound := o.searchLink(address); isFound {
		return o.links[index]
	}
	return nil
}

// Watch has the server at address probed for the next few seconds. Unless isReported, it is only given
// a relay: a server that rarely calls another has no say in where that one's leaderships go.
func (o *Observer) Watch(now time.Duration, address keyspace.Address, isReported bool) {
	index, isFound := o.searchLink(address)
	if !isFound {
		o.links = slices.Insert(o.links, index, &link{address: address, firstTick: o.tickCount, probeTick: o.tickCount - serverProbeTicks})
	}
	if o.links[index].watchedAt = now; isReported {
		o.links[index].reportedUntil = now + watchDuration
	}
}

// IsIdle reports that Tick has nothing to do until the next Watch.
func (o *Observer) IsIdle() bool { return len(o.links) == 0 }

// RecordReply takes the reply to a probe.
func (o *Observer) RecordReply(now time.Duration, probe Probe, reply Reply) {
	l := o.findLink(probe.To)
	wasSilent := l != nil && l.direct.isSilent(now)
	switch {
	case l == nil:
	case probe.Relay != "":
		if probe.Relay == l.relayRoute.relay && l.relayRoute.recordReply(now, reply) && l.incarnation == 0 {
			l.incarnation = reply.Incarnation
		}
	case !l.direct.recordReply(now, reply):
	case reply.Incarnation != l.incarnation:
		if l.incarnation != 0 || wasSilent {
			l.reconnectingUntil = now + reconnectionTime
		}
		// A restarted server does not inherit the suspicion of the time when it was down.
		l.incarnation, l.score, l.suspectTick = reply.Incarnation, 0, 0
	}
}

// Tick updates the suspicions and the relays.
func (o *Observer) Tick(now time.Duration) (actions Actions) {
	o.tickCount++
	o.links = slices.DeleteFunc(o.links, func(l *link) bool { return now-l.watchedAt > watchDuration })
	o.assignTurns(now)
	// If no server answers, the fault may as well be this process's.
	if baseline, hasBaseline := o.computeBaseline(now); hasBaseline {
		roundTrip, _ := o.GetRoundTrip(now)
		for _, l := range o.links {
			l.updateScore(now, o.tickCount, 2*baseline+lateMargin, l.direct.cpu.IsBusy || baseline-roundTrip >= congestedDelay)
		}
		o.assignRelayTurns(now)
		for _, l := range o.links {
			if !l.isSuspect() || l.relayTick == o.tickCount || l.hasTurn && !l.isReported(now) {
				o.updateRelayRoute(now, l, baseline, &actions)
			}
		}
	}
	if suspicions := o.listSuspicions(now); !slices.Equal(suspicions, o.suspicions) {
		o.suspicions, o.hasNewSuspicions = suspicions, true
	}
	isBroadcast := o.hasNewSuspicions && o.tickCount-o.broadcastTick >= minBroadcastTicks
	if isBroadcast {
		o.hasNewSuspicions, o.broadcastTick = false, o.tickCount
	}
	doubtful := o.selectLinks(maxProbesPerTick, func(l *link) bool { return o.isGateway && (l.isDoubtful || l.score > 0) },
		func(l *link) int { return l.probeTick })
	for i, l := range o.links {
		isDue := isBroadcast || (o.tickCount+i)%o.getProbeTicks() == 0 || slices.Contains(doubtful, l)
		if !l.isReported(now) {
			isDue = l.hasTurn && o.tickCount-l.probeTick >= serverProbeTicks
		}
		if isDue {
			l.probeTick = o.tickCount
			l.direct.recordProbe(now)
			actions.Probes = append(actions.Probes, Probe{To: l.address})
		}
		if l.isSuspect() && min(l.direct.getWait(now), now-l.resetAt) >= resetTimeout {
			l.resetAt, actions.Resets = now, append(actions.Resets, l.address)
		}
	}
	return actions
}

// selectLinks returns at most maxCount of the candidates, those with the lowest ranks first.
func (o *Observer) selectLinks(maxCount int, isCandidate func(*link) bool, getRank func(*link) int) (selected []*link) {
	for _, l := range o.links {
		if isCandidate(l) {
			selected = append(selected, l)
		}
	}
	slices.SortStableFunc(selected, func(a, b *link) int { return cmp.Compare(getRank(a), getRank(b)) })
	return selected[:min(len(selected), maxCount)]
}

// assignTurns gives this tick to every reported link, and to at most maxUnreportedPerTick others, in rotation.
func (o *Observer) assignTurns(now time.Duration) {
	for _, l := range o.links {
		l.hasTurn = l.isReported(now)
	}
	isDue := func(l *link) bool {
		return !l.hasTurn && (o.tickCount-l.firstTick <= relaySearchTicks || o.tickCount-l.turnTick >= sparseProbeTicks)
	}
	for _, l := range o.selectLinks(maxUnreportedPerTick, isDue, func(l *link) int { return l.turnTick }) {
		l.hasTurn, l.turnTick = true, o.tickCount
	}
}

// assignRelayTurns rotates among the reported suspects. Those behind a bad link have turns of their own, so a silent zone does not delay their relays.
func (o *Observer) assignRelayTurns(now time.Duration) {
	for _, isBadLink := range []bool{true, false} {
		isCandidate := func(l *link) bool {
			return l.isSuspect() && l.isReported(now) && isBadLink == (l.relayRoute.hasReply && l.timelyTicks == 0)
		}
		for _, l := range o.selectLinks(maxRelayProbesPerTick, isCandidate, func(l *link) int { return l.relayTick }) {
			l.relayTick = o.tickCount
		}
	}
}

// FindSuspectWithoutRelay returns the oldest unreported suspect that is silent, and whose first relay has failed, or "".
func (o *Observer) FindSuspectWithoutRelay(now time.Duration) keyspace.Address {
	isCandidate := func(l *link) bool {
		return l.isSuspect() && !l.isReported(now) && l.direct.isSilent(now) && !l.relayRoute.isInUse && o.tickCount-l.suspectTick > relayRouteTicks
	}
	for _, l := range o.selectLinks(1, isCandidate, func(l *link) int { return l.suspectTick }) {
		return l.address
	}
	return ""
}

func (o *Observer) getProbeTicks() int {
	if !o.isGateway {
		return serverProbeTicks
	}
	return max((len(o.links)+maxProbesPerTick-1)/maxProbesPerTick, 1)
}

// getMinority returns how many of count servers may be degraded at once.
func getMinority(count int) int { return max(count/3, 1) }

// computeBaseline returns the delay that only a minority of the answering servers exceed. It takes their last
// replies and not their standing delays, so that it rises first when the cluster or this process slows down.
// An idle disk counts with its last write, or it would make an equal one with work look slow.
func (o *Observer) computeBaseline(now time.Duration) (baseline time.Duration, hasBaseline bool) {
	return o.findUsualDelay(now, func(direct *path) time.Duration {
		return max(direct.getDelay(now), direct.roundTrips[0]+direct.lastSyncDelay)
	})
}

// GetRoundTrip returns the network's round trip that only a minority of the answering servers exceed.
func (o *Observer) GetRoundTrip(now time.Duration) (roundTrip time.Duration, isKnown bool) {
	return o.findUsualDelay(now, func(direct *path) time.Duration { return direct.networkRoundTrip })
}

func (o *Observer) findUsualDelay(now time.Duration, getDelay func(*path) time.Duration) (delay time.Duration, isFound bool) {
	var delays []time.Duration
	for _, l := range o.links {
		if l.direct.isAnswering(now) {
			delays = append(delays, getDelay(&l.direct))
		}
	}
	if len(delays) == 0 {
		return 0, false
	}
	slices.Sort(delays)
	return delays[max(len(delays)-1-getMinority(len(delays)), 0)], true
}

// updateScore counts only a broken link against an overloaded server: a busy one, or any of a congested cluster.
// Its delay is that of the work, which would follow the leaderships to the next server (journal/flow-control.md).
func (l *link) updateScore(now time.Duration, tick int, limit time.Duration, isOverloaded bool) {
	isLate := l.direct.isSilent(now) || l.direct.getStandingDelay() > limit || l.direct.getDelay(now) > outlierFactor*limit
	if isOverloaded {
		isLate = l.direct.getWait(now) >= max(brokenTimeout, 2*limit)
	}
	if l.isDoubtful = l.direct.getDelay(now) > limit && !isOverloaded; isLate {
		l.score, l.timelyTicks = min(l.score+lateScore, suspectScore), 0
	} else {
		l.score, l.timelyTicks = max(l.score-1, 0), l.timelyTicks+1
	}
	if l.timelyTicks >= recoveryTicks {
		l.score, l.suspectTick = 0, 0
	} else if l.score == suspectScore && !l.isSuspect() {
		l.suspectTick = tick
	}
}

// listSuspicions names at most a minority of the servers, the oldest suspects first.
func (o *Observer) listSuspicions(now time.Duration) (suspicions []Suspicion) {
	isReportedSuspect := func(l *link) bool { return l.isSuspect() && l.isReported(now) }
	for _, l := range o.selectLinks(getMinority(len(o.links)), isReportedSuspect, func(l *link) int { return l.suspectTick }) {
		suspicions = append(suspicions, Suspicion{Address: l.address, Incarnation: l.incarnation, IsSilent: l.direct.getWait(now) >= brokenTimeout})
	}
	return suspicions
}

// BuildReport returns what the probes of this tick carry.
func (o *Observer) BuildReport(now time.Duration) Report {
	report := Report{IsFromGateway: o.isGateway, Suspicions: o.suspicions, Lifetime: time.Second + 2*time.Duration(o.getProbeTicks())*TickInterval}
	for _, l := range o.links {
		if !o.isGateway && l.isTimely(now) && now >= l.reconnectingUntil {
			report.Timely = append(report.Timely, l.address)
		}
	}
	return report
}

func (l *link) isTimely(now time.Duration) bool {
	return !l.isSuspect() && l.score < suspectScore/2 && l.direct.isAnswering(now)
}

// Suspect is a server whose direct path is late or silent.
type Suspect struct {
	Address keyspace.Address
	// Relay is the server that passes on the requests for Address, or empty.
	Relay keyspace.Address
}

// ListSuspects returns the suspects, sorted by address.
func (o *Observer) ListSuspects() (suspects []Suspect) {
	for _, l := range o.links {
		if l.isSuspect() {
			suspects = append(suspects, Suspect{Address: l.address, Relay: l.relayRoute.getRelayInUse()})
		}
	}
	return suspects
}

// ListSlowPeers returns the servers whose direct delay is at least SlowLinkDelay. Unlike a
// suspicion, that depends neither on the other links nor on the load.
func (o *Observer) ListSlowPeers(now time.Duration) (addresses []keyspace.Address) {
	for _, l := range o.links {
		if l.direct.getDelay(now) >= SlowLinkDelay {
			addresses = append(addresses, l.address)
		}
	}
	return addresses
}
