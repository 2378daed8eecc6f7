package recoverymodel

// loseLogEnd destroys the last entry of a log, unless the store's checkpoint has it. The store stays as it is.
func (m *model) loseLogEnd(g *group, i int) bool {
	disk := &g.replicas[i].disk
	if disk.last == 0 || disk.truncated != 0 {
		return false
	}
	m.recordLoss(g, i, disk.id)
	g.faults[i].declaredID = disk.id
	if last := m.get(disk.last); last.parent != 0 && (!disk.hasSplit || last.split != disk.last) {
		disk.last = last.parent
		disk.commit = m.roundCommit(m.findCommonPrefix(disk.commit, disk.last))
		if last.isForced && !disk.hasSplit {
			// One write has appended the forced entry and committed those before it.
			disk.commit = m.findRoot(disk.last)
		}
	}
	disk.isIncomplete, disk.isRetired = true, true
	m.used.damages++
	m.restartServer(i)
	return true
}

// continuesFromBestPrefix is propertyPrefix.
func (m *model) continuesFromBestPrefix() bool {
	for _, g := range m.getGroups() {
		var best entryID
		known := m.findNewestKnown(g, m.getServers())
		for i := range m.serverCount {
			if r := &g.replicas[i]; m.hasMember(g, known, i) && !r.disk.isDamaged && r.disk.last != 0 {
				best = max(best, m.findCommonPrefix(r.disk.last, g.acknowledged))
			}
		}
		if best == 0 && g.acknowledged != 0 {
			return true
		}
		g.acknowledged = best
	}
	return m.commitAll(m.getServers(), m.recoverByCommand)
}
