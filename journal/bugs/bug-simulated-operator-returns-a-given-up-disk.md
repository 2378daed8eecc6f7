# The simulated operator returned a disk whose commit it had just given up

Fixed in the simulation. The servers behaved as the manual says.

**Found by** seed 102008302, on 4d9ddaf and 09c3f79. The other 9,999 seeds from 102000000 pass.

**Symptom.** A shard waited for good, and both replicas reported another history.

**Cause.** A survivor committed a forced entry, and its disk was then replaced by an old copy. The shard's remedy is "bring back a disk, or accept the loss", and the simulated operator
did both. It ran `declare-lost --accept-loss`, and returned the replaced disk 47 ms after that command had forced another entry at the same index. Two disks then had different commits,
and S28 stops a shard until one of them has a new directory. No server can choose between them, because the accepted loss might have happened in a copy of the cluster.

**Fix.** The operator returns no disk while such a command runs, and discards the replaced disks once it has given up a commit. With only that change, the seed passes on 09c3f79, and the checker
finds every confirmed order. No fault, limit or check has changed.
