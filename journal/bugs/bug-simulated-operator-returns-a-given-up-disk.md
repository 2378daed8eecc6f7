# The simulated operator returned a disk whose commit it had just given up

Open, in the simulation. The servers behave as the manual says.

**Found by** seed 102008302, on 4d9ddaf. The other 9,999 seeds from 102000000 pass.

**Symptom.** A shard waited for good, and both replicas reported another history.

**Cause.** A survivor committed a forced entry, and its disk was then replaced by an old copy. The operator ran `declare-lost --accept-loss`, and 47 ms later also returned the
replaced disk, which had that entry. The [manual](../../docs/operations.md) then asks for a new directory for that server. The simulated operator did not take that step.

**Evidence.** With that one return left out in a scratch copy, the seed passes, and the checker finds every confirmed order.

**Not changed.** The operator should return no disk after it has accepted the loss of that shard's commits. Until then, about one seed in 10,000 can fail this way.
