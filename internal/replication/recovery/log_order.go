package recovery

import "slices"

// hasCommit reports whether the log has commit. Only the history has the terms of the entries that it has truncated.
func (r *ReplicaReport) hasCommit(commit EntryID) bool {
	return r.Log.Contains(commit) && !r.History.Excludes(commit)
}

// findNewestIntactCommit returns the newest commit in an intact store on a server that is not named. It follows
// the commits of the other such stores (checkHistories).
//
// An accepted loss must keep it, or that replica would refuse the forced membership as another history (S28), and its server
// could take no new one. The members' newest log may lack it: a removed replica can be ahead of every member that remains,
// and a forced entry can commit entries in place of a later term's.
func (g *group) findNewestIntactCommit() (newest EntryID) {
	for i := range g.survey.Servers {
		server := &g.survey.Servers[i]
		switch report := server.findReplica(g.shard); {
		case report == nil || slices.Contains(g.authority.Named, server.NodeID):
		case report.Excluded != nil && !g.isSuperseded(report.Excluded.Commit):
			newest = chooseNewer(newest, report.Excluded.Commit)
		case report.Condition == ConditionIntact:
			newest = chooseNewer(newest, report.Commit)
		}
	}
	return newest
}

// isSuperseded reports whether the history of the known membership contradicts commit. checkHistories
// does not compare an excluded replica that has heard of an older membership only.
func (g *group) isSuperseded(commit EntryID) bool {
	return slices.ContainsFunc(g.survey.Servers, func(server ServerReport) bool {
		report := server.findReplica(g.shard)
		return report != nil && report.Membership.Epoch == g.known.Epoch && report.History.Excludes(commit)
	})
}

// chooseSurvivorWithLoss is chooseSurvivor for a plan that loses commits.
func (g *group) chooseSurvivorWithLoss(candidates []Member) (survivor, source Member, isFound bool) {
	g.requiredCommit = g.findNewestIntactCommit()
	return g.chooseSurvivor(candidates)
}

// compareLogs is positive if the log of a is newer than that of b. A log with requiredCommit is newer than any without it.
func (g *group) compareLogs(a, b Member) int {
	switch hasCommit := a.Report.hasCommit(g.requiredCommit); {
	case hasCommit == b.Report.hasCommit(g.requiredCommit):
		return CompareEntries(a.getLastEntry(), b.getLastEntry())
	case hasCommit:
		return 1
	default:
		return -1
	}
}
