package flow

import (
	"cmp"
	"time"
)

const (
	// Horizon is the backlog that a Window allows, beyond its floor.
	Horizon    = 150 * time.Millisecond
	decaySteps = 16
	// maxTransitTime bounds the backlog where a full link, and not its length, causes the round trip.
	maxTransitTime = 2 * Horizon
	// Answers count twice only while the limit is below maxGrowthFactor times the open work.
	maxGrowthFactor = 3
	// MaxLatency is the backlog from which floors shrink, down to minFloor.
	MaxLatency = 3 * Horizon
	minFloor   = 8
	// An estimated backlog decays to zero in backlogMemory times its length.
	backlogMemory = 4

	// A floor is what a resource gets without having answered anything. Each
	// coordinator loop adds its own to the backlog.

	// ShardFloor counts the commands of transactions.
	ShardFloor = 512
	// KeyFloor counts the waiters of one key, and the transactions that follow them.
	KeyFloor = 64
	// KeyHorizon outlasts the pause between the bursts in which a sold-out key answers its waiters.
	KeyHorizon = 2 * time.Second
	// rejectionCredit lets the window of a key reach a small demand within a few such bursts. Beyond maxRejectionCredit
	// only its sales count: more waiters would get no unit, and their checks and resends would slow those that do.
	rejectionCredit    = 5
	maxRejectionCredit = 2048
	// rejectionMemory is how long the next burst is expected.
	rejectionMemory = 6 * time.Second
	// maxKeyStartInterval keeps a recent waiter at a key that may sell out. The rejections
	// of older ones would answer none of the transactions that have queued since.
	maxKeyStartInterval = 50 * time.Millisecond

	// MaxOutageWeight bounds the reads and lookups of a coordinator loop that wait for shards in an outage, and likewise its transactions.
	// Each call weighs as much as it has keys. More would hold memory that calls of other shards need.
	MaxOutageWeight = 64
)

// State says what happens to a transaction that needs a Window's resource.
type State uint8

const (
	// StateOpen starts it.
	StateOpen State = iota
	// StateFull queues it, because a burst will drain.
	StateFull
	// StateOverloaded refuses it at once. It replaces StateFull from when the queue
	// overflows or times out until half of the window is free.
	StateOverloaded
	// StateStalled queues it for the length of a failover, and then lets newer ones pass it.
	StateStalled
)

// Priority selects how much of a Window a transaction may fill.
type Priority uint8

const (
	// PriorityHigh may fill all of it.
	PriorityHigh Priority = iota
	// PriorityLow may fill half, so it never makes PriorityHigh queue.
	PriorityLow
	// priorityDeferred is PriorityHigh after a wait in StateStalled or at a MayExhaust key. It may fill half,
	// and unlike PriorityLow does not outwait an overload.
	priorityDeferred
	priorityCount
)

// Window limits the open work at one resource to what that resource answered in
// the last Horizon and transit time, plus Floor. By Little's law its backlog is then Horizon, however
// many loops share it. While answers are faster, the limit doubles per round trip.
type Window struct {
	Floor int
	// Horizon, unless zero, replaces the constant.
	Horizon time.Duration
	// transitTime is the part of an answer's latency that the network takes, and that is no backlog.
	transitTime time.Duration
	// MayExhaust marks a key whose rejection of one waiter also rejects the transactions that were queued before it started.
	MayExhaust bool
	// rejectsUntil is rejectionMemory after the last rejection of such a key.
	rejectsUntil time.Duration
	// nextStartAt is when a MayExhaust key admits a transaction beyond its limit.
	nextStartAt  time.Duration
	isSuspect    bool
	suspectedAt  time.Duration
	isOverloaded bool
	// overloadingCallers are those whose queues have timed out or overflowed since isOverloaded was set.
	overloadingCallers map[*Caller]struct{}
	openCount          int
	// changeCount counts the calls that may have opened the window.
	changeCount uint32
	// answeredCount decays exponentially, with getMemory as its time constant.
	answeredCount int
	nextDecayAt   time.Duration
	// floorCut is what RecordLatency has taken from Floor.
	floorCut int
	// backlogEnd encodes the highest recent latency, for IsResendDue.
	backlogEnd time.Duration
}

// SetRoundTrip takes the network's round trip. An answer needs one to the leader, and one to its followers.
func (w *Window) SetRoundTrip(roundTrip time.Duration) {
	w.transitTime = min(2*roundTrip, maxTransitTime)
}

// Acquire adds a unit of open work, whatever the state.
func (w *Window) Acquire() { w.openCount++ }

// AcquireUnits is count calls of Acquire.
func (w *Window) AcquireUnits(count int) { w.openCount += count }

// Release removes a unit. Only an answered one raises the limit.
func (w *Window) Release(now time.Duration, isAnswered bool) { w.ReleaseUnits(now, 1, isAnswered) }

// ReleaseUnits is count calls of Release.
func (w *Window) ReleaseUnits(now time.Duration, count int, isAnswered bool) {
	limit := w.getLimit(now)
	if isAnswered {
		w.answeredCount += count
	}
	w.openCount -= count
	w.changeCount++
	w.isOverloaded = w.isOverloaded && w.openCount > limit/2
}

// RecordRejection raises the limit of a MayExhaust key for a transaction that it does not count as answered.
func (w *Window) RecordRejection(now time.Duration) {
	w.getLimit(now) // The decay so far must not apply to this.
	w.rejectsUntil, w.isOverloaded = now+rejectionMemory, false
	if w.answeredCount < maxRejectionCredit {
		w.answeredCount += rejectionCredit
	}
}

// RecordStart notes that a transaction has passed the window of a key.
func (w *Window) RecordStart(now time.Duration) { w.nextStartAt = now + maxKeyStartInterval }

// RecordLatency takes the latency of an answer that waited for no lock. The floors
// of many loops can add up to any backlog, so a late answer cuts the floor to what is
// in use, less one. Each prompt answer restores one unit.
//
// A window grows once per transit time. So an answer counts twice while that time, and no backlog, makes up most of its latency.
func (w *Window) RecordLatency(now, latency time.Duration) {
	w.backlogEnd = max(w.backlogEnd, now+backlogMemory*latency)
	if latency -= w.transitTime; latency < Horizon {
		w.floorCut = max(w.floorCut-1, 0)
	} else if latency >= MaxLatency {
		unusedCount := max(w.getLimit(now)-w.openCount, 0)
		w.floorCut = min(w.floorCut+unusedCount+1, w.Floor-minFloor)
	}
	if latency < min(w.transitTime, Horizon/2) && w.Floor+w.answeredCount < maxGrowthFactor*w.openCount {
		w.answeredCount++
	}
}

// Suspect closes the window until ClearSuspicion, because the resource may have
// failed. A silence may also be a backlog, so it is StateStalled only after MaxLatency.
func (w *Window) Suspect(now time.Duration) { w.isSuspect, w.suspectedAt = true, now }

// ClearSuspicion records that the resource has answered.
func (w *Window) ClearSuspicion() {
	if w.isSuspect {
		w.isSuspect = false
		w.changeCount++
	}
}

// IsSuspect reports whether Suspect was called since ClearSuspicion.
func (w *Window) IsSuspect() bool { return w.isSuspect }

// IsInOutage reports whether the resource has been suspect for longer than a failover. Only work
// renews an old suspicion, so the work that began at queuedAt must have found it silent too.
func (w *Window) IsInOutage(now, queuedAt time.Duration) bool {
	return w.isSuspect && now-w.suspectedAt >= stallTimeout && now-queuedAt >= SilenceTimeout
}

// GetState returns the state for a transaction of the given priority.
func (w *Window) GetState(now time.Duration, priority Priority) State {
	switch {
	case w.isSuspect && now-w.suspectedAt >= MaxLatency:
		return StateStalled
	case !w.isSuspect && w.openCount < w.getPriorityLimit(now, priority):
		return StateOpen
	case w.MayExhaust && now >= w.nextStartAt:
		return StateOpen
	case w.isOverloaded && priority != PriorityLow:
		return StateOverloaded
	default:
		return StateFull
	}
}

// getPriorityLimit leaves half of the floor and of the backlog to PriorityHigh.
func (w *Window) getPriorityLimit(now time.Duration, priority Priority) int {
	limit := w.getLimit(now)
	if priority == PriorityHigh {
		return limit
	}
	return (limit + int(time.Duration(w.answeredCount)*w.transitTime/w.getMemory())) / 2
}

func (w *Window) getMemory() time.Duration { return cmp.Or(w.Horizon, Horizon) + w.transitTime }

func (w *Window) getLimit(now time.Duration) int {
	for ; w.nextDecayAt <= now; w.nextDecayAt += w.getMemory() / decaySteps {
		if w.answeredCount -= (w.answeredCount + decaySteps - 1) / decaySteps; w.answeredCount == 0 {
			w.nextDecayAt = now
		}
	}
	return w.Floor - w.floorCut + w.answeredCount
}
