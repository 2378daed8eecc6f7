# A resumed machine image voted without rejoining

**Found by** an independent check of old disks.

**How it showed.** A server was reverted to an image with memory while one peer lagged and the other was paused. Committed orders resolved as "aborted".

**Cause.** S15 ran only at the start of a process, and a peer took any process that echoed its token for the newest.

**Fix.** [S29](../docs/histories.md#resumed-images-s29). Peers remember replaced processes and refuse them. Heartbeats carry a round, the first process heard, and the
monotonic time, from which a process learns that it has been set back, also if no restart followed the image. It then runs S15 again. That also stops an image that led
two voters from appending in its old term, which the test showed it to do.

**Options rejected by reasoning.**

- Exiting. If the peers have restarted too, nobody can tell which side is the image, so healthy servers would exit.
- A plain heartbeat counter. The image counts on while it reconnects, and overtakes what the peer has heard. A round advances only with the peer's echo.
- Rejoining after a jump of the wall clock. The clock is often corrected only after the first vote.
- Rejoining after every pause. A paused server and a dead one would then stop a shard that has a sound majority.

**What remains.** If the only answering peer has heard nothing since the image, and the monotonic clock was advanced, both servers have the state and the messages
of a pause beside a dead third server. Only the last option covers that.

**Cost.** About 22 bytes in each heartbeat, and one round trip after a broken connection. A machine that was suspended for over a second waits for every voter, as after a restart.

**Tests.** `internal/replica/image_test.go`, and `TestServerResumedFromImage` in `test/sim`. The simulator cannot copy a process, so the cases without a restart set back
only the rounds or the clock. No hypervisor was run.
