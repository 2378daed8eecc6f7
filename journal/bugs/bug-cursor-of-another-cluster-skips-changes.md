# The feed accepted another cluster's cursor

**Found by** a review of the [fix for a restored cluster](bug-restored-cluster-accepts-source-cursor.md).

**Symptom.** A consumer that was pointed at another running cluster, or at one created again, got no error. It missed the orders before its cursor, and kept those of the first cluster.
The header `jorvik-cluster-id` did not help a Go program or a command that started with a stored cursor, because a new client adopts the cluster that it reaches.

**Cause.** A cursor is only a timestamp, and every cluster's timestamps follow the clock.

**Fix.** The oracle skips the last 4,096 counters of each band. A cluster's ID selects one of them, its *tag*. A pass of the feed, a fresh listing and a fresh read without keys take a timestamp,
wait 1 ms until the oracle has passed the tag of that millisecond, and read there. Gateways refuse a cursor with another tag. The metadata group records the first timestamp
of cluster version 3, and earlier cursors are not judged, because their oracle issued any counter. Callers need no change.

**Rejected.** Requiring the header ends every released consumer at the upgrade. The spare high bits would break comparisons of `resolved_ts` with `commit_ts`.
Advancing the oracle to the tag, instead of waiting, moves timestamps ahead of the clocks from 1,000 listings a second on.

**What cannot be fixed.** A cluster must accept each of its `commit_ts` values as the snapshot of a listing, and so as a cursor, and every cursor from before its upgrade. Two clusters issue
such numbers without knowing of each other, so one request can be right for one caller and wrong for another. Also still accepted: the cursors of 1 other cluster in about 1,400,
of an empty cluster, and those issued while timestamps are ahead of the clocks, as for 250 ms after a failover of the oracle.

**Cost.** 1 ms and one request to the oracle for each pass of the feed, and 1 ms and two for the first page of a fresh listing. The oracle's capacity is 6% lower (calculated).
A cursor that a caller has computed is refused if its counter looks like a tag.

**Tests.** `TestCursorsOfAnotherClusterAreRefusedWithoutTheClusterID`, `TestNoIssuedTimestampOrNeighbourHasAForeignTag`, `TestTagsStartAboveTheTimestampsOfEarlierVersions` and
`TestCursorFromBeforeTheUpgradeHasNoTag`. `TestKnownBugUntaggedCursorOfAnotherClusterIsAccepted` shows the rest.
