# A learner behind a link of 700 ms was not promoted under load

**Found by** an independent check of the known limits.

**Symptom.** Half the shards had two voters for as long as orders flowed.

**Cause.** A learner had to have acknowledged what was committed 600 ms ago, which no longer round trip allows.

**Fix.** A learner may trail by up to 5 s if the leader has sent it everything older than 600 ms, and it has acknowledged something new
within 600 ms. One that has a backlog on the leader, or has stopped, does not qualify.

**Cost.** If another voter fails just after the promotion, the next commit waits for the entries on their way, at most 2 MiB. A link that
cannot carry a shard's writes within that window still never catches up, and placement replaces its learner.

**Test.** `TestLearnerBehindALateLinkIsPromotedUnderLoad` in `internal/replica`. It required the bug at 800 ms. It now requires
a promotion at 800 ms and 2 s, and none at 6 s.
