# `audit` passed although rows were missing

**Found by** an independent check of the data tools.

**Symptom.** It passed without a purchase counter, a refund or adjustment record, or the counter of a row whose orders were all
cancelled. It checked no purchase limit.

**Cause.** It read only the listings, which show none of those rows.

**Fix.** It also pages through `Backup` at its snapshot. Purchase counters, adjustment sums and the presence of counters are
further equations of the sketch. Limits and refund records are inequalities, so their rows are grouped in temporary files.

**Cost.** An audit reads each row twice. Nothing stored refers to the record of `SetAvailability` or of an adjustment by 0. A
refund's record has only a hash of its order, so the loss of one that is not its order's latest shows only if no order has three
or more refunds.

**Test.** `TestAuditFailsWithoutAnyInternalRow` in `internal/gateway` omits each such row in turn.
`TestAuditFindsAnExceededPurchaseLimit` is in `internal/audit`.
