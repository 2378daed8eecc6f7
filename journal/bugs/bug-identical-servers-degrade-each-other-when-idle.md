# Identical servers with slow disks degraded each other when idle

**Found by** an independent test of membership changes (`identical_servers_degrade_each_other_when_idle`).

**Symptom.** With fsyncs of 20 ms on every server, up to seven degradations stalled the growth of an idle cluster.

**Cause.** An idle disk reported a delay of 0, which became the baseline for the servers that had work.

**Fix.** A reply also has the delay of the server's last write, however old, and the baseline counts that. It is not held against the server itself: one slow fsync would then make an idle server look slow until its next.

**Cost.** A varint in each reply.

**Tests.** `TestDiskWithWorkIsComparedWithTheLastWritesOfIdleOnes`.
