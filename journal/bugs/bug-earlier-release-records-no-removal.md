# A recovery with release 838b2c3 recorded no removal

**Found by** a reading of the [record of a planned removal](bug-declared-survivor-splits-a-group.md), and shown on simulated servers that clear that record.

**Symptom.** A recovery in which 838b2c3 took part removed an intact voter, which did not hear of that. A command declared the survivor lost while it ran, and
continued from the removed voter without `--accept-loss`. The shard had two histories.

**Cause.** That release neither asks for the record nor writes it, so its absence shows nothing.

**Not fixed.** Two rules were built, and both were undone. Each asks for `--accept-loss`, which applies to all shards, where it also permits losses that the command would have
reported, and replaces intact replicas. Neither stops a declared server that runs.

1. **The flag for every declared voter below cluster version 3.** It refused every form of the bug. But a dead server keeps the cluster below version 3,
   so the most common declaration needed the flag.
2. **The flag for a declared voter beside a second missing or damaged one** (d9fa1e5). The earlier recovery had such a cause. The rule passed the model without any record,
   and held on real processes with 838b2c3. But simulation seeds 100001261, 100001386, 100002621 and 100003527 failed, and pass without it:
   the declared server had stopped, and a shard that had lost nothing waited for the flag. The bug also remained whenever the cause had vanished, as when a log reads again after a restart.

**Why no exact rule exists.** A stop by 838b2c3 only syncs the log. The remaining disks are thus the same as after a power loss in which the declared server stayed down.
The declared server is silent in both cases, so any rule that refuses one refuses the other.

**Test.** `TestKnownBugRemovalByAnEarlierReleaseIsNotRecorded`.
