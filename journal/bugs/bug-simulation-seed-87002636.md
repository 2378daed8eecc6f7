# The simulated operator never accepted the loss beside a repaired survivor

**Found by** seeds 87002636 and 92000286 of `TestSeeds`.

**Symptom.** A shard had a dead voter and a repaired store. Every `declare-lost` asked for `--accept-loss`, and the operator repeated it without.

**Cause.** That refusal was new, and is a documented wait: the declared voter may have removed the repaired replica.

**Fix.** The operator passes the flag once the faults have ended, if that is the only refusal and the survivor's store was corrupt. The servers are unchanged, and every commit is still required.

**Cost.** None.

**Test.** `TestAcceptedLossBesideARepairedSurvivorKeepsEveryCommit` in `test/sim`.
