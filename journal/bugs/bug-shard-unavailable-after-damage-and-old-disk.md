# A voter on an old copy rejected a learner's trimmed history for ever

**Found by** seed 94006190 of 10,000 new ones, on commit bac90b4. Seed 94008114 of the same run had [another cause](bug-interrupted-split-withholds-its-snapshot.md).

**Symptom.** A minute after the last fault, the metadata group had no leader, although every server ran and one voter had every commit. Two other shards waited for that group.

**Cause.** A damaged replica knows only the terms in its log, so it reports a trimmed history. A demoted learner took its membership from such a report, and kept relaying that history.
The other voter was an old copy from an earlier term, which needs the learner's response (S15). It could not compare the trimmed history with its own and dropped each response,
although the repaired voter had meanwhile shown it the same membership with the whole history.

**Fix.** If an earlier report has shown that a membership's entry follows the replica's own commits, `compareHistory` takes a trimmed history of that membership for consistent. A contradiction still counts.

**Considered.** The learner could replace its report with a fuller one, but a learner that has rejoined asks for none. It could prepend its own history, but a new learner has none.

**Checked.** A copy can force an entry with the same index and term as the cluster, because forced terms are not random. This was reasoned, not run.
If the replica's commits precede the copy, a whole history is accepted too. Later commits would have moved the cluster's entry to a higher index, unless the copy has as many uncommitted entries of that term, which are then the same ones.

**Cost.** None.

**Test.** `TestOldCopyAcceptsALearnerThatRelaysATrimmedHistory` in `internal/replica`, and the seed. `TestTrimmedHistoryIsConsistentOnlyAfterAComparableReportOfItsMembership` has the refusals. The model does not trim histories.
