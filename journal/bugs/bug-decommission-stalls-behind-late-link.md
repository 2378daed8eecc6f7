# `decommission` stalled behind a link of 700 ms, and gave no reason

**Found by** an independent check of the known limits.

**Symptom.** "8 replicas left" for as long as orders flowed.

**Cause.** The target's learners [were never promoted](bug-late-learner-is-never-promoted.md), and the command printed only a count.

**Fix.** Besides that promotion, the metadata leader says for each remaining shard what its move waits for: a leader, a member's disk or link, a replica that
is catching up, an unfinished step, other moves, or a usable server. The command prints it.

**Cost.** None.

**Test.** `TestDecommissionSaysWhatItWaitsFor` in `internal/node`.
