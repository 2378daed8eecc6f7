# The CPU cost of an order

Figures are for `bench/run.sh -- --workload zipf` with 6 servers and 2 gateways on a 32-vCPU AMD EPYC
virtual machine, in microseconds of user and system time per order. Unless a row says otherwise, it is
one run of 10 to 20 s beside its parent. Runs of one build differ by about 3 µs.

## Problem

The baseline cost 70 µs at 282,000 orders/s, its limit: servers 50, gateways 16, generator 5. Its profile
had no expensive function. The time was in the first instruction that read a row, a lock or a request
(`rowTable.find`, `takeLock`, `requestTable.find`, `FillCommand`). An order's state is touched about ten
times, milliseconds apart, and has left the cache each time. A random access costs 1.2 µs on this
machine, with nested page tables, and 0.5 µs on huge pages.

## Changes

| Change | Before | After | Kept |
|---|---|---|---|
| Handle commands in groups of 16, and prefetch what each group needs (c0c603b) | 70.4 | 62.8 | yes |
| Ask for huge pages on the heap (ffa7280), servers only | 52.4 | 45.0 | yes |
| The same on a quieter machine, all processes | 79.6 | 73.2 | |
| Four coordinator loops per gateway instead of two | 73.2, 70.8 | 77.0, 72.6 | no |
| One gateway instead of two | 73.2 | 69.0 | the operator's choice |
| Store a UUID in 17 bytes (ab1119e) | 2.5 KB written | 2.05 KB | yes; CPU not measured alone |
| The S9 set as a table that can be prefetched (7d6abf7); its insertions were 2% of a server's profile | | below the noise | yes |
| Profile-guided optimization (b2f37dc), two alternating pairs at saturation | 63.5, 57.7 | 58.7, 54.8 | yes |
| Compress blocks and proposals ([disk-bandwidth.md](disk-bandwidth.md)) | | +4 | yes |

## Where the time goes

At 300,000 to 350,000 orders/s, estimated from the shares of two profiles, beside the floor calculated for this design
from microbenchmarks of Pebble, etcd Raft and gRPC:

| Stage | Measured | Calculated floor |
|---|---|---|
| Leader: decode, evaluate, reply | 9 | 23, with the next two rows |
| Apply on three replicas, with decompression | 6 | |
| Gateway: validate, coordinate, route | 7 | |
| Lookups | 6 | 5 with coupons and balances in memory, 16 without |
| Checkpoints: sort, compress, write | 7 | 32 to 49 with Pebble |
| Merges, in the steady state | 3 | in the row above |
| Raft and its log | 5 | 8 |
| Sockets, gRPC and frames | 10 | 8 |
| Go scheduler, thread wake-ups and collection | 6 | omitted |
| Load generator | 5 | omitted |
| **All** | **64** | **76** |

The calculation was right about batching and wrong about storage: a store without a memtable or leveled
compaction costs a quarter of Pebble's best path ([storage.md](storage.md)). It omitted wake-ups, which are
what the cost per order depends on. At 300,000 orders/s an order also takes 0.024 fsyncs, 0.03 Raft
entries, 0.2 socket writes, 1.6 KB of disk writes and 10 KB of allocation in about 11 objects.

## Why the cost falls with load

The machine uses 21 to 23 cores at every rate from 250,000 orders/s up. A round starts when the previous
one ends, so spare CPU becomes smaller batches and lower latency: 72 µs at 300,000, 64 at 350,000 and 57
at 400,000. A comparison of two builds is therefore valid only at one rate, and is sharpest at saturation.

## Left

The profile is flat: system calls 19%, compression 10%, prefetch stalls 6%, and nothing else above 4%. In
the gateway, `attempt.Prefetch` follows two pointers before it can prefetch, about 1 µs. The leader
decompresses its own proposals, 0.5 µs; applying its uncompressed copy would let it diverge from the log
unnoticed.
