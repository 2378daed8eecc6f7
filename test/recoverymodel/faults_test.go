package recoverymodel

import (
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

// restartServer loses the process and the unsynced writes.
func (m *model) restartServer(i int) {
	m.servers[i].restartCount++
	m.servers[i].isUnsplit = false
	m.fetchRecords(i)
	for _, g := range m.getGroups() {
		r := &g.replicas[i]
		r.replicaProcess = replicaProcess{last: r.disk.last, commit: r.disk.commit, known: r.disk.registered}
		g.faults[i].mayBeCreated = false
		m.dropMessages(g, i)
		// Only the store recorded the memberships of a truncated log.
		if committed := m.get(r.commit); committed.epoch > m.get(r.known).epoch && r.disk.truncated == 0 {
			r.known = committed.membership
		}
		switch {
		case r.disk.id == 0:
		case r.disk.isDamaged && r.last == 0:
			r.role = roleLost
		case r.disk.isDamaged:
			r.role = roleDamaged
		default:
			m.rejoins[g.id][i] = &recovery.Rejoin{}
			m.leaveRaft(g, i, roleWaiting, recovery.ExemptVoter{})
			m.evaluateResponses(g, i)
		}
	}
}

// restartProcess may forget a damaged store: it has been repaired, or its bad block is not read again.
func (m *model) restartProcess(i int, forgetsDamage bool) bool {
	if disk := &m.groups[parentGroup].replicas[i].disk; forgetsDamage {
		if !disk.isDamaged || disk.last == 0 || disk.truncated != 0 {
			return false
		}
		disk.isDamaged = false
	}
	m.used.restarts++
	m.restartServer(i)
	return true
}

// damageKind is what remains of the log of a corrupt store.
type damageKind uint8

const (
	damageKeepsLog damageKind = iota
	damageTruncatesLog
	damageLosesLog
	// damageLosesLogEnd leaves the store intact.
	damageLosesLogEnd
)

func (m *model) damageStore(g *group, i int, kind damageKind) bool {
	if kind == damageLosesLogEnd {
		return m.loseLogEnd(g, i)
	}
	disk, fault := &g.replicas[i].disk, &g.faults[i]
	if disk.last == 0 || disk.isDamaged || kind == damageTruncatesLog && m.get(disk.commit).parent == 0 {
		return false
	}
	if !m.includes(withUncountedDamage) || kind == damageLosesLog {
		m.recordLoss(g, i, disk.id)
	}
	switch disk.isDamaged = true; kind {
	case damageTruncatesLog:
		disk.truncated = disk.commit
	case damageLosesLog:
		disk.last, disk.commit, fault.declaredID = 0, 0, disk.id
	}
	m.used.damages++
	m.restartServer(i)
	return true
}

// findCopy returns the copy that has the owner, or nil. Only withTwoFaults allows two at once.
func (m *model) findCopy(owner serverSet) *diskCopy {
	for slot := range m.diskCopies {
		if m.diskCopies[slot].owner == owner && (slot == 0 || m.includes(withTwoFaults)) {
			return &m.diskCopies[slot]
		}
	}
	return nil
}

func (m *model) copyDisk(i int) bool {
	copied := diskCopy{owner: makeSet(i), disk: m.servers[i].disk}
	for _, g := range m.getGroups() {
		if copied.replicas[g.id] = g.replicas[i].disk; g.replicas[i].disk.isDamaged {
			return false
		}
	}
	*m.findCopy(0) = copied
	return true
}

// restoreDisk keeps the copy if a later restore may need it.
func (m *model) restoreDisk(i int) bool {
	copied := m.findCopy(makeSet(i))
	for _, g := range m.getGroups() {
		if g.replicas[i].disk.id != copied.replicas[g.id].id {
			m.recordLoss(g, i, g.replicas[i].disk.id)
		}
		g.faults[i].isOld = true
	}
	for _, g := range m.getGroups() {
		g.replicas[i].disk = copied.replicas[g.id]
	}
	m.servers[i].disk, m.servers[i].isRestored = copied.disk, m.includes(withColdStarts)
	if m.used.restores++; m.used.restores == m.limits.restores || m.includes(withTwoFaults) {
		*copied = diskCopy{}
	}
	m.restartServer(i)
	return true
}

// eraseDisk starts a new identity at the address.
func (m *model) eraseDisk(i int) bool {
	if m.groups[parentGroup].replicas[i].known == 0 && m.groups[childGroup].replicas[i].known == 0 {
		return false
	}
	if !m.includes(withDecommission) {
		for _, g := range m.getGroups() {
			m.recordLoss(g, i, g.replicas[i].disk.id)
		}
	} else if !m.isDecommissioned(i) {
		return false
	}
	m.replaceDisk(i)
	return true
}

func (m *model) replaceDisk(i int) {
	for _, g := range m.getGroups() {
		g.replicas[i].disk = replicaDisk{}
	}
	// With its identity, an empty disk stands for a second copy, from before the replica existed.
	if m.weakening != createsLostReplica {
		m.servers[i].identityCount++
	}
	m.servers[i].disk, m.servers[i].isRestored = serverDisk{identity: m.servers[i].identityCount}, false
	m.used.erasures++
	m.restartServer(i)
}

// isDecommissioned reports whether `node decommission` would let the operator erase server i.
func (m *model) isDecommissioned(i int) bool {
	g := &m.groups[parentGroup]
	if m.get(g.acknowledged).getMembers().has(i) {
		return false
	}
	r := m.newRun(g, m.getServers()&^makeSet(i), false, 0)
	m.completeSurvey(&r, true)
	directory := recovery.Directory{Shards: []keyspace.Descriptor{m.getMembership(g.acknowledged).Descriptor}}
	return m.weakening == erasesWithoutWaiting || !slices.ContainsFunc(m.buildSurvey(&r).Servers, func(server recovery.ServerReport) bool {
		return !recovery.AllowsErasure(server, directory, getAddress(i))
	})
}

// joinCluster records an empty disk in the directory. If the model's group is the
// metadata group, that takes a leader that can commit, and the disk records its epoch.
func (m *model) joinCluster(i, leader int) bool {
	g, disk := &m.groups[parentGroup], &m.servers[i].disk
	if l := &g.replicas[leader]; m.includes(withMetadataGroup) {
		if l.role != roleLeader || m.get(l.commit).id.Term != uint64(l.disk.term) || !m.get(l.applied).isQuorum(m.findAcceptors(g, leader)) {
			return false
		}
		disk.metadataEpoch = m.get(l.applied).epoch
	}
	disk.hasJoined = true
	return true
}

// recordLoss counts replica id on server i as faulty, and also the child that it has yet to create.
func (m *model) recordLoss(g *group, i int, id uint8) {
	g.faults[i].lostID = max(g.faults[i].lostID, id)
	if m.includes(withSplit) && g.id == parentGroup && !g.replicas[i].disk.hasSplit {
		m.recordLoss(&m.groups[childGroup], i, id)
	}
}

// recordPromotion counts a learner that was lost after its last acknowledgement.
func (m *model) recordPromotion(g *group, membership entryID, i int) {
	r := &g.replicas[i]
	if !m.hasMember(g, membership, i) || r.role == roleLost || (r.role == roleDamaged || r.disk.isRetired) && !m.includes(withUncountedDamage) {
		m.recordLoss(g, i, m.get(membership).replicaIDs[i])
	}
}

// endLosses runs when a leader commits in g. A lost replica stops counting once it is no voter.
func (m *model) endLosses(g *group, leader *replica) {
	for i := range m.serverCount {
		isVoter := func(log entryID) bool {
			return m.get(log).voters.has(i) && m.get(log).replicaIDs[i] <= g.faults[i].lostID
		}
		if g.faults[i].lostID < m.get(leader.applied).nextReplicaID && !isVoter(leader.applied) && !isVoter(leader.last) {
			g.faults[i].lostID = 0
		}
	}
}

// findFaultyServers ends the faults of the replicas that have caught up or are
// deleted, and returns the disks that still count toward the limit of R1.
func (m *model) findFaultyServers() (faulty serverSet) {
	for _, g := range m.getGroups() {
		for i := range m.serverCount {
			r, fault := &g.replicas[i], &g.faults[i]
			if *fault != (replicaFault{}) {
				hasCaughtUp := r.isInRaft() && m.rejoins[g.id][i].Stage == recovery.StageRejoined && r.last != 0 && m.hasEntry(r.disk.last, g.acknowledged)
				if r.role == roleAbsent || hasCaughtUp {
					fault.isOld = false
				}
				if r.disk.id == 0 && !fault.mayBeCreated || r.disk.id > fault.declaredID || r.disk.removedID >= fault.declaredID {
					fault.declaredID, fault.mayBeCreated = 0, false
				}
				if hasCaughtUp && r.disk.id == fault.lostID && fault.declaredID == 0 {
					fault.lostID = 0
				}
			}
			if *fault != (replicaFault{}) || !m.servers[i].disk.hasJoined && !m.includes(withDecommission) {
				faulty |= makeSet(i)
			}
		}
	}
	return faulty
}
