# `declare-lost` asked for dead servers in several rounds

**Found by** independent checks of the recovery commands.

**Symptom.** The command named the silent voters. Once those were declared, it asked for the other servers that an accepted loss awaits, or for a decommissioned voter of a stale replica.
`/readyz` lacked them too. An automatic recovery of two voters also awaited such a decommissioned voter.

**Cause.** The error repeated two of the plan's rules to predict later rounds, and lacked the others.

**Fix.** It plans again as if the failed servers were named, and a loss accepted, until no further server is awaited.

**Tried.** Excusing a stale replica's voter that has left the directory lost 20 of 20 confirmed orders in an independent check on real processes, and was undone.
The directory had just been recovered from a copy that had decommissioned that voter.

**Not fixed.** A recovery, an automatic one too, still awaits that decommissioned voter. The disks are those of
[a copy beside a late voter](bug-declaration-continues-from-copy.md), where the wait is necessary. A server that shares no group with one that answers is asked for only once the directory has been recovered.

**Cost.** A waiting shard computes its plan two or three times in each attempt.

**Tests.** `TestSilenceErrorNamesEveryServerThatAnAcceptedLossNeeds` and `TestFirstCommandNamesAFormerVoterOfAStaleReplica`.
`TestAutomaticRecoveryAwaitsAFormerVoterThatTheDirectoryLacks` fails with the undone rule. `TestKnownBugStaleServerMakesADeclarationAwaitADecommissionedOne` shows the wait that remains.
