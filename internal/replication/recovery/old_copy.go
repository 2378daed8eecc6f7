package recovery

import (
	"errors"
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// ErrOldCopy reports a recovery that relies on a disk which another shard shows to be suspect. It needs Authority.AcceptsLoss.
var ErrOldCopy = errors.New("a remaining disk may be an old copy, so commits may be missing")

// showsOldCopy reports a commit that no member has, although every quorum includes an intact voter that
// has answered. One of those disks has forgotten it. A forced entry shows nothing: it commits on one disk.
func (g *group) showsOldCopy() bool {
	newest, reported := g.known.Entry, EntryID{}
	for _, m := range g.members {
		newest, reported = chooseNewer(newest, m.getLastEntry()), chooseNewer(reported, m.Report.MissingCommit)
	}
	return CompareEntries(reported, newest) > 0 && len(g.silent) == 0 && !g.isMajorityMissing() && !slices.ContainsFunc(g.members, Member.isDamaged)
}

// findOldCopy returns another shard that shows an old copy among its voters' servers, if one of those
// servers and this group's missing voters could have committed by themselves. Otherwise it returns zero.
func (g *group) findOldCopy() keyspace.ShardID {
	for _, m := range g.members {
		if len(g.missing) == 0 || !g.hasQuorumOf(append(slices.Clip(g.missing), m.Replica)) {
			continue
		}
		for _, report := range g.survey.findServer(m.Address).Replicas {
			shard := report.Membership.ID
			if report.MissingCommit != (EntryID{}) && report.Membership.HasVoter(report.ID) && !g.survey.HasLeader(shard) &&
				newGroup(shard, g.survey, g.authority, false).showsOldCopy() {
				return shard
			}
		}
	}
	return 0
}
