# A sale opened and closed late

**Found by** an independent check of the transactions.

**Symptom.** With 10 ms between servers, orders sent 2 ms after `opens_at` were rejected for good, and some sent after `closes_at`
committed.

**Cause.** A timestamp follows the lower end of each clock reading, and is truncated to milliseconds, so it trails all clocks. The
gate took a new timestamp for the present time.

**Fix.** The shard's leader reads its own clock before it requests the timestamp. While a limit lies between the two it requests
another, so the decision is still made on the cluster's clock. The oracle drops a reading that took 2 s, which bounds the lag: a
leader that is further ahead is not synchronized and delays nothing, and an order within 2.2 s of `closes_at` gets a new
timestamp. One step of an existing test, an order that needs no new timestamp, moved from 1 s to 3 s before the close.

**Rejected.** Taking the upper end of each reading, or the leader's clock where the readings allow it, would let one fast clock or
one delayed reply advance dates and expire holds early.

**Cost.** Orders in a window's last 2.2 s take two more round trips, where only those in its last 200 ms did. A new oracle needs a
round trip below 2 s to a majority.

**Test.** `TestGateWaitsWhileTimestampsTrailTheClockAcrossALimit` and `TestGateIgnoresAClockThatIsFarAhead` in `internal/shard`,
and `TestLateClockReplyIsNoReading` in `internal/tso`.
