package recoverymodel

import (
	"hash/maphash"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

// rejoinMessage is a response of S15. Its view's known is zero if it is unused.
type rejoinMessage struct {
	view     replicaView
	match    entryID
	group    groupID
	from, to uint8
	// isSuperseded stands for the sequence when states are compared: a later response or a stop has come first.
	isSuperseded bool
}

// updateRejoin replaces a replica's recovery.Rejoin with a modified copy, and starts Raft if that allows it.
func (m *model) updateRejoin(g *group, i int, update func(*recovery.Rejoin)) {
	r, rejoin := &g.replicas[i], *m.rejoins[g.id][i]
	update(&rejoin)
	m.weakening.filterRejoin(m.rejoins[g.id][i], &rejoin, m.get(r.last).log)
	m.rejoins[g.id][i] = &rejoin
	if r.role == roleWaiting && rejoin.Stage != recovery.StageWaiting {
		r.hasConfirmingPeer, r.disk.mayBeRemoved, r.disk.declaredCounts = m.includes(withColdStarts), false, identityCounts{}
		if r.role = roleFollower; uint32(rejoin.Term) > r.disk.term {
			r.disk.term, r.disk.hasVoted = uint32(rejoin.Term), m.weakening != votesInAdoptedTerm
		}
	}
	// The digest leaves out what no later step reads, so that more states are equal.
	summary := [...]recovery.EntryID{rejoin.MissingCommit, rejoin.Floor, {Index: uint64(rejoin.Stage)}, {}, {Index: uint64(rejoin.Exempt.Voter), Term: rejoin.Exempt.Epoch}}
	if rejoin.WasCurrent {
		summary[2].Index |= 1 << 8
	}
	switch rejoin.Stage {
	case recovery.StageWaiting:
		summary[2].Term = max(rejoin.Term, uint64(r.disk.term))
	case recovery.StageRejoined:
		r.responders, r.responses, summary[1] = 0, [maxServerCount]entryID{}, recovery.EntryID{}
	}
	if m.includes(withSplit) && g.id == parentGroup && !r.disk.hasSplit {
		summary[1], summary[3] = rejoin.Floor, rejoin.InitialCommit
	}
	r.rejoinDigest = uint32(maphash.Comparable(fingerprintSeed, summary))
}

// leaveRaft discards a replica's role, and what it has collected for S15.
func (m *model) leaveRaft(g *group, i int, next role, exempt recovery.ExemptVoter) {
	r := &g.replicas[i]
	if next == roleWaiting && r.disk.isRetired {
		next = roleRepaired
	}
	r.replicaProcess = replicaProcess{role: next, last: r.last, commit: m.roundCommit(r.commit), known: r.known, reportedCommit: r.reportedCommit, stopCount: r.stopCount, hasConfirmingPeer: r.hasConfirmingPeer}
	if m.weakening != votesInAdoptedTerm {
		r.disk.hasVoted = true
	}
	if delayed := &m.delayedResponse; delayed.view.known != 0 && delayed.group == g.id && int(delayed.to) == i {
		delayed.isSuperseded = true
	}
	m.updateRejoin(g, i, func(rejoin *recovery.Rejoin) {
		if rejoin.RestartAfterStop(exempt); m.weakening == exemptsBeforeRejoining {
			rejoin.Exempt = exempt
		}
	})
}

// evaluateResponses is what a replica does after any news.
func (m *model) evaluateResponses(g *group, i int) {
	if r := &g.replicas[i]; r.role >= roleWaiting && m.rejoins[g.id][i].Stage != recovery.StageRejoined && (m.getUnconfirmedTerm(g, i) == 0 || m.weakening == rejoinsWithoutConfirmingPeer) {
		own := m.buildState(m.getView(g, i))
		own.RecordedCommit = m.get(m.servers[i].fetchedRecords[g.id]).id
		own = m.weakening.filterOwnState(own, r.disk.id)
		m.updateRejoin(g, i, func(rejoin *recovery.Rejoin) { rejoin.Evaluate(keyspace.ReplicaID(r.disk.id), own) })
	}
}

func (m *model) observeLog(g *group, i int) {
	r := &g.replicas[i]
	if m.hasEntry(r.last, r.reportedCommit) {
		r.reportedCommit = 0
	}
	if m.rejoins[g.id][i].NeedsLog() {
		m.updateRejoin(g, i, func(rejoin *recovery.Rejoin) { rejoin.ObserveLog(m.get(r.last).log) })
	}
}

// recordReportedCommit keeps the ghost state of R4.
func (m *model) recordReportedCommit(r *replica, commit entryID) {
	if !m.hasEntry(r.last, commit) && m.isNewer(commit, r.reportedCommit) {
		r.reportedCommit = commit
	}
}

// observeMembership switches to a committed membership if it is newer, and deletes a removed replica.
func (m *model) observeMembership(g *group, i int, membership entryID) {
	r := &g.replicas[i]
	switch {
	case m.get(membership).epoch <= m.get(r.known).epoch:
	case m.hasMember(g, membership, i):
		r.known, r.responders, r.responses = membership, 0, [maxServerCount]entryID{}
	default:
		*r = replica{replicaProcess{known: membership}, replicaDisk{registered: membership, removedID: r.disk.id}}
		m.dropMessages(g, i)
	}
}

// learnMembership is any message that carries a committed membership, from a replica or a tombstone.
func (m *model) learnMembership(g *group, i int, membership entryID) bool {
	r := &g.replicas[i]
	isNewer := m.get(membership).epoch > m.get(r.known).epoch
	isNewCommit := membership > r.commit && m.hasEntry(r.last, membership) && r.role >= roleWaiting && r.role != roleLeader
	if r.role == roleAbsent || r.role == roleStopped || !isNewer && !isNewCommit || m.weakening == ignoresNewerMembership || m.keepsStore(g, i, membership) {
		return false
	}
	if m.refusesMembership(g, i, membership) {
		return false
	}
	if m.observeMembership(g, i, membership); r.role < roleWaiting || r.role == roleLeader {
		return true
	}
	if m.recordReportedCommit(r, membership); m.hasEntry(r.last, membership) {
		m.advanceCommit(r, membership)
	}
	m.updateRejoin(g, i, func(rejoin *recovery.Rejoin) { rejoin.ObserveCommit(m.get(membership).id, m.get(r.last).log) })
	m.evaluateResponses(g, i)
	return true
}

func (m *model) needsResponses(g *group, i int) bool {
	return g.replicas[i].role >= roleWaiting && m.rejoins[g.id][i].Stage != recovery.StageRejoined
}

// createResponse is server j's response to a request from server i.
func (m *model) createResponse(g *group, i, j int) (message rejoinMessage, isEnabled bool) {
	peer := &g.replicas[j]
	if !m.needsResponses(g, i) || i == j || peer.role < roleWaiting && (peer.role != roleStopped || m.weakening != respondsWhileStopped) {
		return message, false
	}
	message = rejoinMessage{view: m.getView(g, j), group: g.id, from: uint8(j), to: uint8(i)}
	if message.view.commit = m.roundCommit(peer.commit); peer.role == roleLeader && m.hasMember(g, peer.applied, i) {
		message.match = peer.matches[i]
	}
	return message, m.hasMember(g, peer.known, j)
}

func (m *model) drawSequence(g *group, i int) (sequence uint64) {
	m.updateRejoin(g, i, func(rejoin *recovery.Rejoin) { sequence = rejoin.NextSequence() })
	return sequence
}

func (m *model) receiveResponse(message rejoinMessage, sequence uint64) {
	g, i, j := &m.groups[message.group], int(message.to), int(message.from)
	r := &g.replicas[i]
	if m.isRelayedMembership(g, i, message.view) || m.refusesMembership(g, i, message.view.known) {
		return
	}
	if m.learnMembership(g, i, message.view.known); r.role < roleWaiting {
		return
	}
	m.observeConfirmingPeer(g, i, j, message.view)
	own, peer := m.buildState(m.getView(g, i)), m.buildState(message.view)
	response := recovery.RejoinResponse{
		Sequence: sequence, Term: peer.Term, LastEntry: peer.Log.GetLast(), Commit: peer.Commit,
		MatchEntry: m.get(message.match).id, Membership: peer.Membership, Pending: peer.Pending,
	}
	if m.weakening == countsOutdatedResponse || m.weakening == ignoresNewerMembership {
		response.Membership = own.Membership
	}
	m.weakening.filterResponse(&response)
	m.updateRejoin(g, i, func(rejoin *recovery.Rejoin) {
		if !rejoin.Receive(keyspace.ReplicaID(message.view.id), response, own) || m.get(r.known).replicaIDs[j] != message.view.id {
			return
		}
		m.recordReportedCommit(r, message.view.commit)
		if !message.isSuperseded {
			r.responders, r.responses[j] = r.responders|makeSet(j), message.view.last
		}
	})
	m.evaluateResponses(g, i)
}

// askPeer is a request and its response. If isAcknowledgementLost is set, the peer leads, and
// never received the acknowledgements of the entries that the asker lacks.
func (m *model) askPeer(g *group, i, j int, isAcknowledgementLost bool) bool {
	message, isEnabled := m.createResponse(g, i, j)
	r := &g.replicas[i]
	if !isEnabled {
		return !isAcknowledgementLost && m.askAbsentPeer(g, i, j)
	}
	if isAcknowledgementLost {
		if r.role != roleWaiting || m.hasEntry(r.last, message.match) {
			return false
		}
		message.match = m.findCommonPrefix(message.match, r.last)
		g.replicas[j].matches[i] = message.match
	}
	if delayed := &m.delayedResponse; delayed.group == g.id && delayed.from == message.from && delayed.to == message.to && message.view.known == r.known {
		delayed.isSuperseded = true
	}
	m.receiveResponse(message, m.drawSequence(g, i))
	return true
}

// askAbsentPeer is a request for a replica that server j lacks. Only a weakening counts that as a response.
func (m *model) askAbsentPeer(g *group, i, j int) bool {
	r := &g.replicas[i]
	if !m.needsResponses(g, i) || g.replicas[j].known != 0 || m.weakening != countsAbsentAsResponse {
		return false
	}
	own := m.buildState(m.getView(g, i))
	response := recovery.RejoinResponse{Sequence: m.drawSequence(g, i), Membership: own.Membership}
	r.responders |= makeSet(j)
	m.updateRejoin(g, i, func(rejoin *recovery.Rejoin) {
		rejoin.Receive(keyspace.ReplicaID(m.get(r.known).replicaIDs[j]), response, own)
	})
	m.evaluateResponses(g, i)
	return true
}

func (m *model) delayResponse(g *group, i, j int) bool {
	message, isEnabled := m.createResponse(g, i, j)
	if !isEnabled || m.delayedResponse.view.known != 0 {
		return false
	}
	m.delayedResponse, m.delayedSequence = message, m.drawSequence(g, i)
	m.used.delays++
	return true
}

func (m *model) deliverResponse() bool {
	message := m.delayedResponse
	if m.groups[message.group].replicas[message.to].role < roleWaiting {
		return false
	}
	m.delayedResponse = rejoinMessage{}
	m.receiveResponse(message, m.delayedSequence)
	return true
}

// dropMessages discards what was addressed to server i's former process or replica.
func (m *model) dropMessages(g *group, i int) {
	if m.delayedAppend.group == g.id && int(m.delayedAppend.to) == i {
		m.delayedAppend = appendMessage{}
	}
	if m.delayedResponse.group == g.id && int(m.delayedResponse.to) == i {
		m.delayedResponse = rejoinMessage{}
	}
}
