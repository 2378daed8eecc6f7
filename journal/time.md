# Time

## Problem

`placed_at` and expiring holds give the physical part of a timestamp a meaning. In 71cff9e it had none: the oracle's bound was 6 s
ahead of its clock, so each failover could add 6 s, and a new leader trusted its own clock without limit. One server with a clock a day
ahead would have expired every hold, and would have dated a day of orders wrongly, because timestamps never go back.

## Options

| Option | Result |
|---|---|
| Keep the leader's clock, limited to twice the monotonic rate (71cff9e) | Rejected. The limit starts afresh in each term, and a wrong clock still gains a second per second. |
| Readings in the nodes' heartbeats | Rejected. They come once a second, so a new leader would wait that long, and the leader cannot bound their delay. |
| Readings in Raft's heartbeat replies | Rejected. The messages must keep their form for 71cff9e. |
| **The leader asks each member, on two channels of its own** | Chosen. The request carries the leader's monotonic time, so each reply bounds the member's offset from both sides. It costs an idle cluster 16 or 32 small messages a second (calculated). |

## Details that mattered

- A reading is the *lower* end of its interval, so a delayed reply can only make the oracle late. A delayed reply that is
  consistent with the previous reading keeps that one; otherwise one pause of a server would stop the clock for as long.
- A new leader answers nothing until it has a majority of readings. Issuing from the previous bound meanwhile would have dated the
  first orders after an outage before the outage, and their holds would have expired at once. The wait is one round trip, to the same servers that
  must confirm the reply anyway.
- A silent voter's reading keeps advancing. With one voter dead and one clock behind, the median is then still right until the demotion.
- A server of version 1 does not answer, so during an upgrade the leader's clock stands in for all. No hold has a timeout yet.
- The rate limit is gone. With it, a correct step forward of all clocks would have taken as long to follow as the step was large.
  A cluster of one server is therefore as wrong as its clock.
- The bound now needs a log entry every 125 ms of use instead of every 3 s. Under orders each round has a batch record anyway.

I first dropped the once-a-second renewal of the bound, which is useless with a 250 ms lead. That delayed the idle metadata group's
checkpoints (`TestMetadataGroupCheckpointsInAnIdleCluster`), so it stays.

## Checks

`internal/tso/clock_test.go` has each case. The simulation fails a run in which a timestamp is over 300 ms ahead of true time while at most
one machine's clock has jumped: 250 ms for the bound, and 10 ms for each of a series of failovers.

## Timestamps at f0241de2

The milliseconds follow the highest time that a majority of the metadata voters' clocks have reached: the median of
three, the lower of two. The leader reads those clocks four times a second, and advances the readings on its monotonic
clock (`tso/clock.go`). The bound is at most 250 ms above that time, or 10 ms above the highest timestamp if that is later.
So one wrong clock advances no timestamp, and a failover by at most 250 ms. While timestamps are ahead of the clocks, as
after a restore or a step back, they still increase, but their milliseconds nearly stop.

The counter's two highest bits are its *band*. An oracle counts from 0 in each millisecond, and rarely leaves band 0. A restored cluster issues
its timestamps in one higher band, which is not its source's, and refuses snapshots and cursors outside it. A source whose timestamps
are ahead of its clocks can reach that band, two copies of one backup may share it, and a cluster that was restored below gateway version 3 has none.
Until its first write or restore, a cluster rounds an untagged `snapshot_ts` or `resolved_ts` down to the last timestamp of a millisecond,
so that it differs from the `snapshot_ts` of a backup that is restored into it.

The oracle skips the last 4,096 counters of each band, and the cluster's ID selects one of them as its *tag*. A snapshot that callers keep as a cursor is the tag
that follows a fresh timestamp, if the oracle passes it within 255 ms. Gateways refuse a cursor with another tag, and one without a tag unless the call names the cluster.
