# The election after a recovery counted as a cold start, and an old copy then stopped two shards

**Found by** seed 81001150 of `TestSeeds`.

**Symptom.** A restarted voter forced a membership that promoted a running learner. It then started on an old copy, and the former learner restarted.
The shard waited for a [witness](../../internal/replication/README.md#confirming-peers), although its members had never restarted together. Another shard of that server waited too, as disputed.

**Cause.** The survivor had not asked the learner in S15 before the recovery. Afterwards the learner lacked the forced entry, so its response relayed
the membership. Relayed evidence omitted that the sender has known a leader, and the election skipped the terms of a cold start.

The simulated operator did not end the wait, because the old copy came from the fault that misplaces a path, here the whole data directory. Only `replaceDisk` marked old copies.

**Fix.** Relayed evidence has `isWarm` too. The simulation marks an earlier state of the whole data directory as an old copy, for the wait after a real cold start.
The seed passes with either change.

**Cost.** None. The message already had the flag.

**Test.** `TestElectionBesideAPromotedLearnerIsNoColdStart` in `internal/replica`, which fails without the fix.
