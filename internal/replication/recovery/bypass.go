package recovery

import (
	"errors"
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

var (
	// ErrSurvivorMayBeRemoved reports a recovery beside which a named voter could commit. It needs Authority.AcceptsLoss.
	ErrSurvivorMayBeRemoved = errors.New("a declared server may have a newer membership without the replica that has the newest log, and could commit under it")
	// ErrPlanChanged reports a confirmed plan that removes a member whose stop has not recorded that.
	ErrPlanChanged = errors.New("the second survey removes other members than the first")
)

// mayBeBypassed reports whether the group could commit without a response from survivor, while that holds a plan.
//
// A member that resumes asks only the voters of the newest membership, and a named voter that still runs may
// have one that the survey lacks. That is a pending membership or a forced one. So it keeps every voter whose own log
// does, unless a recovery has stopped that voter in order to remove it.
//
// Beside damaged members, any named server may also have a removed replica that an earlier plan has made the survivor.
func (g *group) mayBeBypassed(survivor Member) bool {
	if survivor.isDamaged() && g.hasSilentNamedServer() {
		return true
	}
	mayBeRemoved := survivor.IsLearner || g.isLeavingIn(survivor, survivor.ID) || survivor.isDamaged() || survivor.Report.MayBeRemoved
	return mayBeRemoved && slices.ContainsFunc(g.missing, func(voter keyspace.Replica) bool { return !g.isLost(voter) })
}

// hasSilentNamedServer reports whether a data shard's survey lacks a server of the directory that the operator has named.
func (g *group) hasSilentNamedServer() bool {
	isSilentAndNamed := func(server Identity) bool {
		return g.survey.findServer(server.Address) == nil && slices.Contains(g.authority.Named, server.NodeID)
	}
	directory := g.survey.Directory
	return g.shard != keyspace.MetaShardID && directory != nil && slices.ContainsFunc(directory.Servers, isSilentAndNamed)
}

// compareBypasses is positive if only b may be bypassed, and negative if only a may.
func (g *group) compareBypasses(a, b Member) int {
	switch isBypassed := g.mayBeBypassed(b); {
	case isBypassed == g.mayBeBypassed(a):
		return 0
	case isBypassed:
		return 1
	default:
		return -1
	}
}

// ListRemoved returns the intact members that p removes. Their stops must have StopRequest.MayBeRemoved.
func (p Plan) ListRemoved() (removed []keyspace.ReplicaID) {
	for _, m := range p.Members {
		if !m.isDamaged() && p.Force.Membership.HasRemoved(m.ID) {
			removed = append(removed, m.ID)
		}
	}
	return removed
}

// CheckRemovals returns ErrPlanChanged if p removes an intact member that is not in recorded, the first plan's ListRemoved.
func (p Plan) CheckRemovals(recorded []keyspace.ReplicaID) error {
	if slices.ContainsFunc(p.ListRemoved(), func(id keyspace.ReplicaID) bool { return !slices.Contains(recorded, id) }) {
		return ErrPlanChanged
	}
	return nil
}
