# The sales on full nodes and on 2 TB

## Questions for separate machines

One machine has neither the disk for 2 TB nor the cores for the sale's reads.

- Does the whole sale still collapse on nine full nodes, now that a list reads one block? What do a restart and a rebuild of such a node cost?
- Do both sales run for ten minutes on 2 TB with cold caches, through the death of a server, of the oracle's leader and of a gateway? What sets their tail?
- On that store, how far are 1,000,000 attempts and 3,000,000 placements a second from their limits, and how long does `audit` take?

[Scale](../docs/scale.md) has the results. This file has what they showed, and what failed.

## Nine full servers, f0241de2

The sale no longer collapses: 48 / 295 ms, where run 12 of [the earlier tables](where-the-time-goes.md) left 89% unsent. A list now reads 1.9 blocks instead of 30. The same machines, emptied, gave 23 / 90.
The two runs were not alternate, and the hosts withheld more during the full one (a median of 0.4 cores against 0.25), so **how much of that difference is history is not established**.
Placements alone differ by 6% at p99 and by 15% at saturation.

In a profile of the nine full servers, reads for the gateways' caches of items took 13%, scans 12%, checkpoints 7% and system calls 13%. About 45 leaderships moved in two minutes,
each time a server's whole set, to neighbors that had a core to spare.

**Wrong guess: that the periodic slow seconds were checkpoints or garbage collections.** We sampled every machine each second of the empty run. A second's median order correlates with the cores
that the hosts withheld from servers and gateways (r = 0.63), and not with checkpoint bytes (0.02) or collections (0.06).

| Seconds, by withheld cores of 68 | Cores | Median of the seconds' p50; p99 |
|---|---|---|
| The lowest 12 | 2.5 to 3.5 | 18; 45 |
| The next 48 | 3.6 to 5.1 | 22; 60 |
| The next 48 | 5.1 to 6.9 | 24; 65 |
| The highest 12 | 7.0 to 10.6 | 30; 96 |

### A kill is as slow as a pause

Followers elect at once when a leader's connection closes, yet a kill cost 460 to 500 ms. Linux frees a process's memory before it closes its sockets. We timed a local connection after SIGKILL on all nine:

| Resident, not in huge pages, GB | 0.2 | 1.5 | 2.1 | 2.2 | 2.3 | 2.5 | 2.9 | 3.2 | 4.6 |
|---|---|---|---|---|---|---|---|---|---|
| Closed after, ms | 123 | 143 | 206 | 370 | 319 | 421 | 386 | 545 | 759 |

Even the best case leaves too little of 200 ms, so we did not pursue more huge pages. A second process that owns or watches the sockets would close them at once. It was not built.
The same delay made our script restart a server while its port was taken, which spoiled the first rebuild.

## 2 TB, 381f261a

- **The fill's last call never returned.** `Restore` with `finish` read a million receipts, timed out, and started again, even after one attempt had opened the cluster. Its progress is now stored.
- **The feed fell behind from the first second, and reached 110 s.** `bench` then reported a stopped feed as a wrong answer, because it saw progress only at the end of a pass, and one took 60 s.
  It had received changes up to the run's last second. It now counts those. That run's check of the feed's totals is therefore missing; its other checks and the audit passed.
- **One gateway limits `audit`** to 32 scans, and the servers were 80% idle. With 24 gateways the 34 leading servers were saturated, and the followers idle.
- One machine was lost during the first audit, for a reason that we could not see. The second audit passed without it.
- The whole sale's planned kill of an ordinary server did not happen, because our script chose among three followers.
- The report of 3,000,000 placements a second was lost, and the run of one item missed its start time. On 90 empty servers, 2,800,000 had a median of 89 ms and 1.2% refused.

### What limited the feed

We first blamed gRPC's receive window, and then the gateway, which decodes and encodes a stream's responses one after another. A program that only counted rows read the same old changes for 5 s, in thousands a second:

| Gateway | From another machine | With a static window of 16 MiB | That, and four decoders for a response | From its own machine |
|---|---|---|---|---|
| A, which had lost half its CPU | 186 | 159 | 161 | 522 |
| B | 370 | 507 | 1,125 | |
| C | 868 | 851 | 429 | |
| D | 946 | 946 | 1,014 | 1,284 |
| E | 318 | 352 | 565 | |
| F, which we take to have served the sale's feed | 239 | 247 | 270 | 1,026 |

So the path between two machines set the rate, 37 MB/s for F. Parallel decoding showed no consistent gain, and was dropped; it divided a response's rows among up to four calls of `RunDecoder`.
Compression, or a client that moves a slow stream to another gateway, would help. Neither is built.

## Where the time goes

The limit is the floor. Servers mostly wait: at 2 TB the median one runs its own code on a third of a core, and a leading one spends twice as much in the kernel, on packets, as in its code.
An order's 30 ms are 5 between worker and gateway, 2.7 until the flush, and the slowest of its prewrites, each 15 with a Raft round of 5. The last machines had all lost CPU to their hosts.

### The whole sale on 2 TB, ten minutes

Attempts: 150,000,000 scheduled, 90,278,029 committed, 41,741,403 sold out, 17,980,568 stock reserved, 752,398 retried unknown.
An ideal store commits 90,278,001. Of 159 sold-out items it sells 17,857,599 units, and this run sold 17,857,627.
21 units stayed unsold, of items that rejected an order in the last second.

Calls, and each worker's p99. The floor is two bare TCP round trips to random servers, the least that an order needs. Twice the idle floor's p99 is 144 ms, which replaces the limit for orders.

| Call | Count | Misses | p50 / p99 | Median | 90% | Last |
|---|---|---|---|---|---|---|
| orders | 150,000,000 | 752,398 | 30 / 142 | 140 | 148 | 155 (machine 138) |
| orders without unknown | 149,247,602 | 0 | 30 / 114 | 111 | 121 | 124 (machine 138) |
| retried orders | 752,398 | 0 | 112 / 362 | 360 | 373 | 373 (machine 138) |
| cached read | 600,000,000 | 4 | 5.7 / 283 | 281 | 295 | 301 (machine 129) |
| cancel | 4,518,394 | 10 | 123 / 408 | 406 | 412 | 430 (machine 129) |
| capture | 72,219,788 | 139 | 95 / 375 | 373 | 381 | 385 (machine 137) |
| expiry | 13,081,206 | 0 | 80 / 249 | 249 | 249 | 249 (machine 126) |
| feed | 147,880,003 | 0 | 47,448 / 108,528 | 108,528 | 108,528 | 108,528 (machine 126) |
| list | 3,000,000 | 6 | 61 / 150 | 148 | 160 | 162 (machine 138) |
| order read | 59,996 | 0 | 43 / 112 | 110 | 121 | 127 (machine 138) |
| stock read | 30,000,000 | 132 | 129 / 459 | 457 | 465 | 473 (machine 129) |
| *floor, loaded* | 802,926 |  | 6.5 / 34 | 31 | 39 | 43 (machine 129) |
| *floor, idle* | 5,577 |  | 6.3 / 72 | 71 | 100 | 100 (machine 135) |

Stages, from the histograms `jorvik_…_seconds`, and each process's p99.

| Stage | On | A second | p50 / p99 | Median | 90% | Last |
|---|---|---|---|---|---|---|
| `gateway_flush_wait` | gateway | 8,337 | 2.7 / 7.7 | 7.8 | 12 | 13 (machine 114) |
| `gateway_order_duration` | gateway | 251,064 | 25 / 113 | 114 | 140 | 155 (machine 114) |
| `gateway_prewrite_duration` | gateway | 8,337 | 15 / 61 | 61 | 77 | 91 (machine 114) |
| `oracle_request` | gateway | 3,198 | 9.6 / 24 | 22 | 42 | 45 (machine 116) |
| `expiry_delay` | server | 20,716 | 126 / 256 | 250 | 681 | 1,695 (machine 93) |
| `oracle_request` | server | 3,629 | 16 / 32 | 31 | 73 | 116 (machine 21) |
| `raftlog_sync_duration` | server | 72,171 | 0.44 / 4.9 | 4.2 | 7 | 43 (machine 80) |
| `replica_checkpoint_duration` | server | 8.7 | 173 / 693 | 487 | 778 | 2,018 (machine 80) |
| `shard_round_duration` | server | 42,547 | 5.2 / 26 | 23 | 60 | 117 (machine 21) |
| `shard_round_wait` | server | 8,842 | 1.4 / 5.6 | 5.5 | 10 | 73 (machine 21) |

Machines, while orders were sent.

| Measure | Servers: Median | Servers: 90% | Servers: Last | Gateways: Median | Gateways: 90% | Gateways: Last | Workers: Median | Workers: 90% | Workers: Last |
|---|---|---|---|---|---|---|---|---|---|
| User, cores | 0.34 | 0.73 | 0.92 (machine 24) | 0.61 | 1.1 | 1.2 (machine 104) | 0.49 | 0.67 | 0.81 (machine 136) |
| Kernel, cores | 0.79 | 1.4 | 1.6 (machine 46) | 1 | 1.4 | 1.4 (machine 104) | 0.8 | 0.91 | 0.96 (machine 126) |
| Disk wait, cores | 0.12 | 0.14 | 0.59 (machine 80) | 5e-05 | 0.0001 | 0.00012 (machine 112) | 0 | 3.3e-05 | 5e-05 (machine 127) |
| Steal, cores | 0.51 | 1 | 2.6 (machine 80) | 0.45 | 1.4 | 1.6 (machine 114) | 0.65 | 1.1 | 1.9 (machine 129) |
| Idle, cores | 1.9 | 1.4 | 0.82 (machine 80) | 1.7 | 1.3 | 1.2 (machine 113) | 1.9 | 1.6 | 1.1 (machine 129) |
| Its process, cores | 0.64 | 1 | 1.2 (machine 24) | 0.78 | 1.2 | 1.4 (machine 104) | 0.77 | 0.89 | 0.9 (machine 133) |
| Its worker, cores | 0 | 0 | 0 (machine 99) | 0 | 0 | 0 (machine 125) | 0.77 | 0.89 | 0.9 (machine 133) |
| Its process, peak MB | 6,246 | 6,632 | 6,840 (machine 15) | 703 | 709 | 785 (machine 119) | 748 | 754 | 816 (machine 126) |
| Sent, MB/s | 3.9 | 10 | 12 (machine 5) | 16 | 33 | 51 (machine 104) | 9.2 | 9.2 | 42 (machine 126) |
| TCP segments/s | 15,468 | 47,091 | 54,302 (machine 46) | 44,938 | 68,890 | 98,735 (machine 104) | 15,001 | 16,164 | 21,203 (machine 126) |
| Resent segments/s | 0.39 | 0.97 | 3 (machine 80) | 0.34 | 1.9 | 3 (machine 125) | 0.11 | 0.42 | 0.51 (machine 129) |
| Disk writes/s | 2,110 | 2,734 | 3,976 (machine 70) | 0.07 | 0.075 | 0.083 (machine 110) | 0.0067 | 0.012 | 0.038 (machine 126) |
| Disk written, MB/s | 9.9 | 12 | 16 (machine 70) | 0.00057 | 0.00078 | 0.0009 (machine 104) | 3.4e-05 | 6.8e-05 | 0.0002 (machine 126) |
| Disk read, MB/s | 0.87 | 2.9 | 25 (machine 70) | 0.032 | 0.044 | 0.05 (machine 103) | 0.0058 | 0.014 | 0.016 (machine 126) |

The last machines, by the p99 of a server's replication or of the orders.

| Machine | p99 | Steal, cores | Idle, cores | Its process, cores | TCP segments/s | Disk written, MB/s | Elections won |
|---|---|---|---|---|---|---|---|
| server machine 21 | 117 | 1.5 | 1.5 | 0.52 | 3,562 | 7.9 | 0 |
| server machine 68 | 105 | 0.82 | 2.2 | 0.5 | 4,279 | 9.2 | 4 |
| server machine 19 | 90 | 1.3 | 1.8 | 0.44 | 3,674 | 8.2 | 5 |
| server machine 79 | 90 | 0.98 | 1.9 | 0.56 | 8,222 | 8.4 | 10 |
| server machine 9, the median | 19 | 0.2 | 1.7 | 0.96 | 40,738 | 11 | 4 |
| gateway machine 114 | 155 | 1.6 | 1.8 | 0.25 | 9,197 | 0.00042 | 0 |
| gateway machine 116 | 148 | 1.3 | 2.1 | 0.25 | 8,658 | 0.0004 | 0 |
| gateway machine 112 | 140 | 1.1 | 2.2 | 0.29 | 9,267 | 0.00038 | 0 |
| gateway machine 125 | 139 | 1.4 | 1.9 | 0.31 | 13,054 | 0.00046 | 0 |
| gateway machine 118, the median | 114 | 0.45 | 1.5 | 1 | 61,205 | 0.00073 | 0 |
| worker machine 138 | 124 | 0.73 | 1.8 | 0.83 | 15,001 | 3.4e-05 | 0 |
| worker machine 129 | 121 | 1.9 | 1.1 | 0.58 | 9,000 | 5.5e-05 | 0 |
| worker machine 139 | 115 | 1.1 | 1.6 | 0.69 | 14,112 | 3.4e-05 | 0 |
| worker machine 128 | 115 | 1 | 1.7 | 0.77 | 14,164 | 3.4e-05 | 0 |
| worker machine 134, the median | 111 | 0.51 | 2.4 | 0.72 | 13,640 | 3.4e-05 | 0 |

Cost, with the sale's other calls.

| Measure | While orders were sent | With the next 1 s |
|---|---|---|
| CPU of servers and gateways, µs per attempt | 359 | 359 |
| Of that, in the kernel | 155 | 155 |
| Of that, servers | 285 | 285 |
| Of that, gateways | 74 | 74 |
| CPU of workers, µs per attempt | 51 | 51 |
| Disk bytes per attempt | 2,858 | 2,861 |
| Disk bytes per committed order | 4,748 | 4,754 |

### The whole sale on nine full servers, two minutes

Attempts: 30,000,000 scheduled, 17,891,499 committed, 2,592,335 sold out, 9,516,165 stock reserved, 1 refused, 150,494 retried unknown.
An ideal store commits 17,893,389. Of 174 sold-out items it sells 3,728,156 units, and this run sold 3,726,267.
422 units stayed unsold, of items that rejected an order in the last second.

Calls, and each worker's p99. The floor is two bare TCP round trips to random servers, the least that an order needs.

| Call | Count | Misses | p50 / p99 | Median | 90% | Last |
|---|---|---|---|---|---|---|
| orders | 30,000,000 | 150,495 | 48 / 377 | 348 | 582 | 582 (machine 18) |
| orders without unknown | 29,849,506 | 1 | 48 / 295 | 281 | 395 | 395 (machine 18) |
| retried orders | 150,494 | 0 | 184 / 807 | 795 | 881 | 881 (machine 18) |
| cached read | 120,000,000 | 1,604 | 5.3 / 991 | 991 | 1,012 | 1,012 (machine 18) |
| cancel | 895,306 | 16 | 234 / 782 | 774 | 815 | 815 (machine 18) |
| capture | 14,314,255 | 253 | 132 / 602 | 553 | 745 | 745 (machine 20) |
| expiry | 2,681,938 | 0 | 122 / 664 | 664 | 664 | 664 (machine 17) |
| feed | 35,782,998 | 0 | 334 / 1,163 | 1,163 | 1,163 | 1,163 (machine 17) |
| list | 600,000 | 12,313 | 76 / miss | 1,868 | miss | miss (machine 18) |
| order read | 11,997 | 0 | 64 / 254 | 237 | 340 | 340 (machine 18) |
| stock read | 6,000,000 | 85 | 283 / 852 | 840 | 934 | 934 (machine 18) |
| *floor, loaded* | 60,209 |  | 6.3 / 34 | 31 | 45 | 45 (machine 20) |
| *floor, idle* | 2,901 |  | 4.4 / 14 | 14 | 16 | 16 (machine 19) |

Stages, from the histograms `jorvik_…_seconds`, and each process's p99.

| Stage | On | A second | p50 / p99 | Median | 90% | Last |
|---|---|---|---|---|---|---|
| `gateway_flush_wait` | gateway | 7,987 | 1.6 / 5.3 | 5.2 | 7.1 | 7.1 (machine 10) |
| `gateway_order_duration` | gateway | 250,547 | 42 / 283 | 282 | 294 | 294 (machine 14) |
| `gateway_prewrite_duration` | gateway | 7,987 | 22 / 154 | 152 | 159 | 159 (machine 11) |
| `oracle_request` | gateway | 2,913 | 21 / 80 | 78 | 89 | 89 (machine 12) |
| `expiry_delay` | server | 12,288 | 151 / 952 | 720 | 3,151 | 3,151 (machine 8) |
| `oracle_request` | server | 1,644 | 25 / 86 | 86 | 98 | 98 (machine 8) |
| `raftlog_sync_duration` | server | 5,917 | 0.46 / 6.8 | 6.1 | 12 | 12 (machine 8) |
| `replica_checkpoint_duration` | server | 9.9 | 178 / 913 | 885 | 1,013 | 1,013 (machine 8) |
| `shard_round_duration` | server | 7,670 | 9.6 / 60 | 63 | 96 | 96 (machine 8) |
| `shard_round_wait` | server | 8,335 | 1.6 / 16 | 17 | 31 | 31 (machine 8) |

Machines, while orders were sent.

| Measure | Servers: Median | Servers: 90% | Servers: Last | Gateways: Median | Gateways: 90% | Gateways: Last | Workers: Median | Workers: 90% | Workers: Last |
|---|---|---|---|---|---|---|---|---|---|
| User, cores | 1.3 | 1.6 | 1.6 (machine 3) | 0.7 | 1.1 | 1.1 (machine 13) | 0.6 | 1 | 1 (machine 21) |
| Kernel, cores | 1.1 | 1.3 | 1.3 (machine 1) | 0.74 | 1 | 1 (machine 13) | 0.78 | 0.89 | 0.89 (machine 17) |
| Disk wait, cores | 0.097 | 0.11 | 0.11 (machine 6) | 0 | 0 | 0 (machine 9) | 0 | 0.00017 | 0.00017 (machine 21) |
| Steal, cores | 0.4 | 1.3 | 1.3 (machine 8) | 0.35 | 1.3 | 1.3 (machine 12) | 0.43 | 0.94 | 0.94 (machine 22) |
| Idle, cores | 0.95 | 0.69 | 0.69 (machine 0) | 1.8 | 1.5 | 1.5 (machine 11) | 2 | 1.6 | 1.6 (machine 22) |
| Its process, cores | 1.7 | 1.9 | 1.9 (machine 1) | 0.9 | 1.3 | 1.3 (machine 13) | 0.96 | 1.1 | 1.1 (machine 17) |
| Its worker, cores | 0 | 0 | 0 (machine 8) | 0 | 0 | 0 (machine 9) | 0.96 | 1.1 | 1.1 (machine 17) |
| Its process, peak MB | 8,735 | 9,012 | 9,012 (machine 2) | 905 | 937 | 937 (machine 11) | 827 | 930 | 930 (machine 20) |
| Sent, MB/s | 36 | 43 | 43 (machine 7) | 33 | 74 | 74 (machine 13) | 12 | 49 | 49 (machine 17) |
| TCP segments/s | 39,583 | 50,043 | 50,043 (machine 3) | 40,577 | 79,821 | 79,821 (machine 13) | 19,293 | 22,031 | 22,031 (machine 17) |
| Resent segments/s | 0.86 | 2.5 | 2.5 (machine 2) | 0.42 | 1.5 | 1.5 (machine 12) | 0.075 | 1.1 | 1.1 (machine 18) |
| Disk writes/s | 2,076 | 2,635 | 2,635 (machine 6) | 0.033 | 0.033 | 0.033 (machine 9) | 0.0083 | 0.0083 | 0.0083 (machine 22) |
| Disk written, MB/s | 39 | 40 | 40 (machine 6) | 0.00014 | 0.00014 | 0.00014 (machine 9) | 3.4e-05 | 3.4e-05 | 3.4e-05 (machine 22) |
| Disk read, MB/s | 3.8 | 5.4 | 5.4 (machine 3) | 0.014 | 0.054 | 0.054 (machine 13) | 3.4e-05 | 0.058 | 0.058 (machine 21) |

The last machines, by the p99 of a server's replication or of the orders.

| Machine | p99 | Steal, cores | Idle, cores | Its process, cores | TCP segments/s | Disk written, MB/s | Elections won |
|---|---|---|---|---|---|---|---|
| server machine 8 | 96 | 1.3 | 0.97 | 1.1 | 17,482 | 37 | 8 |
| server machine 5 | 82 | 0.79 | 1.5 | 1.1 | 16,987 | 38 | 8 |
| server machine 0 | 78 | 1 | 0.69 | 1.5 | 36,538 | 37 | 2 |
| server machine 7 | 65 | 0.4 | 0.95 | 1.7 | 46,972 | 39 | 5 |
| server machine 1, the median | 63 | 0.11 | 0.83 | 1.9 | 39,378 | 38 | 7 |
| gateway machine 14 | 294 | 0.35 | 1.9 | 0.97 | 44,484 | 0.00014 | 0 |
| gateway machine 11 | 284 | 0.23 | 1.5 | 1.3 | 60,251 | 0.00014 | 0 |
| gateway machine 15 | 284 | 0.53 | 1.9 | 0.9 | 40,577 | 0.00014 | 0 |
| gateway machine 9 | 283 | 0.038 | 1.7 | 1.3 | 68,626 | 0.00014 | 0 |
| worker machine 18 | 395 | 0.51 | 2.2 | 0.91 | 19,107 | 3.4e-05 | 0 |
| worker machine 17 | 287 | 0.43 | 1.8 | 1.1 | 22,031 | 3.4e-05 | 0 |
| worker machine 20 | 287 | 0.74 | 1.8 | 0.96 | 18,638 | 3.4e-05 | 0 |
| worker machine 19 | 281 | 0.16 | 2.4 | 0.97 | 20,138 | 3.4e-05 | 0 |

Cost, with the sale's other calls.

| Measure | While orders were sent | With the next 62 s |
|---|---|---|
| CPU of servers and gateways, µs per attempt | 89 | 111 |
| Of that, in the kernel | 23 | 33 |
| Of that, servers | 58 | 75 |
| Of that, gateways | 31 | 36 |
| CPU of workers, µs per attempt | 24 | 27 |
| Disk bytes per attempt | 1,287 | 1,519 |
| Disk bytes per committed order | 2,158 | 2,546 |

## Nine empty servers on the final code

The question: do the later changes to probes, timers, the flush interval and the pace of checkpoints keep the small cluster's 23 / 90? One machine has no host that withholds CPU from some servers only.

**It took 72 / 451 on 56969885, and refused 886 of 30 million orders.** No answer was wrong, and it sold 99.9% of an ideal store's units. The hosts were the worst of any run:

| Run | Stolen cores of the median server, and of the last two | Idle floor's p99 | Orders |
|---|---|---|---|
| Empty, f0241de2 | 0.25; 0.64 and 0.55 | 18 | 23 / 90 |
| Full, f0241de2 | 0.40; 1.3 and 1.0 | 14 | 48 / 295 |
| Empty, 56969885 | 0.39; 2.1 and 1.5 | 33 | 72 / 451 |

The latency follows the stolen CPU, and the wait for a flush is unchanged. But **the run does not answer the question:** no budget was left to run the earlier build on the same machines, so a regression is not ruled out.
The two starved servers handed over their leaderships, which left the others about 0.6 idle cores. The oracle stayed on one of those, and its replies took 40 / 144, against 11 / 24. That is the largest part of an order's median.
A busy server is never degraded, so nothing moved the oracle, or took the data shards' leaderships off its server. That is the next thing to try.

Calls, and each worker's p99. The floor is two bare TCP round trips to random servers, the least that an order needs. Twice the idle floor's p99 is 66 ms, which replaces the limit for orders.

| Call | Count | Misses | p50 / p99 | Median | 90% | Last |
|---|---|---|---|---|---|---|
| orders | 30,000,000 | 151,227 | 72 / 643 | 623 | 991 | 991 (machine 20) |
| orders without unknown | 29,849,659 | 886 | 72 / 451 | 428 | 623 | 623 (machine 20) |
| retried orders | 150,341 | 0 | 266 / 1,106 | 1,081 | 1,212 | 1,212 (machine 20) |
| cached read | 120,000,000 | 442,869 | 270 / 1,581 | 1,540 | 1,638 | 1,638 (machine 18) |
| cancel | 895,072 | 3,405 | 350 / 1,221 | 1,196 | 1,278 | 1,278 (machine 18) |
| capture | 14,313,696 | 52,243 | 190 / 1,212 | 1,122 | 1,581 | 1,581 (machine 20) |
| expiry | 2,681,886 | 0 | 176 / 950 | 950 | 950 | 950 (machine 17) |
| feed | 35,781,308 | 0 | 506 / 2,048 | 2,048 | 2,048 | 2,048 (machine 17) |
| list | 600,000 | 18,192 | 127 / miss | miss | miss | miss (machine 22) |
| order read | 11,997 | 42 | 102 / 360 | 352 | 387 | 387 (machine 19) |
| stock read | 6,000,000 | 22,327 | 403 / 1,188 | 1,180 | 1,253 | 1,253 (machine 18) |
| *floor, loaded* | 54,841 |  | 8.5 / 40 | 37 | 52 | 52 (machine 21) |
| *floor, idle* | 2,531 |  | 6.9 / 33 | 34 | 38 | 38 (machine 17) |

Stages, from the histograms `jorvik_…_seconds`, and each process's p99.

| Stage | On | A second | p50 / p99 | Median | 90% | Last |
|---|---|---|---|---|---|---|
| `gateway_flush_wait` | gateway | 7,973 | 1.6 / 6.1 | 5.8 | 14 | 14 (machine 14) |
| `gateway_order_duration` | gateway | 250,692 | 66 / 372 | 373 | 465 | 465 (machine 14) |
| `gateway_prewrite_duration` | gateway | 7,973 | 33 / 185 | 187 | 271 | 271 (machine 14) |
| `oracle_request` | gateway | 3,490 | 40 / 144 | 137 | 181 | 181 (machine 14) |
| `expiry_delay` | server | 12,284 | 297 / 1,586 | 987 | 3,867 | 3,867 (machine 1) |
| `oracle_request` | server | 1,337 | 42 / 145 | 146 | 164 | 164 (machine 3) |
| `raftlog_sync_duration` | server | 4,781 | 0.49 / 10 | 9.8 | 21 | 21 (machine 1) |
| `replica_checkpoint_duration` | server | 9.1 | 727 / 2,009 | 2,012 | 2,043 | 2,043 (machine 1) |
| `shard_round_duration` | server | 6,885 | 14 / 86 | 86 | 138 | 138 (machine 1) |
| `shard_round_wait` | server | 8,283 | 1.6 / 22 | 20 | 44 | 44 (machine 5) |

Machines, while orders were sent.

| Measure | Servers: Median | Servers: 90% | Servers: Last | Gateways: Median | Gateways: 90% | Gateways: Last | Workers: Median | Workers: 90% | Workers: Last |
|---|---|---|---|---|---|---|---|---|---|
| User, cores | 1.5 | 1.7 | 1.7 (machine 2) | 1 | 1.3 | 1.3 (machine 11) | 0.59 | 0.88 | 0.88 (machine 18) |
| Kernel, cores | 1.1 | 1.2 | 1.2 (machine 6) | 0.86 | 1.1 | 1.1 (machine 11) | 0.81 | 0.87 | 0.87 (machine 19) |
| Disk wait, cores | 0.071 | 0.1 | 0.1 (machine 8) | 0 | 8.3e-05 | 8.3e-05 (machine 16) | 0 | 8.3e-05 | 8.3e-05 (machine 21) |
| Steal, cores | 0.39 | 2.1 | 2.1 (machine 1) | 0.38 | 1.8 | 1.8 (machine 14) | 0.47 | 1.2 | 1.2 (machine 21) |
| Idle, cores | 0.76 | 0.52 | 0.52 (machine 3) | 1.5 | 1.3 | 1.3 (machine 11) | 1.8 | 1.4 | 1.4 (machine 21) |
| Its process, cores | 1.9 | 2 | 2 (machine 2) | 1.2 | 1.6 | 1.6 (machine 11) | 0.99 | 1.2 | 1.2 (machine 18) |
| Its worker, cores | 0 | 0 | 0 (machine 8) | 0 | 0 | 0 (machine 9) | 0.99 | 1.2 | 1.2 (machine 18) |
| Its process, peak MB | 4,919 | 5,557 | 5,557 (machine 2) | 794 | 844 | 844 (machine 13) | 797 | 950 | 950 (machine 22) |
| Sent, MB/s | 38 | 44 | 44 (machine 2) | 34 | 63 | 63 (machine 10) | 11 | 48 | 48 (machine 17) |
| TCP segments/s | 40,219 | 44,365 | 44,365 (machine 8) | 44,659 | 64,540 | 64,540 (machine 11) | 19,419 | 21,865 | 21,865 (machine 22) |
| Resent segments/s | 0.57 | 2 | 2 (machine 1) | 0.17 | 1.6 | 1.6 (machine 9) | 0.05 | 0.79 | 0.79 (machine 21) |
| Disk writes/s | 1,388 | 3,047 | 3,047 (machine 8) | 0.033 | 0.033 | 0.033 (machine 9) | 0.0083 | 0.0083 | 0.0083 (machine 22) |
| Disk written, MB/s | 36 | 42 | 42 (machine 8) | 0.00014 | 0.00014 | 0.00014 (machine 9) | 3.4e-05 | 3.4e-05 | 3.4e-05 (machine 22) |
| Disk read, MB/s | 0.066 | 0.34 | 0.34 (machine 6) | 6.8e-05 | 0.00061 | 0.00061 (machine 12) | 3.4e-05 | 0.00068 | 0.00068 (machine 21) |

The last machines, by the p99 of a server's replication or of the orders.

| Machine | p99 | Steal, cores | Idle, cores | Its process, cores | TCP segments/s | Disk written, MB/s | Elections won |
|---|---|---|---|---|---|---|---|
| server machine 1 | 138 | 2.1 | 0.7 | 0.88 | 9,493 | 34 | 8 |
| server machine 5 | 114 | 1.5 | 1.1 | 0.98 | 10,810 | 36 | 4 |
| server machine 2 | 103 | 0.37 | 0.68 | 2 | 44,185 | 36 | 7 |
| server machine 3 | 92 | 0.76 | 0.52 | 1.9 | 39,476 | 35 | 5 |
| server machine 0, the median | 86 | 0.65 | 0.62 | 1.9 | 42,025 | 36 | 8 |
| gateway machine 14 | 465 | 1.8 | 1.4 | 0.37 | 7,525 | 0.00014 | 0 |
| gateway machine 9 | 404 | 0.38 | 2.2 | 0.83 | 19,546 | 0.00014 | 0 |
| gateway machine 16 | 395 | 0.55 | 1.4 | 1.3 | 44,659 | 0.00014 | 0 |
| gateway machine 10 | 385 | 0.6 | 1.4 | 1.2 | 63,816 | 0.00014 | 0 |
| worker machine 20 | 623 | 0.58 | 1.8 | 0.99 | 19,327 | 3.4e-05 | 0 |
| worker machine 17 | 494 | 0.47 | 1.7 | 1.1 | 21,622 | 3.4e-05 | 0 |
| worker machine 19 | 483 | 0.51 | 2 | 0.91 | 19,419 | 3.4e-05 | 0 |
| worker machine 18 | 428 | 0.34 | 1.8 | 1.2 | 19,983 | 3.4e-05 | 0 |

Cost, with the sale's other calls.

| Measure | While orders were sent | With the next 62 s |
|---|---|---|
| CPU of servers and gateways, µs per attempt | 97 | 119 |
| Of that, in the kernel | 23 | 32 |
| Of that, servers | 59 | 76 |
| Of that, gateways | 37 | 43 |
| CPU of workers, µs per attempt | 25 | 28 |
| Disk bytes per attempt | 1,256 | 1,493 |
| Disk bytes per committed order | 2,107 | 2,503 |
