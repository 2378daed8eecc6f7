package recoverymodel

import "github.com/jorvik-market/jorvik/internal/replication/recovery"

// A replacement (S39) is a stepChange whose peer is the learner, and whose argument holds the replaced voter.

const replacedVoterShift = 8

func (s step) getReplacedVoter() serverSet { return serverSet(s.argument >> replacedVoterShift) }

func (l *stepList) addReplacements(g *group, learner int) {
	applied := l.get(g.replicas[l.actor].applied)
	isAllowed := l.includes(withReplacement) && applied.learners.has(learner) && l.used.entries < l.limits.entries && l.used.changes < l.limits.changes
	for voter := range (applied.voters &^ makeSet(l.actor)).all() {
		l.addIf(isAllowed && (l.changedServers == 0 || l.changedServers.has(voter)), stepChange, learner, uint32(makeSet(voter))<<replacedVoterShift)
	}
}

// proposeReplacement enters the joint configuration in which learner shares the vote of replaced.
func (m *model) proposeReplacement(g *group, leader, learner int, replaced serverSet) bool {
	r := &g.replicas[leader]
	next := m.get(r.applied).configuration
	if !m.mayProposeChange(g, leader) || !recovery.AllowsReplacement(m.getMembership(r.applied).Descriptor) || r.matches[learner] == 0 {
		return false
	}
	next.epoch, next.incoming, next.outgoing = next.epoch+1, makeSet(learner), replaced
	next.voters, next.learners = next.voters|next.incoming, next.learners&^next.incoming
	if m.weakening == replacesInOneEntry {
		for i := range replaced.all() {
			next.replicaIDs[i], next.identities[i] = 0, 0
		}
		next.voters, next.incoming, next.outgoing = next.voters&^replaced, 0, 0
	}
	m.recordPromotion(g, r.applied, learner)
	m.used.changes++
	return m.proposeEntry(g, leader, next)
}

// completeReplacement lets the running leader remove the outgoing voter, or first hand over if it is that voter.
func (m *model) completeReplacement(g *group, running serverSet) {
	for outgoing := range m.get(g.acknowledged).outgoing.all() {
		if g.replicas[outgoing].role == roleLeader && running.has(outgoing) {
			m.commitUnderCandidate(g, running, running&^makeSet(outgoing))
		}
		for leader := range (running &^ makeSet(outgoing)).all() {
			if m.proposeChange(g, leader, outgoing, withRemoval) {
				m.replicateLog(g, leader, running)
			}
		}
	}
}

// survivesZoneOutage reports whether a group that has settled in the replacement of server commits without both of its voters.
func (m *model) survivesZoneOutage(server int) bool {
	joint := m.get(m.groups[parentGroup].acknowledged)
	if m.includes(withSplit) || !joint.outgoing.has(server) || !m.isSettled(server) {
		return true
	}
	return m.commitAll(m.getServers()&^joint.outgoing&^joint.incoming, nil)
}

func (s scenario) addReplacements() scenario {
	s.name, s.features = s.name+"_replacements", s.features|withReplacement|withRemoval
	return s
}

// newMove returns a scenario in which D may replace C.
func newMove(name string, maxTerm uint32, limits counts, features feature) scenario {
	return newScenario(name, 3, 1, 4, maxTerm, limits, features).addReplacements().restrictTargets(0, serverC)
}

// newMoveWalks starts with a learner, and has no other way to promote one, so that most walks pass through a joint configuration.
func newMoveWalks(name string, voterCount int, limits counts, features feature) scenario {
	s := newWalks(name, voterCount, voterCount+1, limits, features).omitFeatures(withPromotion).addReplacements()
	s.learnerCount = 1
	return s
}

var (
	moveElections = newMove("move_elections", 3, counts{entries: 3, changes: 2}, withApplyLag)
	moveOldDisk   = newMove("move_old_disk", 2, counts{entries: 3, changes: 2, restores: 1}, 0)
	moveEmptyDisk = newMove("move_empty_disk", 2, counts{entries: 3, changes: 2, erasures: 1, runs: 1}, withAtomicRuns)
	moveCommand   = newMove("move_command", 2, counts{entries: 3, changes: 2, runs: 1}, withOperator|withAtomicRuns)
	// These exceed the limit of R1.
	moveTwoDeclared = newMove("move_two_declared", 3, counts{entries: 3, changes: 2, runs: 1}, withTwoFaults|withOperator|withTwoNames|withAtomicRuns)

	moveWalks       = newMoveWalks("walks_move", 3, walkLimits, 0)
	moveOfFourWalks = newMoveWalks("walks_move_4_voters", 4, walkLimits, 0)
	moveDamageWalks = newMoveWalks("walks_move_damage", 3, damageLimits, withUncountedDamage)
)
