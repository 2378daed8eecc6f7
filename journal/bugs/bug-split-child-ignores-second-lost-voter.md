# A split's child continued after two lost disks

**Found by** an independent check of the documented limits, on real processes.

**How it showed.** One voter of a child lagged, one was erased, and one got a copy from before its first replica. The child continued with no
operator, and lost 5 to 12 of 60 confirmed orders. Its parent waited.

**Cause.** `hasSkippedSplit` took a first voter without a record of the child for one that had never acknowledged anything.

**Fix.** The exemption is deleted, so such a voter is lost like any other. The other options were reasoned, not built:

| Option | Why it fails |
|---|---|
| Also require the parent's replica or its tombstone on that disk | A later copy has them ([the second form](bug-split-child-trusts-copy-from-before-split.md)). |
| Replicate a flag that every first voter was created | A survivor that has lagged since the split lacks the flag, while the other two have committed. |
| Record the skip in the parent's tombstone | An old copy writes the same tombstone when it hears of its removal. |

No disk can show the skip, but a process can. Once a replica has applied its floor, every later split of its range is newer than its process, so no earlier
process had that child. The server reports these ranges, and stores them nowhere. A voter without a replica or a tombstone in such a range has never existed, and
counts toward no limit. This restores the automatic recovery if two of a parent's stores fail before they apply the split.

**Cost.** A voter that really skipped the split, and whose server has restarted since, counts as lost. With one more lost voter the child needs `declare-lost --accept-loss`, although no commit
is lost. That wait is necessary: in a second run the voter acknowledges the child's commits and then restarts on a copy from before the split, which leaves the same disks. A child's leader demotes an absent voter, so the window is short. One of 500 simulated seeds met it.

**Tests.** `TestOldCopyOfFirstVoterBesideEmptyDiskWaits` diverges under the former rules. Four tests of package `replica` required the automatic
recovery, and now use `recoverWithoutMajority`. Both simulated operators accept the loss only if a voter of the child has never had a store, and still require every commit.
`TestChildRecoversIfTwoParentsAreDamagedBeforeTheyApplyTheSplit` and `TestVoterWhoseProcessSkippedTheSplitIsNoSecondLoss` show the exception, which the model requires too.
