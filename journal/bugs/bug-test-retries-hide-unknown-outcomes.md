# Retries in tests could hide unknown outcomes

**Found by** a review of the tests that were changed after they had failed.

**Symptom.** A spurious unknown outcome would have failed neither a unary call of the gateway's tests nor a rolling restart under `-race`.

**Cause.** To pass on a busy machine, the gateway's fixture retried any error with "overload" or "outcome unknown" in its text, and the
race run turned on all of the client's retries.

**Fix.** Both retry only `order.ErrOverloaded`, matched by code and message. The fault tests without `-race` still retry nothing there.

**Left as it is.**

- That refusal also stands for a shard without a leader, so only the run without `-race` shows that a restart refuses no order.
- A backup's pages may be short, so the tests join them instead of requiring one page.
- The race run's limit of 20 sessions a second per core lowers the default rate only below ten cores.
- The fixture's `placeOrders` retries streamed orders that end as `UNAVAILABLE`.

**Tests.** `repeatWhileBusy` in `internal/gateway`, and `placeRequiredOrder` in `test/fault`.
