# The feed as a pipeline

## Problem

In a whole sale on 90 servers, one stream fell 60 to 150 s behind at about 300,000 changes a second. The limit is a p99 of 500 ms.
On one machine, consumers that resumed 12 s behind never caught up. Reading the code gave four causes:

1. A pass over more than 10 s yielded to orders. The limiter of bulk scans runs one scan at a time once orders take 16 ms, which is always the case on a large cluster.
   The pass then read less than the sale wrote, so the next one was longer.
2. Scans ran in steps of at most 32, each of which waited for its slowest shard. Nothing was read while a response was decoded and sent.
3. A pass began only after the previous one had ended, so a change could wait for two of them.
4. The row limit of a scan was independent of its byte limit. A shard sorts twice the row limit, and could then return a tenth of it.

## Options

| Option | Result |
|---|---|
| No scan of a watch yields | Rejected without a build. A consumer that starts from 0 is an export of the whole table. |
| A longer limit than 10 s | Rejected: it moves the cliff. |
| **A pass is entitled to a speed**: 10 s of changes at once, and 4 s in each second | Chosen. The scanned share of the key space measures the progress, because keys are hashed. Each pass is then at most a quarter of the previous one, and an old cursor still yields. |
| A cursor for each shard | Rejected without a build. Latency would not depend on the slowest shard, but a resume token would need a timestamp for each, and a stream that resumes from `resolved_ts` would repeat more. |
| **Overlapping passes, sent in order** | Chosen. Snapshots ascend, so the promises and the token's format are unchanged. A pass that renews its snapshot discards the later ones, whose rows would be older. |
| A fixed window of 32 MiB | Rejected: every idle stream would reserve it. **The window grows** only while a consumer waits and a scan does not fit. |

## Measurements

The machine had a load average of 150 to 200 on 32 vCPUs. Real processes shared six of them: three servers with a round trip of 10 ms, the gateways, the generator and the consumers.
So the ratios mean more than the figures. The four changes were measured together, but the first row can only be cause 1, and the simulation only 2 and 3.

| Measure | Before | After |
|---|---|---|
| Three consumers resume 12 s behind, at 25,000 orders/s: their lag 50 s later (one run) | 50 s, and rising | 0.2 s |
| 128 order shards, 20,000 orders/s: the feed's p99, alternately | 2,310; 2,720; 1,729 ms | 465; 709; 889 ms |
| The orders' p99 in those runs | 412; 602; 201 ms | 165; 293; 717 ms |
| 128 order shards, catching up 960,000 orders on the idle cluster | 248,000; 273,000; 282,000/s | 531,000; 425,000; 326,000/s |
| CPU of the gateway for each of them | 1.5 to 1.7 µs | 1.4 to 1.6 µs |
| Simulation, 96 order shards, a round trip of 20 ms, 10,000 orders/s: p50 / p99 | 425 / 664 ms | 203 / 246 ms |
| Mock shards, 128 with a round trip of 30 ms and one of 150 ms, 300,000 changes/s: the slowest change | | 202 ms, with a window of 16 MiB |

The 128 shards came from a build with another shard count in `init`. The feed has not run on 90 machines again, so 450,000 changes a second beside a sale are not shown.
At 1.5 µs a change, one core that decodes and encodes would carry about 650,000 (calculated).

## Wrong guesses

A stream's first pages had 64 rows, since it knew no rate yet. `TestConsumerCatchesUpAlthoughItsStreamsEndEarly` then failed with the race detector: a stream that ends at its first response made
too little progress. The first pass now assumes 1,000 changes a second in each range, as far as the window holds them. The measurements above precede that.

We took 90 servers to mean 90 order shards, and so blamed the steps of 32 first. `init` gives them 22, so cause 1 is the likely one there.

## Tests that changed

- The two tests of resume tokens now drive a watch against mock shards, instead of setting its fields.
- The simulation's consumers move to a new stream after any response with a token, not only after those that left no row unsent.
- Two mutations have new source text, and weaken the same rules.

## The rules at f0241de2

A gateway starts a *pass* every 50 ms: it takes a snapshot, and scans every order shard in parallel for the versions between the previous pass's snapshot
and this one. These are ordinary reads, so they wait for the locks that may commit below the snapshot, and make later
ones commit above it. A shard visits only the end of its write buffer, and the stored blocks whose time bound is above the cursor.

| Subject | Rule |
|---|---|
| Order | Up to six passes overlap. Rows are sent as their shards answer, but only those of the oldest pass, whose snapshot then becomes `resolved_ts`. |
| Memory | A stream has a window of 4 MiB for the rows that it has requested and not yet sent. While the window delays the consumer, it grows to 32 MiB, within a sixteenth of the gateway's pool. |
| Catching up | A pass may read 10 s of changes at once, and 4 s more in each second, whatever the load. Beyond that it yields to orders, as an export does. So does a pass from the cursor 0. |
| Garbage collection | If it overtakes a slow pass, the pass continues at a newer snapshot, and resolves the first. The later passes start again. |
| An unavailable order shard | The feed does not advance: a stream waits, and then ends with `UNAVAILABLE`. |
