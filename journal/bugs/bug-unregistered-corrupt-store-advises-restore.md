# One corrupt store without a registration made a server advise a restore

**Found by** a reading of the code, and then shown in the simulator.

**Symptom.** A server's log had lost the registration of a split's child, and that store was corrupt too. The server refused to start. If the other servers were
unhealthy, it advised restoring a backup, although its other stores were intact.

**Cause.** The refusal had only the general remedy.

**Fix.** It now says to repair that store, or to move it out of the data directory and keep it. The server then starts, and `--accept-loss` can use its other replicas.

**Rejected.** Starting without the store. Only the store names its members, so it cannot be registered as damaged, and a repeated split would replace files that may be the last copy of its rows.

**Cost.** None.

**Test.** `TestServerStartsOnceItsCorruptStoreWithoutARegistrationIsMovedAway` in `internal/replica`, and `TestRefusalOfAnUnregisteredStoreSaysToMoveIt` in `internal/node`.
