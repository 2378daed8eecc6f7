# A flipped bit in the last frame of two logs turned "aborted" into "committed"

**Found by** an independent check of the documented limits.

**How it showed.** With one server down, `ResolveOrder` answered "aborted". The other two were killed, and a bit flipped in each one's
last frame. After the restart, a delayed `PlaceOrder` of that ID committed.

**Cause.** Recovery took every invalid last frame for a torn write.

**Fix.** Such a frame is now a gap if no torn write explains it (`internal/raftlog/tail.go`):

- Its header is valid, and it fits in one sector. A frame that only repeats the previous summary, as at a shutdown, is exempt.
- A *marker* follows it. That is a header which the writer adds after the fsync and the callbacks, unless another frame is due. It
  covers frames of any size, and damage to their headers. The next frame overwrites it.

**Rejected.** A checksum in each sector changes every offset in the log, and still cannot tell a zeroed sector from an unwritten one.
A synced marker before each acknowledgement doubles the fsyncs of a commit, and is itself lost with [a zeroed end](bug-two-lost-log-ends-lose-orders.md).

**Limit.** The marker is not synced. If a crash precedes it or a power loss drops it, damage to the header of the last frame, or to a last
frame of several sectors, still passes for a torn write.

**Cost.** One more write of 4 KiB, without an fsync, after each round that no other follows at once. Its effect on latency is not
measured. A server with such damage loses all its replicas, where it only caught up before. Two such servers, or the only one, wait for an operator.

**Tests.** `TestInvalidLastFrameWithinOneSectorIsDamage` and `TestAnyDamageToMarkedLastFrameIsDetected`.
`TestEverySubsetOfTornSectorsIsDiscarded` is unchanged.
