# Orders on a balance were refused behind overlapping credits

**Found by** an independent test under load.

**Symptom.** Beside 3,700 credits a second to one account, 16 to 25% of its orders were refused, with a p99 of 3 s.

**Cause.** A decrement fails only if no locked increment could cover it, and there always was one.

**Fix.** While a decrement waits beside locked increments, new increments wait too, until the present waiters have an answer. They yield their other
locks first, as behind an exclusive change. A stuck lock ends the hold. A placement's stock has `STOCK_RESERVED` instead.

**Failed attempts.**

| Rule | Result |
|---|---|
| Reject once the increments found on arrival have settled | Not built. Later credits can commit below the earlier debits, so the balance may never have been too low. |
| Hold while a waiter that has outlived those locks exceeds V | 88% refused. V covers it for a moment whenever a credit commits, which ended the hold. |
| The same, until the present waiters have an answer | Up to 1% refused, with a p99 of 2.1 to 2.5 s |
| Hold as soon as a waiter exceeds V | None refused, p99 0.5 to 1.0 s. But the simulated trace still refused 65%, because granted debits kept V high. |
| Hold as soon as any decrement waits (chosen) | None refused, p99 0.2 to 0.4 s |

The figures are from the original script, on four cores of a busy machine.

**Cost.** Credits, cancellations and refunds of an account are slower while its orders wait. The script's 96 callers made 800 to 1,100 credits a second, with a median of 77 to 115 ms.

**Test.** `TestOrdersAreAnsweredBesideSteadyCreditsOfTheirAccount` in `test/sim`, and three tests in `shard/starvation_test.go`.
