# Replication without mixed versions

An upgrade is a full stop, so `replica` and `recovery` no longer ask for the cluster version. Every membership has its history, every heartbeat its continuity,
and S15 has one response format. The readers of stored records stay: registrations and state records of version 1, `findParent`, and the comparison of memberships for
histories that were written before they had unique terms.

| Test | Change | Reason |
|---|---|---|
| `KnownBugRemovalByAnEarlierReleaseIsNotRecorded` | Deleted | No server of 838b2c3 takes part in a recovery. `DeclarationAvoidsASurvivorThatAnEarlierRecoveryRemoves` runs the same steps and requires every write. |
| `SurvivorAwaitsADeclarationWhileDemotedLearnerIsDead` | One case instead of two | They differed in `ServerReport.HasJoined`, which only 838b2c3 read. |
| `RandomFaults` | One random draw fewer, so each seed has other faults | That draw set `HasJoined`. |
