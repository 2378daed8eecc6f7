# The first server of a grown cluster revived the one-voter metadata group

**Found by** an independent check of membership changes.

**Symptom.** A cluster had grown from one server to three. The first server lost `store/` and kept `identity.json`. It
elected itself in the metadata group, and after the real leader's restart no order committed.

**Cause.** Every start created the initial metadata replica if it was missing, to cover a crash between the identity file
and the replica. Nothing told that crash from a lost store, and a sole voter asks nobody before it leads.

**Fix.** `identity.json` has `is_initial_replica_pending` from the moment a voter accepts its cluster until the replica is
durable, and only then does a start create the replica. A replica that is missing later is lost, and is rebuilt like any
other. The field marks the unfinished state, not the finished one, so that the directories of earlier releases are safe too.

**Cost.** One more write of `identity.json` at `init`, and one field in directory format 3. A one-server cluster whose `init`
an earlier release left between those two writes must be erased; it holds no data.

**Tests.** In `internal/node`: `TestFirstServerWithoutItsStoreCreatesNoReplica` fails without the fix.
`TestFirstServerWithoutItsStoreIsRebuilt` and `TestRepeatCompletesInitializationOfOneServerAfterAPowerLossAtAnyTime` guard the rebuild and the crash.
