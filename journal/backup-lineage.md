# One history in a continuous backup

## The problem

The [first design](continuous-backup.md) took every manifest for true, and let a restore join any overlapping windows. That holds within one history. A copy of the disks
has the cluster's ID, the backup's ID and the record, and so extended the archive with another history: [old disks](bugs/bug-old-disks-hide-backed-up-orders.md),
[a test copy](bugs/bug-cluster-copy-writes-into-production-backup.md). The destination offers put, get and list, but no conditional write, and a write may take effect after it has failed.

## Writing

| Option | Why not, or why |
|---|---|
| The cluster's ID in each manifest | A copy has the same one until `declare-lost`, and old disks always do. |
| One listing when a leadership begins | It refuses old disks, and is kept for that, because they then write nothing at all. But a cluster and a copy that start from the same disks both pass it, and both write for ever. |
| List `changes/` before and after each manifest | Both writers may have written by the time they notice, so a time that had been restorable becomes ambiguous. A directory can also only be listed whole: 200,000 names every 3 s after a week. |
| A claim for each leadership | The running writer must still list after each window, a late manifest still forks, and two resumed memory images share one leadership. |
| **A claim for each window** | The writer puts `claims-N/POSITION-UNTIL-RANDOM`, lists that position, and writes the manifest only if it is alone. The second of two writers always sees the first, however late a write is. Chosen. |

Three details decide whether it is right.

- The claim is replicated before it is written. So a failover recognizes its own claims, and the next leader acquires every one that is still open.
- It is made only after every shard has been sealed. A copy that shares a claim then shares the changes up to it. With the claim during the second of settling, which would cost no lag, two histories write one manifest with different rows.
- The window's end is replicated too, and the next leader writes the same window. One history thus never forks, and every overlap is evidence.

A writer that loses halts until `backup start`. An automatic new base would make the latest time that of ten seconds on old disks. Both writers can lose, which is safe.

A history can also lose changes without losing a claim: a single server continues with `ACCEPT_LOSS`, and a checkpoint has kept the metadata group's record. The recorded commits refuse most
such starts, but not within the seconds between two of them. So a seal names the previous one, and a shard that lacks it refuses. A flag from the log's recovery was rejected, because a crash after the file's deletion loses it.

A window used to end within a millisecond. Its `recoverable_until` then restored fewer commits while it was the last window than later. A window now ends with its millisecond, once the oracle has left that.

**Cost.** For each window one more entry in the metadata log, one more timestamp, one put and two listings, of at most 1,024 claims and of the bases. They precede the manifest, so they add three requests to the lag, which [broke `stop` on a slow bucket](bugs/bug-backup-stop-fails-on-slow-bucket.md).
There is one more file a window until it is pruned. A restore and a prune list all manifests, not only those after one base.

## Reading what c7968569 wrote

Its windows form a forest. A failover leaves one window without a successor beside a longer one, which is harmless. Anything else that overlaps is a fork.

The first proposal took the window that ends first at each fork, and the oldest root. That repairs both finds, but silently restores a copy that started a second before the original, and the
old disks' history if the newest disks have not returned yet. The rule now asks for evidence: the first history has written two windows before the second wrote one, and has also written last.
Without that it restores only what the first had written alone, or what follows from a base after the other's end, and otherwise names the fork. Always refusing would have been simpler, but would lock
out a shop that has long been back on its newest disks. [docs/backup.md](../docs/backup.md#copies-and-old-disks) lists the two forks that leave no trace.

A prune keeps no base that another history spans, since that would delete the evidence, and deletes the oldest base last.

## The model

`internal/backup/archive/model_test.go` interleaves the requests of leaders, deposed leaders, up to three copies and prunes, with late writes, kills, restarts of the chain and `backup start`.
The writers are modelled, and the claims, the restore and the prune are the real code. It requires one cluster's rows, the same rows for a time at every later step, and a cluster's own rows for each time that it calls recoverable.
It also runs the writers of c7968569, with and without copies. It fails without the claims, with a claim before the seal, and if a leader forgets the open ones.

- It found that the late write of a cluster's own claim halted the backup after a `stop` and a `start`. `start` now acquires the open claims first.
- It showed two states of c7968569 without any copy that are refused: a deposed leader that takes a new timestamp after a `stop` and a `start`, and a prune that keeps a base which the record lacks, before the
  next leader has repeated it. Each looks exactly like a fork, so the model now excludes them.
- It has no concurrent jobs within one leader. Reading found that a window's task could take the new chain's own base for a foreign one, so only the last claim of a task is compared with the bases.

In the simulation, `TestCopiesLeaveOneHistoryInTheBackup` runs a second cluster on copies of the disks, in step with the first. It and `TestRestoresMatchTheRecordedSale` have late writes and blocked calls.

A suspicion that a rewritten manifest adds later rejections to a restored time did not hold on reading. A manifest follows the seal of every shard at its end, a later fence is dated above that seal,
and a capture omits what is dated above its window. So a second capture of the window has the same rows (`TestEachFenceIsInOneWindow`).

## Changed tests

| Test | Change |
|---|---|
| `TestPlanCountsEachTimestampOnce` | It expected the longest window, which was the fault. It expects the adjoining ones. |
| `TestStopOfABackupThatLacksChangesFails` | It expected exit status 0 from the second `stop`, which was the fault. |
| `TestContinuousBackupToADirectory` | It pruned before the year 2100, and now prunes before the present. |
| `TestStoppedBackupMakesNoRequest` | `backup status` now reads a stopped backup's destination. A first change exempted every status, which hid [a regression](bugs/bug-status-reads-stopped-backup.md). The test now allows no request for the cluster's status, and exactly five for one `backup status`. |
| `TestRestoresMatchTheRecordedSale` | It has more faults, so its seeds give other runs. It runs `backup start` after an accepted loss, and lets the blocked calls end before its `stop`. At seed 20209 one had made the `stop` fail, rightly, and the source had later rejections. |
| `TestShardThatHasLostBackedUpChangesHaltsTheBackup` | It assumed a checkpoint of the metadata group within 250 ms. Without one, the backup halted for the missing claim, as with 10 of 20 seeds before any change. It now waits for that checkpoint. In 1 of 30 seeds, the first, the shards then get no leader, so the backup only waits. It therefore runs eight seeds: none may write a manifest, at least four must halt for the lost log, and the others must wait for a leader. |
