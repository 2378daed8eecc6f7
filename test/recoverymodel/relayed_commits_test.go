package recoverymodel

import (
	"cmp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

// findMissedColdStart returns the term of the last cold start up to commit, or zero if the log that ends with last has reached it.
func (m *model) findMissedColdStart(last, commit entryID) uint64 {
	if commit == 0 {
		return 0
	}
	if term := (recovery.History{Log: m.get(commit).log}).FindColdStartTerm(m.getMembership(m.get(commit).membership)); term > m.get(last).id.Term {
		return term
	}
	return 0
}

func (m *model) buildRelayedCommits(view replicaView) *recovery.RelayedCommits {
	if view.reported == 0 && (!view.condition.HasLog() || m.hasEntry(view.last, view.known)) {
		return nil
	}
	relayed := &recovery.RelayedCommits{ColdStartTerm: m.findMissedColdStart(view.last, cmp.Or(view.reported, view.known))}
	if view.condition == recovery.ConditionIntact && view.last != 0 {
		relayed.LastEntry, relayed.Descriptors = m.get(view.last).id, append(relayed.Descriptors, m.getMembership(m.get(view.commit).membership).Descriptor)
		relayed.Descriptors = append(relayed.Descriptors, m.buildState(view).Pending...)
	}
	return relayed
}

// isRelayedMembership reports whether server i refuses the membership of sender, because both lack a cold start that precedes it.
func (m *model) isRelayedMembership(g *group, i int, sender replicaView) bool {
	r := &g.replicas[i]
	return m.get(sender.known).epoch > m.get(r.known).epoch && r.last != 0 && m.findMissedColdStart(r.last, sender.known) != 0 &&
		sender.condition.HasLog() && m.findMissedColdStart(sender.last, sender.known) != 0
}

// keepsStore reports a removal by a copy that has run, which no leader confirms (S28). The replica's log stays in every survey.
func (m *model) keepsStore(g *group, i int, membership entryID) bool {
	return m.copyEntry != 0 && m.hasEntry(membership, m.copyEntry) && !m.hasMember(g, membership, i) &&
		!slices.ContainsFunc(g.replicas[:], func(r replica) bool { return r.role == roleLeader })
}

func (m *model) learnFromPeer(g *group, i, j int) bool {
	return !m.isRelayedMembership(g, i, m.getView(g, j)) && m.learnMembership(g, i, g.replicas[j].known)
}

// dropReportsOf does nothing without a weakening. With one, the others forget what they have heard of a cold start when
// server source leaves the disk that has it. That would end the wait for a stopped copy's membership without a restart.
func (m *model) dropReportsOf(g *group, source int) {
	if m.weakening != dropsReportOfGoneSource && m.weakening != dropsMembershipOfGoneSource {
		return
	}
	for i := range m.serverCount {
		r := &g.replicas[i]
		if r.role < roleWaiting || m.findMissedColdStart(r.last, r.reportedCommit) == 0 || !m.hasEntry(g.replicas[source].last, r.reportedCommit) {
			continue
		}
		r.known = m.get(r.commit).membership
		m.leaveRaft(g, i, roleWaiting, recovery.ExemptVoter{})
		if m.weakening == dropsReportOfGoneSource {
			m.updateRejoin(g, i, func(rejoin *recovery.Rejoin) { rejoin.MissingCommit = recovery.EntryID{} })
		}
	}
}

// findOldCopies returns the servers whose replica of g has been restored from a copy, and has not caught up.
func (m *model) findOldCopies(g *group) (servers serverSet) {
	for i := range m.serverCount {
		if m.servers[i].isRestored && g.faults[i].isOld {
			servers |= makeSet(i)
		}
	}
	return servers
}

// C lags and D is an old copy, and they are half of the voters. Their disks and B's are those of a cluster whose B runs on a copy.
func TestCommandBesideAnOldCopyAndALaggingVoterMustNameTheOldCopy(t *testing.T) {
	c := weakenedCase{"command_beside_old_copy_and_lagging_voter", noWeakening, fiveVoterWalks.addColdStarts(), safety | reachability}
	trace := c.loadTrace(t)
	taken, violated := c.replayTrace(noWeakening, trace)
	require.Equal(t, trace, formatTrace(taken), "every step must be enabled")
	require.Zero(t, violated)

	m := newModel(c.scenario, noWeakening, c.checked)
	for _, next := range taken {
		m.takeStep(next)
	}
	g, running := &m.groups[parentGroup], serverB|serverC|serverD
	r := m.newRun(g, running, true, m.getServers()&^running)
	_, err := m.planRun(&r, true)
	require.ErrorIs(t, err, recovery.ErrNoConfirmingPeer)
	require.Equal(t, serverD, m.findOldCopies(g))
}

// findLaggingVoterWithLateCommit returns a server that lacks a cold start, and whose last commit is a membership that
// the preceding voters may have committed only in that cold start. It is empty unless those have a quorum with that term.
func (m *model) findLaggingVoterWithLateCommit(g *group, running serverSet) serverSet {
	for i := range running.all() {
		r := &g.replicas[i]
		commit, term := m.get(r.commit), m.findMissedColdStart(r.last, g.acknowledged)
		if !r.isIntact() || term == 0 || commit.membership != r.commit || commit.isForced {
			continue
		}
		var holders serverSet
		for j := range m.serverCount {
			// A removed voter has deleted its log, and an erased one has lost it.
			if m.get(g.replicas[j].last).id.Term >= term || !commit.getMembers().has(j) || g.replicas[j].last == 0 {
				holders |= makeSet(j)
			}
		}
		if m.get(commit.parent).isQuorum(holders) {
			return makeSet(i)
		}
	}
	return 0
}

// commitWithoutLaggingVoter reports whether a group reports a missing confirming peer because of findLaggingVoterWithLateCommit,
// and every commit is kept once that server is stopped and named.
func (m *model) commitWithoutLaggingVoter() bool {
	for _, g := range m.getGroups() {
		if lagging := m.findLaggingVoterWithLateCommit(g, m.getServers()); lagging != 0 && m.reportsNoConfirmingPeer(g, m.getServers()) {
			return m.commitAll(m.getServers()&^lagging, m.recoverByCommand)
		}
	}
	return false
}

// The same wait stops the automatic recovery of D's empty disk.
func TestWaitOfLaggingVotersBesideAnEmptyDiskEndsWithACommand(t *testing.T) {
	c := weakenedCase{"known_membership_committed_beside_empty_disk", noWeakening, fiveVoterWalks.addColdStarts(), safety | reachability}
	trace := c.loadTrace(t)
	taken, violated := c.replayTrace(noWeakening, trace)
	require.Equal(t, trace, formatTrace(taken), "every step must be enabled")
	require.Zero(t, violated)

	m := newModel(c.scenario, noWeakening, c.checked)
	for _, next := range taken {
		m.takeStep(next)
	}
	require.False(t, m.commitAll(m.getServers(), m.recoverAutomatically), "the wait is gone; remove commitWithoutLaggingVoter")
	require.True(t, m.commitWithoutLaggingVoter())
}

// It passes only while the bug exists. B, D and E have committed the removal of E after a cold start that A and C lack, and B is dead.
// See journal/bugs/bug-lagging-voters-dispute-a-late-membership.md.
func TestKnownBugLaggingVotersRejectAColdStartThatCommittedTheirMembership(t *testing.T) {
	c := weakenedCase{"known_membership_committed_in_cold_start", noWeakening, fiveVoterWalks.addColdStarts(), safety | reachability}
	trace := c.loadTrace(t)
	taken, violated := c.replayTrace(noWeakening, trace)
	require.Equal(t, trace, formatTrace(taken), "every step must be enabled")
	require.Zero(t, violated)

	m := newModel(c.scenario, noWeakening, c.checked)
	for _, next := range taken {
		m.takeStep(next)
	}
	g, running := &m.groups[parentGroup], m.getServers()&^serverB
	require.False(t, m.commitAgain(g, running))
	r := m.newRun(g, running, true, serverB)
	r.acceptsLoss = true
	_, err := m.planRun(&r, true)
	require.ErrorIs(t, err, recovery.ErrNoConfirmingPeer)
	require.Zero(t, m.findOldCopies(g))
	require.Equal(t, serverA, m.findLaggingVoterWithLateCommit(g, running))
}
