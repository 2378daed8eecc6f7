# Pacing checkpoints

## Problem

On be4ef5e5 the whole sale failed three runs of two minutes on one machine (p99 142, 169, and a collapse), and passed on tmpfs. A mean sync of 3 or 4 ms
seemed to become a p99 of 200. All runs below have 6 servers and 3 gateways on 32 vCPUs with one virtio disk. Latencies are in ms, and the orders' p99 comes from the gateways' histogram.

## The failure belongs to the host

On another virtual machine of the same size, unchanged code (823b7c30) had a p99 of 27.9, 28.1 and 27.6 for the same two minutes, and no second above 48.
Each second was sampled beside the disk's counters, the log's syncs, collections, elections and the kernel functions in which threads were blocked.

| Guess | Measured |
|---|---|
| Merges begin | They wrote nothing during the orders. |
| The file system's journal | This ext4 has none, and the log already overwrites its files. |
| Deletions and discards | At most 1 MiB and 6 ms in an average second. |
| Expiry begins | The disk rises from 360 to 385 MiB/s at second 60, and p99 from 27 to 29. |

The log writes 180 MiB/s, and checkpoints 125 on average. **In single seconds checkpoints write anything from 55 to 230,** because the servers' buffers fill together, and each checkpoint ran as fast as it could.

## A model of the slow disk

The slow host could not be had on demand, so an experimental build passed each write and fsync of the log, and each write of the stores, through one FIFO queue with a fixed bandwidth,
in memory that all servers shared, besides the real disk. It is kept as [disk-model.patch](disk-model.patch). The failing machine had sustained 430 MiB/s.
The sale was shortened to 40 s, with 5 million shoppers, holds of 15 s and payments after 1 to 12 s. It writes 350 MiB/s.

| Orders' p99, one run each | 430 MiB/s | 370 | 320 |
|---|---|---|---|
| Unchanged | 70 | 126 | 386 |
| A server has one write of its checkpoints in the queue | 38 | 59 | |
| A server's checkpoints write 40 MiB/s | 29 | 87 | |
| They write 28 MiB/s, about the rate of its log | 29 | 30 | 139 |

**That is the amplification.** In a burst, every checkpoint keeps two writes of 256 KiB in the queue, and a sync takes 20 to 30 ms. A round of the log passes the queue four times (frame, fsync, END, fsync),
and an order waits for the round in progress, for its own, and for the slowest of its shards. The mean hides it, because few syncs finish meanwhile: in one such second the mean was 2.1, the p99 18, a Raft round's p99 63 and an order's 136.

## Decision

A server's scheduled checkpoints share the byte rate of its log, and at least 16 MiB/s (73d0dc44). They need 0.55 to 0.8 of that. A fixed rate would be wrong for every other load.
The pace rises and then ends as the write buffers pass from 60% to 90% of their budget, or as a waiting checkpoint's urgency passes from 1.5 to 2. It ends at once when a split, a snapshot or another operation waits, or the log is idle.

| Alternating runs | Before | Paced |
|---|---|---|
| The short sale, model at 430 MiB/s | 74, 69, 90 | **29, 29, 29** |
| The same at 370 | 83 | **31** |
| Real disk, `zipf` at 550,000/s for 50 s | 76, 62, 121 | 95, 60, 166 |
| Real disk, `zipf` at 750,000/s for 30 s, four gateways | 735, 531, 568, 610 | 421, 488, 95, 215 |
| Thousands refused in those | 868, 416, 876, 603 | 307, 403, 0, 0 |
| Real disk, `hot` at 750,000/s | 86 | 192 |

**The gain is shown only in the model.** A disk that is never throttled gains nothing: fixed paces of 60 and 45 MiB/s had 27.7 and 28.1 in the full sale.
Placements at 550,000/s and more write as much as the throttled disk takes, so no schedule helps, and those rows show neither a gain nor a loss.
The throttling began earlier in six of the eight paced runs of those rows by 8 s or more. The log's larger size may do that, or the dirty pages that the previous run left; we did not separate them.

The costs: a checkpoint takes 0.48 s instead of 0.14, and a server retains about 40 MiB more log. Loading 5 million shoppers takes as long as before.

## Stalls

At 550,000 and 750,000 placements a second the real disk was throttled in all 16 runs, for 3 to 16 s at a time. It then took 450 to 690 MiB/s, single syncs took up to 190 ms,
and the blocked threads were all in direct writes, fsyncs and writeback. Orders took up to a second, and up to 876,000 were refused, with less than a core withheld and no more collections than usual.
The stalls of 0.9 and 1.6 s in [batch-path.md](batch-path.md#what-stands-in-the-way) look the same, but those runs were not sampled, so that is an inference.
The host's limit on dirty pages would explain it, and cannot be seen from the guest.
