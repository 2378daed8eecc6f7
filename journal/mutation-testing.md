# Can the simulation fail?

## Problem

Thousands of passing seeds say little unless a broken rule would have failed one. A checker can be too
lenient, and a fault mix can miss the ordering that a rule exists for.

## Method

`test/mutation` breaks one rule at a time through the go command's `-overlay`, so no broken copy of the
source is kept. An edit whose text no longer matches fails, and so does a build error. A run stops after
ten failed seeds, plus those already running.

```sh
go test ./test/mutation -v -timeout 0 -seeds 2000     # 630 s on 12 cores of a busy 32-vCPU virtual machine
```

## Results

All 36 mutations were caught. The last column is the most frequent report.

| Rule | Mutation | Failed seeds | First | Reported as |
|---|---|---|---|---|
| S1 | `commit_ts` requested with the prewrites | 14 of 45 | 8 | wrong snapshot |
| S2 | Only the latest version counts as committed | 10 of 218 | 19 | wrong snapshot |
| S2 | A commit succeeds without its lock | 19 of 26 | 1 | two outcomes |
| S3 | Rollback after an unanswered commit | 11 of 88 | 4 | wrong snapshot |
| S4 | No rollback record without a lock | 12 of 52 | 1 | wrong snapshot |
| S4 | The record is only in the leader's memory | 17 of 38 | 1 | wrong snapshot |
| S5 | Reads without a quorum round | 8 of 2,000 | 226 | wrong snapshot |
| S5 | Replies before their entry commits | 12 of 86 | 4 | two outcomes |
| S5 | A quorum round does not wait for earlier proposals | 13 of 44 | 3 | wrong snapshot |
| S6 | A fence leaves another attempt's lock | 16 of 32 | 4 | two outcomes |
| S7 | Rejection without a fence | 21 of 21 | 1 | two outcomes |
| S7 | Rejection before its fence is durable | 21 of 23 | 1 | two outcomes |
| S8 | The fingerprint omits the lines | 14 of 34 | 1 | one outcome for two contents |
| S9 | No check for a repeated delta | 13 of 35 | 2 | wrong snapshot |
| S9 | The floor is lost at a leader change | 11 of 213 | 2 | wrong snapshot |
| S9 | The floor is lost at a checkpoint | 10 of 818 | 173 | wrong snapshot |
| S9 | The floor is not raised when commits expire | 10 of 102 | 4 | wrong snapshot |
| S10 | Deltas at one `commit_ts` overwrite each other | 13 of 34 | 3 | wrong snapshot |
| S11 | Reads ignore locks | 20 of 25 | 1 | wrong snapshot |
| S11 | Reads ignore the safe point | 10 of 121 | 20 | wrong snapshot |
| S12 | A new term ignores the previous bound | 10 of 348 | 26 | timestamp goes back |
| S12 | Timestamps without a quorum round | 10 of 138 | 4 | timestamp goes back |
| S13 | Collection without settling locks | 2 of 2,000 | 1,612 | wrong snapshot |
| S13 | Prewrites below the safe point | 1 of 2,000 | 89 | wrong snapshot |
| S13 | Collection drops fences | 13 of 40 | 9 | two outcomes |
| S15 | No handshake | 10 of 145 | 11 | replicas diverge |
| S15 | Votes below the floor | 10 of 364 | 11 | replicas diverge |
| S15 | A leader keeps a forgotten acknowledgement | 10 of 66 | 3 | panic in Raft |
| Escrow | Locked decrements are ignored | 11 of 28 | 2 | the bound's assertion |
| Escrow | "Sold out" while a unit may return | 17 of 24 | 2 | untrue rejection |
| Split | The child starts without locks and floor | 10 of 113 | 4 | wrong snapshot |
| fsync | None for the log | 15 of 23 | 1 | a server refuses its log |
| fsync | None for the log's directory | 13 of 38 | 3 | a server refuses its log |
| fsync | None for a store's segment | 18 of 64 | 3 | no recovery |
| fsync | Acknowledgement before it | 10 of 1,243 | 56 | replicas diverge |
| Log | Truncated past the checkpoint | 13 of 56 | 1 | no recovery |

The 22 mutations of S1, S3, S4, S5, S7, S9, S12, S15 and the fsync were run again on commit 0a4aab5, with up
to 1,000 seeds each. All were caught; the early acknowledgement by one seed only.

The redesign of recovery moved the code under six mutations. They were run again on commit 8aa1eee, with the others of the replica
and the log (`-seeds 2000 -run 'Detects/(S15|a_split|no_fsync|acknowledgement|log_trunc|S5_quorum|S13_collection_drops)'`). All were caught:

| Mutation | Failed seeds |
|---|---|
| S15, no handshake | 15 of 213 |
| S15, votes below the floor | 10 of 997 |
| S15, a leader keeps a forgotten acknowledgement | 17 of 396 |
| The child starts without locks and floor | 11 of 96 |
| No fsync of a store's segment | 16 of 50 |
| S13, collection drops fences | 10 of 40 |
| No fsync of the log, and of its directory | 14 of 19, and 10 of 16 |
| Acknowledgement before the fsync | 10 of 766 |
| Log truncated past the checkpoint | 13 of 112 |
| S5, a quorum round does not wait for earlier proposals | 12 of 31 |

The mutation of the directory's fsync no longer compiled, because it removed the last use of an import. `TestEditsMatchTheSource` does not
build, so only this run showed that. Votes below the floor are now caught by 1% of the seeds, against 2.7% before;
`TestOldDiskDropsVotesBelowFloor` covers the rule directly.

The 100 seeds of `go test ./...` would probably miss the five mutations near or below 1%. Each of those
was therefore run against the scripted tests too:

| Mutation | Caught by |
|---|---|
| S5, reads without a quorum round | `TestNoReplyLeavesWithoutAQuorum` |
| S9, floor lost at a checkpoint | `TestRules` |
| S13, collection without settling locks | `TestCollectionSettlesALockThatASplitMoves`, `TestSafePointIsAcknowledgedOnlyAfterOlderLocksSettle` |
| S13, prewrites below the safe point | `TestSafePointRefusesPrewriteOnceRollbackRecordIsCollected` |
| Acknowledgement before the fsync | `TestVoteRequestWaitsForDurableTerm` and two others |

All 43 mutations were run again on commits e6e6fe6 to 842b297, each up to its first failed seed. All were caught, the latest after 1,524 passing seeds.
The tests caught every mutation of fast commit, flow control and health there, except the health rule "baseline": its trace delayed all servers so much that the rule for an overload
hid it. `TestFaultsOfNoSingleServerMoveNothing` now also has a smaller delay, which fails with that mutation in 30 of 30 seeds.

## What the first round showed

The first round ran up to 1,000 seeds each.

- **One mutation survived**: S15 rule 1 without its higher term. A second guard, on the commit index of a
  heartbeat, deposes the same leader. The path counts showed it: that guard ran 464 times, against 15 in
  10,000 unmutated seeds. The mutation now removes both, and `TestOldDiskWithLongerLogFromEarlierTerm`
  requires that the second guard is not needed.
- **S8 failed only 10 of 906 seeds.** A reused ID had entirely new contents, so any field told them apart.
  Changing one field at a time raised that to 14 of 34.
- **The split's mutation was caught for the wrong reason.** It dropped locks at every restart too, and the
  replay panicked on an empty slot. It now touches only the split, and the checker finds it.
- **A script for S13 passed under its mutation, twice.** First its collection ran so often that no replica
  was ever idle, so none wrote a checkpoint. Then its capture took 3 s, which was a real fault
  ([simulation.md](simulation.md)). A script needs its mutation as much as a random test does.

## Fast commit

The model check of S16 to S25 has a counterexample for each of 35 weaker rules, and for 9 more that concern splits, two keys in one
shard, a lost batch record, the safe point and captures. Those need exact interleavings, so each is a deterministic test. The 8 rows with \*
are not from the model: they weaken a decision of this implementation. This command applies all 52 and requires the named test to fail; all do.

```sh
go test ./test/mutation -run FastCommit -fast-commit     # 35 s on 6 cores of a busy 32-vCPU virtual machine
```

The last column is the first failed seed among 200 of the simulation, on commit c7096d2.

| Rule | Weakening | Test | Seed |
|---|---|---|---|
| S16 | A restock is fast | `order` `TestOnlyPlacementsMayCommitFast` | 87 (1) |
| S16 | A capture is fast | `order` `TestOnlyPlacementsMayCommitFast` | 21 |
| S17 | `batch_ts` precedes the order | `txn` `TestCommitTSIsIssuedAfterItsOrderArrives` | 6 |
| S17 | An order joins a batch that was sent | `txn` `TestCommitTSIsIssuedAfterItsOrderArrives` | 7 |
| S17 | Batch records are not replicated | `tso` `TestBatchHasOneTimestampOfItsOwnThroughFaults` | 54 |
| S18 | Reads do not raise the commit floor | `txn` `TestOrderCommitsAboveEverySnapshotThatLacksIt` | 23 |
| S18 | The commit floor is the read timestamp | `txn` `TestOrderCommitsAboveEverySnapshotThatLacksIt` | 23 |
| S18 | The commit floor is the read timestamp plus 1 | `txn` `TestOrderCommitsAboveEverySnapshotThatLacksIt` | 7 |
| S18 | A read raises the commit floor when it returns | `shard` `TestBlockedReadRaisesTheCommitFloorOnArrival` | 93 |
| S18 | A read skips a lock at its timestamp | `shard` `TestReadWaitsExactlyForTheFastLocksThatMayCommitInItsSnapshot` | none |
| S18 | A scan raises no floor \* | `shard` `TestReadRaisesTheCommitFloorToItsPushTS` | none |
| S18 | A read without `push_ts` raises no floor \* | `shard` `TestReadWithoutPushTSMakesOlderAttemptsClassic` | 35 |
| S19 | `min_commit_ts` ignores the counter's last commit | `mvcc` `TestLockKindFollowsTheLastCommit` | 60 |
| S19 | A key that changed after `start_ts` gets a fast lock | `mvcc` `TestLockKindFollowsTheLastCommit` | none |
| S19 | Any key shares `commit_ts` with its last commit | `mvcc` `TestLockKindFollowsTheLastCommit` | none |
| S19 | A repeated prewrite recomputes its reply | `mvcc` `TestLockKeepsItsKindAndMinCommitTS` | none |
| S20 | A new leader restores only the commit floor | `shard` `TestLeaderTimestampCoversTheReadsAndChecksOfEarlierLeaders` | none |
| S20 | A new leader's timestamp replaces the start floor | `shard` `TestLateLeaderTimestampDoesNotLowerTheStartFloor` | none |
| S20 | Fast locks precede the leader's timestamp | `shard` `TestLeaderGrantsClassicLocksUntilItsTimestampArrives` | none |
| S20 | Eviction from the closed set leaves no floor | `mvcc` `TestAttemptStaysClosedAfterItsEviction` | none |
| S20 | A split's child requests no timestamp | `shard` `TestLeaderGrantsClassicLocksUntilItsTimestampArrives` | none |
| S20 | A split's child copies the floors instead | `shard` `TestLeaderGrantsClassicLocksUntilItsTimestampArrives` | none |
| S21 | The answer comes although a lock is classic | `txn` `TestOrderWithAClassicLockIsAnsweredByItsPrimary` | 11 |
| S21 | The answer precedes the primary's lock | `txn` `TestOrderIsNotAnsweredBeforeEveryLock` | 3 |
| S21 | `commit_ts` is `batch_ts` alone | `txn` `TestOrderCommitsAboveEverySnapshotThatLacksIt` | 3 |
| S22 | Secondaries commit beside the primary | `txn` `TestSecondariesCommitOnlyAfterThePrimary` | 18 |
| S22 | Secondaries roll back beside the primary | `txn` `TestRollbackAfterARecoveryReportsTheCommit` | 7 |
| S22 | Secondaries roll back beside the fence | `txn` `TestFenceAfterARecoveryReportsTheCommit` | none |
| S22 | Secondaries commit at the coordinator's timestamp | `txn` `TestFallbackTakesTheTimestampOfAnEarlierRecovery` | 7 |
| S22 | An acknowledgement after the own rollback counts \* | `txn` `TestLastAcknowledgementAfterTheOwnRollbackIsNoAnswer` | none |
| S22 | A fence takes the own commit for another's \* | `txn` `TestFenceAfterARecoveryReportsTheCommit` | none |
| S22 | A prewrite takes the own commit for another's \* | `txn` `TestRepeatedPrewriteAfterARecoveryReportsTheCommit` | 7 |
| S23 | A status request rolls back a fast primary lock | `txn` `TestEveryRequestRecoversAnAnsweredOrderAtItsTimestamp` | 1 |
| S23 | A fence rolls back another attempt's fast lock | `txn` `TestEveryRequestRecoversAnAnsweredOrderAtItsTimestamp` | 6 |
| S23 | An outcome lookup ignores a fast lock | `txn` `TestEveryRequestRecoversAnAnsweredOrderAtItsTimestamp` | 149 |
| S24 | A check does not close the attempt | `txn` `TestPrewriteAfterItsCheckCannotCompleteTheAttempt` | 18 |
| S24 | A check closes the attempt only without its lock | `txn` `TestPrewriteAfterItsRecoveredCommitCannotChangeTheTimestamp` | none |
| S24 | A check counts a classic lock | `txn` `TestRecoveryRollsBackAnAttemptWithAClassicLock` | 115 |
| S24 | Recovery commits at a fresh timestamp | `txn` `TestEveryRequestRecoversAnAnsweredOrderAtItsTimestamp` | 7 |
| S24 | Recovery ignores the primary's `min_commit_ts` \* | `txn` `TestEveryRequestRecoversAnAnsweredOrderAtItsTimestamp` | 93 |
| S24 | Recovery rolls back without an answer | `txn` `TestRecoveryOutlastsAShardOutage` | 21 |
| S24 | A check below the safe point is refused | `txn` `TestCollectionRecoversAnAnsweredOrderBelowItsSafePoint` | 54 |
| S24 | A check below the safe point finds no lock | `txn` `TestCollectionRecoversAnAnsweredOrderBelowItsSafePoint` | 186 |
| S24 | One lock answers for all keys in its shard | `mvcc` `TestCheckAnswersForItsOwnKeyAndClosesTheShard` | 1 |
| S24 | A split's parent checks a moved key | `shard` `TestParentOfASplitRefusesTheCheckOfAMovedKey` | 57 |
| S24 | A recovery outlives its leadership \* | `shard` `TestRecoveryResultEndsWithTheLeadershipThatSawTheLock` | 7 (1) |
| S25 | Expiry does not wait for fast primary locks | `txn` `TestBatchExpiresOnlyAfterItsAnsweredOrderHasCommitted` | 7 |
| S25 | Expiry skips a lock that was pushed above X | `txn` `TestBatchExpiresOnlyAfterItsAnsweredOrderHasCommitted` | 20 |
| S25 | Expiry does not raise the start floor | `txn` `TestAttemptOfAnExpiredBatchIsAnsweredByItsPrimary` | 77 |
| S25 | Records are dropped although a shard has not answered \* | `node` `TestBatchRecordsSurviveFaultsWhileAnOrderShardIsDown` | none |
| S25 | An expired batch gets a new `batch_ts` | `tso` `TestExactlyTheBatchesUpToTheExpiryHaveExpired` | none |
| S25 | A lost batch record counts as expired | `tso` `TestLostRecordGetsANewTimestamp` | none |

(1) For another reason than the rule: an adjustment's record implies no keys, and the edit dereferences a leader that may be nil.

### What the simulation missed

It noticed 34 of the 52, and none of the six of S20, although its path counts showed hundreds of splits with fast locks. Reaching a path is
not testing its rule. A violation needs a snapshot between an order's `batch_ts` and its lock, and then an election or a split, all in a few milliseconds.

- **A first fault for that did nothing, and seemed to work.** It held random orders' prewrites, and read random keys. Three of five weakenings then failed a
  seed, but those seeds had never drawn the fault: adding it had only changed every seed.
- **The second, `injectLateLock`, aims all its steps at one stock key.** It is also a script, `TestLateLockCommitsAboveAnEarlierSnapshot`, which runs on real
  elections and splits.

| Weakening | The script | Failed seeds of 300 |
|---|---|---|
| A scan raises no floor | fails | 5 |
| Fast locks precede the leader's timestamp | fails | 1 |
| A split's child requests no timestamp | fails | 3 |
| A new leader restores only the commit floor | passes: it closes no attempt | 2 |
| A split's child copies the floors instead | passes | 0 |

The other 13 were not run again. For them the deterministic tests are the only evidence.
