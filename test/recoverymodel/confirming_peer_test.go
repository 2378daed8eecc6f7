package recoverymodel

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

// getUnconfirmedTerm returns the term that a confirming peer of server i's replica must have reached, or zero if none is needed.
func (m *model) getUnconfirmedTerm(g *group, i int) uint64 {
	r := &g.replicas[i]
	if !m.includes(withColdStarts) || r.role != roleWaiting || r.hasConfirmingPeer || r.last == 0 {
		return 0
	}
	var splitEntry recovery.EntryID
	if registered := m.get(r.disk.registered); registered.origin != 0 {
		splitEntry = registered.id
	}
	return recovery.History{Log: m.get(r.commit).log}.FindRejoinColdStartTerm(m.getMembership(r.known), splitEntry)
}

// observeConfirmingPeer takes in server j's response of S15. A replica is sure to ask only the members that it knows.
func (m *model) observeConfirmingPeer(g *group, i, j int, view replicaView) {
	r := &g.replicas[i]
	if term := m.getUnconfirmedTerm(g, i); term != 0 && m.get(r.known).replicaIDs[j] == view.id && m.get(view.last).id.Term >= term {
		r.hasConfirmingPeer = true
	}
}

// reportsNoConfirmingPeer reports whether a running replica of g, or its automatic recovery, returns recovery.ErrNoConfirmingPeer.
func (m *model) reportsNoConfirmingPeer(g *group, running serverSet) bool {
	for i := range running.all() {
		isReported := m.getUnconfirmedTerm(g, i) != 0
		for j := range (m.get(g.replicas[i].known).voters &^ makeSet(i)).all() {
			isReported = isReported && running.has(j) && g.replicas[j].role >= roleWaiting && m.hasMember(g, g.replicas[i].known, j)
		}
		if isReported {
			return true
		}
	}
	r := m.newRun(g, running, false, 0)
	_, err := m.planRun(&r, true)
	return errors.Is(err, recovery.ErrNoConfirmingPeer)
}

// commitWithoutOldCopy is the documented remedy for a reported wait for a confirming peer. It reports whether
// a server's disk is an old copy, and the groups keep every commit once that server has a new directory.
func (m *model) commitWithoutOldCopy() bool {
	running := m.getServers()
	for i := range m.findFaultyServers().all() {
		if m.servers[i].isRestored && slices.ContainsFunc(m.getGroups(), func(g *group) bool { return m.reportsNoConfirmingPeer(g, running) }) {
			m.replaceDisk(i)
			return m.commitAll(running, m.recoverWithConfirmation)
		}
	}
	return false
}

// recoverWithConfirmation is recoverAutomatically, or a command that names nobody and accepts no loss if that
// reports a missing confirming peer, and the injected faults explain the report.
func (m *model) recoverWithConfirmation(g *group, running serverSet) bool {
	automatic := m.newRun(g, running, false, 0)
	if _, err := m.planRun(&automatic, true); !errors.Is(err, recovery.ErrNoConfirmingPeer) || !m.needsConfirmation(g) {
		return m.recoverAutomatically(g, running)
	}
	command := m.newRun(g, running, true, 0)
	_, err := m.planRun(&command, true)
	return err == nil && m.executeRun(&command) == nil
}

// needsConfirmation reports whether a disk has been erased or damaged, and a restarted or damaged replica has a cold start that no other member has.
func (m *model) needsConfirmation(g *group) bool {
	if !m.includes(withColdStarts) || m.used.erasures+m.used.damages == 0 {
		return false
	}
	known := m.findNewestKnown(g, m.getServers())
	for i := range m.serverCount {
		r := &g.replicas[i]
		if r.last == 0 || r.role != roleDamaged && (m.servers[i].restartCount == 0 || m.rejoins[g.id][i].HasRejoined()) {
			continue
		}
		term := m.getHistory(r.commit, r.known).FindColdStartTerm(m.getMembership(r.known))
		isAlone := term != 0
		for j := range (m.getServers() &^ makeSet(i)).all() {
			other := &g.replicas[j]
			hasLog := other.role > roleLost && !other.disk.isIncomplete
			isAlone = isAlone && (!hasLog || !m.hasMember(g, known, j) || m.get(other.last).id.Term < term)
		}
		if isAlone {
			return true
		}
	}
	return false
}

// copyExercise is what a copy that has run has committed after its cold start.
type copyExercise uint8

const (
	exerciseWrites copyExercise = iota
	exerciseRemoval
	// exerciseReplacement gives a server's voter a new replica ID.
	exerciseReplacement
	exerciseAddition
	exerciseCount
)

// restartOnRunCopy stops the cluster, and starts it with voter i on a copy whose exercise has changed the voter target.
func (m *model) restartOnRunCopy(i, target int, exercise copyExercise) bool {
	g := &m.groups[parentGroup]
	log := g.acknowledged
	if !m.hasVoter(g, log, i) || m.hasVoter(g, log, target) == (exercise == exerciseAddition) {
		return false
	}
	// No replica campaigns in the first term of a cycle, so the cluster shares no term with the copy.
	term, next := (findHighestTerm(g)/termCycle+2)*termCycle+1, m.get(log).configuration
	appendEntry := func() {
		log = m.intern(entryKey{configuration: next, parent: log, id: recovery.EntryID{Index: m.get(log).id.Index + 1, Term: uint64(term)}})
	}
	appendEntry()
	m.copyEntry = log
	switch next.epoch++; exercise {
	case exerciseRemoval:
		next.voters, next.replicaIDs[target] = next.voters&^makeSet(target), 0
		appendEntry()
	case exerciseReplacement, exerciseAddition:
		next.voters, next.replicaIDs[target], next.nextReplicaID = next.voters|makeSet(target), next.nextReplicaID, next.nextReplicaID+1
		appendEntry()
	}
	disk := &g.replicas[i].disk
	disk.term, disk.last, disk.commit, m.servers[i].isRestored = term, log, log, true
	for j := range m.serverCount {
		m.restartServer(j)
	}
	return true
}

func (m *model) hasTakenCopyEntry() bool {
	for i := range m.serverCount {
		if r := &m.groups[parentGroup].replicas[i]; !m.servers[i].isRestored && m.hasEntry(r.last, m.copyEntry) {
			return true
		}
	}
	return false
}

// A alone has the commit of a cold start, and restarts beside an old copy of B.
func TestWaitForAConfirmingPeerEndsWithANewDirectory(t *testing.T) {
	c := weakenedCase{"no_confirming_peer_beside_old_copy", noWeakening, commandOldDisk.addColdStarts(), safety | reachability}
	c.scenario.limits.restarts = 1
	trace := c.loadTrace(t)
	taken, violated := c.replayTrace(noWeakening, trace)
	require.Equal(t, trace, formatTrace(taken), "every step must be enabled")
	require.Zero(t, violated)

	m := newModel(c.scenario, noWeakening, c.checked)
	for _, next := range taken {
		m.takeStep(next)
	}
	require.False(t, m.commitAll(m.getServers(), m.recoverAutomatically))
	require.True(t, m.commitWithoutOldCopy())
}
