# `RevokeCoupons` reported `not_found`, and then revoked the code

**Found by** an independent test of the clients.

**Symptom.** A gateway was cut off while it had the call. The client failed over, and returned `not_found` without an error. The codes were created, the link returned, and the first send revoked them.

**Cause.** An absent code records nothing. The clients judged only errors against their unanswered sends, and took every response as final.

**Fix.** After a send without an answer, an answer is final only if the cluster has recorded it, or if its state never changes again (`client/finality.go`). Reserving an absent code was rejected,
because the manual promises that a later import creates it. Every write, in Go, in TypeScript and so in the commands:

| Write | Answer after an unanswered send | Now |
|---|---|---|
| Placement, resolution, cancellation, refund, release, adjustment, availability, block | Recorded under its ID | Final, as before |
| Creation; a revoked or redeemed coupon | Never changes | Final, as before |
| Capture, extension | `NOT_FOUND` | Unknown, as before |
| `RevokeCoupons` | `not_found` | Unknown |
| `ResumeExpiry` | 0, or an error | Unknown |
| The start and stop of a backup, and both restores | An error other than `DATA_LOSS` of an object | Unknown |
| The start and stop of a backup | Success | Final, by a request ID |

A delayed `StopContinuousBackup` would have ended the next backup, and a delayed start would have undone a stop. Reporting each success after a failover as unknown would not have stopped
that send. So both calls have a `request_id`, and the metadata group keeps those of the last 100 successes. A gateway adds one for a caller that has none, which covers its own resends.

**Not changed.** A client remembers nothing between calls, so a second call can report `not_found` while a send of the first, unknown one is under way.

**Cost.** `coupon revoke` exits with 3 if a failover meets an absent code. A start or a stop needs one more write of the metadata group, whose backup record has a further optional field.

**Tests.** `TestUnrecordedAnswerIsUnknownAfterALostSend`, `TestSendsOfABackupStartOrStopShareTheirRequestID`, `TestDelayedSendOfABackupStartOrStopChangesNothing`, and
"an absent coupon is unknown while an earlier send may yet revoke it" in `unary.test.ts`.
