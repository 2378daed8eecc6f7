# A fresh read could give `OUT_OF_RANGE`

**Found by** a review of the code.

**Symptom.** Not reproduced on real processes. A gateway that pauses for 12 minutes between taking a snapshot and reading it gets
the shard's refusal. The Go client takes that code for a final answer, also of a write that reads first.

**Cause.** The error did not depend on who had chosen the snapshot.

**Fix.** A write, and a read without a snapshot, page token or cursor, give `UNAVAILABLE` instead.

**Cost.** None.

**Tests.** `TestOnlyARequestWithATimestampIsOutOfRange`.
