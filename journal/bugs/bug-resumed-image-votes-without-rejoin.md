# A resumed machine image voted without rejoining

**Found by** an independent check of old disks.

**How it showed.** A server was reverted to an image with memory while one peer lagged and the other was paused. Committed orders resolved as "aborted".

**Cause.** S15 ran only at the start of a process, and a peer took any process that echoed its token for the newest.

**Fix.** [S29](../../internal/replication/README.md#resumed-images-s29). Peers remember replaced processes and refuse them. Heartbeats carry a round, the first process heard, and the
monotonic time, from which a process learns that it has been set back, also if no restart followed the image. It then runs S15 again. That also stops an image that led
two voters from appending in its old term, which the test showed it to do.

**Options rejected by reasoning.**

- Exiting. If the peers have restarted too, nobody can tell which side is the image, so healthy servers would exit.
- A plain heartbeat counter. The image counts on while it reconnects, and overtakes what the peer has heard. A round advances only with the peer's echo.
- Rejoining after a jump of the wall clock. The clock is often corrected only after the first vote.

**What remains.** In run A, server 2 is cut off, server 0 is imaged and commits with server 1, server 1 fails, and server 0 is resumed from the image with its clock advanced.
In run B, server 2 is cut off, server 0 is paused for the same time, and server 1 fails. Server 0 has the same memory, disk and clock in both, server 2 has received the same messages, and
connections break in both. A must wait, so any fix makes B wait too, although B has a majority with every commit and no faulty disk.
`TestPausedProcessDoesNotRejoin` is B, and `TestKnownBugImageWithAnAdvancedClockVotesWithAPeerThatHeardNothing` is A.

**An attempt that was built and not kept.** A process whose tick was over 5 s late ran S15 again, and its replicas sent nothing until then. In the simulation an image that was resumed
after 6 s waited for server 1. Pauses of a minute of one, two or all servers needed no operator, also beside a demoted one. But B waited for `declare-lost`: a pause beside a death
is not among the [promised waits](../../docs/runbook.md). An image that was resumed after 1 s still voted. Every threshold leaves such an interval, and without one
each vote needs every voter.

The hypervisor knows the difference, and can announce a new VM generation ID. That event is optional and asynchronous, so a vote can precede it. It was not tried.

**Cost.** About 22 bytes in each heartbeat, and one round trip after a broken connection. A machine that was suspended for over a second waits for every voter, as after a restart.

**Tests.** `internal/replica/image_test.go`, and `TestServerResumedFromImage` in `test/sim`. The simulator cannot copy a process, so the cases without a restart set back
only the rounds or the clock. No hypervisor was run.
