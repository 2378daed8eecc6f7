# After a long pause, a gateway answered fresh reads with `OUT_OF_RANGE`

**Found by** a review of the code. An independent check of transactions reproduced it.

**Symptom.** After a pause of 13 minutes, `GetItem`, `GetOrder` and `ListOrders` with a valid cursor got `OUT_OF_RANGE`.
That tells a consumer to discard its copy.

**Cause.** The oracle's reply waited in the socket, so the read began below the safe point. The error did not depend on who had chosen the snapshot.

**Fix.** A write, and a read without a snapshot or a page token, give `UNAVAILABLE` for an expired snapshot.

**Failed attempt.** The first fix converted the code only for requests without any timestamp, which missed the listing with a cursor.
`order.SnapshotError` now tells the snapshot's error from the cursor's.

**Cost.** None.

**Tests.** `TestOnlyARequestWithASnapshotIsOutOfRange`.
