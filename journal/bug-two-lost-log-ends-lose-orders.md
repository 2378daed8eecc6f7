# Two logs lost their ends, and confirmed orders vanished

**Found by** an independent check of the documented limits. **Partly fixed.**

**How it showed.** One server was down for six orders. The logs of the other two then lost those frames: they were truncated, zeroed, or
replaced by old copies. Every server became ready, and the orders resolved as "aborted".

**Cause.** Recovery took the end for unwritten space, and each server's floor came from two peers that lacked the entries too.

**Fix.**

- A segment's first frame records the durable size of its file. No write or crash shortens a file, so a shorter one has a gap. That needs
  log format 3. A truncation of unused space counts too, and costs the server its replicas.
- The file `END` holds the synced end of the log, and a log that ends earlier has a gap. Each round writes it to the page cache before it
  acknowledges anything. Its fsync runs in the background, at most four times a second. The cost is not measured.
- A running gateway knows each shard's last acknowledged entry, and the shard waits if no replica has it (`internal/router/commit_report.go`).
  A new gateway can still get a wrong answer if it asks a new leader before that report arrives. That happened on real processes.

**What no fix can cover.** Let history A end with a crash of every process before the six orders. In history B the orders commit, every
process crashes, and two disks return to their contents of A. The third disk never changed. All state is then equal, so every deterministic or
random rule acts alike in both. It must serve in A, which is an ordinary power loss, and so it serves in B. Only state outside those two disks
helps: a gateway that survives, or a wait for the third voter at every commit, which gives up the tolerance of one crash.

That proof covers old copies of the whole log. It also covers a zeroed end if `END` is lost too, or if a power loss has set it back by its
last 250 ms. Closing that interval would put a second fsync in every commit.

**Leads.**

- *A log that is cut within the 250 ms passes for complete.* Not after a process has crashed: `END` is in the page cache before the acknowledgement. After a power
  loss it does, which `TestKnownBugZeroedLogEndJustBeforeAPowerLossIsUndetected` shows. A serial second fsync in every commit would help only a disk that destroys
  a synced frame and keeps the `END` that it synced later, on two servers at once. It was not built.
- *A copy of a running server's directory looks damaged.* It does if `END` is copied after the segments, and rightly: the copy lacks acknowledged entries. On real
  processes one such server was rebuilt without an operator, and three continued after `--accept-loss`.
- *A seal is taken for a lost end after a crash during a rotation.* Disproved. A seal is written only after two frames of its successor are synced, and
  `TestCrashKeepsAcknowledgedPrefix` found no damage in 24,000 crashes at random disk operations.

**Tests.** Of 14 faults that were put into the code of `END` and `ACCEPT_LOSS`, six passed every test; each now fails one, mostly in `internal/raftlog/end_file_test.go`.
 `TestTruncatedNewestSegmentIsDamage`. `TestZeroedLogEndIsDamage`. `TestKnownBugOldCopyOfLogIsUndetected` shows the open case.
