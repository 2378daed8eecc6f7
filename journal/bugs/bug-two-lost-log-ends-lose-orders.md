# Two logs lost their ends, and confirmed orders vanished

**Found by** an independent check of the documented limits. **Fixed,** except for old copies of the whole log.

**How it showed.** One server was down for six orders. The logs of the other two then lost those frames: they were truncated, zeroed, or
replaced by old copies. Every server became ready, and the orders resolved as "aborted".

**Cause.** Recovery took the end for unwritten space, and each server's floor came from two peers that lacked the entries too.

**Fix.**

- A segment's first frame records the durable size of its file. No write or crash shortens a file, so a shorter one has a gap. That needs
  log format 3. A truncation of unused space counts too, and costs the server its replicas.
- The file `END` holds the synced end of the log, and a log that ends earlier has a gap. Each round syncs its frame, then syncs `END`, and
  only then acknowledges anything.
- A start extends `END` over the frame of an unfinished round, because a replica then acknowledges those entries without another write.
- `END` has two copies in two blocks. A log that has lost both has lost its end, since nothing shows that it is complete.
- An `END` that cannot be written is replaced by a file with the next number. If that fails too, the round's callbacks wait.
- A running gateway knows each shard's last acknowledged entry, and the shard waits if no replica has it (`internal/router/commit_report.go`).
  A new gateway can still get a wrong answer if it asks a new leader before that report arrives. That happened on real processes.

**What no fix can cover.** Let history A end with a crash of every process before the six orders. In history B the orders commit, every
process crashes, and two disks return to their contents of A. The third disk never changed. All state is then equal, so every deterministic or
random rule acts alike in both. It must serve in A, which is an ordinary power loss, and so it serves in B. Only state outside those two disks
helps: a gateway that survives, or a wait for the third voter at every commit, which gives up the tolerance of one crash.

That proof covers old copies of the whole log, and a disk that drops the synced writes of both the frames and `END`. Damage to either or both is detected.
Inode numbers and change times would reveal a copy of files, but not a snapshot of the volume. They also show only that a directory was copied, as in every move to a new volume, and not that it is old.

**The first version** wrote `END` to the page cache, and synced it in the background after 250 ms. Frames that a disk destroyed after a power loss in that interval
passed for a torn write. It also ignored a damaged `END`, and a failed write of it.

**Cheaper designs, rejected by reasoning.**

| Design | Why not |
|---|---|
| An upper bound, synced before the frames or with them | An ordinary power loss also leaves a bound without its frame. If that counts as damage, a power loss of all servers needs an operator. If not, nothing is detected. So the evidence must follow the frame's fsync, or contain the frame. |
| The bound only marks a server as uncertain, and peers decide | Two uncertain servers beside a lagging third arise both from a power loss during a round and from the damage. |
| The next frame as the evidence | The acknowledgement waits for a second fsync all the same, and a zeroed end takes both frames. |
| Every frame in two files, synced in parallel | It is sound, and has one fsync in series. It doubles the bytes of a log that writes about 100 MB/s, and needs a second replay path. |

**Cost.** A second fsync in series, and 8 KiB, in each round with records. In three alternate runs at 250,000 orders a second, the median p50 rose from 10.0 to 10.9 ms and
the median p99 from 18.3 to 21.4 ms ([all runs](../earlier-performance.md#cost-of-the-second-fsync)). A server whose `END` is deleted or wholly destroyed is rebuilt, even if its frames are intact.

The second fsync caused [a stop on slow disks](bug-second-fsync-stops-slow-disks.md).

**Leads.**

- *A copy of a running server's directory looks damaged.* It does if `END` is copied after the segments, and rightly: the copy lacks acknowledged entries. On real
  processes one such server was rebuilt without an operator, and three continued after `--accept-loss`.
- *A seal is taken for a lost end after a crash during a rotation.* Disproved. A seal is written only after two frames of its successor are synced, and
  `TestCrashKeepsAcknowledgedPrefix` found no damage in 24,000 crashes at random disk operations.

**Tests.** Of 14 faults that were put into the code of `END` and `ACCEPT_LOSS`, six passed every test; each now fails one, mostly in `internal/raftlog/end_file_test.go`.
`TestTruncatedNewestSegmentIsDamage`, `TestZeroedLogEndIsDamage`, `TestZeroedLogEndJustBeforeAPowerLossIsDamage`, `TestEndFileCoversTheEntriesThatOpenReturns`,
`TestLostEndFileIsALostEnd`, and for a group `TestFramesDestroyedRightAfterAPowerLossStopTheGroup`. `TestKnownBugOldCopyOfLogIsUndetected` shows the open case.
