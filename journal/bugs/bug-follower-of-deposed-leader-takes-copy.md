# A follower took a copy's membership after that copy had deposed its leader

**Found by** `TestCopyOfAnIdleGroupDoesNotOverruleItsLeader`, once an unrelated change had shifted its schedule. It failed in 5 of 120 cases.

**Symptom.** Two intact replicas kept waiting after the copy had stopped.

**Cause.** The leader committed an empty entry, saw the divergence, and stepped down before its follower knew of that commit. The follower's
history was then still a prefix of the copy's.

**Fix.** A running replica sends its history to the other members while a divergence blocks it. A replica compares histories through the newest entry of its log that a peer
has reported as committed, and drops a reported membership that such an entry contradicts.

**Failed attempt.** Advancing Raft's commit index from that report. Raft ignores it while it knows a leader, and a stopped replica runs no Raft.

**Cost.** One message per member and heartbeat while a divergence lasts.

**Test.** The same test in `internal/replica`, now with 20 seeds.
