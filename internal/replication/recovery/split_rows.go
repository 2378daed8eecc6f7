package recovery

import (
	"errors"
	"fmt"
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// ErrOnlySplitRows reports a group without an intact store, whose first rows a lost replica's server has kept.
// With Authority.AcceptsLoss, a Run reverts Plan.Reverted to them, and the next one continues from there.
var ErrOnlySplitRows = errors.New("no replica has an intact store, and only the shard's rows from the time of its split remain")

// RevertRequest replaces the store of a lost replica with the rows that it has kept. The replica is then incomplete.
type RevertRequest struct {
	Shard   keyspace.ShardID
	Replica keyspace.ReplicaID
	Process ProcessID
}

// planWithoutSurvivor always returns an error.
func (g *group) planWithoutSurvivor() (plan Plan, err error) {
	var addresses []keyspace.Address
	for _, replica := range g.known.Replicas {
		if server, report := g.findReport(replica); report != nil && report.HasSplitRows && !g.isNamed(replica) {
			plan.Reverted, addresses = append(plan.Reverted, Member{Replica: replica, Process: server.Process}), append(addresses, replica.Address)
		}
	}
	if len(addresses) == 0 || slices.ContainsFunc(slices.Concat(g.members, g.namedMembers), func(m Member) bool { return m.Report.canSurvive() }) {
		return Plan{}, g.explainNoSurvivor()
	}
	// Any silent member may have a store.
	if silent := g.listSilentMembers(); len(silent) > 0 {
		return Plan{}, g.newSilenceError(silent)
	}
	return plan, fmt.Errorf("%w: they are at %v", ErrOnlySplitRows, addresses)
}

// revertReplicas carries out the plan of a result that has ErrOnlySplitRows.
func (g *callGroup) revertReplicas(result *Result) {
	result.Err = ErrInProgress
	for _, m := range result.Plan.Reverted {
		g.start(m.Address, Request{Revert: &RevertRequest{result.Shard, m.ID, m.Process}}, func(Response, error) {})
	}
}
