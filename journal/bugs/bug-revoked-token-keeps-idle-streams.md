# A revoked token kept its idle streams

**Found by** an independent review of the code.

**Symptom.** An open reflection stream kept answering, and an idle `PlaceOrders` stream kept its slot.

**Cause.** Reflection was authorized once, and `PlaceOrders` only for each message.

**Fix.** Both check their token every second, and reflection also for each message.

**Cost.** One goroutine for each such stream.

**Tests.** `TestRevocationEndsIdleStreams`.
