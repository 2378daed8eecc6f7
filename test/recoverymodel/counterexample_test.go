package recoverymodel

import (
	"flag"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var isUpdate = flag.Bool("update", false, "search for each counterexample that testdata lacks, and write it")

// weakenedCase must violate checked by the steps in its file.
type weakenedCase struct {
	name      string
	weakening weakening
	scenario  scenario
	checked   property
}

// weakenedCases is in the order of the weakenings.
var weakenedCases = []weakenedCase{
	{"creates_lost_replica", createsLostReplica, history, propertyR1},
	{"skips_rejoin_of_initial", skipsRejoinOfInitial, firstEpoch, safety},
	{"skips_rejoin_of_child", skipsRejoinOfChild, splitDamage, damageSafety},
	{"never_announces_child", neverAnnouncesChild, threeSplitWalks, propertyAutomatic},
	{"never_awaits_child", neverAwaitsChild, split, safety},
	{"counts_forced_entry_of_child", countsForcedEntryOfChild, threeSplitWalks, propertyR5},
	{"ignores_initial_commit", ignoresInitialCommit, splitDamage, damageSafety},
	{"ignores_held_child", ignoresHeldChild, splitDamage, damageSafety},
	{"drops_split_rows", dropsSplitRows, fourSplitWalks, propertyR5},

	{"counts_absent_as_response", countsAbsentAsResponse, history, propertyR1},
	{"skips_one_voter", skipsOneVoter, oldDisk, propertyR1},
	{"ignores_pending_voters", ignoresPendingVoters, promotion, propertyR1},
	{"ignores_newer_membership", ignoresNewerMembership, demotion, reachability},
	{"counts_outdated_response", countsOutdatedResponse, move, safety},
	{"ignores_reported_term", ignoresReportedTerm, oldDisk, safety},
	{"votes_in_adopted_term", votesInAdoptedTerm, oldDisk, safety},
	{"ignores_match_entry", ignoresMatchEntry, oldDisk, safety},
	{"ignores_floor", ignoresFloor, oldDisk, propertyR1},
	{"never_lowers_floor", neverLowersFloor, oldDisk, propertyAutomatic},
	{"ignores_missing_commit", ignoresMissingCommit, twoOldDisks, propertyR4},
	{"ignores_sequence", ignoresSequence, delayedStop.limitTerm(3), propertyR1},

	{"never_demotes", neverDemotes, oldDisk, propertyTarget},
	{"allows_one_voter", allowsOneVoter, demotion, propertyR2},
	{"allows_lagging_voters", allowsLaggingVoters, fiveVoterWalks, propertyAutomatic},
	{"sends_to_learners", sendsToLearners, promotion, propertyR1},
	{"never_suppresses_sends", neverSuppressesSends, demotion, propertyR1},
	{"asks_leaving_voter", asksLeavingVoter, demotion, safety},
	{"accepts_removed_sender", acceptsRemovedSender, move, safety},

	{"responds_while_stopped", respondsWhileStopped, command, propertyR1},
	{"accepts_running_members", acceptsRunningMembers, command, propertyR1},
	{"accepts_any_stop", acceptsAnyStop, slowCommand.limitTerm(3), propertyR1},
	{"forces_without_token", forcesWithoutToken, command, propertyR1},
	{"forces_in_same_term", forcesInSameTerm, command, safety},
	{"forces_one_voter", forcesOneVoter, twoVoters, propertyR2},
	{"accepts_loss_silently", acceptsLossSilently, oldAndDeclared, propertyR4},
	{"never_recovers_automatically", neverRecoversAutomatically, twoVoters, propertyAutomatic},
	{"acts_as_operator", actsAsOperator, twoEmptyDisks, propertyR1},
	{"declares_majority", declaresMajority, twoDeclared, propertyR1},
	{"exempts_skipped_split", exemptsSkippedSplit, forgottenChild, propertyR1},
	{"ignores_silent_learner", ignoresSilentLearner, declaredReturns.useMetadataGroup(), propertyR1},
	{"surveys_only_members", surveysOnlyMembers, historyAddition, propertyR1},
	{"ignores_metadata_epoch", ignoresMetadataEpoch, historyAddition.useMetadataGroup(), propertyR1},
	{"always_compares_learners", alwaysComparesLearners, commandLearner.limitEntries(3), propertyR1},
	{"never_compares_learners", neverComparesLearners, fourServers, propertyR5},
	{"ignores_pending_changes", ignoresPendingChanges, newDeclarationWalks(3), propertyR1},
	{"erases_without_waiting", erasesWithoutWaiting, decommissionAddition.useMetadataGroup(), propertyR1},
	{"never_exempts", neverExempts, command, propertyAutomatic},
	{"exempts_before_rejoining", exemptsBeforeRejoining, abandonedCommand, propertyR1},
	{"trusts_restarted_voter", trustsRestartedVoter, lostSurvivor, propertyR1},
	{"never_rewrites_entry", neverRewritesEntry, lostSurvivor, propertyAutomatic},
	{"ignores_unsplit_ranges", ignoresUnsplitRanges, threeSplitWalks, propertyAutomatic},
	{"forgets_planned_removal", forgetsPlannedRemoval, fiveVoterWalks.addColdStarts(), propertyOneHistory},
	{"compares_only_last_entries", comparesOnlyLastEntries, moveWalks.addColdStarts(), propertyR5},
	{"ignores_commit_of_removed", ignoresCommitOfRemoved, fourServers, propertyAcceptedLoss},

	{"ignores_damaged_log", ignoresDamagedLog, damagedAndOld.limitTerm(3), propertyR1},
	{"never_copies_damaged_log", neverCopiesDamagedLog, damagedStore, propertyAutomatic},
	{"never_retires", neverRetires, damagedPartner, propertyR1},
	{"trusts_repaired_survivor", trustsRepairedSurvivor, droppedDamagedVoters, propertyR1},

	{"never_stops_removed_stores", neverStopsRemovedStores, returnedDisk, propertyR1},
	{"ignores_named_removed_store", ignoresNamedRemovedStore, declaredReturnedDisk, propertyR1},
	{"rejoins_without_confirming_peer", rejoinsWithoutConfirmingPeer, runCopy, propertyNoCopiedEntry},
	{"recovers_without_confirming_peer", recoversWithoutConfirmingPeer, runCopy, propertyNoCopiedEntry},
	{"ignores_missed_cold_start", ignoresMissedColdStart, runCopyCommand, propertyNoCopiedEntry},
	{"drops_report_of_gone_source", dropsReportOfGoneSource, goneSource, propertyR4},
	{"drops_membership_of_gone_source", dropsMembershipOfGoneSource, goneSource, propertyR1},

	{"declares_half_of_two", declaresHalfOfTwo, mutualDeclarations, propertyR1},
	{"declares_half_of_four", declaresHalfOfFour, newDeclarationWalks(3), propertyR1},
	{"forgets_declared_nodes", forgetsDeclaredNodes, newDeclarationWalks(3), propertyR1},
	{"ignores_recorded_floor", ignoresRecordedFloor, recordedOldLeader, propertyRecordedCommit},
	{"ignores_recorded_term", ignoresRecordedTerm, recordedOldDisks, propertyRecordedCommit},
	{"plans_without_record", plansWithoutRecord, recordedDeclaration, propertyRecordedCommit},
	{"ignores_record_of_child", ignoresRecordOfChild, recordedChild, propertyRecordedCommit},

	{"replaces_in_one_entry", replacesInOneEntry, moveElections, propertyR1},
}

func (c weakenedCase) loadTrace(t *testing.T) string {
	t.Helper()
	path := filepath.Join("testdata", c.name+".txt")
	trace, err := os.ReadFile(path)
	if os.IsNotExist(err) && *isUpdate {
		result := newModel(c.scenario, c.weakening, c.checked).search(longStateCount)
		require.NotZero(t, result.violated, "no counterexample in %d states", result.stateCount)
		trace = []byte(formatTrace(result.trace))
		err = os.WriteFile(path, trace, 0o600)
	}
	require.NoError(t, err)
	return string(trace)
}

func (c weakenedCase) replayTrace(w weakening, trace string) (taken []step, violated property) {
	lines := strings.Split(strings.TrimSpace(trace), "\n")
	return newModel(c.scenario, w, c.checked).replay(len(lines), func(position int, candidate step) bool { return candidate.String() == lines[position] })
}

func TestEachWeakenedRuleHasACounterexample(t *testing.T) {
	require.Len(t, weakenedCases, int(weakeningCount)-1)
	for index, c := range weakenedCases {
		require.Equal(t, weakening(index+1), c.weakening, c.name)
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			trace := c.loadTrace(t)
			taken, violated := c.replayTrace(c.weakening, trace)
			require.Equal(t, trace, formatTrace(taken), "every step must be enabled")
			require.NotZero(t, violated, "the steps must violate %v", c.checked)
			t.Logf("%s: %d steps of %s violate %v", c.name, len(taken), c.scenario.name, violated)

			_, violated = c.replayTrace(noWeakening, trace)
			require.Zero(t, violated, "the steps violate %v without the weakening", violated)
		})
	}
}
