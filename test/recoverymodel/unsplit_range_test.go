package recoverymodel

import (
	"slices"

	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

// recordUnsplitRanges follows every step. It also checks that no server takes a child that it has forgotten for one that it never had.
func (m *model) recordUnsplitRanges() {
	for i := range m.serverCount {
		s, parent := &m.servers[i], &m.groups[parentGroup].replicas[i]
		if applied := parent.commit; m.includes(withSplit) && parent.role >= roleWaiting && !parent.disk.hasSplit {
			if split := m.get(applied).split; split != 0 {
				applied = m.get(split).parent
			}
			s.isUnsplit = s.isUnsplit || m.rejoins[parentGroup][i].HasAppliedEarlierCommits(m.get(applied).id)
		}
		children := m.groups[childGroup].replicas[:]
		if children[i].disk.id != 0 {
			s.childRoot = m.findRoot(children[i].disk.registered)
		}
		// A child that only a forced log had created may vanish with its one disk.
		if s.childRoot != 0 && m.hasSkippedSplit(i) && slices.ContainsFunc(children, func(r replica) bool { return m.findRoot(r.known) == s.childRoot }) {
			m.violated |= propertySkippedSplit
		}
	}
}

// hasSkippedSplit reports whether the process of server i can show that it never had the child.
func (m *model) hasSkippedSplit(i int) bool {
	return m.servers[i].isUnsplit && m.groups[childGroup].replicas[i].known == 0
}

// canRewriteEntry reports whether known is a forced entry whose predecessor a voter has, and which no quorum can have had.
func (m *model) canRewriteEntry(g *group, known entryID) bool {
	entry, hasPredecessor := m.get(known), false
	doubtful := entry.voters
	for i := range entry.voters.all() {
		if r := &g.replicas[i]; m.hasMember(g, known, i) && r.role >= roleStopped {
			if hasPredecessor = hasPredecessor || r.last == entry.parent; m.rejoins[g.id][i].WasCurrent {
				doubtful &^= makeSet(i)
			}
		}
	}
	return entry.isForced && hasPredecessor && !entry.isQuorum(doubtful)
}

// findRewrittenEntry returns the earlier recovery's entry that plan writes again, or zero.
func (m *model) findRewrittenEntry(r *run, plan recovery.Plan) entryID {
	if splits := plan.Force.Splits; len(splits) > 0 && splits[0].Child.ID == 0 {
		return r.views[slices.IndexFunc(r.views[:], func(view serverView) bool {
			return m.get(view.replica.known).id == splits[0].Membership.Entry
		})].replica.known
	}
	return 0
}

// revertToSplitRows gives a lost child the store of its split, and keeps its log if that starts there.
func (m *model) revertToSplitRows(g *group, i int) {
	r := &g.replicas[i]
	if r.last == 0 || r.disk.truncated != 0 {
		r.last = r.disk.registered
	}
	r.commit, r.disk.truncated = r.disk.registered, 0
	r.disk.isDamaged, r.disk.isRetired, r.disk.isIncomplete = false, true, true
	m.syncDisk(r)
	m.rejoins[g.id][i] = &recovery.Rejoin{}
	m.leaveRaft(g, i, roleWaiting, recovery.ExemptVoter{})
}
