package replica

import (
	"slices"
	"time"

	"github.com/jorvik-market/jorvik/internal/disk/raftlog"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

// recoveryStop is a period in which a recovery relies on this replica's log staying
// as it is (S27 step 2). stopRaft ends it.
type recoveryStop struct {
	token, runID uint64
	// deadline is when an intact replica resumes by itself.
	deadline time.Duration
	// force is the accepted plan, on the survivor.
	force *pendingForce
}

// stopForRecovery passes done the token once the stop is durable, or zero if the
// replica is not as the request describes it.
func (r *replica) stopForRecovery(request recovery.StopRequest, done func(token uint64)) {
	r.processReady()
	r.scheduleFlush()
	last := r.log.getLastEntry()
	isLogExpected := request.LastEntry == last || request.HasLeader && request.LastEntry.Term == last.Term
	if request.Replica != r.id || request.Process != r.host.process || !isLogExpected {
		done(0)
		return
	}
	write := raftlog.Write{Sync: true}
	condition := r.getCondition()
	if r.hasExcludedStore() {
		condition = recovery.ConditionIntact
	}
	switch condition {
	case recovery.ConditionDamaged:
		// A later process could find the store readable, and would then vote beside the forced group.
		r.registration.IsCorrupt = true
		if r.stop == nil {
			pathDamagedStopped.Record()
			r.stop = &recoveryStop{token: r.host.drawToken()}
		}
	case recovery.ConditionIntact, recovery.ConditionRepaired:
		write.HardState = r.getHardState()
		// The forced membership may never reach this replica, which a later recovery must not take for a voter.
		r.registration.MayBeRemoved = r.registration.MayBeRemoved || request.MayBeRemoved
		if r.stop == nil || r.stop.runID != request.RunID {
			pathRecoveryStop.Record()
			r.stopRaft(phaseStopped)
			r.rejoin.RestartAfterStop(request.Exempt)
			r.stop = &recoveryStop{token: r.host.drawToken(), runID: request.RunID, deadline: r.config.Runtime.Now() + r.config.ChangeTimeout}
		}
	default:
		done(0)
		return
	}
	declaredNodes := slices.Concat(r.registration.DeclaredNodes, request.DeclaredNodes)
	slices.Sort(declaredNodes)
	r.registration.DeclaredNodes = slices.Compact(declaredNodes)
	write.Metadata = r.registration.Encode()
	token := r.stop.token
	r.log.Append(write, func() { r.loop.Post(func() { done(token) }) })
}

func (r *replica) isStoppedWith(token uint64) bool {
	return r.phase == phaseStopped && r.stop.token == token
}

// superviseStop runs on the retry timer.
func (r *replica) superviseStop() {
	switch {
	case r.phase != phaseStopped:
	case r.config.Runtime.Now() > r.stop.deadline:
		pathStopTimeout.Record()
		r.resume()
	case r.stop.force != nil:
		r.advanceForce()
	}
}

// resume ends the stop. The replica restarts from its checkpoint, and runs S15.
func (r *replica) resume() {
	r.stopRaft(phaseLoading)
	r.reopen()
}
