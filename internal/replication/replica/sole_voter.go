package replica

import (
	"slices"
	"sync/atomic"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/runbook"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

// A sole voter has no member to ask in S15, but its disk may be a copy from before the cluster grew.
// So it stays out of Raft until every other server in --join has answered, and none knows a later membership.

// seedCheck is that check, which a process runs for all its sole voters. The host loop owns isRunning.
type seedCheck struct {
	isRunning                bool
	isRequested, isConfirmed atomic.Bool
	// failure is why the last round has not confirmed the disk, or nil.
	failure atomic.Pointer[error]
}

// awaitsSeeds reports whether a sole voter must still wait, and requests another round if so.
func (h *Host) awaitsSeeds() bool {
	isWaiting := h.config.SurveySeeds != nil && !h.seedCheck.isConfirmed.Load()
	h.seedCheck.isRequested.Store(isWaiting)
	return isWaiting
}

// superviseSeedCheck runs on every tick.
func (h *Host) superviseSeedCheck() {
	check := &h.seedCheck
	if check.isRunning || !check.isRequested.Swap(false) {
		return
	}
	check.isRunning = true
	h.config.SurveySeeds(func(seeds []recovery.ServerReport, silent []keyspace.Address) {
		h.surveyReplicas(recovery.SurveyRequest{}, func(own recovery.ServerReport) {
			check.isRunning = false
			if slices.ContainsFunc(own.Replicas, func(report recovery.ReplicaReport) bool {
				return report.Condition == recovery.ConditionUnavailable && h.isOpening(report.Membership.ID)
			}) {
				return
			}
			if err := explainSeedWait(own, seeds, silent); err != nil {
				check.failure.Store(&err)
			} else {
				check.isConfirmed.Store(true)
			}
		})
	})
}

// isOpening reports whether the first attempt to open the shard's store has yet to end.
func (h *Host) isOpening(shard keyspace.ShardID) bool {
	return slices.ContainsFunc(h.listReplicas(), func(r *replica) bool { return r.shard == shard && r.getPublishedState().isOpening })
}

func explainSeedWait(own recovery.ServerReport, seeds []recovery.ServerReport, silent []keyspace.Address) error {
	if err := recovery.CheckSoleVoters(own, seeds); err != nil {
		return runbook.AwaitingSeeds.Errorf("%w; start the cluster's other servers, and if this lasts, give this one a new directory", err)
	}
	if len(silent) > 0 {
		return runbook.AwaitingSeeds.Errorf("this server is the only voter of its shards, and waits for %v in --join, which may have later commits; "+
			"start them, or remove them from --join if they have never joined the cluster or their disks are gone", silent)
	}
	return nil
}
