# A dead server was not rebuilt while the metadata leader kept moving

**Found by** an independent test of wide clusters (`oracle_moves_prevent_dead_server_repair`).

**Symptom.** After 150 s and ten changes of that leader, no rebuild had begun.

**Cause.** Each leader counted the silence from its own start.

**Fix.** The silence is replicated ([design](../leader-timers.md)).

**Cost.** One entry every 5 s.

**Tests.** `TestDeadNodeIsRebuiltAlthoughNoMetadataLeaderLastsForTheDelay`.
