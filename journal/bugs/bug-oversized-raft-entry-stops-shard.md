# A Raft entry above 64 MiB stopped its shard for good

**Found by** an independent review of the size limits.

**Symptom.** After a leader's crash during batch captures of large orders, its successor proposed an entry of 83 MB. The transport
dropped it every time, and its owner won every election.

**Cause.** The size of the open entry was checked only after a task, which can evaluate thousands of loaded commands or waiters.

**Fix.** The leader ends the round after any command that takes the entry to 4 MiB. For a log that already has such an entry,
servers of version 3 carry Raft messages of up to 1 GiB. On real processes, a shard that 838b2c3 had stopped this way committed
again after the upgrade.

**Rejected.** Truncating the entry would need proof that it never committed, which a shard of one voter lacks.

**Cost.** One comparison for each command.

**Test.** `TestNoTaskBuildsAnOversizedEntry` in `internal/shard`, and `TestOversizedRaftEntryOfAnEarlierVersionIsCarried` in
`internal/transport`. The test that an oversized message is dropped now uses another channel.
