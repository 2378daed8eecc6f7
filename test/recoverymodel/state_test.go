package recoverymodel

import (
	"hash/maphash"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

const maxEntryCount = 24

// replicaDisk is the part of a replica that survives a restart.
type replicaDisk struct {
	term uint32
	// registered is the membership under which the replica was created, or that of its tombstone.
	registered, last, commit entryID
	// truncated is where a damaged replica's log starts, or zero if that log is whole.
	truncated entryID
	// id is zero if the replica is absent. removedID is the tombstone's.
	id, removedID uint8
	hasVoted      bool
	// hasSplit records that a parent's store has given up the child's rows.
	hasSplit bool
	// isDamaged marks a corrupt store, and isRetired the record that it runs again only as a survivor (S27 step 2).
	isDamaged, isRetired bool
	// mayBeRemoved records the stop of a plan that removes the replica, until that enters Raft.
	mayBeRemoved bool
	// declaredCounts records the identities that stops have named, until the replica enters Raft.
	declaredCounts identityCounts
	// isIncomplete marks a log that has lost its end.
	isIncomplete bool
	// hasSplitRows marks a child that was lost when its parent applied the split.
	hasSplitRows bool
}

type role uint8

const (
	roleAbsent role = iota
	roleLost
	roleDamaged
	roleRepaired
	roleStopped
	roleWaiting
	roleFollower
	roleCandidate
	roleLeader
)

// replicaProcess is the part of a replica that a restart loses.
type replicaProcess struct {
	// rejoinDigest and responses stand for the replica's recovery.Rejoin when states are compared.
	rejoinDigest uint32
	responses    [maxServerCount]entryID
	responders   serverSet
	role         role
	// last and commit may be ahead of the disk. known is the newest committed membership
	// that the replica has heard of, and applied the one that a leader's quorums use.
	last, commit, known, applied entryID
	matches                      [maxServerCount]entryID
	// reportedCommit is ghost state: the newest commit that a peer reported and that the log lacked (R4).
	reportedCommit entryID
	votes          serverSet
	// token is nonzero while run number stoppingRun has the replica stopped.
	token, stoppingRun, stopCount uint8
	// hasConfirmingPeer also holds once Raft has run in this process. Only withColdStarts sets it.
	hasConfirmingPeer bool
}

type replica struct {
	replicaProcess
	disk replicaDisk
}

func (r *replica) isInRaft() bool { return r.role >= roleFollower }
func (r *replica) isIntact() bool { return r.role >= roleStopped }

// replicaFault is ghost state: why a replica's disk counts toward the limit of R1.
type replicaFault struct {
	// lostID was erased, damaged or declared lost, and may still be a voter.
	lostID uint8
	// declaredID counts until it is deleted or, if mayBeCreated, its server restarts without it.
	declaredID          uint8
	mayBeCreated, isOld bool
}

type group struct {
	replicas [maxServerCount]replica
	id       groupID
	faults   [maxServerCount]replicaFault
	// acknowledged is ghost state: the newest entry that a leader has committed.
	acknowledged entryID
	// recorded is the metadata group's record. protected is ghost state: the part of it that S37 promises to keep.
	recorded, protected entryID
}

// serverDisk is what a disk holds beside its replicas.
type serverDisk struct {
	identity, metadataEpoch uint8
	hasJoined               bool
}

type server struct {
	disk                        serverDisk
	restartCount, identityCount uint8
	// fetchedRecords holds each group's record as this process has last fetched it.
	fetchedRecords [groupCount]entryID
	// isUnsplit marks a process that is older than the split.
	isUnsplit bool
	// childRoot is ghost state: the first entry of the last child that any disk here has had.
	childRoot entryID
	// isRestored is ghost state: the disk has been replaced by a copy. Only withColdStarts sets it.
	isRestored bool
}

type diskCopy struct {
	replicas [groupCount]replicaDisk
	disk     serverDisk
	// owner is empty if there is no copy.
	owner serverSet
}

// counts holds how often each bounded event has happened, or may happen.
type counts struct {
	entries, changes, restarts, restores, erasures, damages, runs, delays uint8
}

// comparableState identifies a state.
type comparableState struct {
	groups          [groupCount]group
	servers         [maxServerCount]server
	diskCopies      [2]diskCopy
	runs            [2]run
	delayedAppend   appendMessage
	delayedResponse rejoinMessage
	used            counts
	// created and violated are ghost state: the appended entries, and what the steps have violated.
	created  [maxEntryCount]entryID
	violated property
	// copyEntry is the first entry that only a copy that has run has committed, or zero.
	copyEntry entryID
}

// state may be copied, because a recovery.Rejoin is replaced and never modified.
type state struct {
	comparableState
	rejoins         [groupCount][maxServerCount]*recovery.Rejoin
	delayedSequence uint64
}

var fingerprintSeed = maphash.MakeSeed()

func (s *state) getFingerprint() uint64 {
	return maphash.Comparable(fingerprintSeed, s.comparableState)
}

// model takes steps on its state. A step reports whether it was enabled, and if not leaves the state unchanged.
type model struct {
	scenario
	entryTable
	state
	weakening weakening
	checked   property
}

// newModel starts with A as the leader of term 1, and the first entry on every member.
func newModel(bounds scenario, w weakening, checked property) *model {
	m := &model{scenario: bounds, weakening: w, checked: checked, entryTable: newEntryTable(keyspace.MetaShardID + 1)}
	if m.includes(withMetadataGroup) {
		m.firstShard = keyspace.MetaShardID
	}
	memberCount := m.voterCount + m.learnerCount
	first := configuration{voters: makeSet(m.voterCount) - 1, learners: makeSet(memberCount) - makeSet(m.voterCount), epoch: 1, nextReplicaID: uint8(memberCount + 1)}
	if !m.includes(withFirstEpoch) {
		first.epoch++
	}
	for i := range memberCount {
		first.replicaIDs[i] = uint8(i + 1)
	}
	root := m.intern(entryKey{configuration: first, id: recovery.EntryID{Index: 1, Term: 1}})
	g := &m.groups[parentGroup]
	g.acknowledged, m.groups[childGroup].id = root, childGroup
	for i := range m.serverCount {
		m.servers[i] = server{disk: serverDisk{hasJoined: true}}
		// The last member of a new cluster may have crashed before it created its replica.
		if i < memberCount-1 || i < memberCount && !m.includes(withFirstEpoch) {
			m.createReplica(g, i, root, recovery.Rejoin{Stage: recovery.StageRejoined})
			m.createStore(g, i, root)
			if g.replicas[i].disk.hasVoted = true; i > 0 {
				g.replicas[0].matches[i] = root
			}
		}
	}
	g.replicas[0].role, g.replicas[0].applied = roleLeader, root
	m.recordUnsplitRanges()
	m.takeInitialSteps()
	return m
}

func (m *model) getServers() serverSet { return makeSet(m.serverCount) - 1 }

func (m *model) getGroups() []*group {
	if m.includes(withSplit) {
		return []*group{&m.groups[parentGroup], &m.groups[childGroup]}
	}
	return []*group{&m.groups[parentGroup]}
}

func (m *model) getProcess(i int) recovery.ProcessID {
	return recovery.ProcessID(makeID(i, m.servers[i].restartCount))
}

// hasMember reports whether server i holds the replica that the membership lists there.
func (m *model) hasMember(g *group, membership entryID, i int) bool {
	id := g.replicas[i].disk.id
	return id != 0 && m.get(membership).replicaIDs[i] == id && m.get(membership).identities[i] == m.servers[i].disk.identity
}

func (m *model) hasVoter(g *group, membership entryID, i int) bool {
	return m.get(membership).voters.has(i) && m.hasMember(g, membership, i)
}

// replicaView is a replica at the moment of a response or a survey.
type replicaView struct {
	term, missingTerm              uint32
	last, commit, known, truncated entryID
	// reported is the replica's reportedCommit, if that follows a cold start that its log lacks.
	reported                              entryID
	id, token, missingIndex               uint8
	condition, prefixCondition            recovery.Condition
	hasRejoined, wasCurrent, hasSplitRows bool
	mayBeRemoved                          bool
	declaredCounts                        identityCounts
}

func (m *model) getView(g *group, i int) replicaView {
	r := &g.replicas[i]
	if r.role <= roleLost {
		return replicaView{known: r.known, id: max(r.disk.id, r.disk.removedID), condition: recovery.ConditionLost, hasSplitRows: r.disk.hasSplitRows}
	}
	view := replicaView{term: r.disk.term, last: r.last, commit: r.commit, known: r.known, truncated: r.disk.truncated, id: r.disk.id, token: r.token}
	view.hasSplitRows, view.mayBeRemoved = r.disk.hasSplitRows && r.role == roleDamaged, r.disk.mayBeRemoved
	view.declaredCounts = r.disk.declaredCounts
	if view.condition = recovery.ConditionDamaged; r.role > roleDamaged {
		// An intact replica reports only the entries that it has not applied.
		view.truncated = m.roundCommit(r.commit)
		view.hasRejoined, view.wasCurrent = m.rejoins[g.id][i].HasRejoined(), m.rejoins[g.id][i].WasCurrent
		if m.findMissedColdStart(r.last, r.reportedCommit) != 0 {
			view.reported = r.reportedCommit
		}
		missing := m.rejoins[g.id][i].MissingCommit
		view.condition, view.missingTerm, view.missingIndex = recovery.ConditionIntact, uint32(missing.Term), uint8(missing.Index)
		if r.disk.isRetired {
			view.condition = recovery.ConditionRepaired
		}
	}
	if r.disk.isIncomplete {
		report := recovery.ReplicaReport{Condition: view.condition}
		report.MarkIncomplete()
		view.condition, view.prefixCondition = report.Condition, report.PrefixCondition
	}
	return view
}

func (m *model) buildState(view replicaView) recovery.State {
	last, commit := m.get(view.last), m.get(view.commit)
	built := recovery.State{Term: uint64(view.term), Log: last.log, Commit: commit.id, Membership: m.getMembership(view.known)}
	for _, pending := range last.memberships[len(commit.memberships):] {
		built.Pending = append(built.Pending, pending.Descriptor)
	}
	if view.truncated != 0 {
		built.Log.Start = m.get(view.truncated).id
		for len(built.Log.TermEnds) > 0 && built.Log.TermEnds[0].Index <= built.Log.Start.Index {
			built.Log.TermEnds = built.Log.TermEnds[1:]
		}
	}
	return built
}
