package recovery

// hasCommit reports whether the log of m has commit. Only its history has the terms of the entries that it has truncated.
func (m Member) hasCommit(commit EntryID) bool {
	return m.Report.Log.Contains(commit) && !m.Report.History.Excludes(commit)
}

// findNewestIntactCommit returns the newest commit in the log of an intact member, which follows those of the others (checkHistories).
//
// An accepted loss must keep it, or that member would refuse the forced membership as another history (S28). The newest last
// entry does not imply it: a forced entry commits a log without an election, and may supersede uncommitted entries of a later term.
func (g *group) findNewestIntactCommit() (newest EntryID) {
	for _, m := range g.members {
		if !m.isDamaged() {
			newest = chooseNewer(newest, m.Report.Commit)
		}
	}
	return newest
}

// compareLogs is positive if the log of a is newer than that of b. A log with requiredCommit is newer than any without it.
func (g *group) compareLogs(a, b Member) int {
	switch hasCommit := a.hasCommit(g.requiredCommit); {
	case hasCommit == b.hasCommit(g.requiredCommit):
		return CompareEntries(a.getLastEntry(), b.getLastEntry())
	case hasCommit:
		return 1
	default:
		return -1
	}
}
