# `declare-lost` asked for dead servers in several rounds

**Found by** independent checks of the recovery commands.

**Symptom.** The command named the silent voters. Once those were declared, it asked for the other servers that an accepted loss awaits, or for a decommissioned voter of a stale replica.
`/readyz` lacked them too. An automatic recovery of two voters also awaited such a decommissioned voter.

**Cause.** The error repeated two of the plan's rules to predict later rounds, and lacked the others.

**Fix.** It plans again as if the failed servers were named, and a loss accepted, until no further server is awaited.
A recovery that has the directory no longer awaits a stale replica's voter that has left it.

**Not fixed.** A recovery of the metadata group has no directory, so it cannot know of a decommission. Its disks are then those of
[a copy beside a late voter](bug-declaration-continues-from-copy.md), where the wait is necessary. A server that shares no group with one that answers is asked for only once the directory has been recovered.

**Cost.** A waiting shard computes its plan two or three times in each attempt.

**Tests.** `TestSilenceErrorNamesEveryServerThatAnAcceptedLossNeeds`, `TestFirstCommandNamesAFormerVoterOfAStaleReplica` and
`TestAutomaticRecoveryAwaitsNoDecommissionedVoterOfAStaleReplica`. `TestKnownBugStaleServerMakesADeclarationAwaitADecommissionedOne` shows the wait that remains.
