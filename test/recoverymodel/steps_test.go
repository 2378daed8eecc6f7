package recoverymodel

import (
	"fmt"
	"strconv"

	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

// termCycle hides the terms that a cold start or a recovery skips from scenario.maxTerm.
const termCycle = recovery.ColdStartTermSkip

type stepKind uint8

const (
	stepCampaign stepKind = iota
	stepVote
	stepPropose
	stepChange
	stepSync
	stepReplicate
	stepSnapshot
	stepDelayAppend
	stepDeliverAppend
	stepCommit
	stepApply
	stepApplySplit
	stepAsk
	stepDelayResponse
	stepDeliverResponse
	stepLearn
	stepCreate
	stepAnnounce
	stepRestart
	stepReportCommit
	stepFetchRecords
	stepCopy
	stepRestore
	stepErase
	stepDamage
	stepJoin
	stepStartRun
	stepStartCommand
	stepSurvey
	stepPlan
	stepStop
	stepResume
	stepConfirm
	stepForce
	stepKindCount
	// stepRunCopy occurs in no walk. It is not counted, so that each walk keeps its random numbers.
	stepRunCopy = stepKindCount
)

// step is one transition. For the steps of a run, peer is the run's slot.
type step struct {
	kind        stepKind
	group       groupID
	actor, peer uint8
	argument    uint32
}

var (
	changeKinds = [...]feature{withDemotion, withPromotion, withAddition, withRemoval, withSplit}
	changeNames = [...]string{"demotion", "promotion", "addition", "removal", "split"}
)

func (set serverSet) String() (names string) {
	for i := range set.all() {
		names += string(getAddress(i))
	}
	return "{" + names + "}"
}

// String is unique among the steps of one state, so a trace can be replayed from its text.
func (s step) String() string {
	actor, peer, number := string(getAddress(int(s.actor))), string(getAddress(int(s.peer))), strconv.Itoa(int(s.argument))
	run := fmt.Sprint("run ", s.peer+1)
	text := [...]string{
		stepCampaign:        actor + " campaigns in term " + number,
		stepVote:            actor + " votes for " + peer,
		stepPropose:         actor + " proposes an order",
		stepChange:          actor + " proposes the " + changeNames[int(s.argument)%len(changeNames)] + " of " + peer,
		stepSync:            actor + " syncs",
		stepReplicate:       actor + " replicates to " + peer + " through index " + number,
		stepSnapshot:        actor + " sends " + peer + " a snapshot",
		stepDelayAppend:     actor + " sends " + peer + " a delayed append",
		stepDeliverAppend:   actor + " receives the delayed append",
		stepCommit:          actor + " commits index " + number,
		stepApply:           actor + " applies the membership",
		stepApplySplit:      actor + " applies the split",
		stepAsk:             actor + " asks " + peer + [...]string{"", ", which lacks its acknowledgement"}[s.argument%2],
		stepDelayResponse:   actor + " asks " + peer + ", whose response is delayed",
		stepDeliverResponse: actor + " receives the delayed response",
		stepLearn:           actor + " learns the membership from " + peer,
		stepCreate:          actor + " creates the replica that " + peer + " lists",
		stepAnnounce:        actor + " creates the replica that " + peer + " announces",
		stepRestart:         actor + " restarts" + [...]string{"", " and misses its damage"}[s.argument%2],
		stepReportCommit:    actor + " reports its commit",
		stepFetchRecords:    actor + " fetches the records",
		stepCopy:            actor + " has its disk copied",
		stepRestore:         actor + " restarts on the copy",
		stepErase:           actor + " restarts on an empty disk",
		stepDamage:          actor + " finds its store corrupt and its log " + [...]string{"whole", "truncated", "unreadable"}[s.argument%3],
		stepJoin:            actor + " joins through " + peer,
		stepStartRun:        run + " is a server's, and reaches " + serverSet(s.argument%32).String(),
		stepStartCommand:    run + " names " + serverSet(s.argument>>8%32).String() + ", and reaches " + serverSet(s.argument%32).String(),
		stepSurvey:          run + " surveys " + actor,
		stepPlan:            run + " plans",
		stepStop:            run + " stops " + actor,
		stepResume:          actor + " resumes",
		stepConfirm:         run + " confirms its plan",
		stepForce:           run + " forces its membership",
		stepRunCopy:         "all restart, " + actor + " on a copy that has " + [...]string{"run", "removed " + peer, "replaced " + peer, "added " + peer}[s.argument%4],
	}[s.kind]
	switch {
	case s.kind == stepChange && s.getReplacedVoter() != 0:
		text = actor + " proposes that " + peer + " replaces " + s.getReplacedVoter().String()
	case s.kind == stepChange && changeKinds[s.argument] == withSplit:
		return actor + " proposes the split"
	case s.kind == stepDamage && damageKind(s.argument) == damageLosesLogEnd:
		return fmt.Sprintf("%s loses the end of its log of group %d", actor, s.group)
	case s.group == childGroup:
		return "child: " + text
	}
	return text
}

// stepList collects the steps that may be enabled.
type stepList struct {
	*model
	steps []step
	group groupID
	actor int
}

func (l *stepList) addIf(isAllowed bool, kind stepKind, peer int, argument uint32) {
	if isAllowed && (!l.includes(withPhases) || l.isInPhase(kind)) && (!l.includes(withForgottenChild) || l.isInChildPhase(kind)) {
		l.steps = append(l.steps, step{kind, l.group, uint8(l.actor), uint8(peer), argument})
	}
}

// listSteps appends every step within the scenario's bounds that may be enabled.
func (m *model) listSteps(steps []step) []step {
	l := stepList{model: m, steps: steps}
	for l.actor = range m.serverCount {
		l.addServerSteps()
	}
	for _, g := range m.getGroups() {
		l.group = g.id
		for l.actor = range m.serverCount {
			l.addReplicaSteps(g)
			if g.replicas[l.actor].role == roleLeader {
				l.addLeaderSteps(g)
			}
		}
		for slot := range m.runs {
			l.addRunSteps(g, slot)
		}
	}
	return l.steps
}

func (l *stepList) addServerSteps() {
	i := l.actor
	l.addIf(l.used.restarts < l.limits.restarts, stepRestart, i, 0)
	l.addIf(l.used.restarts < l.limits.restarts && l.used.damages > 0, stepRestart, i, 1)
	l.addIf(l.includes(withCommitRecords), stepFetchRecords, i, 0)
	canCopy := l.used.restores < l.limits.restores && l.findCopy(0) != nil
	l.addIf(canCopy && (l.copiedServers == 0 || l.copiedServers.has(i)), stepCopy, i, 0)
	l.addIf(l.used.restores < l.limits.restores && l.findCopy(makeSet(i)) != nil, stepRestore, i, 0)
	l.addIf(l.used.erasures < l.limits.erasures, stepErase, i, 0)
	l.addIf(l.hasUnappliedSplit(&l.groups[parentGroup].replicas[i]), stepApplySplit, i, 0)
	for j := range l.serverCount {
		for exercise := range exerciseCount {
			l.addIf(l.includes(withRunCopy) && l.copyEntry == 0 && (j == i) == (exercise == exerciseWrites), stepRunCopy, j, uint32(exercise))
		}
		l.addIf(!l.servers[i].disk.hasJoined && (j == i) != l.includes(withMetadataGroup), stepJoin, j, 0)
	}
}

func (l *stepList) addReplicaSteps(g *group) {
	i, r := l.actor, &g.replicas[l.actor]
	// A higher term than the next stands for the terms that rejected messages carry.
	highestTerm := findHighestTerm(g)
	for term := max(r.disk.term+1, highestTerm/termCycle*termCycle+2); r.isInRaft() && term <= highestTerm+1; term++ {
		l.addIf(term%termCycle <= l.maxTerm, stepCampaign, i, term)
		// Two elections that each skip fewer terms than a cold start may add up to one.
		maySkip := l.includes(withColdStarts) && uint64(term)-l.get(r.last).id.Term < recovery.ColdStartTermSkip
		l.addIf(maySkip && term%termCycle <= l.maxTerm, stepCampaign, i, term+recovery.ColdStartTermSkip)
	}
	l.addIf(r.disk.last != r.last || r.disk.commit != l.roundCommit(r.commit), stepSync, i, 0)
	l.addIf(l.delayedAppend.term != 0 && l.delayedAppend.group == g.id && int(l.delayedAppend.to) == i, stepDeliverAppend, i, 0)
	l.addIf(l.delayedResponse.view.known != 0 && l.delayedResponse.group == g.id && int(l.delayedResponse.to) == i, stepDeliverResponse, i, 0)
	l.addIf(r.role == roleStopped, stepResume, i, 0)
	canDamage := l.used.damages < l.limits.damages && (l.changedServers == 0 || l.changedServers.has(i) && g.id == parentGroup)
	l.addIf(canDamage, stepDamage, i, uint32(damageKeepsLog))
	l.addIf(canDamage && l.includes(withTruncatedLogs), stepDamage, i, uint32(damageTruncatesLog))
	l.addIf(canDamage && l.includes(withUnreadableLogs), stepDamage, i, uint32(damageLosesLog))
	l.addIf(canDamage && l.includes(withLostLogEnds), stepDamage, i, uint32(damageLosesLogEnd))
	needsResponses := l.needsResponses(g, i)
	for j := range (l.getServers() &^ makeSet(i)).all() {
		peer := &g.replicas[j]
		l.addIf(peer.role == roleCandidate, stepVote, j, 0)
		l.addIf(needsResponses, stepAsk, j, 0)
		l.addIf(r.role == roleWaiting && peer.role == roleLeader, stepAsk, j, 1)
		l.addIf(needsResponses && l.used.delays < l.limits.delays && l.includes(withDelayedResponses), stepDelayResponse, j, 0)
		l.addIf(r.role != roleAbsent && l.get(peer.known).parent != 0, stepLearn, j, 0)
		l.addIf(r.role == roleAbsent && peer.role != roleAbsent, stepCreate, j, 0)
		l.addIf(r.role == roleAbsent && g.id == childGroup, stepAnnounce, j, 0)
	}
}

func (l *stepList) addLeaderSteps(g *group) {
	i, r := l.actor, &g.replicas[l.actor]
	canAppend := l.used.entries < l.limits.entries
	l.addIf(canAppend, stepPropose, i, 0)
	l.addIf(l.includes(withApplyLag), stepApply, i, 0)
	l.addIf(l.includes(withCommitRecords), stepReportCommit, i, 0)
	for id := r.last; id > r.commit; id = l.get(id).parent {
		l.addIf(true, stepCommit, i, uint32(l.get(id).id.Index))
	}
	for j := range l.serverCount {
		for index, change := range changeKinds {
			isTarget := j != i && (l.changedServers == 0 || l.changedServers.has(j))
			if change == withSplit {
				isTarget = j == i
			}
			l.addIf(isTarget && l.includes(change) && canAppend && l.used.changes < l.limits.changes, stepChange, j, uint32(index))
		}
		if j == i {
			continue
		}
		l.addReplacements(g, j)
		// An append that the member already has matters only if it can commit, or is a heartbeat.
		common := l.findCommonPrefix(r.last, g.replicas[j].last)
		for id := r.last; id != 0 && id >= max(common, r.matches[j]); id = l.get(id).parent {
			l.addIf(id != common || l.get(id).parent != 0, stepReplicate, j, uint32(l.get(id).id.Index))
		}
		l.addIf(r.disk.hasSplit && !g.replicas[j].disk.hasSplit, stepSnapshot, j, 0)
		l.addIf(l.used.delays < l.limits.delays && l.includes(withDelayedAppends), stepDelayAppend, j, 0)
	}
}

func (l *stepList) addRunSteps(g *group, slot int) {
	r := &l.runs[slot]
	l.actor = 0
	if l.used.runs < l.limits.runs && (slot == 0 || l.includes(withOverlappingRuns) && l.runs[0].phase != phaseIdle) {
		l.addRunStarts(g, slot)
	}
	if r.group != g.id {
		return
	}
	l.addIf(r.phase == phaseSurveying, stepPlan, slot, 0)
	l.addIf(r.phase == phaseStopping && !l.includes(withSlowSurveys) || r.phase == phaseConfirming, stepConfirm, slot, 0)
	l.addIf(r.phase == phaseForcing && l.used.entries < l.limits.entries, stepForce, slot, 0)
	for l.actor = range l.serverCount {
		l.addIf(r.members.has(l.actor), stepStop, slot, 0)
		l.addIf(r.phase >= phaseSurveying && r.phase <= phaseConfirming && l.includes(withSlowSurveys), stepSurvey, slot, 0)
	}
}

// addRunStarts lets an operator name one server, or none of this group. Two are two faulty disks.
func (l *stepList) addRunStarts(g *group, slot int) {
	known, mayNeedRun := l.findNewestKnown(g, l.getServers()), l.used.erasures+l.used.damages+l.used.restores > 0 || l.copyEntry != 0
	for i := range l.get(known).getMembers().all() {
		mayNeedRun = mayNeedRun || !l.hasMember(g, known, i)
	}
	for reachable := range l.getServers() + 1 {
		if reachable.count() < 2 || known == 0 {
			continue
		}
		l.addIf(mayNeedRun && (!l.includes(withExactReach) || reachable == l.getServers()), stepStartRun, slot, uint32(reachable))
		if !l.includes(withOperator) || l.includes(withOneCommand) && l.used.runs > 0 {
			continue
		}
		for named := range l.getServers() + 1 {
			isAllowed := named == 0 && mayNeedRun || named.count() == 1 || named.count() == 2 && l.includes(withTwoNames)
			// A copy beside a declared voter of the cluster cannot be detected.
			isAllowed = isAllowed && (!l.includes(withRunCopy) || named&(makeSet(l.voterCount)-1) == 0)
			isAllowed = isAllowed && (!l.includes(withExactReach) || reachable == l.getServers()&^named)
			l.addIf(isAllowed, stepStartCommand, slot, uint32(named)<<8|uint32(reachable))
		}
	}
}

// isInPhase orders the steps of a scenario that has withPhases.
func (m *model) isInPhase(kind stepKind) bool {
	g := &m.groups[parentGroup]
	hasProposedChanges, hasFaults := m.used.changes == m.limits.changes, m.used.restores+m.used.damages > 0
	hasCommittedChanges := hasProposedChanges && m.get(g.acknowledged).membership == m.get(g.replicas[0].last).membership
	switch kind {
	case stepCopy:
		return m.used.entries == 0
	case stepErase:
		return hasCommittedChanges && m.used.restores == 0
	case stepDamage:
		return hasProposedChanges && m.used.restores == 0
	case stepPropose, stepRestore:
		return hasCommittedChanges || hasFaults
	case stepCampaign, stepStartRun, stepStartCommand:
		return hasFaults
	default:
		return true
	}
}

// isInChildPhase orders the steps of a scenario that has withForgottenChild.
func (l *stepList) isInChildPhase(kind stepKind) bool {
	switch kind {
	case stepCopy:
		return l.used.entries == 0 && l.diskCopies[0].owner == 0
	case stepErase:
		return l.hasProposedEntry(l.groups[childGroup].acknowledged)
	case stepRestore:
		return l.used.erasures > 0
	case stepApplySplit, stepAnnounce:
		return l.used.restores == 0
	case stepCampaign, stepPropose, stepStartRun:
		return l.group == childGroup
	default:
		return true
	}
}

// takeStep reports whether the step was enabled, and whether its result is within the limit of R1.
func (m *model) takeStep(next step) (isEnabled, isWithinLimit bool) {
	if !m.executeStep(next) {
		return false, false
	}
	m.recordUnsplitRanges()
	faultCount := m.findFaultyServers().count()
	return true, faultCount <= 1 || faultCount == 2 && m.includes(withTwoFaults) || m.includes(withAllFaults)
}

func (m *model) executeStep(next step) bool {
	g, i, j := &m.groups[next.group], int(next.actor), int(next.peer)
	r := &g.replicas[i]
	switch next.kind {
	case stepCampaign:
		return m.campaign(g, i, next.argument)
	case stepVote:
		return m.grantVote(g, i, j)
	case stepPropose:
		return m.proposeOrder(g, i)
	case stepChange:
		if replaced := next.getReplacedVoter(); replaced != 0 {
			return m.proposeReplacement(g, i, j, replaced)
		}
		return m.proposeChange(g, i, j, changeKinds[next.argument])
	case stepSync:
		m.syncDisk(r)
		return true
	case stepReplicate:
		return m.replicate(g, i, j, m.findPrefix(r.last, uint64(next.argument)), false)
	case stepSnapshot:
		return m.replicate(g, i, j, r.commit, true)
	case stepDelayAppend:
		return m.delayAppend(g, i, j)
	case stepDeliverAppend:
		return m.deliverAppend()
	case stepCommit:
		return m.commitEntry(g, i, m.findPrefix(r.last, uint64(next.argument)))
	case stepApply:
		return m.applyMembership(g, i)
	case stepApplySplit:
		return m.applySplit(i)
	case stepAsk:
		return m.askPeer(g, i, j, next.argument == 1)
	case stepDelayResponse:
		return m.delayResponse(g, i, j)
	case stepDeliverResponse:
		return m.deliverResponse()
	case stepLearn:
		return m.learnFromPeer(g, i, j)
	case stepCreate:
		return m.createAbsentReplica(g, i, g.replicas[j].known)
	case stepAnnounce:
		return m.announceChild(i, j)
	case stepRestart:
		return m.restartProcess(i, next.argument == 1)
	case stepReportCommit:
		return m.reportCommit(g, i)
	case stepFetchRecords:
		return m.fetchRecords(i)
	case stepCopy:
		return m.copyDisk(i)
	case stepRestore:
		m.dropReportsOf(g, i)
		return m.restoreDisk(i)
	case stepRunCopy:
		return m.restartOnRunCopy(i, j, copyExercise(next.argument))
	case stepErase:
		return m.eraseDisk(i)
	case stepDamage:
		return m.damageStore(g, i, damageKind(next.argument))
	case stepJoin:
		return m.joinCluster(i, j)
	case stepResume:
		return m.resumeReplica(g, i)
	default:
		return m.executeRunStep(next, &m.runs[j])
	}
}

func (m *model) executeRunStep(next step, r *run) bool {
	switch next.kind {
	case stepSurvey:
		return m.surveyServer(r, int(next.actor))
	case stepPlan:
		_, err := m.planRun(r, true)
		return err == nil
	case stepStop:
		return m.stopReplica(r, int(next.actor))
	case stepConfirm:
		return m.confirmRun(r, true) == nil
	case stepForce:
		return m.forceMembership(r)
	default:
		return m.startRun(next, r)
	}
}

// startRun starts a run whose first survey would now give a plan.
func (m *model) startRun(next step, r *run) bool {
	started := m.newRun(&m.groups[next.group], serverSet(next.argument), next.kind == stepStartCommand, serverSet(next.argument>>8))
	planned := started
	if _, err := m.planRun(&planned, true); err != nil {
		return false
	}
	if *r = planned; m.includes(withSlowSurveys) && m.walkCount > 0 {
		*r = started
	}
	if m.used.runs++; m.includes(withAtomicRuns) {
		// Only a disagreement between NewPlan and ConfirmPlan could fail it, which leaves the members stopped.
		_ = m.executeRun(r)
		*r = run{}
	}
	return true
}
