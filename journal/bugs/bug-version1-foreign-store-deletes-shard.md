# A version 1 store of another cluster deleted its shard

**Found by** an independent check of damaged files.

**How it showed.** One store was replaced by the same shard's store from another cluster of release 71cff9e. Within a second all three servers had deleted the shard.

**Cause.** A version 1 store has no owner, so `checkStateRecord` compares its membership. It accepted any membership that had removed this replica's ID,
and the tombstone then spread that membership to the peers.

**Fix.** A store whose membership does not list this node is corrupt. A replica that really was removed learns that from its peers. A store whose history
contradicts the Raft log is corrupt too, which covers a single store from a copy of the same cluster. Peers also compare histories ([S28](../../internal/replication/README.md#two-histories-s28)).

**Cost.** A store that has recorded its own removal just before a crash is reported as corrupt, and retired instead of deleted at once.

**Test.** `TestMisplacedStoreIsLost`.
