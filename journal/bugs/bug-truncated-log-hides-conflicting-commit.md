# A truncated log passed for one that has a conflicting commit

**Found by** the long model run, as a violation of R4 in `walks_4_servers_damage_metadata`.

**How it showed.** Two recoveries forced different entries in one term, and one survivor was then damaged. A third recovery continued from the other
without `--accept-loss`. The lost commit was a forced entry, not an order.

**Cause.** `Log.Contains` takes any entry before a log's start for its own, unless its term is higher.

**Fix.** A plan also compares each member's commit with the history of the chosen log, which keeps the truncated terms.

**Cost.** That case now needs `--accept-loss`.

**Test.** `TestTruncatedLogHidesNoConflictingCommit` replays the steps.
