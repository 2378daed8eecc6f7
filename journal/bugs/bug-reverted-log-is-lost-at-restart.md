# A restart lost the entries of a reverted log

**Found by** `TestRevertGivesAnEarlierLog`, with more seeds than its default.

**Symptom.** A group was reverted to a fragment, and had none of those entries after the next start. No server has shown it: the test also reverts groups whose
checkpoint covers the damage, which a replica does not.

**Cause.** A fragment can include entries from after its gap. A truncation left only those, so the fragment no longer pinned the gap's segment. Once that was
released, no replay found the fragment, and later entries had replaced it.

**Fix.** A truncation that covers the gap deletes such a fragment (`internal/raftlog/fragment.go`).

**Cost.** None.

**Test.** `TestTruncationThroughAGapDeletesItsFragment`, and `TestRevertGivesAnEarlierLog/524` with `-seeds 300`.
