package replica

import (
	"slices"
	"time"

	"github.com/jorvik-market/jorvik/internal/disk/raftlog"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

// stopForRecovery passes done the token once the stop is durable, or zero if the
// replica is not as the request describes it.
func (r *replica) stopForRecovery(request recovery.StopRequest, done func(token uint64)) {
	r.processReady()
	r.scheduleFlush()
	last := r.log.GetLastEntry()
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
			r.stop = &recovery.ReplicaStop{Token: r.host.drawToken()}
		}
	case recovery.ConditionIntact, recovery.ConditionRepaired:
		write.HardState = r.getHardState()
		// The forced membership may never reach this replica, which a later recovery must not take for a voter.
		r.registration.MayBeRemoved = r.registration.MayBeRemoved || request.MayBeRemoved
		if r.stop == nil || r.stop.RunID != request.RunID {
			pathRecoveryStop.Record()
			r.stopRaft(phaseStopped)
			r.rejoin.RestartAfterStop(request.Exempt)
			r.stop = &recovery.ReplicaStop{Token: r.host.drawToken(), RunID: request.RunID, Deadline: r.getStopDeadline()}
		}
	default:
		done(0)
		return
	}
	declaredNodes := slices.Concat(r.registration.DeclaredNodes, request.DeclaredNodes)
	slices.Sort(declaredNodes)
	r.registration.DeclaredNodes = slices.Compact(declaredNodes)
	write.Metadata = r.registration.Encode()
	token := r.stop.Token
	r.log.Append(write, func() { r.loop.Post(func() { done(token) }) })
}

func (r *replica) getStopDeadline() time.Duration {
	return r.config.Runtime.Now() + r.config.ChangeTimeout
}

func (r *replica) isStoppedWith(token uint64) bool {
	return r.phase == phaseStopped && r.stop.Token == token
}

// superviseStop runs on the retry timer.
func (r *replica) superviseStop() {
	switch {
	case r.phase != phaseStopped:
	case r.config.Runtime.Now() > r.stop.Deadline:
		pathStopTimeout.Record()
		r.resume()
	default:
		r.advanceForce()
	}
}

// resume ends the stop. The replica restarts from its checkpoint, and runs S15.
func (r *replica) resume() {
	r.stopRaft(phaseLoading)
	r.reopen()
}
