package flow

import "time"

const (
	// Horizon is the backlog that a Window allows, beyond its floor.
	Horizon    = 150 * time.Millisecond
	decaySteps = 16

	// A floor is what a resource gets without having answered anything. Each
	// coordinator loop adds its own to the backlog.

	// ShardFloor counts the commands of transactions.
	ShardFloor = 512
	// KeyFloor counts the waiters of one key, and the transactions that follow them.
	KeyFloor = 64
	// OracleFloor counts the keys of transactions that wait for a start_ts.
	OracleFloor = 1 << 13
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
	// StateStalled queues it for the length of a failover, at PriorityLow.
	StateStalled
)

// Priority selects how much of a Window a transaction may fill.
type Priority uint8

const (
	// PriorityHigh may fill all of it.
	PriorityHigh Priority = iota
	// PriorityLow may fill half, so it never makes PriorityHigh queue.
	PriorityLow
	priorityCount
)

// Window limits the open work at one resource to what that resource answered in
// the last Horizon, plus Floor. By Little's law its backlog is then Horizon, however
// many loops share it. While answers are faster, the limit doubles per round trip.
type Window struct {
	Floor int
	// IsStalled is set by the owner while the resource has failed.
	IsStalled    bool
	isOverloaded bool
	openCount    int
	// answeredCount decays exponentially, with Horizon as its time constant.
	answeredCount int
	nextDecayAt   time.Duration
}

// Acquire adds count units of open work, whatever the state.
func (w *Window) Acquire(count int) { w.openCount += count }

// Release removes count units. Only answered ones raise the limit.
func (w *Window) Release(now time.Duration, count int, isAnswered bool) {
	limit := w.getLimit(now)
	if isAnswered {
		w.answeredCount += count
	}
	w.openCount -= count
	w.isOverloaded = w.isOverloaded && w.openCount > limit/2
}

// GetState returns the state for a transaction of the given priority.
func (w *Window) GetState(now time.Duration, priority Priority) State {
	switch {
	case w.IsStalled:
		return StateStalled
	case w.openCount < w.getLimit(now)>>priority:
		return StateOpen
	case w.isOverloaded && priority == PriorityHigh:
		return StateOverloaded
	default:
		return StateFull
	}
}

func (w *Window) getLimit(now time.Duration) int {
	for ; w.nextDecayAt <= now; w.nextDecayAt += Horizon / decaySteps {
		if w.answeredCount -= (w.answeredCount + decaySteps - 1) / decaySteps; w.answeredCount == 0 {
			w.nextDecayAt = now
		}
	}
	return w.Floor + w.answeredCount
}
