package mvcc

import (
	"bytes"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/coverage"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
)

// NeedsPush is the status of a prewrite or a check that has to be evaluated again with Command.IsPushed, once
// Floors.Push has been given a timestamp that was requested after its arrival. It is never sent.
const NeedsPush kv.Status = 0x3f

// closingMargin exceeds the age of any prefetched start_ts, together with its lag behind the clocks.
const closingMargin = 200*time.Millisecond + keyspace.MaxClockLag

var (
	pathGateClosed  = coverage.NewPath("gate_closed")
	pathGatePush    = coverage.NewPath("gate_needed_push")
	pathGateAwaited = coverage.NewPath("prewrite_behind_waiting_gate")
)

// applyGate returns the status of a command whose lock has lockStatus. A closed gate also ends a wait,
// unless that is for a change of the gate.
func (e *Evaluator) applyGate(row *Row, command *kv.Command, lockStatus kv.Status) kv.Status {
	if row.counter.gate == nil || lockStatus != kv.StatusOK && lockStatus != MustWait || row.locks.first != nil && row.locks.first.kind == kv.SetGate {
		return lockStatus
	}
	if status := e.checkGate(row, command); status != kv.StatusOK {
		return status
	}
	return lockStatus
}

// isNearClosing reports whether the command's order may have been sent after the gate closed.
// A check that precedes its transaction's first attempt has no timestamp to tell.
func isNearClosing(gate *kv.Gate, command *kv.Command) bool {
	startTS := max(command.StartTS, command.Priority)
	return startTS == 0 && !gate.ClosesAt.IsZero() || gate.HasClosed(startTS.Time().Add(closingMargin))
}

// checkGate decides at a timestamp that the attempt's commit_ts cannot be below. That may be older
// than the order, so it must be renewed before it rejects as too early or accepts near the end.
// Even a new timestamp trails the clocks, so it is renewed while a limit lies between the two.
func (e *Evaluator) checkGate(row *Row, command *kv.Command) kv.Status {
	if command.Kind != kv.Add || command.Delta >= 0 && !command.ObeysGate {
		return kv.StatusOK
	}
	gate, _ := kv.DecodeGate(row.counter.gate) // Every source of a gate has validated it.
	now := max(command.StartTS, row.counter.maxCommitTS, e.Floors.commitFloor).Time()
	switch isEarly := gate.IsBeforeOpening(now); {
	case gate.IsPaused || gate.HasClosed(now) || isEarly && command.IsPushed && gate.IsBeforeOpening(e.Floors.wallTime):
		pathGateClosed.Record()
		return kv.StatusClosed
	case isEarly || gate.HasClosed(e.Floors.wallTime) || !command.IsPushed && isNearClosing(&gate, command):
		pathGatePush.Record()
		return NeedsPush
	}
	return kv.StatusOK
}

// matchesGate is the condition of a SetGate. A counter that has never had a gate has the zero Gate.
func (c *counterState) matchesGate(expected []byte) bool {
	if len(expected) == 0 {
		return true
	}
	if c.gate == nil {
		return bytes.Equal(new(kv.Gate).Encode(), expected)
	}
	return bytes.Equal(c.gate, expected)
}

func (e *Evaluator) commitGate(lock *Lock, commitTS keyspace.Timestamp) {
	counter := &lock.row.counter
	if counter.gate == nil {
		counter.gate = new(kv.Gate).Encode()
	}
	e.getOpenEntry().addCommit(lock, commitTS, counter)
	counter.gate = bytes.Clone(lock.getValue())
}

// isBehindExclusiveChange reports whether an older exclusive change waits for the row. It would starve if it
// held back no one. Older requests pass it, since it may be waiting for a lock that waits for them.
func (r *Row) isBehindExclusiveChange(request *kv.Lock) bool {
	return r.ExclusiveChangePriority != 0 && r.ExclusiveChangePriority < request.Priority
}

// ObserveWallTime takes the leader's wall time from just before it requested pushTS. A clock that is
// ahead of pushTS by more than maxLag, which the oracle reports, is not synchronized, and must delay no order.
func (f *Floors) ObserveWallTime(wallTime time.Time, pushTS keyspace.Timestamp, maxLag time.Duration) {
	if f.wallTime = wallTime; wallTime.Sub(pushTS.Time()) > maxLag {
		f.wallTime = pushTS.Time()
	}
}
