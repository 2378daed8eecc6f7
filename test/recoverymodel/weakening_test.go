package recoverymodel

import (
	"errors"
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

// weakening is one departure from the rules. The model makes it by filtering what
// package recovery takes and returns, or by leaving out a duty of package replica.
type weakening uint8

const (
	noWeakening weakening = iota

	// S14.
	createsLostReplica
	skipsRejoinOfInitial
	skipsRejoinOfChild
	neverAnnouncesChild
	neverAwaitsChild
	countsForcedEntryOfChild
	ignoresInitialCommit
	ignoresHeldChild
	dropsSplitRows

	// S15.
	countsAbsentAsResponse
	skipsOneVoter
	ignoresPendingVoters
	ignoresNewerMembership
	countsOutdatedResponse
	ignoresReportedTerm
	votesInAdoptedTerm
	ignoresMatchEntry
	ignoresFloor
	neverLowersFloor
	ignoresMissingCommit
	ignoresSequence

	// S26.
	neverDemotes
	allowsOneVoter
	allowsLaggingVoters
	sendsToLearners
	neverSuppressesSends
	asksLeavingVoter
	acceptsRemovedSender

	// S27.
	respondsWhileStopped
	acceptsRunningMembers
	acceptsAnyStop
	forcesWithoutToken
	forcesInSameTerm
	forcesOneVoter
	acceptsLossSilently
	neverRecoversAutomatically
	actsAsOperator
	declaresMajority
	exemptsSkippedSplit
	ignoresSilentLearner
	surveysOnlyMembers
	ignoresMetadataEpoch
	alwaysComparesLearners
	neverComparesLearners
	ignoresPendingChanges
	erasesWithoutWaiting
	neverExempts
	exemptsBeforeRejoining
	trustsRestartedVoter
	neverRewritesEntry
	ignoresUnsplitRanges
	forgetsPlannedRemoval
	comparesOnlyLastEntries
	ignoresCommitOfRemoved

	// R6.
	ignoresDamagedLog
	neverCopiesDamagedLog
	neverRetires
	trustsRepairedSurvivor
	neverStopsRemovedStores
	ignoresNamedRemovedStore

	// S28.
	rejoinsWithoutConfirmingPeer
	recoversWithoutConfirmingPeer
	ignoresMissedColdStart
	dropsReportOfGoneSource
	dropsMembershipOfGoneSource

	// S33.
	declaresHalfOfTwo
	declaresHalfOfFour
	forgetsDeclaredNodes

	// S37.
	ignoresRecordedFloor
	ignoresRecordedTerm
	plansWithoutRecord
	ignoresRecordOfChild

	// S39.
	replacesInOneEntry

	weakeningCount
)

func (w weakening) filterStart(skipping weakening, rejoin recovery.Rejoin) recovery.Rejoin {
	if w == skipping {
		return recovery.Rejoin{Stage: recovery.StageRejoined}
	}
	return rejoin
}

// filterOwnState changes what a replica passes to Rejoin.Evaluate.
func (w weakening) filterOwnState(own recovery.State, id uint8) recovery.State {
	switch w {
	case ignoresPendingVoters:
		own.Pending = nil
	case ignoresRecordedFloor:
		own.RecordedCommit.Index = 0
	case skipsOneVoter:
		index := slices.IndexFunc(own.Membership.Replicas, func(member keyspace.Replica) bool { return member.ID != keyspace.ReplicaID(id) })
		own.Membership.Replicas = slices.Delete(slices.Clone(own.Membership.Replicas), index, index+1)
	}
	return own
}

func (w weakening) filterResponse(response *recovery.RejoinResponse) {
	switch w {
	case ignoresPendingVoters:
		response.Pending = nil
	case ignoresMatchEntry:
		response.MatchEntry = recovery.EntryID{}
	case ignoresSequence:
		response.Sequence += 1 << 32
	}
}

func (w weakening) filterRejoin(before, after *recovery.Rejoin, log recovery.Log) {
	switch {
	case w == ignoresReportedTerm:
		after.Term = 0
	case w == ignoresRecordedTerm && before.Stage == recovery.StageWaiting && after.Stage != recovery.StageWaiting:
		after.Term = before.Term
	case w == ignoresMissingCommit:
		after.MissingCommit = recovery.EntryID{}
	case w == ignoresInitialCommit:
		after.InitialCommit = recovery.EntryID{}
	case w == ignoresFloor:
		after.Floor = recovery.EntryID{}
		after.ObserveLog(log)
	case w == neverLowersFloor && before.Stage == recovery.StageBelowFloor && after.Stage != recovery.StageWaiting && after.Floor != before.Floor:
		after.Stage, after.Floor = before.Stage, before.Floor
	}
}

func (w weakening) filterDeparture(err error) error {
	switch {
	case w == neverDemotes:
		return recovery.ErrTooFewVoters
	case w == allowsOneVoter && errors.Is(err, recovery.ErrTooFewVoters), w == allowsLaggingVoters && errors.Is(err, recovery.ErrVotersLag):
		return nil
	}
	return err
}

func (w weakening) filterAuthority(authority recovery.Authority) recovery.Authority {
	authority.IsOperator = authority.IsOperator || w == actsAsOperator
	authority.AcceptsLoss = authority.AcceptsLoss || w == acceptsLossSilently || w == actsAsOperator
	return authority
}

type planFunc func(keyspace.ShardID, *recovery.Survey, recovery.Authority) (recovery.Plan, error)

// getIgnoredRefusal returns the error after which the weakening proceeds as if an operator had accepted a loss, or nil.
func (w weakening) getIgnoredRefusal() error {
	switch w {
	case declaresMajority:
		return recovery.ErrMajorityMissing
	case trustsRepairedSurvivor, ignoresNamedRemovedStore:
		return recovery.ErrSurvivorMayBeRemoved
	case declaresHalfOfTwo, declaresHalfOfFour:
		return recovery.ErrHalfDeclared
	default:
		return nil
	}
}

func (w weakening) createPlan(create planFunc, shard keyspace.ShardID, survey *recovery.Survey, authority recovery.Authority) (recovery.Plan, error) {
	plan, err := create(shard, survey, w.filterAuthority(authority))
	if ignored := w.getIgnoredRefusal(); ignored != nil && errors.Is(err, ignored) {
		authority.AcceptsLoss = true
		return create(shard, survey, authority)
	}
	return plan, err
}

func (w weakening) filterSurvey(survey *recovery.Survey) {
	if w == surveysOnlyMembers {
		survey.Directory.Servers = nil
	}
	if w == neverStopsRemovedStores {
		hideRemovedStores(survey)
	}
	if w == plansWithoutRecord {
		survey.Directory.Commits = nil
	}
	for i := range survey.Servers {
		server := &survey.Servers[i]
		if w == ignoresMetadataEpoch {
			server.MetadataEpoch = 0
		}
		if w == ignoresUnsplitRanges {
			server.UnsplitRanges = nil
		}
		if w == ignoresHeldChild {
			server.HeldRanges = slices.DeleteFunc(server.HeldRanges, func(held recovery.HeldRange) bool { return held.Range == splitRanges[childGroup] })
		}
		for j := range server.Replicas {
			if report := &server.Replicas[j]; w == ignoresCommitOfRemoved && survey.FindMembership(report.Membership.ID).HasRemoved(report.ID) {
				report.Commit = recovery.EntryID{}
			}
			w.filterReport(&server.Replicas[j])
			w.filterMembers(&server.Replicas[j].Membership, survey)
		}
	}
}

// filterMembers hides the members whose silence or absence the weakening treats as proof.
func (w weakening) filterMembers(membership *recovery.Membership, survey *recovery.Survey) {
	if w != exemptsSkippedSplit && w != ignoresSilentLearner {
		return
	}
	membership.Replicas = slices.DeleteFunc(slices.Clone(membership.Replicas), func(member keyspace.Replica) bool {
		index := slices.IndexFunc(survey.Servers, func(server recovery.ServerReport) bool { return server.Address == member.Address })
		if w == ignoresSilentLearner {
			return index < 0 && member.IsLearner
		}
		return index >= 0 && membership.Range == splitRanges[childGroup] && survey.Servers[index].NodeID == member.NodeID && len(survey.Servers[index].HeldRanges) == 0
	})
}

func (w weakening) filterReport(report *recovery.ReplicaReport) {
	switch {
	case w == ignoresDamagedLog && report.Condition == recovery.ConditionDamaged, w == neverComparesLearners && !report.Membership.HasVoter(report.ID):
		report.Condition = recovery.ConditionLost
	case w == trustsRestartedVoter, w == neverRewritesEntry:
		report.WasCurrent = w == trustsRestartedVoter
	case w == recoversWithoutConfirmingPeer:
		report.History = recovery.History{}
	case w == ignoresMissedColdStart:
		report.RelayedCommits = &recovery.RelayedCommits{}
	case w == comparesOnlyLastEntries:
		report.Commit = recovery.EntryID{}
	case w == forgetsDeclaredNodes:
		report.DeclaredNodes = nil
	case w == ignoresPendingChanges:
		report.Pending = nil
	case w == alwaysComparesLearners:
		report.Membership.Replicas = slices.Clone(report.Membership.Replicas)
		for i := range report.Membership.Replicas {
			report.Membership.Replicas[i].IsLearner = false
		}
	}
}

func (w weakening) filterPlan(plan *recovery.Plan, err error) error {
	switch forced := &plan.Force.Membership; {
	case w == forcesInSameTerm:
		forced.Entry.Term--
	case w == forcesOneVoter && forced.NamedProcess != 0:
		forced.Replicas = forced.Replicas[:1]
	case w == neverCopiesDamagedLog && plan.Force.Source.ID != 0:
		return recovery.ErrCommitsMissing
	}
	return err
}
