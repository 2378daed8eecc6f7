# During an upgrade from 71cff9e a voter waited for a lost learner

**Found by** the long model run, in `walks_4_servers_upgrade`.

**Symptom.** One of two voters lacked the entry that had demoted the third, and a learner was lost. While a 71cff9e server remained, the shard never committed again.
On real processes, an old copy beside a replaced disk stopped every order for the 40 s of the check. Beside 838b2c3 a recovery ended the same wait in 3 s.

**Cause.** Such a voter [waits for the learners](bug-lagging-server-joins-diverged-copy.md), because both voters had to acknowledge that entry. But a 71cff9e leader
counts the voter that it demotes, so the entry can be missing without any fault. Only a recovery ends the wait for a lost learner, and 71cff9e answers no survey.

The model also applied the rule to 71cff9e servers, which lack it. With the restarted server upgraded instead, the same steps are a real stall.

**Fix.** The wait applies from cluster version 2 on.

**Cost.** None: the rules against [other histories](../../internal/replication/README.md#two-histories-s28) hold from version 3 on.

**Tests.** `TestVoterAwaitsNoLearnerAtClusterVersion1`, and the model's `TestUpgradedVoterAwaitsNoLearnerBesideAReleasedServer`.
