package recoverymodel

import (
	"cmp"
	"slices"
	"strings"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

// property is a set of the checked properties.
type property uint16

const (
	// propertyLogMatching: no two entries of a group have the same term and index.
	propertyLogMatching property = 1 << iota
	// propertyNoPanic: no committed entry is overwritten, a follower has what its leader has recorded
	// for it, and a forced entry continues its log: it leaves no gap, reuses no replica ID and undoes no split.
	propertyNoPanic
	// propertyR1: no leader that lacks a commit can commit or confirm a read. It is R6 if damaged stores are not counted.
	propertyR1
	// propertyRedundancy: some disk has every commit, and two voters' disks have while none is faulty.
	propertyRedundancy
	// propertyR2: two voters have synced an entry before it commits.
	propertyR2
	// propertyR3: a recovery acts only on the state that it was shown, and drops no intact voter that is not named.
	propertyR3
	// propertyR4: no leader commits, and no recovery proceeds, without a commit that was reported to it.
	propertyR4
	// propertyR5: two or more servers, of which one member has every commit, commit again after one command,
	// and every key then has one shard.
	propertyR5
	// propertyAutomatic: a group commits again with no operator if every server runs, and
	// also if one of three or more settled voters dies, even after an abandoned command.
	propertyAutomatic
	// propertyTarget: a group commits again if one server stays dead and another restarts later.
	propertyTarget
	// propertyOneHistory: no two replicas have diverged, so S28 makes no group wait.
	propertyOneHistory
	// propertyPrefix: an accepted loss lets the groups commit again, with every commit that a member with a store still has.
	propertyPrefix
	// propertySkippedSplit: no server that has had the child passes for one that skipped the split.
	propertySkippedSplit
	// propertyNoCopiedEntry: no other server takes an entry of a copy that has run.
	propertyNoCopiedEntry
	// propertyRecordedCommit is propertyR1 for the commits that the metadata group has recorded, with any number of faulty disks.
	propertyRecordedCommit
	// propertyAcceptedLoss: whichever servers remain, a plan that loses commits keeps those of their intact replicas, removed ones included.
	propertyAcceptedLoss

	safety = propertyLogMatching | propertyNoPanic | propertyR1 | propertyRedundancy | propertyR2 | propertyR3 | propertyR4 | propertyOneHistory
	// damageSafety omits the properties that need two intact copies of every entry.
	damageSafety = propertyNoPanic | propertyR1 | propertyR2 | propertyR3 | propertyR4
	reachability = propertyR5 | propertyAutomatic | propertyTarget | propertyAcceptedLoss
)

func (p property) String() string {
	var names []string
	for bit, name := range []string{"log matching", "no panic", "R1", "redundancy", "R2", "R3", "R4", "R5", "automatic", "target", "one history", "prefix", "skipped split", "no copied entry", "recorded commit", "accepted loss"} {
		if p&(1<<bit) != 0 {
			names = append(names, name)
		}
	}
	return strings.Join(names, ", ")
}

// acknowledge extends the log that g must keep.
func (m *model) acknowledge(g *group, id entryID) {
	if m.hasEntry(id, g.acknowledged) {
		g.acknowledged = id
	} else if !m.hasEntry(g.acknowledged, id) {
		m.violated |= propertyR1
	}
}

func (m *model) recordCommit(g *group, i int, id entryID, holders serverSet) {
	leader, parent, child := &g.replicas[i], &m.groups[parentGroup], &m.groups[childGroup]
	if m.acknowledge(g, id); g.acknowledged == id {
		m.endLosses(g, leader)
	}
	switch {
	case g == child && slices.ContainsFunc(parent.replicas[:], func(r replica) bool { return m.get(m.get(r.last).split).isForced }):
		// An operator has accepted the loss of the split entry, and the parent has given up the range without it.
	case g == child:
		// Once the child has committed, the parent must not take its range back.
		m.acknowledge(parent, m.get(m.findRoot(id)).origin)
	case m.get(id).split != 0 && !m.get(m.get(id).split).isForced:
		m.acknowledge(child, m.getChildRoot(id))
	case g.acknowledged == id && m.get(leader.last).split == 0:
		m.endLosses(child, leader)
	}
	if holders.count() < 2 {
		m.violated |= propertyR2
	}
	if leader.reportedCommit != 0 {
		m.violated |= propertyR4
	}
}

// checkPlan compares a confirmed plan with its survey, and counts the named replicas as faulty.
func (m *model) checkPlan(r *run, plan recovery.Plan, source int) {
	g, log, survivor := &m.groups[r.group], r.views[source].replica, r.views[getServer(plan.Survivor.Address)].replica
	named := r.getAuthority().Named
	for _, voter := range plan.Missing {
		i := getServer(voter.Address)
		view := r.views[i].replica
		if slices.Contains(named, voter.NodeID) {
			m.recordLoss(g, i, uint8(voter.ID))
			if makeID(i, m.servers[i].disk.identity) == uint64(voter.NodeID) && g.replicas[i].disk.id < uint8(voter.ID) {
				g.faults[i].declaredID, g.faults[i].mayBeCreated = uint8(voter.ID), true
			}
		} else if !r.surveyed.has(i) || keyspace.ReplicaID(view.id) == voter.ID && view.condition != recovery.ConditionLost {
			m.violated |= propertyR3
		}
	}
	for i, count := range r.namedCounts {
		if id := g.replicas[i].disk.id; count > m.servers[i].disk.identity {
			m.recordLoss(g, i, id)
			g.faults[i].declaredID = max(g.faults[i].declaredID, id)
		}
	}
	kept := cmp.Or(m.findRewrittenEntry(r, plan), log.last)
	for _, member := range plan.Members {
		i := getServer(member.Address)
		// Unlike a server's random tokens, the model's repeat after a restart.
		isStillStopped := g.replicas[i].token == r.views[i].replica.token && m.servers[i].restartCount == r.views[i].restartCount
		isReportMissing := isStillStopped && !m.hasEntry(kept, g.replicas[i].reportedCommit)
		if !r.acceptsLoss && (isReportMissing || !m.hasEntry(kept, r.views[i].replica.commit)) {
			m.violated |= propertyR4
		}
	}
	if !r.acceptsLoss && !m.hasEntry(kept, g.protected) {
		m.violated |= propertyRecordedCommit
	}
	common := m.findCommonPrefix(survivor.last, log.last)
	if log != survivor && (m.get(common).id.Index != plan.Force.CommonIndex || common < log.truncated || common < survivor.commit) {
		m.violated |= propertyNoPanic
	}
	forced := decodeForcedMembership(plan.Force.Membership)
	if last := m.get(log.last); plan.Force.Membership.Entry.Index != last.id.Index+1+uint64(len(plan.Force.Splits)) || forced.nextReplicaID < last.nextReplicaID || last.isSplit && !forced.isSplit {
		m.violated |= propertyNoPanic
	}
}

// hasSyncedEntry reports whether server i's disk has entry id of g. A parent that has yet to apply the split has the child's first.
func (m *model) hasSyncedEntry(g *group, i int, id entryID) bool {
	parent, origin := &m.groups[parentGroup].replicas[i].disk, m.get(id).origin
	return m.hasEntry(g.replicas[i].disk.last, id) || origin != 0 && !parent.hasSplit && m.hasEntry(parent.last, origin)
}

// findViolations returns the checked invariants that the state, or a step to it, violates.
func (m *model) findViolations() property {
	violated, faulty := m.violated, m.findFaultyServers()
	for _, g := range m.getGroups() {
		var holders serverSet
		for i := range m.serverCount {
			if m.hasSyncedEntry(g, i, g.acknowledged) {
				holders |= makeSet(i)
			}
			if g.replicas[i].role == roleLeader {
				violated |= m.checkLeader(g, i)
			}
		}
		if g.acknowledged != 0 && (holders == 0 || faulty == 0 && (holders&m.get(g.acknowledged).voters).count() < 2) {
			violated |= propertyRedundancy
		}
		if m.checked&propertyOneHistory != 0 && m.hasDivergedReplicas(g) {
			violated |= propertyOneHistory
		}
	}
	if m.copyEntry != 0 && m.hasTakenCopyEntry() {
		violated |= propertyNoCopiedEntry
	}
	return violated & m.checked
}

func (m *model) checkLeader(g *group, leader int) (violated property) {
	l, acceptors := &g.replicas[leader], m.findAcceptors(g, leader)
	for i := range acceptors.all() {
		if !m.hasEntry(g.replicas[i].last, l.matches[i]) {
			violated |= propertyNoPanic
		}
	}
	if !m.get(l.applied).isQuorum(acceptors) {
		return violated
	}
	if !m.hasEntry(l.last, g.acknowledged) {
		violated |= propertyR1
	}
	if !m.hasEntry(l.last, g.protected) {
		violated |= propertyRecordedCommit
	}
	return violated
}
