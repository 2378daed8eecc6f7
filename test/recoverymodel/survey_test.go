package recoverymodel

import (
	"cmp"
	"errors"
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

// serverView is a server's response to a survey.
type serverView struct {
	replica      replicaView
	held         heldRanges
	disk         serverDisk
	restartCount uint8
	isUnsplit    bool
}

type runPhase uint8

const (
	phaseIdle runPhase = iota
	phaseSurveying
	phaseStopping
	phaseConfirming
	phaseForcing
)

// run is one attempt at S27. Its requests may arrive late and repeatedly, until another run takes its slot.
type run struct {
	// views are the responses of the servers in surveyed to the survey in progress.
	views              [maxServerCount]serverView
	surveyed, expected serverSet
	// stops are the requests of the first plan, for the servers in members.
	stops                 [maxServerCount]stopRequest
	members               serverSet
	exemptID, exemptEpoch uint8
	force                 forceRequest
	// recorded is the group's record in the directory, which the run has read before its first survey.
	recorded entryID
	// namedCounts holds the identities that the operator has named.
	namedCounts             identityCounts
	isOperator, acceptsLoss bool
	group                   groupID
	number                  uint8
	phase                   runPhase
}

// stopRequest also holds the process of every other server of the first survey, and the token of the response.
type stopRequest struct {
	last                    entryID
	id, restartCount, token uint8
	mayBeRemoved            bool
}

type forceRequest struct {
	// entry continues log, which is that of the replica sourceID on server source.
	entry, log                 entryID
	survivor, source, sourceID uint8
	token, restartCount        uint8
}

// identityCounts stands for the first identities of each server.
type identityCounts [maxServerCount]uint8

func (counts identityCounts) listNodes() (nodes []keyspace.NodeID) {
	for i, count := range counts {
		for identity := range count {
			nodes = append(nodes, keyspace.NodeID(makeID(i, identity)))
		}
	}
	return nodes
}

func (r *run) getAuthority() recovery.Authority {
	return recovery.Authority{IsOperator: r.isOperator, AcceptsLoss: r.acceptsLoss, Named: r.namedCounts.listNodes()}
}

// buildSurvey gives a directory that lists every server and, as it may lag, no shard.
func (m *model) buildSurvey(r *run) *recovery.Survey {
	survey := &recovery.Survey{Servers: make([]recovery.ServerReport, 0, m.serverCount)}
	for i := range r.surveyed.all() {
		view := &r.views[i]
		report := recovery.ServerReport{
			Address: getAddress(i), NodeID: keyspace.NodeID(makeID(i, view.disk.identity)), Process: recovery.ProcessID(makeID(i, view.restartCount)),
			MetadataEpoch: uint64(view.disk.metadataEpoch), HeldRanges: m.listRanges(view.held),
			HasDiskFault: m.includes(withDiskFaults) && view.replica.condition == recovery.ConditionDamaged,
		}
		if view.isUnsplit {
			report.UnsplitRanges = []keyspace.Range{unsplitRange}
		}
		report.Replicas = m.appendReport(nil, i, view.replica)
		// Only such a run looks at the other group, and no other step comes between its own.
		if r.acceptsLoss {
			report.Replicas = m.appendReport(report.Replicas, i, m.getView(&m.groups[parentGroup+childGroup-r.group], i))
		}
		survey.Servers = append(survey.Servers, report)
	}
	if !m.includes(withMetadataGroup) {
		survey.Directory = &recovery.Directory{Servers: make([]recovery.Identity, m.serverCount)}
		if r.recorded != 0 {
			survey.Directory.Commits = recovery.CommitRecords{m.getShard(r.group): m.get(r.recorded).id}
		}
		for i := range m.serverCount {
			survey.Directory.Servers[i] = recovery.Identity{Address: getAddress(i), NodeID: keyspace.NodeID(makeID(i, m.servers[i].disk.identity))}
		}
	}
	m.weakening.filterSurvey(survey)
	return survey
}

func (m *model) appendReport(reports []recovery.ReplicaReport, i int, view replicaView) []recovery.ReplicaReport {
	if view.known == 0 {
		return reports
	}
	return append(reports, recovery.ReplicaReport{
		ID: keyspace.ReplicaID(view.id), Condition: view.condition, PrefixCondition: view.prefixCondition, State: m.buildState(view), Token: encodeToken(i, view.token),
		HasRejoined: view.hasRejoined, WasCurrent: view.wasCurrent, HasSplitRows: view.hasSplitRows, MayBeRemoved: view.mayBeRemoved,
		RelayedCommits: m.buildRelayedCommits(view), DeclaredNodes: view.declaredCounts.listNodes(), IsAtSplit: m.get(view.commit).origin != 0,
		MissingCommit:  recovery.EntryID{Index: uint64(view.missingIndex), Term: uint64(view.missingTerm)},
		CommittedRange: m.getMembership(cmp.Or(view.commit, view.known)).Range, History: m.getHistory(view.commit, view.known),
	})
}

func encodeToken(server int, token uint8) uint64 {
	if token == 0 {
		return 0
	}
	return makeID(server, token)
}

// newRun returns a run that will survey the servers in reachable. An operator names the
// identities that the servers in named have had, except that of an empty disk that answers.
func (m *model) newRun(g *group, reachable serverSet, isOperator bool, named serverSet) run {
	created := run{expected: reachable, isOperator: isOperator, group: g.id, number: m.used.runs + 1, phase: phaseSurveying, recorded: g.recorded}
	for i := range named.all() {
		if created.namedCounts[i] = m.servers[i].identityCount + 1; reachable.has(i) && g.replicas[i].disk.id == 0 {
			created.namedCounts[i] = m.servers[i].disk.identity
		}
	}
	return created
}

// surveyServer is one response to either survey.
func (m *model) surveyServer(r *run, i int) bool {
	if !r.expected.has(i) || r.phase == phaseConfirming && r.surveyed.has(i) {
		return false
	}
	if r.phase == phaseStopping {
		r.phase = phaseConfirming
	}
	r.surveyed |= makeSet(i)
	r.views[i] = serverView{replica: m.getView(&m.groups[r.group], i), held: m.getHeldRanges(i), disk: m.servers[i].disk, restartCount: m.servers[i].restartCount, isUnsplit: m.servers[i].isUnsplit}
	return true
}

// completeSurvey asks the servers that have not responded, unless each response is a step of its own.
func (m *model) completeSurvey(r *run, isAtomic bool) {
	if isAtomic {
		for i := range (r.expected &^ r.surveyed).all() {
			m.surveyServer(r, i)
		}
	}
}

// planRun ends the first survey. It leaves r unchanged if it returns an error.
func (m *model) planRun(r *run, isAtomic bool) (recovery.Plan, error) {
	next := *r
	m.completeSurvey(&next, isAtomic)
	plan, err := m.weakening.createPlan(recovery.NewPlan, m.getShard(r.group), m.buildSurvey(&next), r.getAuthority())
	if err != nil {
		return plan, err
	}
	for i := range next.surveyed.all() {
		next.stops[i].restartCount = next.views[i].restartCount
	}
	for _, member := range plan.Members {
		i := getServer(member.Address)
		next.members, next.stops[i].id, next.stops[i].last = next.members|makeSet(i), uint8(member.ID), next.views[i].replica.last
		next.stops[i].mayBeRemoved = slices.Contains(plan.ListRemoved(), member.ID)
	}
	if m.weakening != neverExempts {
		next.exemptID, next.exemptEpoch = uint8(plan.Exempt.Voter), uint8(plan.Exempt.Epoch)
	}
	next.phase, next.expected, next.surveyed, next.views = phaseStopping, next.surveyed, 0, [maxServerCount]serverView{}
	*r = next
	return plan, nil
}

// stopReplica delivers a stop request. Its response is lost once the second survey has begun.
func (m *model) stopReplica(r *run, i int) bool {
	g, request := &m.groups[r.group], &r.stops[i]
	target := &g.replicas[i]
	if !r.members.has(i) || target.role <= roleLost || target.disk.id != request.id || m.servers[i].restartCount != request.restartCount ||
		target.last != request.last || target.stoppingRun == r.number || target.stopCount == m.maxStopCount && m.maxStopCount != 0 {
		return false
	}
	if target.role == roleDamaged {
		target.disk.isRetired = m.weakening != neverRetires
	} else {
		target.disk.mayBeRemoved = target.disk.mayBeRemoved || request.mayBeRemoved && m.weakening != forgetsPlannedRemoval
		m.syncDisk(target)
		m.leaveRaft(g, i, roleStopped, recovery.ExemptVoter{Voter: keyspace.ReplicaID(r.exemptID), Epoch: uint64(r.exemptEpoch)})
	}
	for j, count := range r.namedCounts {
		target.disk.declaredCounts[j] = max(target.disk.declaredCounts[j], count)
	}
	target.stopCount++
	if target.token, target.stoppingRun = target.stopCount, r.number; r.phase == phaseStopping && request.token == 0 {
		request.token = target.token
	}
	return true
}

// resumeReplica ends a stop, on request or at any timeout.
func (m *model) resumeReplica(g *group, i int) bool {
	if g.replicas[i].role != roleStopped {
		return false
	}
	m.leaveRaft(g, i, roleWaiting, m.rejoins[g.id][i].Exempt)
	m.evaluateResponses(g, i)
	return true
}

// confirmRun ends the second survey. It leaves r unchanged if it returns an error.
func (m *model) confirmRun(r *run, isAtomic bool) error {
	next, shard := *r, m.getShard(r.group)
	m.completeSurvey(&next, isAtomic)
	first, second := &recovery.Survey{}, m.buildSurvey(&next)
	var stops []recovery.Stop
	var removed []keyspace.ReplicaID
	for i := range r.expected.all() {
		first.Servers = append(first.Servers, recovery.ServerReport{Address: getAddress(i), Process: recovery.ProcessID(makeID(i, r.stops[i].restartCount))})
		if token := r.stops[i].token; token != 0 {
			stops = append(stops, recovery.Stop{Shard: shard, Token: encodeToken(i, token)})
		}
		if r.stops[i].mayBeRemoved {
			removed = append(removed, keyspace.ReplicaID(r.stops[i].id))
		}
	}
	if m.weakening != acceptsAnyStop {
		second.KeepStopped(first, stops)
	}
	confirm := recovery.ConfirmPlan
	if m.weakening == acceptsRunningMembers {
		confirm = recovery.NewPlan
	}
	plan, err := m.weakening.createPlan(confirm, shard, second, r.getAuthority())
	if err = cmp.Or(m.weakening.filterPlan(&plan, err), plan.CheckRemovals(removed)); err != nil {
		return err
	}
	survivor := getServer(plan.Survivor.Address)
	source := survivor
	if plan.Force.Source.ID != 0 {
		source = getServer(plan.Force.Source.Address)
	}
	log := next.views[source].replica
	forced := entryKey{configuration: decodeForcedMembership(plan.Force.Membership), parent: log.last, proposer: plan.Survivor.Process, group: r.group, id: plan.Force.Membership.Entry, isForced: true}
	for _, split := range plan.Force.Splits {
		forced.parent = m.intern(entryKey{configuration: decodeForcedMembership(split.Membership), parent: forced.parent, proposer: forced.proposer, id: split.Membership.Entry})
	}
	if rewritten := m.findRewrittenEntry(&next, plan); rewritten != 0 {
		if forced.parent = rewritten; m.get(rewritten).parent != log.last || !m.get(rewritten).isForced {
			m.violated |= propertyNoPanic
		}
	}
	m.checkPlan(&next, plan, source)
	r.force = forceRequest{m.intern(forced), log.last, uint8(survivor), uint8(source), log.id, uint8(plan.Force.Token), next.views[survivor].restartCount}
	r.phase, r.surveyed, r.views = phaseForcing, 0, [maxServerCount]serverView{}
	return nil
}

// forceMembership makes the survivor take the plan's log, and commit the forced entry.
func (m *model) forceMembership(r *run) bool {
	g, request := &m.groups[r.group], r.force
	i, forced := int(request.survivor), m.get(request.entry)
	survivor, source := &g.replicas[i], &g.replicas[request.source]
	if !survivor.isIntact() || m.servers[i].restartCount != request.restartCount || source.disk.id != request.sourceID {
		return false
	}
	isStopped := survivor.role == roleStopped && survivor.token == request.token
	if !isStopped && m.weakening != forcesWithoutToken && m.weakening != acceptsRunningMembers || source != survivor && source.last != request.log {
		return false
	}
	if source.last != request.log || uint64(survivor.disk.term) >= forced.id.Term && m.weakening != forcesInSameTerm || survivor.known != 0 && m.get(survivor.known).epoch >= forced.epoch {
		m.violated |= propertyR3
	}
	m.recordEntry(request.entry)
	survivor.disk.isRetired, survivor.disk.isIncomplete = false, false
	survivor.last, survivor.commit, survivor.known, survivor.reportedCommit = request.entry, request.entry, request.entry, 0
	survivor.disk.term, r.phase = uint32(forced.id.Term), phaseIdle
	m.syncDisk(survivor)
	m.updateRejoin(g, i, func(rejoin *recovery.Rejoin) { rejoin.MissingCommit = recovery.EntryID{} })
	m.leaveRaft(g, i, roleWaiting, m.rejoins[g.id][i].Exempt)
	m.evaluateResponses(g, i)
	return true
}

var errNotForced = errors.New("the survivor has refused the forced membership")

// executeRun carries out a planned run with no other step in between.
func (m *model) executeRun(r *run) error {
	for i := range r.members.all() {
		m.stopReplica(r, i)
	}
	err := m.confirmRun(r, true)
	if err == nil && !m.forceMembership(r) {
		return errNotForced
	}
	return err
}
