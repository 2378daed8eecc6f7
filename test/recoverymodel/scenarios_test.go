package recoverymodel

// feature is a set of behaviors that a scenario may leave out, to stay small.
type feature uint64

const (
	withUnsyncedWrites feature = 1 << iota
	withApplyLag
	// withCommitIndexes keeps exact commit indexes on followers, instead of their last membership.
	withCommitIndexes
	withDelayedAppends
	withDelayedResponses

	withDemotion
	withPromotion
	withAddition
	withRemoval
	withSplit
	// withReplacement needs withRemoval, which ends a replacement.
	withReplacement

	withOperator
	// withSlowSurveys makes each response to the second survey a step. In a walk, so is each response to the first.
	withSlowSurveys
	withOverlappingRuns
	// withAtomicRuns makes a whole run one step.
	withAtomicRuns
	// withOneCommand lets only the first run be an operator's.
	withOneCommand
	// withTwoNames lets a command name two servers.
	withTwoNames

	withTruncatedLogs
	withUnreadableLogs
	withLostLogEnds
	// withDiskFaults makes a damaged replica's server report a disk fault, so that a recovery prefers another spare.
	withDiskFaults
	// withUncountedDamage leaves damaged stores out of the limit of R1, which turns R1 into R6.
	withUncountedDamage
	// withTwoFaults exceeds the limit of R1 by one disk.
	withTwoFaults
	// withAllFaults has no such limit.
	withAllFaults
	// withDecommission erases a disk only after its decommission, and leaves it out of the limit of R1.
	withDecommission
	// withForgottenChild copies a disk before the split, and restores it after an erasure that follows
	// a commit of the child. No replica of the child is created afterwards, which would be an old copy of it.
	withForgottenChild

	withMetadataGroup
	// withFirstEpoch starts in epoch 1, before the last member has created its replica.
	withFirstEpoch
	// withCommitRecords lets leaders report their commits to the metadata group (S37).
	withCommitRecords
	// withPhases reaches long histories. A copy comes first, then the first leader's changes,
	// then erasures, damage and a restore. Elections and recoveries follow the last two.
	withPhases
	// withColdStarts lets any election skip the terms of a cold start, and adds the confirming peer rule (S28).
	withColdStarts
	// withRunCopy restarts every server once, and one voter on a copy that has run.
	withRunCopy
	// withExactReach lets a run reach exactly the servers that it does not name, which makes commands frequent in a walk.
	withExactReach

	withChanges    = withDemotion | withPromotion | withAddition | withRemoval
	withEverything = withUnsyncedWrites | withApplyLag | withCommitIndexes | withDelayedAppends | withDelayedResponses | withChanges |
		withOperator | withSlowSurveys | withOverlappingRuns | withTruncatedLogs | withUnreadableLogs
)

// scenario bounds a search.
type scenario struct {
	name                                  string
	voterCount, learnerCount, serverCount int
	// maxTerm is the highest term in which a replica campaigns.
	maxTerm  uint32
	limits   counts
	features feature
	// maxStopCount bounds the stops of one replica in one process, unless it is zero.
	maxStopCount uint8
	// copiedServers and changedServers restrict the copies, and the changes and damage, unless they are empty.
	copiedServers, changedServers serverSet
	// walkCount selects seeded walks instead of a breadth-first search.
	walkCount int
	// initialSteps, one a line, lead to the state in which the search starts. They count toward limits.
	initialSteps string
}

func (s *scenario) includes(f feature) bool { return s.features&f != 0 }

func newScenario(name string, voterCount, learnerCount, serverCount int, maxTerm uint32, limits counts, features feature) scenario {
	return scenario{name: name, voterCount: voterCount, learnerCount: learnerCount, serverCount: serverCount, maxTerm: maxTerm, limits: limits, features: features, maxStopCount: max(1, limits.runs)}
}

func (s scenario) restrictTargets(copied, changed serverSet) scenario {
	s.copiedServers, s.changedServers = copied, changed
	return s
}

func (s scenario) limitTerm(maxTerm uint32) scenario {
	s.maxTerm = maxTerm
	return s
}

func (s scenario) limitEntries(entryCount uint8) scenario {
	s.limits.entries = entryCount
	return s
}

func (s scenario) omitFeatures(omitted feature) scenario {
	s.features &^= omitted
	return s
}

func (s scenario) useMetadataGroup() scenario {
	s.name, s.features = s.name+"_metadata", s.features|withMetadataGroup
	return s
}

func (s scenario) addColdStarts() scenario {
	s.name, s.features = s.name+"_cold_starts", s.features|withColdStarts|withCommitIndexes
	return s
}

func newWalks(name string, voterCount, serverCount int, limits counts, features feature) scenario {
	return scenario{name: name, voterCount: voterCount, serverCount: serverCount, maxTerm: 30, limits: limits, features: withEverything | features, maxStopCount: 30, walkCount: 10_000}
}

const (
	serverA serverSet = 1 << iota
	serverB
	serverC
	serverD
)

// The arguments are the name, the numbers of voters, learners and servers, maxTerm, the limits and the features.
var (
	oldDisk              = newScenario("old_disk", 3, 0, 3, 2, counts{entries: 2, restarts: 1, restores: 1}, withUnsyncedWrites)
	oldDiskTerms         = newScenario("old_disk_terms", 3, 0, 3, 3, counts{entries: 2, restores: 1}, withUnsyncedWrites)
	delayedAppend        = newScenario("delayed_append", 3, 0, 3, 2, counts{entries: 2, changes: 1, restores: 1, delays: 1}, withChanges|withDelayedAppends)
	delayedResponse      = newScenario("delayed_response", 3, 0, 3, 2, counts{entries: 2, changes: 1, restores: 1, delays: 1}, withDemotion|withDelayedResponses)
	delayedStop          = newScenario("delayed_response_and_stop", 3, 0, 3, 1, counts{entries: 2, restarts: 1, runs: 1, delays: 1}, withOperator|withDelayedResponses)
	demotion             = newScenario("demotion", 3, 0, 3, 2, counts{entries: 3, changes: 2, restores: 1}, withApplyLag|withChanges)
	promotion            = newScenario("promotion", 2, 1, 3, 2, counts{entries: 3, changes: 1, restores: 1}, withUnsyncedWrites|withChanges)
	move                 = newScenario("move", 4, 0, 4, 2, counts{entries: 2, changes: 1, restores: 1}, withRemoval|withDemotion).restrictTargets(serverD, serverB)
	fiveVoters           = newScenario("five_voters", 5, 0, 5, 2, counts{entries: 1, restores: 1}, withPhases).restrictTargets(serverA|serverB, 0)
	emptyDisk            = newScenario("empty_disk", 3, 0, 3, 3, counts{entries: 2, erasures: 1, runs: 1}, 0)
	emptyDiskChanges     = newScenario("empty_disk_changes", 3, 0, 3, 2, counts{entries: 3, changes: 1, erasures: 1, runs: 1}, withChanges|withOperator|withAtomicRuns)
	oneOfTwo             = newScenario("one_of_two", 2, 1, 3, 3, counts{entries: 3, changes: 1, erasures: 1, runs: 1}, withPromotion|withAtomicRuns)
	twoVoters            = newScenario("two_voters", 2, 0, 3, 3, counts{entries: 3, restarts: 1, erasures: 1, runs: 2}, 0)
	command              = newScenario("command", 3, 0, 3, 3, counts{entries: 2, runs: 1}, withOperator)
	slowCommand          = newScenario("slow_command", 3, 0, 3, 2, counts{entries: 2, runs: 1}, withOperator|withSlowSurveys)
	twoCommands          = newScenario("two_commands", 3, 0, 3, 1, counts{entries: 2, runs: 2}, withOperator|withOverlappingRuns)
	abandonedCommand     = newScenario("abandoned_command", 3, 0, 3, 2, counts{entries: 2, restores: 1, runs: 1}, withOperator|withPhases).restrictTargets(serverB, 0)
	commandLearner       = newScenario("command_learner", 2, 1, 3, 3, counts{entries: 2, runs: 1}, withOperator)
	commandPromotion     = newScenario("command_promotion", 2, 1, 4, 3, counts{entries: 3, changes: 1, runs: 1}, withPromotion|withOperator|withAtomicRuns)
	commandOldDisk       = newScenario("command_old_disk", 2, 0, 3, 3, counts{entries: 2, restores: 1, runs: 1}, withOperator)
	history              = newScenario("history", 3, 1, 4, 2, counts{entries: 4, changes: 3, restores: 1, erasures: 1, runs: 1}, withRemoval|withPromotion|withPhases|withAtomicRuns)
	historyRecovery      = newScenario("history_recovery", 2, 1, 3, 3, counts{entries: 4, changes: 2, restores: 1, erasures: 1, runs: 1}, withRemoval|withPromotion|withPhases|withOperator|withAtomicRuns)
	historyAddition      = newScenario("history_addition", 2, 0, 3, 3, counts{entries: 5, changes: 3, restores: 1, erasures: 1, runs: 1}, withChanges&^withDemotion|withPhases|withOperator|withAtomicRuns)
	decommission         = newScenario("decommission", 3, 1, 4, 3, counts{entries: 3, changes: 2, restores: 1, erasures: 1, runs: 1}, withRemoval|withPromotion|withPhases|withDecommission|withAtomicRuns).restrictTargets(serverA, serverB|serverD)
	decommissionAddition = newScenario("decommission_addition", 3, 0, 4, 3, counts{entries: 4, changes: 3, restores: 1, erasures: 1, runs: 1}, withChanges&^withDemotion|withPhases|withDecommission|withAtomicRuns).restrictTargets(serverA, serverB|serverD)
	silentLearner        = newScenario("silent_learner", 2, 1, 3, 3, counts{entries: 3, changes: 2, restores: 1, erasures: 1, runs: 1}, withRemoval|withPromotion|withPhases|withDecommission|withAtomicRuns)
	overlappingCommands  = newScenario("overlapping_commands", 2, 1, 4, 3, counts{entries: 3, erasures: 1, runs: 2}, withOperator|withOverlappingRuns|withSlowSurveys)
	firstEpoch           = newScenario("first_epoch", 3, 0, 3, 2, counts{entries: 2, changes: 1, restores: 1, runs: 1}, withFirstEpoch|withDemotion|withAtomicRuns)

	// These exceed the limit of R1.
	twoOldDisks       = newScenario("two_old_disks", 3, 0, 3, 2, counts{entries: 2, restores: 2}, withTwoFaults|withCommitIndexes)
	oldAndDeclared    = newScenario("old_and_declared", 3, 0, 3, 2, counts{entries: 2, restores: 1, runs: 1}, withTwoFaults|withCommitIndexes|withOperator|withAtomicRuns)
	twoEmptyDisks     = newScenario("two_empty_disks", 3, 0, 3, 3, counts{entries: 2, erasures: 2, runs: 1}, withTwoFaults|withAtomicRuns)
	emptyAndDeclared  = newScenario("empty_and_declared", 3, 0, 3, 3, counts{entries: 2, erasures: 1, runs: 1}, withTwoFaults|withOperator|withAtomicRuns)
	twoDeclared       = newScenario("two_declared", 3, 0, 4, 3, counts{entries: 2, runs: 1}, withTwoFaults|withOperator|withTwoNames|withAtomicRuns)
	twoOfFourDeclared = newScenario("two_of_four_declared", 4, 0, 4, 3, counts{entries: 3, changes: 1, runs: 1}, withTwoFaults|withRemoval|withOperator|withTwoNames|withAtomicRuns).restrictTargets(0, serverD)
	declaredReturns   = newScenario("declared_returns", 2, 1, 3, 4, counts{entries: 3, erasures: 1, runs: 2}, withTwoFaults|withOperator|withOneCommand|withAtomicRuns)
	forgottenChild    = newScenario("forgotten_child", 3, 0, 3, 3, counts{entries: 4, changes: 2, restores: 1, erasures: 1, runs: 1}, withTwoFaults|withSplit|withRemoval|withForgottenChild|withAtomicRuns).restrictTargets(serverB, serverB)

	// One damaged store is the faulty disk of R1.
	damagedStore   = newScenario("damaged_store", 3, 0, 3, 2, counts{entries: 2, damages: 1, runs: 1}, withTruncatedLogs|withUnreadableLogs|withCommitIndexes)
	damagedChanges = newScenario("damaged_changes", 3, 0, 3, 2, counts{entries: 3, changes: 1, damages: 1, runs: 1}, withChanges|withAtomicRuns)

	// Damaged stores come on top of the faulty disk of R1.
	damagedAndOld      = newScenario("damaged_and_old", 3, 0, 3, 2, counts{entries: 2, restores: 1, damages: 1, runs: 1}, withUncountedDamage|withCommitIndexes|withAtomicRuns)
	damagedAndEmpty    = newScenario("damaged_and_empty", 3, 0, 3, 3, counts{entries: 2, erasures: 1, damages: 1, runs: 1}, withUncountedDamage|withAtomicRuns)
	damagedAndDeclared = newScenario("damaged_and_declared", 3, 0, 3, 3, counts{entries: 2, damages: 1, runs: 1}, withUncountedDamage|withOperator|withAtomicRuns)
	twoDamagedStores   = newScenario("two_damaged_stores", 3, 0, 3, 3, counts{entries: 2, damages: 2, runs: 1}, withUncountedDamage|withTruncatedLogs|withCommitIndexes|withAtomicRuns)
	damagedPartner     = newScenario("damaged_partner", 2, 0, 3, 3, counts{entries: 3, restarts: 1, restores: 1, damages: 1, runs: 2}, withUncountedDamage|withDiskFaults|withAtomicRuns|withPhases)
	repairedStore      = newScenario("repaired_store", 2, 0, 3, 4, counts{entries: 4, restarts: 1, restores: 1, damages: 2, runs: 2}, withUncountedDamage|withDiskFaults|withAtomicRuns)
	lostSurvivor       = newScenario("lost_survivor", 3, 0, 3, 4, counts{entries: 4, restores: 1, erasures: 1, damages: 1, runs: 2}, withUncountedDamage|withTwoFaults|withAtomicRuns).restrictTargets(serverC, serverA)
	erasedSurvivor     = newScenario("erased_survivor", 3, 0, 3, 4, counts{entries: 4, restarts: 1, erasures: 1, damages: 1, runs: 2}, withUncountedDamage|withAtomicRuns).restrictTargets(0, serverA)
	removedSurvivor    = newScenario("removed_survivor", 3, 0, 3, 4, counts{entries: 4, restarts: 1, erasures: 1, damages: 2, runs: 2}, withUncountedDamage|withAtomicRuns)
	oldSurvivor        = newScenario("old_survivor", 3, 0, 3, 4, counts{entries: 4, restores: 1, damages: 1, runs: 2}, withUncountedDamage|withAtomicRuns).restrictTargets(serverB, serverA)
	damagedWithLearner = newScenario("damaged_with_learner", 2, 1, 3, 3, counts{entries: 3, restores: 1, damages: 1, runs: 2}, withUncountedDamage|withAtomicRuns|withPhases).restrictTargets(serverA, 0)

	lostLogEnd     = newScenario("lost_log_end", 3, 0, 3, 2, counts{entries: 2, damages: 1, runs: 1}, withLostLogEnds|withCommitIndexes|withOperator|withAtomicRuns)
	allLogEnds     = newScenario("all_log_ends", 3, 0, 3, 2, counts{entries: 2, damages: 3, runs: 1}, withLostLogEnds|withAllFaults|withCommitIndexes|withAtomicRuns)
	logEndWalks    = newWalks("walks_4_servers_log_end", 3, 4, damageLimits, withLostLogEnds)
	allLogEndWalks = newWalks("walks_4_servers_all_log_ends", 3, 4, counts{entries: 22, changes: 12, restarts: 4, damages: 8, runs: 8, delays: 4}, withLostLogEnds|withAllFaults).omitFeatures(withOperator | withTruncatedLogs | withUnreadableLogs)

	split          = newScenario("split", 3, 0, 3, 2, counts{entries: 3, changes: 2}, withSplit|withRemoval)
	splitOldDisk   = newScenario("split_old_disk", 3, 0, 3, 2, counts{entries: 2, changes: 1, restores: 1}, withSplit|withPhases).restrictTargets(serverB, 0)
	splitEmptyDisk = newScenario("split_empty_disk", 3, 0, 3, 1, counts{entries: 3, changes: 1, erasures: 1, runs: 2}, withSplit|withAtomicRuns)
	splitDamage    = newScenario("split_damaged_and_old", 2, 0, 2, 3, counts{entries: 5, changes: 1, restores: 1, damages: 1, runs: 3}, withSplit|withUncountedDamage|withAtomicRuns|withPhases).restrictTargets(serverA, serverB)

	runCopy        = newScenario("run_copy", 3, 0, 3, 3, counts{entries: 2, restarts: 1, runs: 1}, withRunCopy|withAtomicRuns).addColdStarts()
	runCopyErased  = newScenario("run_copy_and_empty_disk", 3, 0, 3, 3, counts{entries: 1, erasures: 1, runs: 1}, withRunCopy|withAtomicRuns).addColdStarts()
	runCopyDamaged = newScenario("run_copy_and_damaged_store", 3, 0, 3, 3, counts{entries: 1, damages: 1, runs: 1}, withRunCopy|withAtomicRuns).addColdStarts()
	runCopyCommand = newScenario("run_copy_and_command", 3, 0, 4, 3, counts{entries: 2, runs: 1}, withRunCopy|withOperator|withAtomicRuns).addColdStarts()
	goneSource     = newScenario("gone_source", 3, 0, 3, 3, counts{entries: 3, changes: 1, restores: 2}, withTwoFaults|withDemotion).addColdStarts()

	walkLimits   = counts{entries: 22, changes: 12, restarts: 4, restores: 3, erasures: 3, damages: 1, runs: 8, delays: 4}
	damageLimits = counts{entries: 22, changes: 12, restarts: 4, restores: 3, erasures: 3, damages: 4, runs: 8, delays: 4}

	threeServers        = newWalks("walks_3_servers", 3, 3, walkLimits, withFirstEpoch)
	fourServers         = newWalks("walks_4_servers", 3, 4, walkLimits, 0)
	fourVoterWalks      = newWalks("walks_4_voters", 4, 5, walkLimits, 0)
	fiveVoterWalks      = newWalks("walks_5_voters", 5, 5, walkLimits, 0)
	threeDamageWalks    = newWalks("walks_3_servers_damage", 3, 3, damageLimits, withUncountedDamage)
	fourDamageWalks     = newWalks("walks_4_servers_damage", 3, 4, damageLimits, withUncountedDamage|withDiskFaults)
	threeSplitWalks     = newWalks("walks_3_servers_split", 3, 3, walkLimits, withSplit)
	fourSplitWalks      = newWalks("walks_4_servers_split", 3, 4, walkLimits, withSplit)
	splitDamageWalks    = newWalks("walks_3_servers_split_damage", 3, 3, damageLimits, withSplit|withUncountedDamage)
	abandonedChildWalks = newWalks("walks_5_servers_given_up_child", 3, 5, walkLimits, withSplit)
)
