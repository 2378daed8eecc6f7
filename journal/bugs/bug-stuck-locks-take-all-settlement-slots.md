# Stuck locks took all settlement slots

**Found by** an independent test of real processes.

**Symptom.** With 45,000 stuck locks in a shard, orphaned locks of healthy orders were not settled within 36 s.

**Cause.** A leader settled 16,384 locks at once, and gave each free slot to the oldest lock, which was stuck.

**Fix.** Rule 5 of [limits.md](../limits.md). The locks of an attempt share one question. A first try counts toward the limit only until the next sweep, and retries take turns under a limit of their own.

**Test.** `TestStuckLocksLeaveRoomForTheSettlementOfOthersAndTakeTurns` and `TestLocksOfOneAttemptShareOneResolution` in `shard`.

**Cost.** For its first 12 s, each stuck attempt has an open call, beyond the 16,384.
