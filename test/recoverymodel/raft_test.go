package recoverymodel

import (
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

// appendMessage carries entries or a snapshot. Its term is zero if it is unused.
type appendMessage struct {
	term               uint32
	last, commit       entryID
	group              groupID
	from, to, senderID uint8
	// snapshot is the entry of a snapshot that precedes the entries, or zero.
	snapshot entryID
	hasSplit bool
}

// roundCommit returns the part of a commit index that a follower or a disk keeps.
func (m *model) roundCommit(commit entryID) entryID {
	if m.includes(withCommitIndexes) || m.get(commit).group == childGroup {
		return commit
	}
	return m.get(commit).membership
}

func (m *model) syncDisk(r *replica) { r.disk.last, r.disk.commit = r.last, m.roundCommit(r.commit) }

// becomeFollower also adopts the term, if it is higher.
func (m *model) becomeFollower(r *replica, term uint32) {
	if term > r.disk.term {
		r.disk.term, r.disk.hasVoted = term, false
		m.syncDisk(r)
	}
	if r.role > roleFollower {
		r.role, r.applied, r.votes, r.matches, r.commit = roleFollower, 0, 0, [maxServerCount]entryID{}, m.roundCommit(r.commit)
	}
}

// advanceCommit requires that the log has the entry.
func (m *model) advanceCommit(r *replica, commit entryID) {
	if r.role != roleLeader {
		commit = m.roundCommit(commit)
	}
	if commit <= r.commit {
		return
	}
	if r.role == roleCandidate {
		m.becomeFollower(r, 0)
	}
	if r.commit = commit; !m.includes(withUnsyncedWrites) {
		m.syncDisk(r)
	}
}

func (m *model) campaign(g *group, i int, term uint32) bool {
	r := &g.replicas[i]
	if !r.isInRaft() || term <= r.disk.term || !m.hasVoter(g, r.commit, i) || m.hasUnappliedSplit(r) || !m.rejoins[g.id][i].MayCampaign() {
		return false
	}
	m.becomeFollower(r, term)
	r.role, r.disk.hasVoted = roleCandidate, true
	m.countVote(r, i)
	return true
}

func (m *model) grantVote(g *group, i, candidate int) bool {
	r, c := &g.replicas[i], &g.replicas[candidate]
	switch {
	case c.role != roleCandidate || !r.isInRaft() || !m.hasVoter(g, c.commit, i) || m.dropsSender(r, c.disk.id):
		return false
	case r.disk.term > c.disk.term || r.disk.term == c.disk.term && r.disk.hasVoted || m.isNewer(r.last, c.last):
		return false
	case m.isSendSuppressed(g, candidate, i) && m.weakening != asksLeavingVoter || !m.rejoins[g.id][i].MayVoteFor(m.get(c.last).id):
		return false
	}
	m.becomeFollower(r, c.disk.term)
	r.disk.hasVoted = true
	m.countVote(c, i)
	return true
}

func (m *model) countVote(candidate *replica, voter int) {
	if candidate.votes |= makeSet(voter); m.get(candidate.commit).isQuorum(candidate.votes) {
		candidate.role, candidate.votes, candidate.applied = roleLeader, 0, m.get(candidate.commit).membership
	}
}

// recordEntry counts a new entry, and checks that no other has had its term and index.
func (m *model) recordEntry(id entryID) {
	created := m.created[:min(m.used.entries, maxEntryCount)]
	if slices.ContainsFunc(created, func(other entryID) bool {
		return m.get(other).id == m.get(id).id && m.get(other).group == m.get(id).group
	}) {
		m.violated |= propertyLogMatching
	}
	if len(created) < maxEntryCount {
		slices.Sort(append(created, id))
	}
	m.used.entries++
}

// proposeEntry appends an entry after which the configuration is next.
func (m *model) proposeEntry(g *group, i int, next configuration) bool {
	r := &g.replicas[i]
	if r.role != roleLeader {
		return false
	}
	id := recovery.EntryID{Index: m.get(r.last).id.Index + 1, Term: uint64(r.disk.term)}
	r.last = m.intern(entryKey{configuration: next, parent: r.last, proposer: m.getProcess(i), group: g.id, id: id})
	if m.recordEntry(r.last); !m.includes(withUnsyncedWrites) {
		m.syncDisk(r)
	}
	return true
}

// proposeOrder appends an order, or the empty entry that starts a term.
func (m *model) proposeOrder(g *group, i int) bool {
	return m.proposeEntry(g, i, m.get(g.replicas[i].last).configuration)
}

func (m *model) mayProposeChange(g *group, i int) bool {
	r := &g.replicas[i]
	return r.role == roleLeader && m.get(r.commit).id.Term == uint64(r.disk.term) && m.get(r.last).membership == r.applied &&
		!m.hasUnappliedSplit(r) && !m.awaitsChild(g, i)
}

// proposeChange makes one step of placement, the leader's own demotion of a silent voter, or its removal of an outgoing one.
func (m *model) proposeChange(g *group, i, target int, change feature) bool {
	r, member := &g.replicas[i], makeSet(target)
	if !m.mayProposeChange(g, i) {
		return false
	}
	current := m.get(r.applied)
	next := current.configuration
	next.incoming, next.outgoing = 0, 0
	switch next.epoch++; {
	case current.outgoing != 0 && (change != withRemoval || member != current.outgoing):
		return false
	case change == withSplit && !next.isSplit:
		next.isSplit = true
	case change == withAddition && !next.getMembers().has(target) && m.servers[target].disk.hasJoined:
		next.replicaIDs[target], next.identities[target], next.namedProcess = next.nextReplicaID, m.servers[target].disk.identity, m.getProcess(target)
		next.learners, next.nextReplicaID = next.learners|member, next.nextReplicaID+1
	case change == withPromotion && next.learners.has(target) && r.matches[target] != 0:
		next.voters, next.learners = next.voters|member, next.learners&^member
		m.recordPromotion(g, r.applied, target)
	case change == withDemotion && next.voters.has(target):
		next.voters, next.learners = next.voters&^member, next.learners|member
	case change == withRemoval && next.getMembers().has(target):
		next.voters, next.learners, next.replicaIDs[target], next.identities[target] = next.voters&^member, next.learners&^member, 0, 0
	default:
		return false
	}
	if current.voters&^next.voters != 0 && !m.allowsDeparture(g, i, next) {
		return false
	}
	m.used.changes++
	return m.proposeEntry(g, i, next)
}

func (m *model) allowsDeparture(g *group, leader int, next configuration) bool {
	holders := m.findHolders(g, leader, g.replicas[leader].commit)
	err := recovery.CheckDeparture(m.encodeMembership(entryKey{configuration: next}).Descriptor, func(voter keyspace.Replica) bool {
		return holders.has(getServer(voter.Address))
	})
	return m.weakening.filterDeparture(err) == nil
}

// isSendSuppressed reports whether a leader or candidate sends the member nothing.
func (m *model) isSendSuppressed(g *group, sender, member int) bool {
	r := &g.replicas[sender]
	applied := r.applied
	if r.role != roleLeader {
		applied = m.get(r.commit).membership
	}
	return applied != m.get(r.last).membership && m.weakening != neverSuppressesSends &&
		recovery.IsSendSuppressed(m.getMembership(applied).Descriptor, m.getMembership(r.last).Descriptor, keyspace.ReplicaID(m.get(applied).replicaIDs[member]))
}

// dropsSender reports whether r knows that replica senderID has been removed.
func (m *model) dropsSender(r *replica, senderID uint8) bool {
	known := m.get(r.known)
	return senderID < known.nextReplicaID && !slices.Contains(known.replicaIDs[:], senderID) && m.weakening != acceptsRemovedSender
}

// findHolders returns the servers that the leader believes to have synced the entry.
func (m *model) findHolders(g *group, leader int, id entryID) (holders serverSet) {
	matches := g.replicas[leader].matches
	matches[leader] = g.replicas[leader].disk.last
	for i, match := range matches {
		if m.hasEntry(match, id) {
			holders |= makeSet(i)
		}
	}
	return holders
}

// createAppend returns the message that brings the member's log up to last. Only a split
// makes a snapshot differ from its entries, so only a replica without a store needs one.
func (m *model) createAppend(g *group, leader, member int, last entryID, isSnapshot bool) (message appendMessage, isEnabled bool) {
	l, r := &g.replicas[leader], &g.replicas[member]
	if l.role != roleLeader || member == leader || !m.hasMember(g, l.applied, member) || last < l.matches[member] || m.isSendSuppressed(g, leader, member) {
		return message, false
	}
	isWithheld := !m.get(l.applied).voters.has(member) && l.commit < m.get(l.last).membership && m.weakening != sendsToLearners
	if isWithheld && !m.hasEntry(r.last, last) {
		return message, false
	}
	message = appendMessage{term: l.disk.term, last: last, commit: min(l.commit, last), group: g.id, from: uint8(leader), to: uint8(member), senderID: l.disk.id}
	if !isSnapshot && r.last != 0 {
		return message, true
	}
	message.snapshot, message.hasSplit = l.applied, l.disk.hasSplit
	return message, last >= l.applied && !m.awaitsChild(g, leader)
}

// receiveAppend includes the follower's fsync and the leader's receipt of the acknowledgement.
func (m *model) receiveAppend(message appendMessage) bool {
	g, i := &m.groups[message.group], int(message.to)
	r, l := &g.replicas[i], &g.replicas[message.from]
	if !r.isInRaft() || r.disk.term > message.term || m.dropsSender(r, message.senderID) {
		return false
	}
	m.becomeFollower(r, message.term)
	if message.hasSplit && !m.hasEntry(r.last, message.snapshot) {
		r.disk.hasSplit = true
	}
	hasNewEntries := !m.hasEntry(r.last, message.last)
	if hasNewEntries {
		if !m.hasEntry(message.last, r.commit) {
			m.violated |= propertyNoPanic
			return true
		}
		r.last = message.last
	}
	if m.advanceCommit(r, message.commit); hasNewEntries {
		m.syncDisk(r)
	}
	if l.role == roleLeader && l.disk.term == message.term && m.hasMember(g, l.applied, i) {
		l.matches[i] = max(l.matches[i], message.last)
	}
	m.observeLog(g, i)
	m.observeMembership(g, i, m.get(r.commit).membership)
	return true
}

func (m *model) replicate(g *group, leader, member int, last entryID, isSnapshot bool) bool {
	message, isEnabled := m.createAppend(g, leader, member, last, isSnapshot)
	return isEnabled && m.receiveAppend(message)
}

// delayAppend sends a message that may outlive its sender's leadership and process.
func (m *model) delayAppend(g *group, leader, member int) bool {
	message, isEnabled := m.createAppend(g, leader, member, g.replicas[leader].last, false)
	if !isEnabled || m.delayedAppend.term != 0 || m.hasEntry(g.replicas[member].last, message.last) {
		return false
	}
	m.delayedAppend = message
	m.used.delays++
	return true
}

func (m *model) deliverAppend() bool {
	if !m.receiveAppend(m.delayedAppend) {
		return false
	}
	m.delayedAppend = appendMessage{}
	return true
}

// commitEntry advances the leader's commit index, and acknowledges the log up to the entry.
func (m *model) commitEntry(g *group, i int, id entryID) bool {
	r := &g.replicas[i]
	if r.role != roleLeader || id <= r.commit || m.get(id).id.Term != uint64(r.disk.term) {
		return false
	}
	holders := m.findHolders(g, i, id) & m.get(r.applied).voters
	if !m.get(r.applied).isQuorum(holders) {
		return false
	}
	m.recordCommit(g, i, id, holders)
	if m.advanceCommit(r, id); m.hasMember(g, id, i) {
		m.observeMembership(g, i, m.get(id).membership)
	}
	if !m.includes(withApplyLag) {
		m.applyMembership(g, i)
	}
	return true
}

// applyMembership changes the leader's quorums. As in etcd Raft, an entry does so only once it applies.
func (m *model) applyMembership(g *group, i int) bool {
	r := &g.replicas[i]
	membership := m.get(r.commit).membership
	if r.role != roleLeader || membership == r.applied {
		return false
	}
	r.applied = membership
	for j := range (m.getServers() &^ m.get(membership).getMembers()).all() {
		r.matches[j] = 0
	}
	if !m.hasVoter(g, membership, i) {
		m.becomeFollower(r, 0)
	}
	m.observeMembership(g, i, membership)
	return true
}

// findAcceptors returns the members that would accept the leader's next message.
func (m *model) findAcceptors(g *group, leader int) (acceptors serverSet) {
	l := &g.replicas[leader]
	for i := range m.get(l.applied).getMembers().all() {
		r := &g.replicas[i]
		if r.isInRaft() && r.disk.term <= l.disk.term && m.hasMember(g, l.applied, i) && !m.dropsSender(r, l.disk.id) && (i == leader || !m.isSendSuppressed(g, leader, i)) {
			acceptors |= makeSet(i)
		}
	}
	return acceptors
}
