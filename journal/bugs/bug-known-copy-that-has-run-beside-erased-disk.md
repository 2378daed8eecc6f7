# An empty disk confirmed a copy that had run

**Found by** a review of the journal, and reproduced by an independent test of membership changes.

**Symptom.** One server started on a copy that had run in an exercise, one on an empty directory, and the third had lagged since the copy. The cluster recovered
by itself, lacked ten confirmed orders, and served the exercise's.

**Cause.** An automatic recovery needed a confirming peer only if the missing voter's disk was an older state. An empty or corrupt one was exempt, and a damaged voter with a
readable log was not checked at all.

**Fix.** Every automatic recovery needs a confirming peer. `declare-lost` is the operator's confirmation, and warns that the member may be a copy.

That left a group of two voters without a remedy short of `--accept-loss`, because naming the erased one declares half of them (S33). A voter whose server reports
its loss needs no name, so such a command now plans that group as if it had not named it, which is the former automatic plan.

**First attempt.** Deleting the exemption left a hole, which the model's new scenario found in its long form. The exemption for a split's new child applied to any
member whose last commit was a membership, so also to a copy that had just removed the lagging voter. A replica now reports whether that commit is its split.
The long walks also found a needless wait: a voter that had never restarted counted as unconfirmed once an abandoned recovery had stopped it (`TestStoppedVoterNeedsNoConfirmingPeer`).

**What remains.** An operator who declares the lost disk beside such a copy continues from the copy. `docs/guarantees.md` lists that.

**Tests.** `TestLostDiskConfirmsNoCopyThatHasRun` and `TestEmptyDiskConfirmsNoCopyThatEndsWithARemoval` in `internal/replication/replica`, and the model's scenarios `run_copy_and_empty_disk` and `run_copy_and_damaged_store`.

**Cost.** An erased or damaged disk beside a restarted and a lagging server needs `declare-lost`. Of 1,500 simulated runs, the operator ran that command 3 times.

**Changed tests.** These expected the automatic recovery. They now require the wait, run the command without `--accept-loss`, and still require every commit:
`TestOnlyDiskWithAColdStartWaitsUntilTheOldCopyIsGone`, `TestWaitBesideALaggingVoterEndsWithTheOldCopy`, `TestDeclaredServersThatReturnBlockNoRecovery`,
`TestKnownBugOldCopyBesideALaggingServerNeedsAnOperator` and `TestDamagedLogWithAColdStartIsCopiedBesideAnOldCopy`. The operators of `TestRandomFaults`, of `test/sim`
and of the model's property "automatic" run that command too, only after a report of `NO_CONFIRMING_PEER`.
A review found the first versions of two too loose. The model now derives from the injected faults whether the command may run, and `TestRandomFaults` requires it to succeed.
