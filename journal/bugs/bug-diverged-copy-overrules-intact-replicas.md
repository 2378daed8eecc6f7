# A copy that had run elsewhere overruled the intact replicas

**Found by** an independent check of the paths that delete data.

**How it showed.** One of three servers started on its directory from a recovery exercise. Within 5 s the other two had deleted all 28 stores. If the
exercise had only restarted servers, they followed the copy's log and panicked.

**Cause.** `observeMembership` took any higher epoch for a later state. Raft could not object: the copy and the original count terms and indexes
from the same point, so equal entry IDs had different contents. The same line deleted the last good disk after a revived membership, and after two overlapping declarations.

**Fix.** [S28](../../internal/replication/README.md#two-histories-s28). Entry IDs are unique across histories, because the first election after a start skips random terms. Stores keep
the terms of their commits, and every path that deletes a store or yields a log compares them first: memberships, rejoin responses, appends, snapshots,
announced splits, surveys, and the directory's descriptors.

**Options rejected by reasoning.**

- A random marker entry in each term. It adds a round trip to every failover, and does not protect entries above the commit index.
- A chain of membership IDs. It misses a copy without a membership change, which also made replicas diverge in the test.
- Retiring the diverged store and rebuilding the replica. No replica knows which history is the cluster's, and a tombstone would make the last good disk unusable.
- Letting a majority with a leader ignore the copy. Two old copies beside the one good disk look the same, and R4 forbids it.

**Attempts that failed.**

- The skip ran only on a peer's pre-vote response. A candidate's own pre-vote waits for its disk and can arrive last: 2 of 200 simulated seeds had both histories in term 3.
- A learner without a store adopted the copy's membership, and blocked its group after the copy had stopped (1 of 40 seeds). A relayed membership
  now blocks nobody, and is dropped when the leader contradicts it.
- An idle shard's history is a prefix of the copy's, so it took the copy's commits. Its leader now commits an entry first, and without a leader the servers compare their other shards first.
- Refusing every split from a later term than the leader's starved a grandchild. The leader's membership now settles that.
- A leader kept asking the copy's tombstone, and so dropped every message of the replica that replaced it.
- A sole voter's old copy skipped terms too, and would have outranked the real leader in routes. A sole voter skips none.

**Cost.** Shards stop while such a server runs. A disk with commits that `--accept-loss` gave up is no longer rebuilt without an operator. A removed replica
frees its space only once it reaches a member with a leader. State records, tombstones and membership messages grow by about 6 bytes a term. Terms have up to
five bytes, so the term after an accepted loss rises by 2^28 instead of 2^20, and so do later shard IDs. The three cases that stay undetected are in the manual.

**Tests.** `internal/replica/divergence_test.go`, `internal/recovery/history_test.go`, `TestServerOnDivergedCopy` in `test/sim`. `test/recoverymodel` checks that no histories diverge within R1, and that two old
disks do. It has no copy that has run. The case "no peer left" of `TestReplicaRemovedWhileAbsentDeletesItself` required a deletion on the directory's word while the node
was cut off from every member. It now stops all former peers for good, and requires the deletion through the new members.
