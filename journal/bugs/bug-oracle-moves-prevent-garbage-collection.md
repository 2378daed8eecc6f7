# No garbage was collected while the metadata leader kept moving

**Found by** an independent test of wide clusters (`oracle_moves_prevent_garbage_collection`).

**Symptom.** The safe point was still 0 after 800 s without a fault.

**Cause.** Holds lived in the leader's memory, so each new leader waited for a whole retention.

**Fix.** The periods and holds are replicated ([design](../leader-timers.md)).

**Cost.** One entry every 5 s, and one for each hold that is older than all others of its minute.

**Tests.** `TestSafePointAndHoldsOutlastMetadataLeaders`.
