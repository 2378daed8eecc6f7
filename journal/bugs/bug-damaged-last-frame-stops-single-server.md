# A damaged log end stopped a one-server cluster for good

**Found by** an independent check of the fix of [the damaged last frames](bug-two-damaged-last-frames-change-outcome.md), which caused it.

**How it showed.** After one flipped bit in the last frame, the only server served nothing, and `declare-lost --accept-loss` failed. 838b2c3
dropped that frame silently, although it stopped likewise for damage to the frame before it. A truncation of unused space had the same effect.

**Cause.** A gap that no summary follows loses every replica, and no recovery continues from a replica whose log is lost.

**Fix.** A server without peers refuses to start, and changes no file. If the operator creates `store/log/ACCEPT_LOSS`, the next start
discards the damaged end and deletes that file. A truncation is no gap if a whole block without a frame precedes the cut.

**Rejected.** Continuing silently can change a confirmed outcome. `declare-lost` would need a new kind of survivor, and a forced membership with one voter.

The same damage on every server of a larger shard has [its own fix](bug-lost-log-ends-on-every-server-are-permanent.md).

**Tests.** `TestOnlyServerContinuesOnceItsLostLogEndIsAccepted` and `TestTruncationAfterTheEndOfTheLogIsNoDamage`.
