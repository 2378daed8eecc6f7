package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// The errors of NewPlan. Each may be wrapped.
var (
	// ErrHasLeader reports a group that commits.
	ErrHasLeader = errors.New("the shard has a leader")
	// ErrNotNeeded reports a group whose voters can all take part in an election.
	ErrNotNeeded = errors.New("every voter answers, but none leads yet")
	// ErrSilentServers reports servers that must answer first, or be declared lost.
	ErrSilentServers = errors.New("servers do not answer")
	// ErrNeedsDirectory reports a survey without the directory, which every recovery of a data shard needs.
	ErrNeedsDirectory = errors.New("the metadata group must confirm the shard's members and last commit")
	// ErrNeedsOperator reports more lost voters than a server may replace by itself.
	ErrNeedsOperator = errors.New("more than one voter is lost")
	// ErrCommitsMissing reports a recovery that only Authority.AcceptsLoss allows.
	ErrCommitsMissing = errors.New("no intact replica has or can copy every commit")
	// ErrMajorityMissing reports a recovery that may lose commits of which no member has heard. It needs Authority.AcceptsLoss too.
	ErrMajorityMissing = errors.New("a majority of the voters is lost or declared lost, so commits may be missing from the other replicas")
	// ErrNoSurvivor reports a group without an intact replica.
	ErrNoSurvivor = errors.New("no replica has an intact store")
	// ErrNoSpareServer reports that the survivor would be the only voter.
	ErrNoSpareServer = errors.New("no second server can take a replica")
)

// Plan is the recovery of one group (S27 step 3).
type Plan struct {
	// Members must be stopped.
	Members []Member
	// Missing holds the voters that are lost or named.
	Missing  []keyspace.Replica
	Survivor Member
	// Force is sent to Survivor.
	Force ForceRequest
	// Exempt, unless zero, is the one missing voter. Another voter will be the survivor, so a
	// stopped replica need not ask this one whether the plan is still in progress (Rejoin.Restart).
	Exempt ExemptVoter
	// NewerLogs holds the members that were not compared, and whose logs are newer than the chosen one.
	NewerLogs []Member
	// LosesCommits reports that the plan needs Authority.AcceptsLoss.
	LosesCommits bool
	// LacksKnownCommits reports a loss that the survey shows. Otherwise LosesCommits means that it cannot exclude one.
	LacksKnownCommits bool
	// SkipsVoters reports a survivor that is compared only because commits are lost anyway.
	SkipsVoters bool
	// UnconfirmedMember, unless empty, is the server of a member that may run on a copy that has run. Only an operator's plan passes one.
	UnconfirmedMember keyspace.Address
	// Reverted is all of a plan that comes with ErrOnlySplitRows.
	Reverted []Member
}

// NewPlan plans the recovery of shard from a first survey.
func NewPlan(shard keyspace.ShardID, survey *Survey, authority Authority) (Plan, error) {
	plan, err := newGroup(shard, survey, authority, false).plan()
	if silence, isSilence := errors.AsType[*SilenceError](err); isSilence {
		silence.addLaterRounds(shard, survey, authority)
	}
	return plan, err
}

// ConfirmPlan plans it again from the second survey, on which KeepStopped has
// been called. Only this plan may be forced.
func ConfirmPlan(shard keyspace.ShardID, survey *Survey, authority Authority) (Plan, error) {
	return newGroup(shard, survey, authority, true).plan()
}

func (g *group) plan() (Plan, error) {
	if err := cmp.Or(g.checkSurvey(), g.checkHistories(), g.checkRemovedStores()); err != nil {
		return Plan{}, err
	}
	candidates := g.listCandidates()
	survivor, source, isFound := g.chooseRewriter(candidates)
	if !isFound {
		survivor, source, isFound = g.chooseSurvivor(candidates)
	}
	if !isFound {
		survivor, source, isFound = g.chooseRemovedSurvivor(candidates)
	}
	missingErr := g.checkRecordedCommit(source)
	if !isFound || !g.isComplete(survivor, source, candidates) {
		missingErr = ErrCommitsMissing
	}
	if isFound {
		missingErr = cmp.Or(g.checkClientCommits(source), missingErr)
	}
	lossErr := g.explainPossibleLoss(survivor, missingErr)
	plan := Plan{Missing: g.missing, LacksKnownCommits: missingErr != nil, LosesCommits: lossErr != nil}
	if plan.LosesCommits && (isFound || g.authority.AcceptsLoss || len(g.listFallbackReplicas()) > 0) {
		if err := g.admitFallbackReplicas(); err != nil {
			return Plan{}, err
		}
		// No other replica is kept then, so the newest log of any member loses least.
		survivor, source, isFound = g.chooseSurvivorWithLoss(slices.Concat(candidates, g.members, g.listRetainedLogs()))
	}
	if !isFound {
		return g.planWithoutSurvivor()
	}
	plan.Survivor, plan.Members, plan.UnconfirmedMember = survivor, g.listReplicasToStop(), g.findUnconfirmedMember()
	plan.SkipsVoters = survivor.Report.PrefixCondition == 0 && !g.known.HasRemoved(survivor.ID) &&
		!slices.ContainsFunc(candidates, func(m Member) bool { return m.ID == survivor.ID })
	for _, m := range g.members {
		if g.compareLogs(m, source) > 0 {
			plan.NewerLogs = append(plan.NewerLogs, m)
		}
	}
	switch {
	case plan.LosesCommits && !g.authority.AcceptsLoss:
		return plan, lossErr
	case !plan.LosesCommits && !g.isRecoveryNeeded():
		return Plan{}, ErrNotNeeded
	case g.shard != keyspace.MetaShardID && g.survey.Directory == nil:
		// Its record of the shard's last commit may be newer than the log of source.
		return Plan{}, ErrNeedsDirectory
	}
	if len(g.missing) == 1 && !g.authority.AcceptsLoss {
		plan.Exempt = ExemptVoter{g.missing[0].ID, g.known.Epoch}
	}
	var err error
	plan.Force, err = g.buildForceRequest(survivor, source, plan.LosesCommits)
	return plan, err
}

// listReplicasToStop returns the members, and the result of listRemovedStores.
func (g *group) listReplicasToStop() []Member {
	isMember := func(removed Member) bool {
		return slices.ContainsFunc(g.members, func(m Member) bool { return m.ID == removed.ID })
	}
	return slices.Concat(g.members, slices.DeleteFunc(g.listRemovedStores(), isMember))
}

// explainPossibleLoss returns why a plan that continues from survivor needs Authority.AcceptsLoss, or nil.
// missingErr is nil unless the plan lacks a commit that is known to exist.
func (g *group) explainPossibleLoss(survivor Member, missingErr error) error {
	if missingErr != nil {
		return g.explainIncompleteLogs(missingErr)
	}
	if g.isMajorityMissing() {
		return fmt.Errorf("%w: the missing voters are at %v", ErrMajorityMissing, keyspace.ListAddresses(g.missing))
	}
	if shard := g.findOldCopy(); shard != 0 {
		return fmt.Errorf("%w: its replica of shard %d lacks a reported commit", ErrOldCopy, shard)
	}
	if g.mayBeBypassed(survivor) {
		return fmt.Errorf("%w: that replica is at %s", ErrSurvivorMayBeRemoved, survivor.Address)
	}
	return g.checkDeclaredVoters()
}

func (g *group) buildForceRequest(survivor, source Member, losesCommits bool) (force ForceRequest, err error) {
	logged, _ := g.findCopiedDescriptor(survivor, source)
	keys := getLogRange(survivor, source, logged, losesCommits)
	var lostChildren []keyspace.Descriptor
	if losesCommits {
		if keys, lostChildren, err = g.divideRange(keys); err != nil {
			return force, err
		}
	}
	force = ForceRequest{Stop: Stop{g.known.ID, survivor.Report.Token}, Membership: g.buildMembership(survivor, source, logged, lostChildren, losesCommits)}
	force.Membership.Range = keys
	force.VerifiesStore = slices.ContainsFunc(g.known.Replicas, func(replica keyspace.Replica) bool {
		_, report := g.findReport(replica)
		return report != nil && force.Membership.HasRemoved(replica.ID)
	})
	if source.ID != survivor.ID {
		force.Source, force.SourceToken = source.Replica, source.Report.Token
		force.CommonIndex, _ = survivor.Report.Log.FindCommonIndex(source.Report.Log)
	}
	if len(force.Membership.Replicas) < minVoterCount {
		err = g.addSpare(&force.Membership, survivor)
	}
	if source.rewritesEntry {
		force.Splits = []ForcedSplit{{Membership: g.known}}
	}
	force.restoreChildren(lostChildren, survivor, g.survey.findServer(survivor.Address))
	return force, err
}

// checkSurvey returns nil if the survey shows every log that may hold a commit.
func (g *group) checkSurvey() error {
	switch {
	case g.survey.hasCompleteLeader(g.shard), g.survey.HasLeader(g.shard) && (!g.authority.IsOperator || g.isStoppedOnly):
		return ErrHasLeader
	case g.known.Epoch == 0:
		return g.explainUnreportedShard()
	case len(g.silent) > 0:
		return g.newSilenceError(keyspace.ListAddresses(g.silent))
	case !g.authority.IsOperator && g.hasManyLostVoters():
		// The voters of a copy's membership look lost.
		if err := g.checkHistories(); err != nil {
			return err
		}
		if len(g.listRemovedCandidates(EntryID{})) > 0 {
			return fmt.Errorf("%w: the voters at %v are lost, and only replicas that they have replaced remain", ErrCommitsMissing, keyspace.ListAddresses(g.missing))
		}
		return g.explainIncompleteLogs(fmt.Errorf("%w: those at %v", ErrNeedsOperator, keyspace.ListAddresses(g.missing)))
	case len(g.listSilentRequiredServers()) > 0:
		return g.newSilenceError(g.listSilentRequiredServers())
	case !g.mayBeObsolete():
		return nil
	case g.shard == keyspace.MetaShardID:
		// It cannot ask the directory, so the servers of its members stand in. A forced membership stays on
		// them (buildMembership, addSpare), and one that has an empty disk reports the epoch at which it joined.
		return nil
	case g.survey.Directory == nil:
		return ErrNeedsDirectory
	}
	if addresses := g.listUnsurveyedServers(); len(addresses) > 0 {
		return g.newSilenceError(addresses)
	}
	return nil
}

// explainUnreportedShard returns ErrNoSurvivor only if every server that could hold the shard has answered or is named.
func (g *group) explainUnreportedShard() error {
	if addresses := g.listSilentMembers(); len(addresses) > 0 {
		return g.newSilenceError(addresses)
	}
	var addresses []keyspace.Address
	if g.survey.Directory != nil {
		addresses = g.listUnsurveyedServers()
	} else {
		addresses = g.listFailedServers()
	}
	if len(addresses) > 0 {
		return g.newSilenceError(addresses)
	}
	return fmt.Errorf("%w: no server that answers has held the shard", ErrNoSurvivor)
}

// SilenceError is an ErrSilentServers that names the servers.
type SilenceError struct {
	Addresses []keyspace.Address
	// Cause is why the survey of one of them failed, or nil if its replica is not ready.
	Cause error
}

func (g *group) newSilenceError(addresses []keyspace.Address) error {
	err := &SilenceError{Addresses: addresses}
	for _, address := range addresses {
		err.Cause = cmp.Or(err.Cause, g.survey.Failures[address])
	}
	return err
}

func (e *SilenceError) Error() string {
	if e.Cause == nil {
		return fmt.Sprintf("the replicas at %v are not ready", e.Addresses)
	}
	return fmt.Sprintf("the servers at %v do not answer (%v)", e.Addresses, e.Cause)
}

func (e *SilenceError) Unwrap() error { return ErrSilentServers }

// chooseSurvivor returns the candidate with a store that has or can copy the newest log, and the owner of that log.
func (g *group) chooseSurvivor(candidates []Member) (survivor, source Member, isFound bool) {
	for _, candidate := range candidates {
		if !candidate.Report.canSurvive() {
			continue
		}
		best := candidate
		for _, damaged := range candidates {
			if damaged.isDamaged() && g.compareLogs(damaged, best) > 0 && g.canCopy(candidate, damaged) {
				best = damaged
			}
		}
		// ConditionIntact precedes ConditionRepaired.
		if cmp.Or(g.compareLogs(best, source), g.compareBypasses(candidate, survivor),
			cmp.Compare(survivor.Report.Condition, candidate.Report.Condition), g.compareLogs(candidate, survivor)) > 0 {
			survivor, source, isFound = candidate, best, true
		}
	}
	return survivor, source, isFound
}

// canCopy reports whether survivor can take the log of source without a gap, keep
// what it has committed, and remain or become a voter.
func (g *group) canCopy(survivor, source Member) bool {
	commonIndex, isFound := survivor.Report.Log.FindCommonIndex(source.Report.Log)
	_, hasDescriptor := g.findCopiedDescriptor(survivor, source)
	if !isFound || !hasDescriptor || commonIndex < survivor.Report.Commit.Index {
		return false
	}
	if g.known.HasRemoved(survivor.ID) {
		// A split that does not list the survivor would discard its rows of the child.
		return g.getLoggedDescriptor(source).Range == survivor.Report.CommittedRange
	}
	return !g.isLeavingIn(source, survivor.ID)
}

func (g *group) explainNoSurvivor() error {
	for _, m := range g.members {
		if m.Report.canSurvive() {
			return fmt.Errorf("%w among the voters; to continue from the one at %s, declare every voter lost with --accept-loss", ErrNoSurvivor, m.Address)
		}
	}
	var damaged []keyspace.Address
	for _, m := range g.members {
		if m.isDamaged() {
			damaged = append(damaged, m.Address)
		}
	}
	if len(damaged) > 0 {
		return fmt.Errorf("%w: those at %v are damaged", ErrNoSurvivor, damaged)
	}
	return cmp.Or(g.checkRetiredStores(), ErrNoSurvivor)
}

// isComplete reports whether the log of source has every commit that is known to
// exist (R4), and is as new as every log that may hold an unreported one (R6).
func (g *group) isComplete(survivor, source Member, candidates []Member) bool {
	log, newest := source.Report.Log, g.survey.findNewestDescriptor(g.known.ID)
	logged, _ := g.findCopiedDescriptor(survivor, source)
	lacksCommit := func(m Member) bool {
		return !source.Report.hasCommit(m.Report.Commit) || !log.Contains(m.Report.MissingCommit)
	}
	isNewer := func(m Member) bool { return CompareEntries(m.getLastEntry(), log.GetLast()) > 0 }
	return log.Contains(g.known.Entry) && logged.Epoch >= newest.Epoch && logged.Range.End <= newest.Range.End && !g.survey.hasChild(logged.Range) &&
		!slices.ContainsFunc(slices.Concat(g.members, g.namedMembers), lacksCommit) && !slices.ContainsFunc(slices.Concat(candidates, g.namedMembers), isNewer)
}

// getLogRange returns the keys that the survivor's store has once the log of source has applied.
func getLogRange(survivor, source Member, logged keyspace.Descriptor, losesCommits bool) keyspace.Range {
	// The forced entry commits every split in the log, even one that a newer membership has superseded.
	keys, pending := logged.Range, source.Report.Pending
	if losesCommits {
		// logged may be a membership that the log lacks.
		keys.End = min(survivor.Report.CommittedRange.End, source.Report.CommittedRange.End)
		if source.Report.Log.Start.Index > survivor.Report.Commit.Index {
			pending = slices.Concat(pending, survivor.Report.Pending)
		}
	}
	for _, descriptor := range pending {
		keys.End = min(keys.End, descriptor.Range.End)
	}
	return keys
}

// buildMembership returns the entry that follows the log of source, without its range and
// without a spare (S27 step 4). It also supersedes the memberships of lostChildren.
func (g *group) buildMembership(survivor, source Member, logged keyspace.Descriptor, lostChildren []keyspace.Descriptor, losesCommits bool) Membership {
	next := Membership{Descriptor: keyspace.Descriptor{ID: g.known.ID}, Entry: source.getLastEntry()}
	reported := append([]keyspace.Descriptor{g.survey.findNewestDescriptor(g.known.ID)}, lostChildren...)
	for _, m := range slices.Concat(g.members, g.namedMembers, []Member{survivor, source}) {
		next.Entry.Term, reported = max(next.Entry.Term, m.Report.Term), append(reported, m.Report.Pending...)
	}
	for _, descriptor := range reported {
		next.Epoch, next.NextReplicaID = max(next.Epoch, descriptor.Epoch+1), max(next.NextReplicaID, descriptor.NextReplicaID)
	}
	// The log may lack the known entry, whose term must not be used again.
	next.Entry = EntryID{Index: next.Entry.Index + 1, Term: max(next.Entry.Term, g.known.Entry.Term)}
	if losesCommits {
		// The survivor may have missed an earlier recovery that skipped terms.
		next.Entry.Term = max(next.Entry.Term, g.getMinLeaderTerm(), g.survey.findRecordedCommit(g.shard).Term)
		for _, commit := range g.survey.listClientCommits(g.shard) {
			next.Entry.Term = max(next.Entry.Term, commit.Term)
		}
		for _, child := range lostChildren {
			next.Entry.Term = max(next.Entry.Term, g.survey.findRecordedCommit(child.ID).Term)
		}
	}
	if next.Entry.Term++; losesCommits || len(g.missing) > 1 {
		next.Entry.Term += keyspace.UnseenTermCount
	}
	for _, m := range g.listReplicasToStop() {
		// A removal in the log may have committed, and its replica may yet hear of that.
		_, isRetained := logged.FindMember(m.ID)
		if m.ID == survivor.ID || isRetained && !m.isDamaged() && !losesCommits {
			m.IsLearner = false
			next.Replicas = append(next.Replicas, m.Replica)
		}
	}
	return next
}

// getMinLeaderTerm returns the term below which the directory may ignore a leader of the shard, or a server one of the metadata group.
func (g *group) getMinLeaderTerm() (term uint64) {
	if g.known.ID != keyspace.MetaShardID {
		return g.survey.Directory.HighestTerm
	}
	for _, server := range g.survey.Servers {
		term = max(term, server.MetadataTerm)
	}
	return term
}

// addSpare adds a second voter (R2). It prefers the server of a voter that is being
// replaced, which then cannot report the obsolete membership to a later recovery.
func (g *group) addSpare(next *Membership, survivor Member) error {
	getPenalty := func(server ServerReport) (penalty int) {
		// Without the directory, a server that has no replica may be a decommissioned one.
		if g.survey.Directory == nil && len(server.HeldRanges) == 0 {
			penalty++
		}
		if !slices.Contains(keyspace.ListAddresses(g.required), server.Address) {
			penalty += 4
		}
		// Only heartbeats show that a link works.
		if !slices.Contains(g.survey.findServer(survivor.Address).Peers, server.Address) {
			penalty++
		}
		// These are the faults of placement.Node.FindFault. The metadata group stays on its voters' servers despite them (checkSurvey).
		isFaulty := server.HasDiskFault || slices.Contains(server.SilentPeers, survivor.Address) ||
			slices.Contains(g.survey.findServer(survivor.Address).SilentPeers, server.Address)
		if isFaulty && g.known.ID == keyspace.MetaShardID {
			penalty += 2
		} else if isFaulty {
			penalty += 8
		}
		if g.survey.Directory != nil && slices.Contains(g.survey.Directory.Decommissioning, server.NodeID) {
			penalty += 16
		}
		if slices.Contains(g.authority.Named, server.NodeID) {
			penalty += 32
		}
		return penalty
	}
	servers := slices.DeleteFunc(slices.Clone(g.survey.Servers), func(server ServerReport) bool { return server.Address == survivor.Address })
	if len(servers) == 0 {
		return ErrNoSpareServer
	}
	spare := slices.MinFunc(servers, func(a, b ServerReport) int { return cmp.Compare(getPenalty(a), getPenalty(b)) })
	next.Replicas = append(next.Replicas, keyspace.Replica{ID: next.NextReplicaID, NodeID: spare.NodeID, Address: spare.Address})
	next.NextReplicaID, next.NamedProcess = next.NextReplicaID+1, spare.Process
	return nil
}
