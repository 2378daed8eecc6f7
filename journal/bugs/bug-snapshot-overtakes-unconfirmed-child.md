# A parent did not always wait for its child's first commit

**Found by** an independent reading of the split code, as two leads. Both reproduced in the simulator.

**How it showed.** A follower's store lost a child's rows by a snapshot, or a voter could be removed, before the child had committed. One disk fault could then have lost those rows.

**Cause.** `hasUnconfirmedChild` looks for a local replica that names the parent. During the split that replica does not exist yet, and the export was queued behind the split.
A child that release 71cff9e created names no parent.

**Fix.** No snapshot starts during a split. At the start, a registration without a named process gets as its parent the newest older local replica with its ID and its range.

A 71cff9e follower still ignores the announcement of a child. In the simulator that lost nothing: the snapshot waits until the other two voters have committed in the child,
and the absent replica is rebuilt.

**Cost.** None measured. A snapshot may start one split later.

**Tests.** `internal/replica/unconfirmed_child_test.go`.
