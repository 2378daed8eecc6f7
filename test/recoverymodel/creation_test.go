package recoverymodel

import (
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

// createReplica creates server i's member of the membership, without a store.
func (m *model) createReplica(g *group, i int, membership entryID, rejoin recovery.Rejoin) {
	g.replicas[i] = replica{replicaProcess{role: roleWaiting, known: membership}, replicaDisk{id: m.get(membership).replicaIDs[i], registered: membership}}
	m.rejoins[g.id][i] = &rejoin
	m.updateRejoin(g, i, func(*recovery.Rejoin) {})
}

// createStore gives a replica the state at its group's first entry.
func (m *model) createStore(g *group, i int, root entryID) {
	r := &g.replicas[i]
	r.last, r.commit = root, root
	if term := uint32(m.get(root).id.Term); term > r.disk.term {
		r.disk.term, r.disk.hasVoted = term, true
	}
	m.syncDisk(r)
	m.observeLog(g, i)
}

// isCreatable reports whether the membership lists a replica on server i that it lacks and has not deleted.
func (m *model) isCreatable(g *group, i int, membership entryID) bool {
	r, c := &g.replicas[i], m.get(membership)
	return r.role == roleAbsent && c.replicaIDs[i] > r.disk.removedID && c.identities[i] == m.servers[i].disk.identity
}

// heldRanges has the ID of each of a server's replicas and a membership with its range, or zero.
type heldRanges struct {
	memberships [groupCount]entryID
	ids         [groupCount]uint8
}

func (m *model) getHeldRanges(i int) (held heldRanges) {
	for _, g := range m.getGroups() {
		r := &g.replicas[i]
		if !r.isIntact() || !m.includes(withSplit) {
			continue
		}
		switch held.ids[g.id] = r.disk.id; {
		case r.last == 0 || g.id == childGroup:
			held.memberships[g.id] = r.disk.registered
		case r.disk.hasSplit:
			held.memberships[g.id] = m.get(r.last).split
		default:
			held.memberships[g.id] = m.findPrefix(r.last, 1)
		}
	}
	return held
}

func (m *model) listRanges(held heldRanges) (ranges []recovery.HeldRange) {
	for id, membership := range held.memberships {
		if membership != 0 {
			ranges = append(ranges, recovery.HeldRange{Range: m.getMembership(membership).Range, Replica: keyspace.ReplicaID(held.ids[id])})
		}
	}
	return ranges
}

// createAbsentReplica is server i's reaction to a membership that lists a replica that it lacks (S14).
func (m *model) createAbsentReplica(g *group, i int, membership entryID) bool {
	if !m.isCreatable(g, i, membership) {
		return false
	}
	listed := m.get(membership)
	absence := recovery.ClassifyAbsence(m.getMembership(membership), keyspace.ReplicaID(listed.replicaIDs[i]), m.getProcess(i), m.listRanges(m.getHeldRanges(i)))
	switch {
	case absence == recovery.AbsenceNamed:
		m.createReplica(g, i, membership, recovery.Rejoin{Stage: recovery.StageRejoined})
	case absence == recovery.AbsenceInitial:
		m.createReplica(g, i, membership, m.weakening.filterStart(skipsRejoinOfInitial, recovery.Rejoin{}))
		m.createStore(g, i, membership)
	case absence != recovery.AbsenceBeforeSplit && m.weakening == createsLostReplica:
		m.createReplica(g, i, membership, recovery.Rejoin{})
	default:
		return false
	}
	m.evaluateResponses(g, i)
	return true
}

// announceChild tells server i, whose parent replica has yet to apply the split, of the first
// membership of server j's child. Server i creates its child without a store.
func (m *model) announceChild(i, j int) bool {
	parent, child := &m.groups[parentGroup], &m.groups[childGroup]
	root := child.replicas[j].disk.registered
	switch {
	case m.get(root).origin == 0 || !parent.replicas[j].isInRaft() || !m.hasMember(parent, parent.replicas[j].known, i) || m.weakening == neverAnnouncesChild:
		return false
	case parent.replicas[i].role < roleWaiting || m.get(m.getHeldRanges(i).memberships[parentGroup]).isSplit || !m.hasMember(parent, root, i) || !m.isCreatable(child, i, root):
		return false
	}
	m.createChild(i, root)
	m.evaluateResponses(child, i)
	return true
}

func (m *model) createChild(i int, root entryID) {
	childRecord := m.get(m.servers[i].fetchedRecords[childGroup]).id
	if m.weakening == ignoresRecordOfChild {
		childRecord = recovery.EntryID{}
	}
	rejoin := m.weakening.filterStart(skipsRejoinOfChild, m.rejoins[parentGroup][i].StartChild(m.get(root).id, childRecord))
	m.createReplica(&m.groups[childGroup], i, root, rejoin)
}

func (m *model) hasUnappliedSplit(r *replica) bool {
	return m.get(r.commit).split != 0 && !r.disk.hasSplit
}

// applySplit gives the child its store, unless it has one or is deleted, and restricts the parent.
func (m *model) applySplit(i int) bool {
	r, child := &m.groups[parentGroup].replicas[i], &m.groups[childGroup]
	if r.role < roleWaiting || !m.hasUnappliedSplit(r) {
		return false
	}
	root := m.getChildRoot(r.commit)
	hasChild := !m.get(root).isForced
	if hasChild && m.isCreatable(child, i, root) {
		m.createChild(i, root)
	}
	if c := &child.replicas[i]; hasChild && c.isIntact() && c.last == 0 && m.hasMember(child, root, i) {
		m.createStore(child, i, root)
		m.evaluateResponses(child, i)
	} else if hasChild && c.disk.isDamaged && c.disk.registered == root {
		c.disk.hasSplitRows = m.weakening != dropsSplitRows
	}
	r.disk.hasSplit = true
	m.syncDisk(r)
	return true
}

// awaitsChild reports whether a parent's leader must propose no change and send no snapshot,
// because its own server's replica of the child has committed no entry of a leader.
func (m *model) awaitsChild(g *group, leader int) bool {
	child := &m.groups[childGroup].replicas[leader]
	return g.id == parentGroup && g.replicas[leader].disk.hasSplit && m.get(child.disk.registered).origin != 0 && !m.hasProposedEntry(child.commit) &&
		m.weakening != neverAwaitsChild
}

// hasProposedEntry reports whether log has an entry of a leader. A forced entry commits on one disk.
func (m *model) hasProposedEntry(log entryID) bool {
	for m.get(log).isForced && m.weakening != countsForcedEntryOfChild {
		log = m.get(log).parent
	}
	return m.get(log).parent != 0
}
