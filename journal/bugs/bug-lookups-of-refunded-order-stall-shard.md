# Lookups of an order with many refunds stalled its shard

**Found by** an independent check of the transactions and reads.

**Symptom.** 8,000 lookups of an order with 2,000 refunds delayed other orders by over 5 s.

**Cause.** Each command loaded the row by itself, and copied the value of every version.

**Fix.** A row is loaded once for all commands that wait for it, and only a newer version is copied.

**Cost.** None on the order's path.

**Test.** `TestEqualCommandsReadTheirRowOnce` in `internal/shard`.
