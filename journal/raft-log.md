# The node's Raft log

## Problem

An order waits for two log fsyncs in sequence. A busy node writes about 100 MB/s, and six such nodes
may share one disk; 1,000 idle ones may share it too. A log per group would need an fsync per group
and round, and an LSM would write every entry again in compactions.

## Design

One log per node, one frame and one fsync per round, in files that are overwritten in turn.

- **Writes that need no fsync are not written** until the next round that does. At most one frame is
  then unsynced, which makes the rule for recovery exact: an invalid frame before a valid one is
  damage ([log-damage.md](log-damage.md)). Frames are padded to 4 KiB, so no write touches a block that holds synced data.
- **The sequence number is in the frame, not in the file name.** Recycling needs no rename and no
  directory fsync.
- **A failed write or fsync ends the segment**, and the round is written again from memory into
  another one. The same path serves a full disk.
- **Segments grow from 512 KiB to 32 MiB** with the write rate. An idle cluster of 1,000 servers used
  132 MB of disk in all, shortly after its start.
- **A group that cannot truncate is copied forward.** Naming the groups that pin old segments is not
  enough: one without a quorum cannot checkpoint its uncommitted entries, and its neighbours would
  fill the disk behind it.

## Measurements

`go test ./internal/raftlog -run '^$' -bench Append -benchtime 2500x` (3000x for the second table).
32 vCPUs, virtio disk, ext4, with other work on the machine. Each log starts empty and gets 100 KB per
millisecond, open loop. Latency counts from the scheduled time, so it includes about 0.5 ms of timer
delay. Ranges cover three alternating runs. "Growing" never truncates; "recycling" keeps 50 MB.

### Zeroing the next file in advance: a wrong guess

An fsync after an append also commits the file system's journal, and one after an overwrite does not.
So the first version (8fc6a2b) filled the next file with zeros in the background, to avoid a latency
cliff while the log grows. That caused the cliff: it doubles the bytes written, and six logs then need
1.2 GB/s, all that the disk has.

| Direct I/O, ms | Zeroed, p50 | p99 | Not zeroed, p50 | p99 |
|---|---|---|---|---|
| 1 log, growing | 0.8-0.9 | 3.9-4.8 | 1.0 | 5.1-22 |
| 1 log, recycling | 0.8-1.0 | 2.5-17 | 1.0-1.3 | 3.6-6.3 |
| 6 logs, growing | 12-18 | 58-88 | 1.4-2.7 | 6.1-12 |
| 6 logs, recycling | 1.3-2.6 | 42-132 | 1.4-2.4 | 6.2-23 |

Zeroing helps a little when the disk has bandwidth to spare, and hurts badly when it does not. 67580a1
removed it; only the empty file and the directory fsync are still prepared in the background.

These runs are too short to show a gain from recycling itself. It stays because it needs no deletions,
which stall this disk, and no free space.

### Direct I/O

Measured on the version that zeroed files, recycling:

| ms | Direct, p99 | max | Buffered, p99 | max |
|---|---|---|---|---|
| 1 log | 2.3-2.5 | 3.5-4.8 | 3.6-6.4 | 15-16 |
| 6 logs | 29-60 | 45-88 | 37-61 | 60-88 |

The second row shows only the zeroing. Direct I/O has a cost: entries that left the cache, and all
entries after a restart, come from the disk without read-ahead. Reads of nearby entries are merged.
Reopening a three-node cluster after 50,000 orders took 14 and 19 s when the rejoin handshake read
entries one by one to find membership changes, so the index in memory answers that query.

## Catching up from the log

Under load, a restarted server once needed 72 s to become ready ([fault-tests.md](fault-tests.md#commit-30db006)). To
reproduce it, one of six servers on separate virtual machines (8 cores each) was down for 15 s at 230,000 orders/s.

| Leader | Ready after, s | Messages that a leader dropped each second |
|---|---|---|
| 16 MiB in flight per group, reads in series | 26, 22 | 80 to 290 in the second run |
| 16 MiB, eight concurrent reads | 51 | not sampled |
| The same, and only gaps of 4 KiB are read across | over 35 | 70 |
| 2 MiB, eight concurrent reads | 5.8; over 25 | 0; 31 |
| **2 MiB, reads in series** | 9.4, 8.7, 14, 13 | 0 |

The first guess, one disk read per entry in series, was wrong. Each of a leader's four to eight groups could send 16 MiB
into one queue of 32 MiB. A dropped append makes the follower reject all later ones, and the leader read them again: 5 GB
from a log of 2 GB in the second row. Concurrent reads (d1e8542, reverted) make the messages larger, and probably overflow the queue
with repeated probes, which Raft's window does not limit. A leader with more than about 12 lagging groups for one peer, or
a small memory budget, can still overflow it (calculated); a window shared by the groups is not built.

Alternated three times on one machine at 300,000 orders/s, the smaller window cost nothing: p99 was 45, 43, 31 ms against 619
(with withheld cores), 83, 54 for `zipf`, and 36, 50, 32 against 37, 46, 59 for `hot`. Coupons loaded at 2.7 million a second with both.

## Replay after a restart

The check of 550e444 saw servers read 8 to 28 times their log after a power loss. To reproduce it, six servers on one machine
(`--memory 4GiB --split-size 32MiB`, 40 replicas each) ran `zipf` at 20,000 orders/s for 90 s and were killed. Each build then
reopened a copy of that data three times, alternating with the old one.

| Build | All ready after, s | Read again per server |
|---|---|---|
| Reads span gaps of 32 KiB | 16 to 23 (six runs) | 9.9 GB |
| Gaps of 4 KiB | 95, 94, 95 | 3.8 GB |
| Gaps of 128 KiB | 22, 20, 20 | 11.5 GB |
| Recovery keeps the replay's share of the log in memory | 4.1, 4.7, 4.7 | 0 |
| **The same, copied outside the log's mutex** (three runs in a row) | 3.6, 4.0, 3.3 | 0 |

At a low rate a block holds small entries of many groups, so each group read nearly the whole log, and no gap size avoids that. The
first fault check had rejected this guess after a run at 100,000 orders/s with default settings, where entries are large and groups few.
After 300,000 orders/s with 13 replicas each, the restart took 2.2, 1.8, 2.3 s against 3.4, 2.9, 3.8.

The cost is a sixteenth of the memory budget, at most 256 MiB, for one minute. Buffered reads would also have shared the blocks, but
would mix the page cache with direct writes to recycled files; they were not tried. A leader that serves a follower from beyond its caches
still reads the other groups' bytes. A second restart soon after the first could replay more than the cache holds, because a
loading replica's log offset was moved to the end of the log ([fault-tests.md](fault-tests.md#commit-e8f1cca)). The offset is now the position
of the first entry after the checkpoint. With a bound of 4 MiB, `TestRepeatedRestartsKeepTheReplayBounded` found 6.5 MiB after two restarts
without the fix. Deriving the offset from the log at every tick, with no stored value, was rejected unmeasured: a replica whose applied
index trails its log by more than the bound would checkpoint without pause.

The order path is unchanged. `zipf` at 300,000 orders/s, alternating, p99 in ms:

| Host | Before | With the cache |
|---|---|---|
| 1 (0.3 to 2 cores withheld) | 33, 44, 35 | 63, 44, 42 |
| 2 | 116, 53, 32, 47 | 41, 56, 37, 88 |
| 3 (12 to 16 cores withheld in the first pair) | miss, 35, 31 | miss, 32, 32 |

The runs with 56 and 88 ms lost almost no CPU, so a disk stall is the suspect. The runs on the third host sampled the disk to
test that, but no such stall occurred in them.

## Tests

The crash test stops the process at a random disk operation, with torn sectors, failed fsyncs and a
full disk, and compares recovery with a model. 5,000 seeds of 12 crashes each passed (`-seeds 5000`,
before zeroing was removed). It caught four of five deliberate faults: no rewrite of the last frame in
recovery, no fsync for metadata, no directory fsync, and freeing a segment too early. The fifth,
rewriting a failed frame in place, loses nothing on the simulated disk.
