# A damaged log end stops a one-server cluster

**Found by** an independent check of the fix of [the damaged last frames](bug-two-damaged-last-frames-change-outcome.md), which causes it. **Open.**

**How it showed.** After one flipped bit in the last frame, the only server served nothing, and `declare-lost --accept-loss` failed. 838b2c3
dropped that frame silently, although it stopped likewise for damage to the frame before it. A truncation of unused space had the same effect.

**Cause.** A gap that no summary follows loses every replica, and no recovery continues from a replica whose log is lost.

**Fix.** A truncation is no gap if a whole block without a frame precedes the cut. For real damage the cluster needs a backup. `--accept-loss` could
continue from the entries before the gap, but that is a new recovery rule, and it was not attempted. The detection stays, because dropping the frame
can change a confirmed outcome.

**Tests.** `TestTruncationAfterTheEndOfTheLogIsNoDamage` in `internal/raftlog`. `TestKnownBugDamagedLogEndStopsTheOnlyReplica` in `internal/replica` shows the open case.
