# An independent check under power loss

[The previous check](final-independent-check.md) only killed processes, which keeps their unsynced writes. This one cuts the power, and was made without writing any product code.
**It found no lost order and no wrong answer.** It found a missing fsync in the backup, a false sentence about dates, and three waits that are [still open](../docs/known-issues.md#without-a-test).
The local runs shared six cores of a loaded machine, so they say nothing about speed.

## Method

A recorder starts real servers and three gateways, sends uneven, contended load through every call of a sale, and records each request and reply. It builds a model of the
store at every timestamp, and compares each reply with it. It is not in this repository. Calls go over gRPC, streams, batches and HTTP, through the TypeScript client,
today's Go client and that of 09c3f79, and through `import` and `export`. Each server has its own file system, of one of these kinds:

| File system | What a power loss leaves |
|---|---|
| FUSE, in memory (most runs) | Only what POSIX promises: an fsync of a file does not cover its name. Of the unsynced changes it keeps none, only the names, a prefix, a random subset, or a subset of sectors. A failed fsync leaves data readable, and never durable. |
| ext4 or xfs on a loop device, shut down without a log flush | What the kernel has written. Any fsync also saves earlier names, and O_DIRECT writes stay. |

On each kind, a trial showed that an unsynced file, overwrite, rename and deletion are undone. The FUSE disk can cut the power at a chosen operation, such as the third after a split's first
hard link. The power often fails again during the recovery, and fails on all servers before the final listings. Kills, pauses, cuts and faulty disks overlap with that.

Some runs use a *small build*, with smaller constants for checkpoints, log files and splits, a buffered Raft log, and a wall clock that the recorder can offset.

## The promises

The record is checked against the [earlier list](final-independent-check.md#the-promises), with the exceptions under [Not covered](#not-covered), and against these:

| Promise | What the record must show |
|---|---|
| A power loss of one server or all loses no acknowledged commit | Every outcome, change and ledger entry is in the final listings, and no timestamp goes backward. |
| A power loss is not damage | No server logs corrupt data, `node verify --all` and `audit` pass, and the cluster recovers without an operator. |
| A full or failing disk recovers by itself | The same, after up to 6 s of `ENOSPC` on one server or all, or of failed fsyncs on one. |
| `recoverable_until` can be restored | The backup's disk fills, fails fsyncs and loses power, beside `prune`, `stop` and `start`. What a power loss leaves just after a report restores that time, equal to the model. |
| A restore is durable | The new cluster loses power during the restore and after it, and still equals the model. |
| A client's refusal had no effect | No failed call that a library does not report as unknown has caused a commit. |
| Imports and exports | A successful import's rows exist, and its adjustments apply once. A JSON export equals the model at its snapshot. |
| `init` and an upgrade may be interrupted | The cluster becomes healthy, with every order that 09c3f79 confirmed. |
| One wrong clock changes no answer | Timestamps stay ordered, no date runs ahead, and no hold expires early. |
| One `--accept-loss` recovers every shard | It exits with 0, new orders commit, and every outcome remains that an intact store had 1.5 s before the faults. |

## The runs

| Commit | Runs | Calls | Power losses |
|---|---:|---:|---:|
| 823b7c30 | 37 | 3,714,591 | 539 |
| c5f9fe1b and ba59fb3b | 63 | 2,156,491 | 443 |
| d96ca480 | 8 | 843,800 | 151 |
| 56969885 | 40 | 2,816,973 | 426 |
| 1940a75b, the last change, with 4 or 12 times the usual availability changes | 8 | 746,721 | 61 |
| All | 156 | 10,278,576 | 1,620 |

An element of a batch or a stream counts as a call, and so do the final resolutions. Of the runs, 36 are short ones that interrupt `init`, and 18 interrupt an upgrade.

- The power losses hit one server 397 times, two 257 times, and three to six 966 times. On the FUSE disks they dropped 10,860 changes of directories and 9,253 page writes.
- 45 came in a split, 43 at the deletion of a merged run, 54 at a checkpoint's or a snapshot's run or manifest, and 44 at the creation or deletion of a log file.
  124 came at a write or an fsync of the log, and 398 at a random operation of a start. 32 faults were aimed at a move, and 29 at a snapshot transfer.
- Disks were full 98 times, 2,461 fsyncs failed, and clocks jumped 48 times. 91 backups were restored. About one in eight runs of the main series used TLS and a token.
- 191,848 calls used 09c3f79's Go client, 259,434 today's, and 310,469 the TypeScript client. There were 783 imports and 730 exports.

The same recorder also ran against three servers on separate virtual machines that lost power. O_DIRECT writes survive that too, so two runs used a buffered log.

| Commit | Faults | Result |
|---|---|---|
| d96ca480, buffered | 8 power losses of all servers, 9 of one, 16 faults of gateways | 462,434 calls, no violation |
| The same, without the log's fsync | 1 power loss of all | Every server refused to start. The run was ended before its check. |
| 56969885, buffered | 3 power losses of all, 4 of one, 3 partitions, 10 jumps of a clock by an hour, 5 s of 10% packet loss, 13 faults of gateways | 456,326 calls, no violation; dates were not checked |
| 56969885 | 3% of packets lost, 3% duplicated and 5% reordered, 3 power losses of all, 1 of one, 4 faults of gateways | 179,678 calls, no violation; dates were not checked |

### Accepted losses

A further 141 runs made two or three disks faulty during a sale, and then ran `declare-lost --accept-loss`. None lost an outcome that it had to keep.

| Scenario | Commit | Runs | First command failed |
|---|---|---:|---:|
| Two dead disks, an old copy, damaged stores or a lost log end, or a survivor killed at its forced membership; beside learners, lagging voters and elections | c5f9fe1b, 20db9761 | 65 | 0 |
| The same | 56969885 | 12 | 1, and the repeat that it asked for succeeded |
| A replaced server returns beside an old copy and a replacement with damaged stores | 20db9761 | 21 | 1 of the 10 with splits |
| The same, always with splits; some runs repeat a seed that had failed | 56969885 | 38 | 9 |
| Earlier versions of that scenario, which did not reach its state | 20db9761 | 5 | 0 |

At c5f9fe1b, before [its fix](bugs/bug-accepted-loss-contradicts-a-forced-entry.md), the third scenario left all 13 data shards without a leader. A stalled disk, or a membership
that the old copy has only heard of, did not reach that state. The superseded log of that bug's first form was never observed on real processes.

## Can the checker fail?

It rejects each of 45 falsified records under the expected promise. These builds had a defect on purpose:

| Defect | Disk | Result |
|---|---|---|
| No fsync in the Raft log | FUSE | Caught: the servers refuse to start. |
| The same | ext4 | **Passed**, because of O_DIRECT. With a buffered log it was caught. |
| An fsync for only some frames | FUSE | Caught: `LOGS_INCOMPLETE`. |
| No fsync of the directory after a rename | FUSE | Caught: `NO_INTACT_STORE`. |
| No fsync of a run | FUSE | **Passed** at first, probably because write-back is a full fsync there. Without both it was caught. |
| Acknowledgement before the write, one server | FUSE | Caught: 8 lost outcomes. If the gateways keep running, the shard waits with `COMMITS_MISSING` instead. |
| The same, three servers | FUSE | **Passed** two runs with 16 power losses. A third, with 20, lost one outcome. |

A third replica hides most early acknowledgements. The runs therefore include single servers, and power losses of two servers beside a third that lags.

## Findings

The code of the Raft log, the stores, checkpoints, splits, snapshots, identities and backups was read for a missing fsync or a wrong order, and so was each later product commit up to 1940a75b.

| Finding | State |
|---|---|
| By reading: a backup to a directory synced the parent of `bases/`, `changes/` or `data/` only in the write that created it. After a failure there, a power loss could drop the directory despite `recoverable_until`. `prune` relied on an unsynced manifest too. No run hit it. | Fixed in d96ca480. The reproduction passes. |
| The manual said that a date is within 250 ms of the median clock. With one clock set back while another voter was silent, it was up to 1.65 s behind, in 3 of 9 runs. | The sentence is corrected in 65b8a0b6. |
| A full disk's errors were logged with a stack trace. | Fixed in 65b8a0b6 |
| If all servers stop while `init` creates their first replicas, shards have no store, and a repeated `init` exits with 0. Seen in 1 of 36 runs, and in 1 of 18 further ones that aimed at it, there after a plain kill. The likely cause is that a replica is registered before its store exists, and then counts as hosted. | Open |
| In the third scenario, the damaged replacement reports `HISTORY_DIVERGED`, and shards that were split off get no leader: 8 runs. Its replica seems to hear of the forced membership before that is confirmed. Erasing that server and a second `--accept-loss` recovered all 7 runs that tried it. | Open |
| In that scenario, the old copy's replicas of a shard and its children stay "not ready": 2 runs. Erasing it and a second `--accept-loss` recovered the one run that tried it. It resembles `TestKnownBugAcceptedLossAwaitsTheAbsentChildOfItsSurvivor`. | Open |

Three further runs reported something:

- A disk stayed full, because a power loss had undone the recorder's deletion of its filler file.
- The recorder passed a wrong argument to the TypeScript client.
- Three holds expired up to 2.8 s late without faults, beside a second cluster on the same cores. Alone, at 56969885, the latest was 0.4 s late.

## Not covered

- Real hardware: a disk's volatile cache, and a disk that ignores fsync. A local power loss also closes its connections, which a real one does not.
- NFS, S3 and encrypted backups under power loss, and a sale that continues on a restored cluster. The backup's disk was always FUSE, and most calls of `prune` found nothing to delete.
- More than six servers, stores above tens of megabytes, and runs long enough for garbage collection.
- Packet loss and real clock jumps have only the last two runs on virtual machines. The client libraries ran without TLS, and their watches, listings and batch calls were not recorded.
- CSV exports, imports of accounts and coupons, `ResumeExpiry`, ledger listings by partition, and `token_name`. `STOCK_RESERVED` has the same loose check as before.
