# A snapshot made its sender degraded, so a rebuild never finished

**Found by** an independent check of the operator's procedures.

**Symptom.** After one replaced disk, with uplinks of 100 or 200 Mbit/s and shards of 100 MB or more, the snapshot started again every 5.6 s.
The shards stayed at two voters. 838b2c3 has the same loop.

**Cause.** The snapshot filled the sender's queue, so its probes were late and it became degraded. It handed over, which cancels the snapshot.
The next leader did the same.

**Fix.** A degraded leader keeps a shard while it sends a snapshot, if its predecessor runs and has been degraded since the change of leader, as a former sender still is. The first sender is still
replaced, since the fault may be its own. Followers do not evict such a leader. They recognize it by the `retainedIndex` of its heartbeats, which
stands still during a snapshot and which both releases send.

**Rejected.**

- Counting a verdict on any other voter. A dead server is degraded too, so the same check found that the first sender then stayed, also if only its own uplink was slow.
- Remembering the other voter's verdict for 30 s, which was the first fix. An independent check showed that a longer snapshot then started again every 35.6 s.
- A window that aims at less than 10 ms of queue. One chunk takes 21 ms at 100 Mbit/s, and acknowledgements include the receiver's disk, so a busy
  server would hardly send at all.
- A lower rate after each verdict. It needs a floor, and the loop returns below it.
- Letting a former leader finish its snapshot. The new leader would have to keep its log for a transfer that it does not know of.

**Cost.** The shard's orders wait behind the snapshot in the sender's queue, as they would under any leader. A leader that is degraded for another reason
in that situation also stays until its snapshot ends, or has made no progress for 10 s.

**Test.** `TestSnapshotThatDegradesEachSenderFinishes` in `internal/replica`. Its four cases fail without the leader's rule, and those with three
voters without the followers'. `TestSecondDegradedLeaderWithoutASnapshotIsReplaced` and `TestFirstDegradedSenderIsReplacedAfterAnotherVotersOutage` are the controls.
