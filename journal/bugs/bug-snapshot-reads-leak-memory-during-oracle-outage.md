# Failed reads of a snapshot leaked memory

**Found by** an independent test of real processes.

**Symptom.** While the metadata group had no leader, a gateway with 256 MiB grew by 9 MiB a second.

**Cause.** Only a reply of the oracle pruned `unprovenReads`. A read that failed stayed there with its keys, after its reservation had been released.

**Fix.** Rule 2 of [limits.md](../limits.md). The oracle's failure prunes the list too. The gateway stays at 125 MiB.

**Test.** `TestReadOfASnapshotThatTheOracleFailsIsNotKept` in `txn`.

**Cost.** None.
