# A server with a full disk could not delete its removed replicas' stores

**Found by** an independent check of the storage environment.

**How it showed.** After `decommission` of a full server, its 12 stores remained, also after a restart, and the disk stayed full.

**Cause.** A store is deleted once its tombstone is durable, and that write needed the space that the deletion would free.

**Fix.** If the log reports a full disk while the tombstone waits, the replica deletes its store's segments and keeps the manifest. A crash before
the tombstone then leaves a corrupt store, never an empty one, and the directory tells the replica of its removal again.

**Rejected.** A reserve file for the log: the pending records can exceed any small reserve, and checkpoints compete for the freed space.

**Limit.** A corrupt replica's store is still kept, and the log alone evicts no retired store.

**Cost.** None while the disk has space.

**Tests.** `TestReplicaRemovedOnFullDiskFreesItsSpace` in `internal/replica`, and `TestStoreWithoutItsCellsIsCorruptAndNotEmpty` in `internal/storage`.
