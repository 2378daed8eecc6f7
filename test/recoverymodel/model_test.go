package recoverymodel

import (
	"flag"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var isLong = flag.Bool("long", false, "search the full bounds")

const (
	// longStateCount bounds a breadth-first search, and with it the memory.
	longStateCount = 5_000_000
	// reachabilityInterval is prime, so that it does not follow the order of a state's steps.
	reachabilityInterval = 23
	// coldStartStateCount shortens the default search of the cases with cold starts. Each reaches a commit within it.
	coldStartStateCount = 5000
)

// designCases must have no violation.
var designCases = []struct {
	scenario
	checked property
}{
	{threeServers, safety | reachability},
	{fourServers, safety | reachability},
	{fourVoterWalks, safety | reachability},
	{fiveVoterWalks, safety | reachability},
	{threeServers.useMetadataGroup(), safety | reachability},
	{fourServers.useMetadataGroup(), safety | reachability},
	{threeDamageWalks, damageSafety | propertyAcceptedLoss},
	{fourDamageWalks, damageSafety | propertyAcceptedLoss},
	{threeDamageWalks.useMetadataGroup(), damageSafety | propertyAcceptedLoss},
	{fourDamageWalks.useMetadataGroup(), damageSafety | propertyAcceptedLoss},
	{threeSplitWalks, safety | reachability | propertySkippedSplit},
	{fourSplitWalks, safety | reachability | propertySkippedSplit},
	{splitDamageWalks, damageSafety | propertySkippedSplit | propertyAcceptedLoss},

	{oldDisk, safety | reachability},
	{oldDiskTerms, safety},
	{delayedAppend, safety},
	{delayedResponse, safety},
	{delayedStop, safety},
	{demotion, safety | reachability},
	{promotion, safety | reachability},
	{move, safety},
	{fiveVoters, safety},
	{emptyDisk, safety | reachability},
	{emptyDiskChanges, safety},
	{oneOfTwo, safety | reachability},
	{twoVoters, safety | reachability},
	{command, safety | reachability},
	{slowCommand, safety},
	{twoCommands, safety},
	{abandonedCommand, safety | reachability},
	{commandLearner, safety | reachability},
	{commandPromotion, safety | reachability},
	{commandOldDisk, safety | reachability},
	{history, safety},
	{history.useMetadataGroup(), safety},
	{historyRecovery, safety | reachability},
	{historyRecovery.useMetadataGroup(), safety | reachability},
	{historyAddition, safety},
	{historyAddition.useMetadataGroup(), safety},
	{decommission, safety},
	{decommission.useMetadataGroup(), safety},
	{decommissionAddition.useMetadataGroup(), safety},
	{silentLearner, safety},
	{silentLearner.useMetadataGroup(), safety},
	{overlappingCommands.useMetadataGroup(), safety},
	{firstEpoch, safety | reachability},
	{twoOldDisks, propertyR4},
	{oldAndDeclared, propertyR4},
	{twoEmptyDisks, propertyR1},
	{emptyAndDeclared, propertyR1},
	{twoDeclared, propertyR1},
	{twoOfFourDeclared, propertyR1},
	{declaredReturns, propertyR1},
	{declaredReturns.useMetadataGroup(), propertyR1},
	{forgottenChild, propertyR1 | propertySkippedSplit},
	{damagedStore, safety | reachability},
	{damagedStore.useMetadataGroup(), safety | reachability},
	{damagedChanges, safety},
	{damagedAndOld, damageSafety | propertyAutomatic},
	{damagedAndEmpty, damageSafety | propertyAutomatic},
	{damagedAndDeclared, damageSafety},
	{twoDamagedStores, damageSafety},
	{damagedPartner, damageSafety},
	{damagedPartner.useMetadataGroup(), damageSafety},
	{repairedStore, damageSafety},
	{repairedStore.useMetadataGroup(), damageSafety},
	{erasedSurvivor, damageSafety | propertyAutomatic},
	{removedSurvivor, damageSafety},
	{oldSurvivor, damageSafety | propertyAutomatic},
	{damagedWithLearner, damageSafety},
	{damagedWithLearner.useMetadataGroup(), damageSafety},
	{lostLogEnd, safety | reachability},
	{logEndWalks, safety | reachability},
	{allLogEnds, damageSafety | propertyPrefix},
	{allLogEnds.useMetadataGroup(), damageSafety | propertyPrefix},
	{allLogEndWalks, damageSafety | propertyPrefix | propertyAcceptedLoss},
	{allLogEndWalks.useMetadataGroup(), damageSafety | propertyPrefix | propertyAcceptedLoss},
	{split, safety | reachability | propertySkippedSplit},
	{splitOldDisk, safety | reachability | propertySkippedSplit},
	{splitEmptyDisk, safety | reachability | propertySkippedSplit},
	{splitDamage, damageSafety | propertySkippedSplit},

	{mutualDeclarations, propertyR1},
	{learnerDeclarations, propertyR1},
	{newDeclarationWalks(2), propertyR1 | propertyAcceptedLoss},
	{newDeclarationWalks(3), propertyR1 | propertyAcceptedLoss},
	{newDeclarationWalks(3).useMetadataGroup(), propertyR1 | propertyAcceptedLoss},
	{newDeclarationWalks(4).useAtomicRuns(), propertyR1 | propertyAcceptedLoss},
	{newDeclarationWalks(5).useAtomicRuns(), propertyR1 | propertyAcceptedLoss},
	{recordedOldLeader, propertyRecordedCommit},
	{recordedOldDisks, propertyRecordedCommit},
	{recordedDeclaration, propertyRecordedCommit},
	{recordedChild, propertyRecordedCommit},
	{newRecordWalks("walks_3_servers_any_disks", 3, 0), propertyRecordedCommit | propertyAcceptedLoss},
	{newRecordWalks("walks_4_servers_any_disks", 4, 0), propertyRecordedCommit | propertyAcceptedLoss},
	{newRecordWalks("walks_3_servers_split_any_disks", 3, withSplit), propertyRecordedCommit | propertyAcceptedLoss},
	{newRecordWalks("walks_4_servers_split_any_disks", 4, withSplit), propertyRecordedCommit | propertyAcceptedLoss},
	{fourServers.addCommitRecords(), safety | reachability},
	{threeSplitWalks.addCommitRecords(), safety | reachability | propertySkippedSplit},
	{allLogEndWalks.addCommitRecords(), damageSafety | propertyPrefix | propertyAcceptedLoss},
	{returnedDisk, damageSafety | propertyAcceptedLoss},
	{declaredReturnedDisk, damageSafety | propertyAcceptedLoss},
	{droppedVoter, safety},
	{droppedDamagedVoters, damageSafety},
	{leavingVoter, propertyR1 | propertyOneHistory},

	{moveElections, safety | reachability},
	{moveOldDisk, safety | reachability},
	{moveEmptyDisk, safety | reachability},
	{moveCommand, safety | reachability},
	{moveTwoDeclared, propertyR1},
	{moveWalks, safety | reachability},
	{moveWalks.useMetadataGroup(), safety | reachability},
	{moveWalks.addColdStarts(), safety | reachability},
	{moveOfFourWalks, safety | reachability},
	{moveDamageWalks, damageSafety | propertyAcceptedLoss},
	{fourServers.addReplacements(), safety | reachability},
	{fourSplitWalks.addReplacements(), safety | reachability | propertySkippedSplit},
	{newDeclarationWalks(4).useAtomicRuns().addReplacements(), propertyR1 | propertyAcceptedLoss},
	{newRecordWalks("walks_4_servers_any_disks", 4, 0).addReplacements(), propertyRecordedCommit | propertyAcceptedLoss},

	{runCopy, propertyNoCopiedEntry},
	{runCopyErased, propertyNoCopiedEntry},
	{runCopyDamaged, propertyNoCopiedEntry},
	{runCopyCommand, propertyNoCopiedEntry},
	{goneSource, propertyR4},
	{twoVoters.addColdStarts(), safety | reachability},
	{commandOldDisk.addColdStarts(), safety | reachability},
	{threeServers.addColdStarts(), safety | reachability},
	{fourServers.addColdStarts(), safety | reachability},
	{fiveVoterWalks.addColdStarts(), safety | reachability},
	{fourServers.useMetadataGroup().addColdStarts(), safety | reachability},
	{logEndWalks.addColdStarts(), safety | reachability},
	{threeSplitWalks.addColdStarts(), safety | reachability | propertySkippedSplit},
	{fourSplitWalks.addColdStarts(), safety | reachability | propertySkippedSplit},
}

func (m *model) search(maxStateCount int) outcome {
	if m.walkCount > 0 {
		return m.searchRandomly(maxStateCount)
	}
	return m.searchBreadthFirst(maxStateCount)
}

func formatTrace(trace []step) string {
	var text strings.Builder
	for _, taken := range trace {
		fmt.Fprintln(&text, taken)
	}
	return text.String()
}

func TestRulesHold(t *testing.T) {
	maxStateCount := quickStateCount
	if *isLong {
		maxStateCount = longStateCount
	}
	for _, c := range designCases {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			stateCount := maxStateCount
			if c.includes(withColdStarts) && !*isLong {
				stateCount = coldStartStateCount
			} else if c.initialSteps != "" {
				stateCount = longStateCount
			}
			result := newModel(c.scenario, noWeakening, c.checked).search(stateCount)
			require.Zero(t, result.violated, "these steps violate %v:\n%s", result.violated, formatTrace(result.trace))
			require.Positive(t, result.stepCounts[stepCommit], "no state follows a commit")
			require.True(t, result.isExhaustive || c.initialSteps == "", "a scenario with initialSteps must have fewer than %d states", stateCount)
			switch {
			case c.walkCount > 0:
				t.Logf("%s: %d states, random walks", c.name, result.stateCount)
			case result.isExhaustive:
				t.Logf("%s: %d states, exhaustive", c.name, result.stateCount)
			default:
				t.Logf("%s: %d states, complete to depth %d", c.name, result.stateCount, result.depth)
			}
		})
	}
}
