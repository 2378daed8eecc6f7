# Continuous backup

## The problem

A backup was one unencrypted file through one process, so the loss of a data centre lost everything since the last one. The goals: a restore lacks at most
10 s, a backup costs at most 10% of a sale's CPU and nothing while none runs, it survives failovers, splits, moves and an hour without its destination, and a server restores 200 MB/s.

## Capturing changes

| Option | Why not, or why |
|---|---|
| The feed's general scan, `ChangedAfter` | It returns the latest version at a snapshot, so times within a window are lost. It sees neither fences nor counters, and copies each row through a page, a reply and a gateway. |
| Ship the Raft log | Every order is there twice, as a lock and as a commit by slot, and a restore would have to replay locks across splits. An outage would pin the log, which fills the disk. |
| Tap `Apply` into a queue | Work on the order path of every replica, and a second path for the time when the queue has overflowed or the process has restarted. |
| Keep frozen write buffers for some seconds | Cheap in the steady state. But a split or a restart needs a scan of the whole store, which at 8 GiB takes longer than the buffers can be kept, so a sale might never get back to the cheap path. |
| **Read a window of time from the write buffer and the store's recent blocks** | One path for the steady state, a failover, a split and an outage, and no state on a replica but one timestamp. Chosen. |

The store already had a bound on the commit time of each block. Two kinds of cells escaped it. A counter's version is a log index, so the bound now takes its
`max_commit_ts` from `Config.GetChangeTime`. That one call for each cell of a checkpoint is the only cost without a backup. The file format is unchanged, and older segments hold nothing that a window can select.

A fence had only a lower bound on its time, often the safe point of 11 minutes earlier. Ideas that failed on paper:

- Send every fence above the safe point again after a failover: 140 million in a sale of mostly rejections.
- Date fences with a floor in the leader's memory: a new leader has none until the oracle answers, and `ResolveOrder` must not wait for that.
- Let every replica note its buffer's position and then fetch a timestamp: right, but it cannot be stored in a run's blocks.

So the floor is replicated. `OpCloseOldAttempts(T)` waits until no attempt up to T has a lock in the shard, and `OpSeal(T)` then logs T. From that entry on:

1. Every commit up to T precedes it in the log, because a later lock is classic or began after T (S1, S19).
2. So does the fence of every attempt up to T, including those whose rejection was answered from logged failures (S35).
3. A later fence is dated T + 1 or more.

The windows (T1, T2] thus partition versions, deltas and fences exactly, and any replica that has applied the seal reads the same window. No hook in the
read path was needed, and a follower takes over if the leader's server cannot reach the destination. T is a second old when it is sealed, since the seal makes open attempts up to T classic.

A base is the window (0, T]. Its stored part is folded by key and stays sorted. Its buffered part is written as it is, because the restore adds everything up anyway.

## The recoverable time

One coordinator, on the metadata leader, chooses each T, and writes the window's manifest once the tasks' ranges cover every table. The directory is only a hint: a seal and a
task each report the range that the shard really has, and the rest is sent again. So a split or a move hides no key, and nothing is handed over between leaders.
The replicated record has only the chain's ends. A deposed coordinator may still write a manifest, but every manifest is a true statement about its window, and a restore clips overlapping ones.

Per-shard progress without a common T would let one unavailable shard lag alone. But the recoverable time is the minimum anyway, and a restore would have to piece ranges together through splits.

## An outage of the destination

Nothing is queued. The coordinator holds the safe point at the chain's end, and starts no window until the header can be read again. One window then covers the outage.
The held history is the overwritten versions and deltas, which are at most about as large as the orders of that time. After 6 hours without progress the hold ends, and a new base follows.

## Restore

A range's changes are sorted in memory and summed by key, with runs in an unlinked temporary file beyond 4 objects' worth, and merged with the base's sorted objects as they stream.
Summing in the runs keeps a hot counter from filling a partition, which ruled out partitioning by hash. Replaying objects one by one would need idempotent deltas, and would write every version.
Rows go through `Coordinator.Restore`, which leaves existing keys alone, so a repeated or late task is harmless. Receipts for ranges are markers in the cluster, and the resumption needs nothing else.
[docs/backup.md](../docs/backup.md#restoring) lists the checks.

The first merger took `io.EOF` for the end of a source. A broken HTTP connection wraps the same error, and would have cut a base short in silence. Sources now return a flag.

## Seals kept idle shards from checkpointing

A replica checkpoints after 10 s without an entry, and only a checkpoint hands its store the garbage filter. A seal every 3 s ended that for as long as a backup ran.
Seals now count as the metadata group's periodic entries do. The first version put the method on the wrong type, the type assertion failed in silence, and only the new test showed it.

## Measurements

Three servers, a gateway and the generator on 4 cores of a shared machine whose load average was 40 to 80, built with `-pgo=off`, with encryption and a directory on the servers' disk.
[docs/backup.md](#measured-cost) has the commands and the rates of a base and a restore.

| `zipf` at 60,000/s for 25 s | Without | With a backup |
|---|---|---|
| CPU of servers and gateway, s | 65.5, 63.5, 53.4 | 66.3, 65.8, 62.6 |
| The backup's share of the servers' profiles | | 5.9%, 6.4%, 6.2%; 7.3% in one run before its buffers were reused |
| p99, ms | 111, 105, 95 | 250, 228, 729 |

Half of the cost is reading the changes, and the rest is compression, encryption, the digest and the write. It is about 2 µs an order whatever the order path takes, so it reaches 10% when that path reaches 20 µs.
A shortened whole sale at 12,000/s, with holds of 8 s, wrote 172 bytes an attempt, and the backup was 2.4% of one server's profile. Its lag peaked at 4.0 s, also at 25,000/s, which overloaded these cores.

The p99 above suggested that all shards' captures, which start together, take every core for a moment. So a busy server now runs one step of about 1 MiB at a time for every four cores, and pauses after it.
That bounds a catch-up and a base too. But on this machine it showed no gain:

| `zipf` at 35,000/s, p99 in ms | Runs |
|---|---|
| No backup | 74, 92, 61, 74, 105 |
| Unpaced | 105, 117, 110 |
| Paced | 83, 167, 114, 108, 99 |

Three paced servers can still occupy three of these four cores, and the objects' fsyncs share the logs' disk: the log's fsyncs above 25 ms rose from 17 to 25 and 43. Whether a sale passes beside a backup needs separate machines.

A restore takes 3.3 to 3.8 µs a row for all three replicas, which is 140 to 170 MB/s for a server of 4 cores, and misses 200. Reading, merging and validating are 21% of it, over half of that
the validation. The rest is the leader's evaluation, the log, the apply and the checkpoint. The rows are already sorted, so the way on is to write them as runs of the store, and skip the log.
Separate machines refuted that calculation ([restore-cost.md](restore-cost.md)).

In the simulation the highest lag through eight failovers, with splits and moves, was 6.3 s. The outages in its test last a minute and an hour, with a retention of 5 s.
On real processes at 4,000 orders/s, SeaweedFS was killed for 60 s. No order was refused, p99 was 23 ms meanwhile, and the lag was 4 s again 25 s after its restart. A time within the outage was restored, and passed `audit`.

## Libraries

`minio-go` and `filippo.io/age`. The AWS SDK for Go was the first choice, for its handling of profiles, but one of its modules could not be downloaded. `minio-go` does not read `~/.aws/config`.
Objects are compressed with S2, as the log is.

## Tests

`TestRestoresMatchTheRecordedSale` runs the simulation's random faults beside a backup whose destination fails too. It restores three times into other clusters, under
crashes and an interruption, and gives the restored lists to the history's checker as reads of the source. `TestContinuousBackupSurvivesTheLossOfEveryServer` does the same with real processes and SeaweedFS.
760 seeds of the first passed. `go test ./test/mutation -run Backup -backup` weakens nine rules, and a test fails for each.
A new SeaweedFS takes one write and then delays the next for 15 s, which first looked like a hang in `backup start`.

Changed tests: `TestReceiptsOfShuffledRowsAreCompleteOnlyWithTheLastCall` in `orders/restore` calls `scanReceipts`, which replaced `readReceipts`. In `test/fault`, `checkHistory` returns the history.

## Measured cost

These figures are from three servers that share 4 cores of a busy AMD EPYC virtual machine, with encryption. SeaweedFS ran on the same cores. None is from separate machines.

```sh
jorvik cluster up --dir data --server-flag=--memory=4GiB
jorvik bench --prefix p --load-only --rate 1000 --duration 10s --accounts 2000000 --history-orders 8000000   # for the base and the restore
jorvik bench --workload zipf --accounts 1000000 --rate 60000 --duration 25s                                 # for the changes
```

| Work | Time | CPU of all servers | A server with 4 cores, calculated |
|---|---|---|---|
| Base of 28 million rows, 1.3 GB, to a directory | 5.9 s | 14 to 16 s | 330 to 370 MB/s |
| The same to SeaweedFS | 14 s | 19 s | 270 MB/s |
| Restore from either, which gives each server all 1.3 GB | 25 to 33 s | 92 to 108 s | 140 to 170 MB/s |
| Changes of 60,000 placements/s | Lag of 1 to 4 s | 2 µs an order, 6% | |

At 35,000 placements/s on those cores, p99 was 61 to 105 ms without a backup, and 83 to 167 ms with one to the servers' own disk.

## The steps at f0241de2

The metadata leader takes a timestamp T every 3 s. A second later it *seals* each shard: it waits until every attempt up to T has settled there, and
logs that. Any replica that has applied the seal can then read the *window* of changes between the last timestamp and T, from its write buffer and
from the blocks of its store that are recent enough. It writes them itself. Once every range has its objects, the leader writes the window's manifest, and T is recoverable.

A restore divides the tables into ranges. One server adds up the base and the changes of each, and writes the rows through the shards' Raft logs.

| When | Checked |
|---|---|
| Before any row is written | The header; an unbroken chain of manifests from a base to the time; each manifest's checksum and backup ID; each object's presence and size; the identity |
| By the server that reads an object | Its SHA-256 digest; the order of its records; each row, as for a file |
| Before the cluster opens | A receipt for every range of every table |
