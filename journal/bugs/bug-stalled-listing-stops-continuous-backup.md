# One stalled listing stopped the continuous backup

**Found by** an independent test of the project's assumptions (`stalled_listing_stops_continuous_backup`).

**Symptom.** A reply stopped within its body. No round followed, and `status` had no error. `prune` and `restore --dry-run` hung too.

**Cause.** `List` alone had no timeout, and `ResponseHeaderTimeout` excludes the body.

**Fix.** Every request runs in `runRequest`. A listing's timeout restarts with each object, so a long one finishes ([design](../backup-requests.md)).

**Cost.** None.

**Test.** `TestListingThatStallsWithinItsBodyTimesOut`.
