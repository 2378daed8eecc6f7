# A restore without `--until` fails while a restarted backup has no base

**Found by** an independent test of the operator's commands.

**Symptom.** The cluster was lost after `stop` and `start`, before the new base was complete. `restore` refused the latest time, although the first chain was whole.

**Cause.** It took the newest manifest of changes, which no base reached.

**Fix.** A window that precedes its chain's first base is marked `awaits_base`, and the latest time skips a chain that ends with one. Skipping every chain without a base would
silently restore an older time after the deletion of one manifest. So an unmarked one, as c7968569 wrote them, is still refused, with the time that works.

The first fix skipped such a chain silently. A restore and its dry run now print the end of the skipped changes, which the servers report in `skipped_until`.

**Tests.** `TestRestoreReportsSkippedChanges` in `internal/tools/cli`, `TestLatestTimeSkipsAChainWithoutABase` in `test/sim`, and `TestLatestTimeSkipsOnlyAChainThatAwaitsItsBase`.
