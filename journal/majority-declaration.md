# A declaration needs a majority (S33)

**Problem.** `declare-lost` could name half of a group's voters. A second command could name the other half, and both halves then
confirmed orders. Requiring the metadata leader did not help if the partition went through the metadata group, or if both commands reached it.

**Options**, in `test/recoverymodel` with operators who name any servers, running ones too, and no disk fault:

| Rule | Result |
|---|---|
| A tie needs the metadata leader | Loses a commit within 18,000 states. Naming two of four voters also loses a commit of the preceding three. |
| Refuse every tie | A dead voter beside a demoted one that runs would need `--accept-loss`, although two of three members answer. |
| A majority of the voters, or of all members if there are two voters | Loses a commit within 76,000 states: one command forces a membership that only its survivor has, and a second names that survivor and uses the server that the first had named. |
| The same, and each stop records the named nodes | No loss found. Chosen. |

The record is also written by a damaged replica, which the first experiment left out: its log can make the named server the survivor.

**Cost.** One of two voters without a learner, and two of four, need `--accept-loss`, although usually nothing is lost.

## Tests

Three new weakenings have counterexamples: `declares_half_of_two`, `declares_half_of_four` and `forgets_declared_nodes`.

| Test | Change | Reason |
|---|---|---|
| `KnownBugMutualDeclarationsSplitAGroup`, `DeclarationCannotTellADeadVoterFromOneThatHasDeclaredItLost` | Replaced by the case `mutual_declarations` and `NeitherOfTwoVotersContinuesByDeclaringTheOtherLost` | Closed |
| `KnownBugDeclaredDiskContinuesAParentBesideItsChild`, `KnownBugCopyThatBeganWithAnAcceptedLossOverrulesTheCluster` | Renamed, and require the refusal | Closed |
| `DeclarationOfHalfTheVotersNeedsTheMetadataLeader` | Replaced by `DeclarationNeedsAMajorityOfUnnamedVoters` | The rule is replaced. |
| `MissingMajorityNeedsAnAcceptedLoss/one_of_two` | Expects the refusal | The rule |
| `ConfirmedPlanRemovesOnlyMembersWhoseStopsRecordedThat`, `DeclarationAwaitsASilentLearnerUnlessAVoterHasRejoined`, `ParentRecoversBesideItsGivenUpChild` | One more voter | Their setup declared a tie. |
| `SpareIsNoDecommissionedServer`, `DeclaredVoterOfTwoThatReturnsBlocksNoRecovery`, `FirstCommandNamesAFormerVoterOfAStaleReplica`, `ForcedMembershipPrefersASpareThatTheSurvivorHears`, `RepairedStoreDoesNotReviveAnObsoleteMembership`, `SpareThatCannotJoinStaysAVoterUntilItIsReplaced`, `KnownBugIsolatedSurvivorGetsASpareBehindABrokenLink`, `KnownBugStaleServerMakesADeclarationAwaitADecommissionedOne`, `KnownBugZoneOutageDuringAMoveStopsItsShard` | The command accepts a loss, and every value is still required | The same |
| The simulated operator, `DeadVoterAndDeadLearnerAreBothDeclared`, `DeadVoterAndDeadPendingLearnerAreBothNamed` | The operator repeats a refused tie with `--accept-loss` once the faults have ended. The checker still requires every order. | The same |
| The model's `leaving_voter` | Names one voter, not two | Two are half of the pending membership. |
| The counterexamples `declares_majority`, `ignores_pending_changes`, `forgets_planned_removal` | Searched again, the first two in other scenarios | Their steps declared a tie. |
| The trace `declared_survivor_has_a_higher_epoch` | One more step, in which B learns that the third voter's promotion has committed | Its second command declared a tie. |

Seed 710298 showed a gap in that operator. A parent waited for its child, whose declaration was a tie, and the operator accepted the tie only if no other shard lacked a leader.
It now ignores a shard whose voters all answer.
