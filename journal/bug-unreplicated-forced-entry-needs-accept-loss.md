# A forced entry without a second copy needs `--accept-loss` (open)

**Found by** seeds 801117 and 808413 of the simulation.

**How it shows.** A damaged voter is replaced by a forced membership, and the survivor's disk fails before it has replicated that entry. The shard asks for
`--accept-loss`, which then loses nothing.

**Cause.** The other replicas have heard of a committed entry that none of them has.

**Not fixed, because the general fix is unsafe.** The reported history names the entry before the forced one, so a recovery could take a log that ends there
and write the forced entry again. But consider a second run. The damaged replica's server stops just after its removal, and so retains its log. The two voters commit
orders. Then one is erased, and the other gets an old copy. The survey is the same, and that recovery would lose the orders silently, where R4 now waits.

Only a voter whose process has run since before the forced entry can tell the two apart. That narrower rule was not built: it would save a flag after
two disk faults within one round of replication, and add a special case to S27.

**Tests.** `TestKnownBugUnreplicatedForcedEntryNeedsAnAcceptedLoss` shows it. `TestAcceptedLossCopiesARetainedLog` requires the wait, and every commit after the command.
