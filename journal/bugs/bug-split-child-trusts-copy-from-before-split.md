# A copy from before a split passed for a voter that skipped it

**Found by** an independent check of the documented limits, on real processes.

**How it showed.** A child had one first voter left. That server got a copy from before the split, a second was erased, and the lagging third
continued by itself. The child's 10 to 17 recent orders resolved as "aborted".

**Cause.** `hasSkippedSplit` believed the ranges in the disk's own registrations and tombstones.

**Fix and cost** are those of [the first form](bug-split-child-ignores-second-lost-voter.md).

**Tests.** The model's `forgotten_child` with its counterexample `exempts_skipped_split`, `TestAbsentVoterOfAChildIsASecondLoss`, and
`TestSkippedSplitIsASecondLossAfterTheFirstVotersLeave`.
