package recoverymodel

import "slices"

// These scenarios have any number of faulty disks. The metadata group is on other servers, and loses nothing (S37).

const withAnyDisks = withTwoFaults | withAllFaults | withCommitRecords

var (
	recordedOldLeader = newScenario("recorded_old_leader", 3, 0, 3, 2, counts{entries: 1, restores: 2}, withAnyDisks).
				restrictTargets(serverA|serverB, 0)
	recordedOldDisks = newScenario("recorded_old_disks", 3, 0, 3, 2, counts{entries: 1, restores: 2}, withAnyDisks).
				restrictTargets(serverB|serverC, 0)
	recordedDeclaration = newScenario("recorded_declaration", 3, 0, 3, 2, counts{entries: 2, restores: 1, runs: 1},
		withAnyDisks|withOperator|withAtomicRuns|withExactReach).restrictTargets(serverB, 0)
	// Only the child has a record. C lags, and B has rejoined the parent while it and A ran on copies from before
	// the split. A has then returned on its current disk.
	recordedChild = newScenario("recorded_child", 3, 0, 3, 2, counts{entries: 3, changes: 1, restores: 3},
		withAnyDisks|withSplit).restrictTargets(serverA|serverB, 0).startAfter(`
		A has its disk copied
		B has its disk copied
		A proposes the split
		A replicates to B through index 2
		A commits index 2
		A replicates to B through index 2
		A applies the split
		B applies the split
		child: A campaigns in term 2
		child: B votes for A
		child: A proposes an order
		child: A replicates to B through index 3
		child: A commits index 3
		child: A reports its commit
		B restarts on the copy
		A has its disk copied
		A restarts on the copy
		B asks A
		B asks C
		A restarts on the copy`)
)

func newRecordWalks(name string, serverCount int, features feature) scenario {
	limits := counts{entries: 22, changes: 12, restarts: 4, restores: 8, erasures: 2, damages: 2, runs: 8, delays: 4}
	return newWalks(name, 3, serverCount, limits, withAnyDisks|withExactReach|features)
}

func (s scenario) addCommitRecords() scenario {
	s.name, s.features = s.name+"_commit_records", s.features|withCommitRecords
	return s
}

// reportCommit makes the metadata group record the commit of leader i, if that is in the leader's term and newer.
func (m *model) reportCommit(g *group, i int) bool {
	leader := &g.replicas[i]
	if m.get(leader.commit).id.Term != uint64(leader.disk.term) || !m.isNewer(leader.commit, g.recorded) {
		return false
	}
	if g.recorded = leader.commit; m.isRecordedInTime(g, leader) {
		g.protected = leader.commit
	}
	return true
}

// isRecordedInTime reports whether the record of the leader's commit precedes the faults that could lose it: a quorum
// still has the entry, no recovery has read an earlier record, and no earlier commit has been lost.
func (m *model) isRecordedInTime(g *group, leader *replica) bool {
	var holders serverSet
	for i := range m.serverCount {
		if m.hasMember(g, leader.applied, i) && m.hasEntry(g.replicas[i].disk.last, leader.commit) {
			holders |= makeSet(i)
		}
	}
	isInProgress := func(r run) bool { return r.phase != phaseIdle }
	return m.get(leader.applied).isQuorum(holders) && !slices.ContainsFunc(m.runs[:], isInProgress) &&
		m.violated&propertyR1 == 0
}

// fetchRecords happens at each start, which is the earliest time, and again at any later one.
func (m *model) fetchRecords(i int) bool {
	former := m.servers[i].fetchedRecords
	for _, g := range m.getGroups() {
		m.servers[i].fetchedRecords[g.id] = g.recorded
	}
	return m.servers[i].fetchedRecords != former
}
