# Two logs lost their ends, and confirmed orders vanished

**Found by** an independent check of the documented limits. **Partly fixed.**

**How it showed.** One server was down for six orders. The logs of the other two then lost those frames: they were truncated, zeroed, or
replaced by old copies. Every server became ready, and the orders resolved as "aborted".

**Cause.** Recovery took the end for unwritten space, and each server's floor came from two peers that lacked the entries too.

**Fix.**

- A segment's first frame records the durable size of its file. No write or crash shortens a file, so a shorter one has a gap. That needs
  log format 3. A truncation of unused space counts too, and costs the server its replicas.
- A zeroed last frame is a gap if [its marker](bug-two-damaged-last-frames-change-outcome.md) remains.
- A running gateway knows each shard's last acknowledged entry, and the shard waits if no replica has it (`internal/router/commit_report.go`).
  A new gateway can still get a wrong answer if it asks a new leader before that report arrives. That happened on real processes.

**What no fix can cover.** Let history A end with a crash of every process before the six orders. In history B the orders commit, every
process crashes, and two disks return to their contents of A. The third disk never changed. All state is then equal, so every deterministic or
random rule acts alike in both. It must serve in A, which is an ordinary power loss, and so it serves in B. Only state outside those two disks
helps: a gateway that survives, or a wait for the third voter at every commit, which gives up the tolerance of one crash.

That proof covers old copies under any format. In this format it also covers an end that is zeroed with its marker, and the truncation of the part
by which a segment has extended its file, since both leave the bytes of an earlier crash. A second file that is synced with each round would reveal
those two, at twice the fsyncs. That was not built.

**Tests.** `TestTruncatedNewestSegmentIsDamage`. `TestKnownBugZeroedLogEndIsUndetected` shows the open case.
