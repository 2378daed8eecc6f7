# The change feed

## Problem

Finding 99 new orders among 3 million was a scan of 5 to 8 s. A feed must not cost a placement any key, round trip or shard.

## Options

| Option | Result |
|---|---|
| An index table ordered by time | Rejected without a build. It is a fifth key per order, and its last range is a hot shard. |
| Leaders push applied commits to subscribers | Rejected without a build. It needs state per consumer on every leader, a catch-up scan anyway, and a second proof of `resolved_ts` across splits and failovers. |
| Skip whole runs by their time bounds | Rejected. Garbage collection and snapshots leave one run, in hash order. |
| **Poll with filtered snapshot scans** | Chosen. One mechanism serves a live consumer and one that was absent for a week, and its proof is that of a read. |

The filter needs two things from a shard. Stored blocks have time bounds (`storage.md`). The write buffer is in log order, which is
nearly commit order, so it keeps the running maximum of every 256th record, and a binary search drops the unchanged prefix. That adds one
`max` to each applied record.

## Decisions

- **All shards in step.** A pass has one snapshot, so a healthy stream repeats nothing, and needs one number of state. With a cursor per
  shard, the others' orders would flow while one is down, but `resolved_ts` would not, and a reconnecting consumer would get them all again.
- **The directory only plans the parallelism.** Each scan continues at the key in its shard's reply, so a split cannot hide a range.
- **No hold on the safe point.** When a scan is refused, the pass takes a newer snapshot for its remaining keys, and still resolves only the first one.
- **Overload does not end a stream.** A consumer that is catching up would restart its pass from the beginning, and add to the load.
- **A pass over at most 10 s bypasses the limiter for bulk scans.** See below.
- **A restore invalidates every earlier cursor except the backup's own.** I first meant to accept those below the backup, whose changes are all in it.
  But a cursor from the new cluster while it was empty can lie there too, above restored orders, and so can one from before an earlier restore
  of the source. `TestRestoreInvalidatesCursors` has the first case.

## Rate

At first only a range's first page, of 2,047 rows, bypassed the limiter; I expected a live consumer to need no second one. On 32 cores at 250,000 orders/s, one stream
had a p99 of 218, 238 and 244 ms. At 500,000 changes a second it fell 7 s behind. A pass of 70 ms already has 2,900 rows a shard, so every pass took two
steps, the second of which yielded to orders; and a longer pass makes the next one longer.

Now a live pass never yields, and its pages grow with the recent ones up to 16,384 rows. A fixed large limit would count against the gateway's budget for reads
even for an idle consumer. In a profile at 50,000 orders/s, four fifths of a shard's scan time went to selecting and stably sorting buffered cells, which are now sorted by an integer first.
The gain of these changes is not measured, although their commit's subject claims it.

## What the simulation found

A gateway that had just started refused the feed with "upgrade first", because it had not yet learned any version (seed 53). A real gateway asks for
the cluster's phase first, which hid that. The check now gives a retryable error until the gateway has routes.

It missed that a pass's scans overlapped, because repeats are allowed. `TestChangesAfterACursorAreListedAndStreamed`, which counts the orders of a healthy stream, found it.
