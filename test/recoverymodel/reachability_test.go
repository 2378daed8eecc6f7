package recoverymodel

import (
	"cmp"
	"errors"
	"slices"

	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

// Reachability is shown by construction: a fixed schedule of enabled steps, outside the scenario's
// bounds and with no further fault, must end in a new commit that follows every earlier one.

// roundCount lets a parent and its child each wait for the other's recovery.
const roundCount = 4

// recoverFunc reports whether it has forced a membership for g.
type recoverFunc func(g *group, running serverSet) bool

// findUnreachable returns the checked reachability properties that the state violates.
func (m *model) findUnreachable() (violated property) {
	if m.checked&(reachability|propertyPrefix) == 0 {
		return 0
	}
	start, entryCount, maxStopCount := m.state, len(m.entries), m.maxStopCount
	m.maxStopCount = 0
	check := func(p property, holds func() bool) {
		if m.checked&p != 0 && violated == 0 && !holds() {
			violated = p
		}
		m.state = start
	}
	check(propertyAutomatic, func() bool {
		return m.commitAll(m.getServers(), m.recoverWithConfirmation) || m.mayNeedOperator() || m.commitWithoutOldCopy() || m.commitWithoutLaggingVoter()
	})
	check(propertyPrefix, m.continuesFromBestPrefix)
	for dead := range m.serverCount {
		check(propertyAutomatic, func() bool { return !m.isSettled(dead) || m.commitAll(m.getServers()&^makeSet(dead), nil) })
		check(propertyAutomatic, func() bool { return !m.isSettled(dead) || m.commitAfterAbandonedCommand(dead) })
		check(propertyAutomatic, func() bool { return m.survivesZoneOutage(dead) })
		check(propertyTarget, func() bool { return m.checkTarget(dead) })
	}
	for running := range m.getServers() + 1 {
		check(propertyR5, func() bool {
			return running.count() < 2 || !m.hasCompleteMembers(running) || m.commitAll(running, m.recoverByCommand)
		})
		for _, g := range m.getGroups() {
			check(propertyAcceptedLoss, func() bool { return running.count() < 2 || m.keepsIntactCommits(g, running) })
		}
	}
	m.truncateEntries(entryCount)
	m.maxStopCount = maxStopCount
	return violated
}

// keepsIntactCommits is propertyAcceptedLoss for a command that names every server outside running.
// A replica whose commit the forced log lacks would refuse the new membership (S28).
func (m *model) keepsIntactCommits(g *group, running serverSet) bool {
	var newest entryID
	for i := range running.all() {
		// Without withCommitIndexes, a leader's stop discards the rest of its commit index.
		switch replica, commit := &g.replicas[i], m.roundCommit(g.replicas[i].commit); {
		case !replica.isIntact() || replica.disk.isRetired || m.hasEntry(newest, commit):
		case m.hasEntry(commit, newest):
			newest = commit
		default:
			// No log has both commits. That takes more faulty disks than R1 allows.
			return true
		}
	}
	r := m.newRun(g, running, true, m.getServers()&^running)
	r.acceptsLoss = true
	plan, err := m.planRun(&r, true)
	return err != nil || !plan.LosesCommits || m.executeRun(&r) != nil || m.hasEntry(r.force.entry, newest)
}

// findNewestKnown returns the newest membership of g that a running server has heard of.
func (m *model) findNewestKnown(g *group, running serverSet) (newest entryID) {
	for i := range running.all() {
		if known := g.replicas[i].known; m.get(known).epoch > m.get(newest).epoch {
			newest = known
		}
	}
	return newest
}

// hasCompleteMembers is the condition of propertyR5, for every group.
func (m *model) hasCompleteMembers(running serverSet) bool {
	return !slices.ContainsFunc(m.getGroups(), func(g *group) bool {
		// A child that exists needs its first rows, even if only a forced log has committed the split.
		known := m.findNewestKnown(g, running)
		required := cmp.Or(g.acknowledged, m.findRoot(known))
		for i := range running.all() {
			holder := g
			if g.replicas[i].last == 0 {
				holder = &m.groups[parentGroup]
			}
			isMember := m.hasMember(holder, required, i) && m.hasMember(holder, cmp.Or(known, required), i) && m.hasMember(holder, m.findNewestKnown(holder, running), i)
			if isMember && holder.replicas[i].isIntact() && m.hasSyncedEntry(g, i, required) {
				return false
			}
		}
		return required != 0
	})
}

// mayNeedOperator reports whether a group has two lost voters or an uncopyable log, or the survivor's
// disk has lost the only copy of a forced membership that others have heard of, and they cannot show that it had no second one.
func (m *model) mayNeedOperator() bool {
	return slices.ContainsFunc(m.getGroups(), func(g *group) bool {
		known, hasKnown := m.findNewestKnown(g, m.getServers()), false
		var lost serverSet
		for j := range m.serverCount {
			hasKnown = hasKnown || m.hasEntry(g.replicas[j].last, known)
			for _, membership := range []entryID{known, g.replicas[j].last} {
				for i := range m.get(membership).voters.all() {
					if m.get(membership).epoch >= m.get(known).epoch && (!m.hasMember(g, membership, i) || g.replicas[i].role == roleLost || g.replicas[i].disk.isIncomplete) {
						if g.id == parentGroup || !m.hasSkippedSplit(i) || m.get(membership).identities[i] != m.servers[i].disk.identity {
							lost |= makeSet(i)
						}
					}
				}
			}
		}
		return lost.count() > 1 || !hasKnown && !m.canRewriteEntry(g, known) || m.hasUncopyableLog(g, known) && m.reportsMissingCommits(g)
	})
}

// reportsMissingCommits reports whether an automatic recovery of g ends with recovery.ErrCommitsMissing.
func (m *model) reportsMissingCommits(g *group) bool {
	r := m.newRun(g, m.getServers(), false, 0)
	_, err := m.planRun(&r, true)
	return errors.Is(err, recovery.ErrCommitsMissing)
}

// hasUncopyableLog reports a damaged voter whose log is newer than that of each intact voter, and has either truncated
// entries that the voter lacks or its departure. R6 requires a wait: an intact voter may be an old copy that acknowledged that log.
func (m *model) hasUncopyableLog(g *group, known entryID) bool {
	for i := range m.get(known).voters.all() {
		damaged := &g.replicas[i]
		isUncopyable := damaged.role == roleDamaged && damaged.disk.truncated != 0
		for j := range m.get(known).voters.all() {
			if r := &g.replicas[j]; isUncopyable && r.isIntact() {
				isUncopyable = m.isNewer(damaged.last, r.last) && (!m.hasEntry(r.last, damaged.disk.truncated) || !m.hasVoter(g, damaged.last, j))
			}
		}
		if isUncopyable {
			return true
		}
	}
	return false
}

// isSettled reports whether the server is one of three or more voters that have all rejoined under one membership.
func (m *model) isSettled(server int) bool {
	return !slices.ContainsFunc(m.getGroups(), func(g *group) bool {
		acknowledged := m.get(g.acknowledged)
		for i := range acknowledged.voters.all() {
			r := &g.replicas[i]
			if !r.isInRaft() || m.needsResponses(g, i) || m.get(r.last).membership != acknowledged.membership || r.known != acknowledged.membership {
				return true
			}
		}
		return g.acknowledged != 0 && (acknowledged.voters.count() < 3 || !acknowledged.voters.has(server))
	})
}

// commitAfterAbandonedCommand lets a command that names the dead server stop the members, and then end.
func (m *model) commitAfterAbandonedCommand(dead int) bool {
	running := m.getServers() &^ makeSet(dead)
	for _, g := range m.getGroups() {
		r := m.newRun(g, running, true, makeSet(dead))
		if _, err := m.planRun(&r, true); err == nil {
			for i := range r.members.all() {
				m.stopReplica(&r, i)
			}
		}
	}
	return m.commitAll(running, nil)
}

// checkTarget lets the groups settle, kills a voter, lets the leaders demote it, and restarts
// another server. The other properties cover the cases that it skips.
func (m *model) checkTarget(dead int) bool {
	running := m.getServers() &^ makeSet(dead)
	if !m.commitAll(m.getServers(), m.recoverAutomatically) {
		return true
	}
	if m.removeCorruptMembers(); !m.isSettled(dead) || !m.commitAll(running, nil) {
		return true
	}
	for _, g := range m.getGroups() {
		m.demoteSilentVoters(g, running)
	}
	demoted := m.state
	for restarted := range running.all() {
		m.state = demoted
		if m.restartServer(restarted); !m.commitAll(running, nil) {
			return false
		}
	}
	return true
}

func (m *model) demoteSilentVoters(g *group, running serverSet) {
	m.completeReplacement(g, running)
	for leader := range running.all() {
		for silent := range (m.getServers() &^ running).all() {
			if m.proposeChange(g, leader, silent, withDemotion) {
				m.replicateLog(g, leader, running)
			}
		}
	}
}

// removeCorruptMembers is placement's first step of a rebuild. It ends a parent's wait for a corrupt replica of its child.
func (m *model) removeCorruptMembers() {
	for _, g := range slices.Backward(m.getGroups()) {
		m.completeReplacement(g, m.getServers())
		for leader := range m.serverCount {
			for i := range m.serverCount {
				if (g.replicas[i].disk.isDamaged || g.replicas[i].disk.isRetired) && m.proposeChange(g, leader, i, withRemoval) {
					m.replicateLog(g, leader, m.getServers())
				}
			}
		}
	}
}

// commitAll reports whether the running servers commit in every group, with recoverGroup for those that need it.
func (m *model) commitAll(running serverSet, recoverGroup recoverFunc) bool {
	var hasCommitted [groupCount]bool
	for range roundCount {
		isComplete := true
		for _, g := range m.getGroups() {
			// A split that only a forced log has committed may be lost. The parent then keeps the range.
			isOptional := m.findNewestKnown(g, running) == 0
			if hasCommitted[parentGroup] {
				isOptional = !m.get(m.groups[parentGroup].acknowledged).isSplit
			}
			if hasCommitted[g.id] || g.acknowledged == 0 && isOptional {
				continue
			}
			hasCommitted[g.id] = m.commitAgain(g, running) || recoverGroup != nil && recoverGroup(g, running) && m.commitAgain(g, running)
			isComplete = isComplete && hasCommitted[g.id]
		}
		if isComplete || !m.includes(withSplit) {
			return isComplete && m.violated&(propertyNoPanic|propertyR1) == 0 && !m.hasOverlap(running)
		}
		// The parent's leader may await its own replica of the child, which S15 keeps waiting for a silent voter.
		child := &m.groups[childGroup]
		m.demoteSilentVoters(child, running)
		for i := range running.all() {
			if child.replicas[i].role == roleLeader {
				m.replicateLog(child, i, running)
			}
		}
	}
	return false
}

// hasOverlap reports whether a running server has a replica of the child although the parent commits the child's keys.
func (m *model) hasOverlap(running serverSet) bool {
	return !m.get(m.groups[parentGroup].acknowledged).isSplit && m.findNewestKnown(&m.groups[childGroup], running) != 0
}

// exchangeMessages lets the running servers resume, learn memberships, apply the split and finish S15.
func (m *model) exchangeMessages(running serverSet) {
	for before := ([groupCount]group{}); before != m.groups; {
		before = m.groups
		for _, g := range m.getGroups() {
			for i := range running.all() {
				m.resumeReplica(g, i)
				m.applySplit(i)
				for j := range (running &^ makeSet(i)).all() {
					m.learnFromPeer(g, i, j)
					m.createAbsentReplica(g, i, g.replicas[j].known)
					m.announceChild(i, j)
					m.askPeer(g, i, j, false)
				}
			}
		}
	}
}

// commitAgain reports whether some running server can win an election and commit.
func (m *model) commitAgain(g *group, running serverSet) bool {
	return m.commitUnderCandidate(g, running, running)
}

// commitUnderCandidate is commitAgain with one of candidates as the leader.
func (m *model) commitUnderCandidate(g *group, running, candidates serverSet) bool {
	for i := range running.all() {
		m.applyMembership(g, i)
		m.becomeFollower(&g.replicas[i], 0)
	}
	m.exchangeMessages(running)
	start := m.state
	for leader := range candidates.all() {
		if !m.campaign(g, leader, findHighestTerm(g)+1) {
			continue
		}
		for i := range running.all() {
			m.grantVote(g, i, leader)
		}
		if m.proposeOrder(g, leader) && m.replicateLog(g, leader, running) {
			return true
		}
		m.state = start
	}
	return false
}

func findHighestTerm(g *group) (term uint32) {
	for i := range g.replicas {
		term = max(term, g.replicas[i].disk.term)
	}
	return term
}

// replicateLog commits the leader's log, and sends it to every running member.
func (m *model) replicateLog(g *group, leader int, running serverSet) bool {
	last := g.replicas[leader].last
	m.syncDisk(&g.replicas[leader])
	for range 2 {
		for i := range running.all() {
			m.replicate(g, leader, i, last, false)
		}
		m.commitEntry(g, leader, last)
		m.applyMembership(g, leader)
	}
	m.exchangeMessages(running)
	return g.acknowledged == last
}

func (m *model) recoverAutomatically(g *group, running serverSet) bool {
	r := m.newRun(g, running, false, 0)
	_, err := m.planRun(&r, true)
	return err == nil && m.weakening != neverRecoversAutomatically && m.executeRun(&r) == nil
}

// recoverByCommand is an operator who names the silent servers. The operator also names the voters if the
// command shows a newer log on another member, or a replica reports that it has no confirming peer, and accepts a loss if it asks for that.
// If the command itself finds no confirming peer, the operator stops and names the old copy or, if there is none, the result of findLaggingVoterWithLateCommit.
func (m *model) recoverByCommand(g *group, running serverSet) bool {
	named := m.getServers() &^ running
	r := m.newRun(g, running, true, named)
	r.acceptsLoss = true
	plan, err := m.planRun(&r, true)
	if errors.Is(err, recovery.ErrNoConfirmingPeer) {
		named |= cmp.Or(m.findOldCopies(g), m.findLaggingVoterWithLateCommit(g, running))
		running &^= named
		r = m.newRun(g, running, true, named)
		r.acceptsLoss = true
		plan, err = m.planRun(&r, true)
	}
	if errors.Is(err, recovery.ErrOnlySplitRows) {
		for _, member := range plan.Reverted {
			m.revertToSplitRows(g, getServer(member.Address))
		}
		plan, err = m.planRun(&r, true)
	}
	if errors.Is(err, recovery.ErrNoSurvivor) || err != nil && m.includes(withColdStarts) && m.reportsNoConfirmingPeer(g, running) ||
		slices.ContainsFunc(plan.NewerLogs, func(member recovery.Member) bool { return member.Report.Condition == recovery.ConditionIntact }) {
		for i := range m.get(m.findNewestKnown(g, running)).voters.all() {
			if !m.hasSyncedEntry(g, i, g.acknowledged) || !g.replicas[i].isIntact() {
				named |= makeSet(i)
			}
		}
		r = m.newRun(g, running, true, named)
		r.acceptsLoss = true
		_, err = m.planRun(&r, true)
	}
	return err == nil && m.executeRun(&r) == nil
}
