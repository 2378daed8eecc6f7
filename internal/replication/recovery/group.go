package recovery

import (
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// Authority is who runs a recovery. The zero value is a server, acting by itself.
type Authority struct {
	IsOperator bool
	// Named holds the identities that the operator has declared lost (R3, S33).
	Named []keyspace.NodeID
	// NamedSeeds holds the declared addresses that do not answer, for a survey in which no server knows an identity there.
	NamedSeeds []keyspace.Address
	// AcceptsLoss lets a survivor proceed without a commit that is known to exist (R4), or without a majority of the voters.
	AcceptsLoss bool
}

// Member is a replica that has answered a survey from its log.
type Member struct {
	keyspace.Replica
	Process ProcessID
	Report  ReplicaReport
	// rewritesEntry marks a log that chooseRewriter has extended.
	rewritesEntry bool
}

func (m Member) getLastEntry() EntryID { return m.Report.Log.GetLast() }

func (m Member) isDamaged() bool { return m.Report.Condition != ConditionIntact }

func (m Member) canSurvive() bool { return m.Report.canSurvive() }

// canSurvive is false for a replica with an empty log, which has no store yet.
func (r *ReplicaReport) canSurvive() bool { return r.Condition.hasStore() && r.Log.GetLast().Index > 0 }

// group is a survey's view of one shard (S27 step 1).
type group struct {
	shard     keyspace.ShardID
	survey    *Survey
	authority Authority
	known     Membership
	// isStoppedOnly marks the second survey.
	isStoppedOnly bool
	// members take part in the recovery. namedMembers have answered too, but the operator has named them.
	members, namedMembers []Member
	required              []keyspace.Replica
	// missing and silent divide the required voters that are not in members.
	missing, silent []keyspace.Replica
	// requiredCommit is the result of findNewestIntactCommit once the plan loses commits, and zero before.
	requiredCommit EntryID
}

func newGroup(shard keyspace.ShardID, survey *Survey, authority Authority, isStoppedOnly bool) *group {
	g := &group{shard: shard, survey: survey, authority: authority, known: survey.FindMembership(shard), isStoppedOnly: isStoppedOnly}
	var pending []keyspace.Descriptor
	for _, replica := range g.known.Replicas {
		server, report := g.findReport(replica)
		if report == nil || !report.Condition.HasLog() {
			continue
		}
		if member := (Member{Replica: replica, Process: server.Process, Report: *report}); g.isNamed(replica) {
			g.namedMembers = append(g.namedMembers, member)
		} else if report.Token != 0 || !isStoppedOnly {
			g.members, pending = append(g.members, member), append(pending, report.Pending...)
		}
	}
	g.required = listRequiredVoters(g.known.Descriptor, pending, func(keyspace.ReplicaID) []keyspace.Descriptor { return nil })
	for _, voter := range g.required {
		switch {
		case slices.ContainsFunc(g.members, func(m Member) bool { return m.ID == voter.ID }):
		case g.isNamed(voter) || g.isLost(voter):
			g.missing = append(g.missing, voter)
		default:
			g.silent = append(g.silent, voter)
		}
	}
	// The voters of a descriptor that no member has heard of may be running the group.
	for _, voter := range survey.findNewestDescriptor(shard).ListVoters() {
		if !g.isRequired(voter.ID) && !g.isNamed(voter) && survey.findServer(voter.Address) == nil {
			g.silent = append(g.silent, voter)
		}
	}
	return g
}

// findReport returns the server at the replica's address, and the replica if it is there.
func (g *group) findReport(replica keyspace.Replica) (*ServerReport, *ReplicaReport) {
	server := g.survey.findServer(replica.Address)
	if server == nil || server.NodeID != replica.NodeID {
		return server, nil
	}
	if report := server.findReplica(g.shard); report != nil && report.ID == replica.ID {
		return server, report
	}
	return server, nil
}

func (g *group) isNamed(replica keyspace.Replica) bool {
	return slices.Contains(g.authority.Named, replica.NodeID)
}

// isLost reports whether the replica's server has said that it has no log of it, and never will.
func (g *group) isLost(replica keyspace.Replica) bool {
	switch server, report := g.findReport(replica); {
	case server == nil:
		return false
	case report != nil:
		return report.Condition == ConditionLost
	default:
		return server.NodeID != replica.NodeID || ClassifyAbsence(g.known, replica.ID, server.Process, server.HeldRanges) == AbsenceLost
	}
}

// hasManyLostVoters reports whether two disks that may have shared a commit are gone.
func (g *group) hasManyLostVoters() bool { return len(g.listLostVoters()) > 1 }

// isMajorityMissing reports whether the missing voters could have committed by themselves, under the
// known membership or a pending one. No other log can then be shown to have every commit.
func (g *group) isMajorityMissing() bool { return g.hasQuorumOf(g.listLostVoters()) }

func (g *group) hasQuorumOf(replicas []keyspace.Replica) bool {
	isListed := func(voter keyspace.Replica) bool {
		return slices.ContainsFunc(replicas, func(replica keyspace.Replica) bool { return replica.ID == voter.ID })
	}
	return slices.ContainsFunc(g.listDescriptors(), func(descriptor keyspace.Descriptor) bool { return descriptor.HasQuorum(isListed) })
}

// listDescriptors returns the known descriptor, and the newer ones in the logs of its replicas.
func (g *group) listDescriptors() []keyspace.Descriptor {
	descriptors := []keyspace.Descriptor{g.known.Descriptor}
	for _, m := range slices.Concat(g.members, g.namedMembers) {
		for _, pending := range m.Report.Pending {
			if pending.Epoch > g.known.Epoch {
				descriptors = append(descriptors, pending)
			}
		}
	}
	return descriptors
}

func (g *group) isRequired(id keyspace.ReplicaID) bool {
	return slices.ContainsFunc(g.required, func(voter keyspace.Replica) bool { return voter.ID == id })
}

// isRecoveryNeeded reports whether a required voter will never answer S15, or no voter may campaign.
func (g *group) isRecoveryNeeded() bool {
	return len(g.missing) > 0 || slices.ContainsFunc(g.members, func(m Member) bool { return m.isDamaged() && g.isRequired(m.ID) }) ||
		g.awaitsMissingLearner() || g.hasUnreplicatedEntry()
}

// awaitsMissingLearner reports whether a voter needs a learner that will never answer S15, and no silent one.
func (g *group) awaitsMissingLearner() bool {
	isMissing := func(replica keyspace.Replica) bool {
		_, report := g.findReport(replica)
		return replica.IsLearner && (g.isNamed(replica) || g.isLost(replica) || report != nil && report.Condition != ConditionIntact)
	}
	return slices.ContainsFunc(g.members, func(m Member) bool { return NeedsLearners(m.ID, m.Report.Log, g.known) }) &&
		slices.ContainsFunc(g.known.Replicas, isMissing) && len(g.listSilentMembers()) == 0
}

// mayBeObsolete reports whether a newer membership could exist that no member reports. A lost
// voter may have been replaced long ago, beside a member that is an old copy. And an earlier recovery may
// have dropped a damaged member without telling it. A command excludes that only for the voters that it names.
func (g *group) mayBeObsolete() bool {
	return slices.ContainsFunc(g.members, Member.isDamaged) || g.hasUnreplicatedEntry() ||
		slices.ContainsFunc(g.missing, func(voter keyspace.Replica) bool { return !g.isNamed(voter) })
}

// needsEveryMember reports whether the learners must answer too. They need not if the operator has named the one missing voter,
// its server is silent, and another voter is known to be no old copy. Naming a disk whose server reports its loss proves nothing more.
func (g *group) needsEveryMember() bool {
	if len(g.missing) == 0 || g.mayBeObsolete() {
		return g.mayBeObsolete()
	}
	// Only a stop with Plan.Exempt preserves HasRejoined for the second survey.
	isCurrentVoter := func(m Member) bool { return !m.IsLearner && m.Report.HasRejoined }
	return len(g.missing) > 1 || g.authority.AcceptsLoss || g.survey.findServer(g.missing[0].Address) != nil || !slices.ContainsFunc(g.members, isCurrentVoter)
}

// listSilentRequiredServers returns the members and seeds that must answer, because they may know a newer membership.
func (g *group) listSilentRequiredServers() []keyspace.Address {
	addresses := g.listSilentSeeds()
	if g.needsEveryMember() {
		addresses = append(addresses, g.listSilentMembers()...)
	}
	slices.Sort(addresses)
	return slices.Compact(addresses)
}

// listSilentMembers returns the addresses of the members, learners and pending ones included, that are not named
// and have not said which membership they know. Any of them may have become a voter, with newer commits.
func (g *group) listSilentMembers() (addresses []keyspace.Address) {
	for _, descriptor := range append(g.listDescriptors(), g.survey.findNewestDescriptor(g.shard)) {
		for _, replica := range descriptor.Replicas {
			server, report := g.findReport(replica)
			isSilent := server == nil || report != nil && report.Condition == ConditionUnavailable
			if isSilent && !g.isNamed(replica) && !slices.Contains(addresses, replica.Address) {
				addresses = append(addresses, replica.Address)
			}
		}
	}
	return addresses
}

// listSilentSeeds returns the silent servers in the --join list of a lost voter's empty disk. They may be
// all that remains of a newer membership, if another member is an old copy.
func (g *group) listSilentSeeds() (addresses []keyspace.Address) {
	for _, voter := range g.missing {
		if g.isNamed(voter) {
			continue
		}
		for _, seed := range g.survey.findServer(voter.Address).Seeds {
			if g.survey.isSilentSeed(seed) && !slices.Contains(g.authority.NamedSeeds, seed) {
				addresses = append(addresses, seed)
			}
		}
	}
	return addresses
}

// listUnsurveyedServers returns the directory's servers that have not answered, except those that the operator has named.
func (g *group) listUnsurveyedServers() (addresses []keyspace.Address) {
	for _, server := range g.survey.Directory.Servers {
		if g.survey.findServer(server.Address) == nil && !slices.Contains(g.authority.Named, server.NodeID) && !slices.Contains(addresses, server.Address) {
			addresses = append(addresses, server.Address)
		}
	}
	return addresses
}

// getLoggedDescriptor returns the newest descriptor of a member's log, or the known one if that is newer.
func (g *group) getLoggedDescriptor(m Member) keyspace.Descriptor {
	if pending := m.Report.Pending; len(pending) > 0 && pending[len(pending)-1].Epoch > g.known.Epoch {
		return pending[len(pending)-1]
	}
	return g.known.Descriptor
}

// findCopiedDescriptor is getLoggedDescriptor for the log that survivor takes from source. A damaged
// replica does not report the descriptors that it has truncated. The survivor has those entries, but may
// not know that they committed. It reports false if the survivor's pending descriptor may or may not be one.
func (g *group) findCopiedDescriptor(survivor, source Member) (logged keyspace.Descriptor, isFound bool) {
	logged, pending := g.getLoggedDescriptor(source), g.getLoggedDescriptor(survivor)
	if logged.Epoch > g.known.Epoch || pending.Epoch == g.known.Epoch || source.Report.Log.Start.Index <= max(g.known.Entry.Index, survivor.Report.Commit.Index) {
		return logged, true
	}
	return pending, source.Report.Log.Contains(survivor.getLastEntry())
}

// isLeavingIn reports whether the log of source has a pending descriptor in which id is no voter.
func (g *group) isLeavingIn(source Member, id keyspace.ReplicaID) bool {
	logged := g.getLoggedDescriptor(source)
	return logged.Epoch > g.known.Epoch && !logged.HasVoter(id)
}

// listCandidates returns the members whose logs are compared. With at most one
// missing voter, the staying voters have every commit. Any replica that resumes
// must ask them, so none can return to Raft while one of them holds a plan.
func (g *group) listCandidates() []Member {
	if g.hasManyLostVoters() || g.isMajorityMissing() {
		return g.members
	}
	return slices.DeleteFunc(slices.Clone(g.members), func(m Member) bool { return m.IsLearner || g.isLeavingIn(m, m.ID) })
}

// listRetainedLogs returns the former members whose logs a survivor can still copy.
func (g *group) listRetainedLogs() (former []Member) {
	for _, server := range g.survey.Servers {
		for _, report := range server.RetainedLogs {
			if replica := (keyspace.Replica{ID: report.ID, NodeID: server.NodeID, Address: server.Address}); report.Membership.ID == g.known.ID && !g.isNamed(replica) {
				former = append(former, Member{Replica: replica, Process: server.Process, Report: report})
			}
		}
	}
	return former
}
