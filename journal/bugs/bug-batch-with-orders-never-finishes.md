# The limit on batch replies also stopped HTTP callers

**Found by** an independent check of the fixes for wrong answers.

**Symptom.** A batch with `include_orders` above 4 MiB, which 838b2c3 serves, left the same orders held at every repeat.

**Cause.** The [limit](bug-large-batch-reply-looks-refused.md) is gRPC's, but applied to both interfaces.

**Fix.** HTTP replies have none.

**Cost.** None on the order's path.

**Test.** `TestBatchReplyFitsTheDefaultMessageSize` in `internal/gateway`.
