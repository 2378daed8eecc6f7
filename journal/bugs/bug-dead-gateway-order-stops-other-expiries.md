# One unsettled order stopped the expiry of its shard

**Found by** an independent test of real processes.

**Symptom.** After a gateway had died during an outage, 46 of 60 holds on healthy shards were still held 20 s after `expires_at`.

**Cause.** Expiry finds holds by scans, which waited for every lock in their range. A batch's read likewise waited for the lock of any of its orders.

**Fix.** Rule 5 of [limits.md](../limits.md). Both skip stuck locks. A page reports their number and lowest `start_ts`, the cursor stays below that, and the shard's expiry starts again from the cursor once one has settled.

**Test.** `TestUnsettledOrdersOfADeadGatewayDelayNoOtherExpiry` in `test/sim`; `TestOnlyAReadWithTheFlagSkipsAStuckLock` in `shard`.

**Cost.** Holds can be 1 s later while a lock becomes stuck. The end of such an outage costs one load, as a change of leader does.
