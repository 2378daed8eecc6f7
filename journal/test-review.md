# Review of the tests that changed after 838b2c3

An independent review read every modified test file, 107 at commit be8371c, and some newer tests that changed again,
for removed assertions, wider limits, retries, other workloads and simulated operators that act more often.
A second review read the changes from 8d28d20 to 637d32b that the first had not covered.
The check of each later fix covered its changes. A third review read those from 05b60d3 to 5fed51f.
Changes that only add assertions or follow a signature are not listed.

| Change | Verdict |
|---|---|
| The model allows a wait for an uncopyable log (e465644) | Was looser: any failed recovery passed in such a state. It must now end with `ErrCommitsMissing`. |
| The simulated operator erases an old copy (955598e, c4bcdf2) | Was looser: it erased any faulty disk. It now erases only an old copy. None of 1,000 new seeds needed it. The operator of `TestRandomFaults` already required one. |
| That operator also erases a whole data directory that a fault has replaced with its earlier state (ad4746f) | Looser, and kept. The disk is an old copy, so the product must wait for a witness just the same. Every commit is still required, and a test covers the false cold start that this case had shown. |
| The two known-bug tests of a stopped copy restart two servers in turn, instead of all together (0f79529) | Stricter. They also forbid the advice to accept a loss. |
| The model's operator also names the old copy if the command finds no witness | A new wait, because the disks are those of a copy that has run. Every commit is still required, and a recorded trace requires the refusal. |
| The model keeps a replica that only a copy's membership has removed | As the product does. It applies to the two cases with such a copy. |
| The simulated operator counts a rejoining voter as a second failure (seed 27016893) | Looser, and kept. The servers waited like this in 838b2c3, whose manual did not list the case. A script requires the command and every commit. The product cannot avoid the wait: an old copy that has acknowledged the missing entries looks the same. Another script allows no command if the third voter has them. |
| The simulated operator declares a dead learner (d851c10) | As strict. It needs a documented wait, and a command that names the learner. |
| Operators accept a loss for a voter that skipped a split, and four kinds of automatic recovery now need a command | As strict. The tests require the wait, its message, and every commit afterwards. Since 8d28d20 that voter must also have restarted. |
| The model's loosenings ace911d and 9ad6da0 | Undone. |
| Three counterexamples moved to other scenarios, and `acts_as_operator` also accepts a loss | As strict. Each violates the same property, and no scenario left the searches. |
| Retries of `ErrOverloaded` (ecc2cd3) | Stricter than 838b2c3. A spurious refusal still passes the gateway's tests and the race run. |
| The gateway fixture's `placeOrders` repeats unknown outcomes | Unchanged since it was written. Its 21 tests passed once without that retry. It stays, because a slow machine can reach the 12 s timeout. |
| Backup tests join pages | As strict. They use every row, and a page may be short. |
| Row numbers, resume tokens and the learner wait at cluster version 1 (b8ef669, f11df30, 06a49fc) | As strict. |
| `FuzzOpen` lets a corrupt group keep entries (b935b59) | As strict. It could be corrupt before, and a shortened log now must be. |
| An increment waits 1 s behind a stale lock, instead of 10 ms after the lock's timeout | A cost of the fix for starved rejections. The test bounds the wait on both sides. |
| A prewrite asks the oracle 2 s before `closes_at` | A cost of the fix for late commits. The answers are required as before. |
| A learner behind a link of 800 ms is promoted | A changed rule. The test requires the refusal at 6 s. |
| `TestLocksSettleAcrossABrokenLink` delivers prewrites that share a message with a commit | As strict. The old fault was wrong, and the assertions now hold for 30 seeds. |
| `readAllEntries` hides an incomplete group's entries, a damaged log's replica is observed through its status, and the model counts it as lost | As strict. One such replica still needs no operator. |
| `TestRestartsInTurnDropTheMembershipOfAStoppedCopy` drops rejoin responses | As strict. It reaches the same state, and has the same assertions. |
| `TestOneRunningSeedIsEnough` no longer pairs one seed with a mistyped one | Looser, and kept: a process must not guess its cluster. The former input gives the same answers as that of `TestForeignSeedBesideOneSilentSeedIsNotSelected`, where selecting the cluster is wrong. A `TestKnownBug` test requires the wait and its message. |
| Tests delete `claim.json` to end a claim | As strict for the new rule. One first requires that the claim outlasts a restart. |
| A crash beside a blocked socket no longer has to exit (58458f2) | Looser. The fix was undone, and the case is a known issue with its test. |
| Two sales of returned units allow 2% of refusals (8951bbe) | Was looser. Both require none again. |
| A sale of one item with delays of up to 16 ms and 30 seeds became one with 20 ms and seed 1 (8951bbe) | Was looser: seed 1 of the former case refused 1,278 of 40,000 orders. It is [restored, and passes](bugs/bug-orphaned-locks-refuse-sold-out-item.md). |
| `TestKnownBugCartsAreRefusedWhileReturnedUnitsSellSlowly` has a slower network, and no limit on the expiry delay | Was looser. Both traces are now regression tests with that limit. |
| `TestLockTimeoutFollowsHealthyLifetimes` adds a sample before the timeout falls | As strict for the changed rule. Another test bounds the time without samples on both sides. |
| The mutation of a key's horizon runs the trace on a slow network (c6b92a2) | As strict. The mutation fails that trace, with 6,354 refusals. |
| `TestAcceptedLossCopiesARetainedLog` and `TestSkippedSplitIsASecondLossAfterTheFirstVotersLeave` restart a voter | Was looser: the same assertions, but no test ran the former faults. Those now must recover every commit without an operator. |
| `TestChildAwaitsACommandIfTwoDamagedParentsRestart` restarts two voters | As strict. The former fault has its own test, which allows no operator. |
| `TestSpareIsNoDecommissionedServer`, `TestDeclarationAwaitsASilentLearnerUnlessAVoterHasRejoined` and `TestOperatorNeedsTheDirectoryForALostVoterThatIsNotNamed` use the metadata group, a directory or a third voter | As strict. Their former inputs declare half of the voters, and `TestDeclarationOfHalfTheVotersNeedsTheMetadataLeader` requires that refusal. |
| That test refuses a voter whose address answers, and `TestStoppedClusterTakesNoCommitsOfItsCopy` allows no restart | Stricter. |
| The model's cases with cold starts allow a reported wait beside an old copy, and search a fifth of the states by default | As strict for every earlier case, where neither applies. The new cases check the same properties, and a new directory must end the wait with every commit. |
| The model keeps a rewritten forced entry for R4, and no longer excuses a skipped split or a lost child (8d28d20) | As strict for R4, and stricter otherwise. |
| `TestBackupCommandOfEachReleaseCopiesACurrentCluster` requires an earlier release's `restore` to refuse the file (314e2dc) | Looser, and kept: the changelog has the upgrade step. That command had lost its only successful restore into a current cluster, which `TestRestoreCommandOfEachReleaseFillsACurrentCluster` requires again. |
| `TestRoundHasOneSyncOrNone` became `TestRoundHasTwoSyncsOrNone`, and two helpers keep an old `END` file (4aec276) | As strict for the second fsync. |
| The simulated operator counts a pending member (5aec68b), returns an erased old copy last (24a0ed7), and corrects a `--join` after full replication (cba72b3) | As strict, except that the last also excuses a removed server that had registered. |
| The simulated operator accepts a loss beside a repaired survivor (20f74f3) | Looser, and kept: the product must refuse there. Every commit is still required. The guard trusts the product's report of the corrupt store. |
| The model compares tokens within one process, and refuses a contradicting membership (95e9a58) | As strict. |
| The model's replica ignores a removal by a copy (03174cf) | Looser, and only partly the product's rule, whose replica also leaves Raft. The model does not check that wait. |
| The model's operator named an old copy that still ran | Was looser than the real command. It now stops that server first. |
| A former known-bug trace of a sold-out item requires no refusals (66d1a5c) | Stricter for refusals. It allows an expiry 3 s late, above the promised 2 s; a known-bug test shows that. |
| `TestDeclarationBesideAnOldCopyAndARemovedReplicaWaits` also names a stopped voter (2cc7e06) | As strict for safety, and one more wait. |
| The simulated operator removes a store if the exit message says so (seeds 94000689 and 94001171) | ec79591 changed that message from emptying the directory, which the operator followed. As strict: it accepts no loss, and the checkers are unchanged. |
| `TestRestoredHoldsExpireOnlyAfterTheRestore` allows a hold that had expired before the backup | As strict. That hold must keep its timestamp. |
| Seven free-text cells of an import are refused instead of marked (400c6ca) | As strict, for a documented change. |
| The replay of seeds 94006190 and 94008114 became directed tests (5988b10, 862af8f) | Stricter. Each fix alone repairs one seed, and the tests require the recovery. |
| The simulated operator corrects a `--join` only if the directory lacks the address (82a7918) | Stricter. |
| `TestSilentItemWatchIsReopenedAndYieldsOnlyChanges` lost its refused stream, which two tests replace (a2c1e2f) | As strict with heartbeats. Looser, and kept, for an earlier gateway, where a client cannot tell an idle watch from a paused gateway. |
| Import cases for deleted guesses require a refusal (5d85042 to f41ec60) | As strict, except that four spellings of a count are no longer asserted. |
| The known-bug test of a second accepted loss became a regression test, and the model has the property "one owner" (6d7d106) | Stricter. The model's directory lists every server and no shard, so it does not cover the directory's rules. |
| "One owner" covers only recoveries that skip terms (83f4d37) | Looser, and kept: the long run had failed on it, and the README lists that case as a bug. It would also excuse a recovery that omits its skip. |
| The simulation counts a server's own old Raft log as an old copy (4710d1c, seed 96010849) | As strict. The operator follows the real message, every commit is still required, and no fault is dropped. |
| `[null]` under `used_by` refuses an import instead of marking its row (333f717) | As strict. |
| Two tests moved their steps into helpers (91b38e6), and all servers are also 7 ms late (18d1125) | As strict, and stricter for the added case. |
| The test of an unread reply calls `ReadSnapshot` instead of `ListCoupons` (ee7d7d3) | As strict. Both forms fail if the reply is not charged, is released early, or is never released. |
| `.ci/run` runs the simulated packages first, and then four packages at a time (ee7d7d3) | As strict. Every package runs with and without `-race`, and a failure of any step fails the script. The real-time tests meet less load. |
| The known-bug test of `Restore` drops the end marker (109489d) | As strict. It still requires one missing row. |
| Fault tests without retries give each gateway its own client (7bc3b2c) | Stricter in that no order can move to the other gateway. Looser, and kept: a gateway that is silent for `FailoverTimeout` during a server's restart no longer fails them. The client cannot tell that from a starved CPU. Every order must still commit. |
| Two tests run on `synctest`'s clock over in-memory connections, and one waits for its server (e352c1b, 142fa42) | As strict, with the same assertions. The transport's test fails without the rotation of addresses. |
| The model's operator names a lagging voter (ff23721), also where the recovery was automatic (c3683e2) | Looser, and kept: it is a [known wait](bugs/bug-lagging-voters-dispute-a-late-membership.md), and every commit is still required. No state of the default searches with cold starts uses the exception, and a witness rule without its exemption for forced entries fails the same nine searches as before. The trace with an empty disk did not require the wait, and now does. |
| The model's authority and the replica tests' declarations know of an upgrade (d9fa1e5) | As strict, and undone with that rule. |
| The known-bug tests of a missing range and of a given-up child during a split became regression tests (8f66de6, adfa2c3) | Stricter. |
| The model's "one owner" covered every recovery of a parent (934bea5) | Undone with its fix (c3683e2). It is as strict as after 83f4d37. |
| The known-bug test of a name's unusable gateway keeps that address in the name (5fed51f) | As strict. Its former case is a regression test. |

## New waits

Most follow from a requirement of the fixes: no recovery beside a silent member, without a majority or from a damaged log end, no mixture of
histories, no guessed cluster, no vote from a resumed image, and no demotion beside a full disk. These do not:

| Wait | Narrows | Basis |
|---|---|---|
| For a witness, until an old copy is erased | An old copy needs no operator. | Only the general rule that safety outranks an automatic recovery. |
| One of two voters on an old copy waits for a silent learner | The same. | The same. |
| A voter fails just after another has restarted | The others take over from a failed leader. | The same. The wait is not new, only its documentation. |
| A declaration of half of the voters needs the metadata leader | `declare-lost` needs no metadata quorum. | None. It prevents a split by mutual declarations. |
| A claimed cluster stops until `claim.json` is deleted | A running cluster keeps serving. | None. The requirement covers only creating and adopting a cluster. |
| A shard waits for a restart after two servers ran on a copy, or one beside a stopped voter. A removal by a diverged leader lasts while either history may be the copy. | The intact majority serves once the stray server is gone. | None. The first is a known issue. |
| 2.5 s at the first `init`, and 2 s after the restart of an only server | No promise. | None. |
