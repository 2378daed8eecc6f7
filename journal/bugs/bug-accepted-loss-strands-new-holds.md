# After an accepted loss, whole orders could not expire or be cancelled

**Found by** an independent test of recovery.

**Symptom.** 21 of 100 orders from after the recovery stayed held, and `CancelOrder` gave `DATA_LOSS`.

**Cause.** An earlier order had lost its purchase count, and its return took the new order's. The new order's return then failed the counter's bound.

**Fix.** A return omits a counter that is absent, or that lacks the units to subtract. Without a loss that happens only if the order's record has
changed too, which fails the transaction anyway. Letting the count go negative would have raised the shopper's limit.

**What remains.** A partly applied order returns its units and funds even if their deduction was lost. No row says which orders a counter includes. The audit
finds the difference, and the manual says to correct it before a sale reopens.

**Test.** `TestOrdersEndAfterAPurchaseCountWasLost` and `TestOrderEndsAfterItsItemAndAccountWereLost` in `test/sim`. The original script passes.
