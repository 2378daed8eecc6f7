# A learner refused a membership for good, and one old disk stopped its shards

**Found by** an independent check with random faults on real processes. Release 838b2c3 recovers.

**Symptom.** A running server was cut off and demoted. The two voters restarted, one on an old copy. With all three connected again, shards stayed without a leader until the learner restarted.

**Cause.** The current voter was [disputed](bug-idle-shard-takes-commits-of-copy.md) until the learner had answered as its witness in every shard, and sent its membership once in that time.
The learner recorded the term as disputed, which only an undisputed first-hand report ends. The old copy awaited the learner's response under that membership, and could only relay it.

**Fix.** A replica that refuses a relayed newer membership, for any reason, asks its members for their own reports, once a heartbeat. Those pass the same checks as before.

**Cost.** Those requests, while a refusal lasts.

**Test.** `TestLearnerTakesAMembershipWhoseDisputeHasEnded` in `internal/replica`, which fails without the fix.
