# Reads with `cached_only` stalled every order

**Found by** an independent test of real processes.

**Symptom.** Four concurrent `BatchGetItems` calls of 10,000 uncached items made orders take 10 s.

**Cause.** Each call returned at once, and left a read for each item, for which nothing had reserved memory. Entries that were being read could not be evicted, so each new entry also scanned its whole partition.

**Fix.** Rule 2 of [limits.md](../limits.md). At most 10,000 reads without a waiting call are open, and a later call starts the others. A partition is scanned only once it has doubled. On four shared cores, the orders' median is 250 ms.

**Test.** `TestReadsForWhichNoCallWaitsAreBounded` in `query`.

**Cost.** Beyond that limit, an item is cached only after another call has asked for it.
