# With the Go client of 09c3f79, another cluster's untagged cursor was accepted

**Found by** an independent review of the [journal](../safe-defaults.md#untagged-cursors), which admitted it.

**Symptom.** `export orders --changed-after-ts` of that release, with a `commit_ts` of another cluster, exited with 0 and skipped orders.

**Cause.** An empty `cluster_id` defaulted to the header `jorvik-cluster-id`. That client fills it with whichever cluster it has reached, and so does every caller that echoes the header.

**Fix.** The header only selects the cluster, and `cluster_id` alone names a cursor's origin. Telling the callers apart by their
user agent or protocol was rejected, because the manual asks HTTP callers to echo the header too.

**A regression.** `bench` and `verify` use the stubs, and relied on the header, so `bench` with a feed failed. Its tests use a store without tags, and an independent run of the whole sale found it.
Their pool of connections now sets `cluster_id`. `TestFeedOfBenchNamesItsCluster` uses a real cluster. The clients, the other commands and the examples already set the field.

**Cost.** A program that names an untagged cursor's cluster only in the header gets `OUT_OF_RANGE`, and must pass `cluster_id`. That includes `bench` and `verify` of c7968569.

**Test.** `TestUntaggedCursorNeedsItsClusterID`, which used to require that the header is accepted. `TestRestoredClusterRefusesLaterTimestampsOfItsSource` and `TestChangesAfterACursorAreListedAndStreamed`
now send the field in place of the header.
