# A flipped bit in the last frame of two logs turned "aborted" into "committed"

**Found by** an independent check of the documented limits.

**How it showed.** With one server down, `ResolveOrder` answered "aborted". The other two were killed, and a bit flipped in each one's
last frame. After the restart, a delayed `PlaceOrder` of that ID committed.

**Cause.** Recovery took every invalid last frame for a torn write.

**Fix.** Such a frame is now a gap if no torn write explains it (`internal/raftlog/tail.go`):

- Its header is valid, and it fits in one sector. A frame that only repeats the previous summary, as at a shutdown, is exempt.
- It lies before the position in [the `END` file](bug-two-lost-log-ends-lose-orders.md). That covers frames of any size, and their headers.

**Rejected.** A checksum in each sector changes every offset in the log, and still cannot tell a zeroed sector from an unwritten one.
A marker block after the last frame worked, but cost a direct write for each round, and vanished with a zeroed end. `END` replaced it.

**Cost.** A server with such damage loses all its replicas, where it only caught up before. Two such servers, or the only one, wait for an operator.

**Tests.** `TestInvalidLastFrameWithinOneSectorIsDamage` and `TestAnyDamageToAcknowledgedLastFrameIsDetected`.
`TestEverySubsetOfTornSectorsIsDiscarded` shows that a torn write is still no damage.
