# Where the time goes in a whole sale

## The question for separate machines

One machine cannot show what 90 servers and 16 gateways wait for: its round trips take microseconds, and it has too few cores for the sale's reads.
With `STOCK_RESERVED`, does the whole sale still collapse at 250,000 attempts/s, and which stage sets the tail now?

## Method

`bench/machines/machine.py` ran `bench/workloads/whole-sale.yaml` on 90 empty servers (4 cores, 16 GiB) and 16 gateways (8 cores, each with a worker of `bench`,
and `--fault-abandon-rate 0.01`). All are virtual machines on shared hosts. `bench/machines/table.py` wrote the tables. Each figure is one run, in ms, as p50 / p99.

**The limit** is the floor: two bare TCP round trips from a gateway to random servers, measured during the run. An order needs one to its leaders, and they
need one to a follower. It leaves out the fsync, and that an order waits for the slowest of its five shards.

## 2027-01-10: `STOCK_RESERVED` and the first step of the batch path

| Run | Orders | Refused | Flush wait | Prewrite | Oracle | Captures | Fresh reads | Feed | Floor |
|---|---|---|---|---|---|---|---|---|---|
| 09c3f79, an easier sale without stale reads, on other machines | 111 / miss | 8% | | | | 138 / 14,090 | 3,850 / 14,811 | 4,653 / 9,437 | 8.8 / 40 |
| 1. The whole sale, 120 s | 173 / 594 | 0 | 83 / 187 | 21 / 134 | 16 / 59 | 418 / 1,040 | – / 926 | 71,303 / 149,946 | 5.9 / 33 |
| 2. Without lists, 75 s | 183 / 942 | 0.6%, all at one gateway that lost 3.4 cores | 92 / 189 | 17 / 168 | 9.8 / 58 | 395 / 1,090 | 428 / 1,499 | 8,192 / 60,817 | 4.7 / 33 |
| 3. The whole sale, with the gather time fixed, 120 s | **40 / 360** | 0 | 5.7 / 45 | 14 / 111 | 16 / 56 | 101 / 623 | 159 / 598 | 2,834 / 78,643 | 6.4 / 33 |
| 4. Run 3 without stale reads, 90 s | 28 / 111 | 0 | 4.1 / 19 | 11 / 44 | 14 / 48 | 79 / 242 | 90 / 220 | 322 / 3,326 | 6.4 / 35 |

No run had a wrong answer, and each sold at least 99.8% of what an ideal store would. The sale no longer collapses, and it does not pass.

- **Run 1 waited for its own batching.** A gateway gathers commands for as long as a reply takes. That average included reads that had waited for a lock, scans,
  and commits whose round is deferred. Longer gathering made locks live longer, so reads waited longer, until the gather time reached its cap of 150 ms.
  Now only a reply that measures one round counts. That change alone is the difference between runs 1 and 3.
- Run 2 was meant to leave out stale reads too, but `bench` kept only its last `--set`. It shows that the lists were not the cause.
- **Stale reads are the difference between runs 3 and 4.** They were unary calls, and took two of a gateway's cores. Gateways whose hosts stole 2 to 3 more were last.
- **Without them the oracle is the longest stage:** 14 / 48, where one round trip takes 3 and a shard's round 3.2 / 14. Reads and classic commits made each
  gateway ask once a millisecond. They now ask with the flush: in `TestOracleRequestsDoNotGrowWithReads`, 301 requests a second instead of 1,129.
- Servers mostly wait: 0.4 of 4 cores run the server's own code, and 1.1 the kernel, for 24,000 packets and 3,700 disk writes a second.

### Run 3 in full

**whole-sale**, 250,000 attempts/s for 120 s, on 16 gateways with 8 cores and 90 servers with 4 cores, with the reports of 16 of 16 workers. Latencies are in ms.

Attempts: 30,000,000 scheduled, 17,891,761 committed, 3,484,286 sold out, 8,623,953 stock reserved, 149,672 retried unknown.
An ideal store commits 17,891,954. Of 174 sold-out items it sells 3,728,443 units, and this run sold 3,728,250.
160 units stayed unsold, of items that rejected an order in the last second.

Calls, and each worker's p99. The floor is two bare TCP round trips to random servers, the least that an order needs.

| Call | Count | Misses | p50 / p99 | Median | 90% | Last |
|---|---|---|---|---|---|---|
| orders | 30,000,000 | 149,672 | 40 / 430 | 237 | 578 | 737 (machine 99) |
| orders without unknown | 29,850,328 | 0 | 40 / 360 | 183 | 487 | 623 (machine 99) |
| retried orders | 149,672 | 0 | 177 / 1,270 | 713 | 1,688 | 2,195 (machine 99) |
| cached read | 120,000,000 | 765,295 | 30 / 24,248 | 434 | 13,566 | miss (machine 99) |
| cancel | 895,059 | 0 | 101 / 713 | 295 | 1,130 | 1,393 (machine 99) |
| capture | 14,313,043 | 0 | 101 / 623 | 291 | 893 | 958 (machine 99) |
| expiry | 2,683,659 | 0 | 71 / 2,048 | 2,048 | 2,048 | 2,048 (machine 90) |
| feed | 33,499,527 | 0 | 2,834 / 78,643 | 78,643 | 78,643 | 78,643 (machine 90) |
| list | 600,000 | 0 | 114 / 664 | 344 | 754 | 905 (machine 99) |
| order read | 11,992 | 0 | 50 / 336 | 197 | 408 | 528 (machine 99) |
| stock read | 6,000,000 | 0 | 159 / 598 | 518 | 705 | 782 (machine 99) |
| *floor, loaded* | 161,597 |  | 6.3 / 33 | 26 | 46 | 54 (machine 99) |
| *floor, idle* | 7,397 |  | 5.3 / 22 | 22 | 35 | 36 (machine 96) |

The sale **fails**.

| Measure | Actual | Limit | Result |
|---|---|---|---|
| wrong_answers | 0 | ≤ 0 | pass |
| refused | 0 | ≤ 0 | pass |
| orders_p99_ms | 360.447 | ≤ 50 | **fail** |
| worst_second_p99_ms | 745.471 | ≤ 250 | **fail** |
| stock_read_p99_ms | 598.015 | ≤ 100 | **fail** |
| list_p99_ms | 663.551 | ≤ 100 | **fail** |
| cached_read_p99_ms | 24,248.3 | ≤ 20 | **fail** |
| capture_p99_ms | 651.263 | ≤ 100 | **fail** |
| cancel_p99_ms | 770.047 | ≤ 250 | **fail** |
| feed_p99_ms | 79,167.5 | ≤ 500 | **fail** |
| expiry_max_ms | 9,502.72 | ≤ 2,000 | **fail** |
| abandoned_retry_p99_ms | 1,269.76 | ≤ 500 | **fail** |
| share_of_ideal_percent | 99.9948 | ≥ 99 | pass |

Stages, from the histograms `jorvik_…_seconds`, and each process's p99.

| Stage | On | A second | p50 / p99 | Median | 90% | Last |
|---|---|---|---|---|---|---|
| `gateway_flush_wait` | gateway | 8,543 | 5.7 / 45 | 23 | 62 | 82 (machine 99) |
| `gateway_order_duration` | gateway | 249,568 | 38 / 349 | 184 | 483 | 621 (machine 99) |
| `gateway_prewrite_duration` | gateway | 8,258 | 14 / 111 | 59 | 167 | 192 (machine 99) |
| `oracle_request` | gateway | 13,710 | 16 / 56 | 47 | 85 | 92 (machine 99) |
| `expiry_delay` | server | 12,358 | 132 / 3,355 | 1,427 | 7,271 | 7,655 (machine 86) |
| `oracle_request` | server | 10,364 | 16 / 48 | 39 | 56 | 101 (machine 32) |
| `raftlog_sync_duration` | server | 84,078 | 0.61 / 5.6 | 4.9 | 11 | 24 (machine 60) |
| `replica_checkpoint_duration` | server | 6.5 | 220 / 895 | 506 | 988 | 1,946 (machine 16) |
| `shard_round_duration` | server | 33,978 | 4.8 / 24 | 22 | 44 | 94 (machine 16) |
| `shard_round_wait` | server | 8,930 | 1.3 / 3.9 | 3.9 | 5.7 | 402 (machine 54) |

Machines, while orders were sent.

| Measure | Servers: Median | Servers: 90% | Servers: Last | Gateways: Median | Gateways: 90% | Gateways: Last |
|---|---|---|---|---|---|---|
| User, cores | 0.38 | 0.51 | 0.64 (machine 47) | 3.1 | 3.4 | 3.4 (machine 90) |
| Kernel, cores | 1.1 | 1.3 | 1.5 (machine 2) | 1.8 | 1.9 | 1.9 (machine 105) |
| Disk wait, cores | 0.38 | 0.45 | 0.51 (machine 50) | 8.3e-05 | 0.00025 | 0.00025 (machine 95) |
| Steal, cores | 0.38 | 1 | 2.1 (machine 60) | 0.63 | 2.4 | 2.9 (machine 99) |
| Idle, cores | 1.6 | 1.3 | 0.8 (machine 1) | 2.3 | 1.1 | 1 (machine 99) |
| Its process, cores | 0.59 | 0.73 | 0.82 (machine 6) | 3.1 | 3.3 | 3.3 (machine 98) |
| Its worker, cores | 0 | 0 | 0 (machine 9) | 0.9 | 0.94 | 0.94 (machine 90) |
| Its process, peak MB | 1,045 | 1,195 | 1,285 (machine 59) | 991 | 1,042 | 1,076 (machine 105) |
| Sent, MB/s | 4.8 | 6.2 | 10 (machine 2) | 17 | 18 | 58 (machine 90) |
| TCP segments/s | 23,878 | 32,494 | 72,169 (machine 2) | 62,106 | 70,953 | 78,206 (machine 102) |
| Resent segments/s | 0.43 | 1 | 4.3 (machine 32) | 0.74 | 7.9 | 9.2 (machine 100) |
| Disk writes/s | 3,704 | 4,577 | 5,315 (machine 36) | 0.92 | 1.1 | 1.5 (machine 91) |
| Disk written, MB/s | 20 | 26 | 29 (machine 12) | 0.48 | 0.48 | 0.48 (machine 95) |
| Disk read, MB/s | 0.011 | 0.05 | 0.16 (machine 40) | 0.0063 | 0.036 | 0.083 (machine 95) |

The last machines, by the p99 of a server's replication or of a worker's orders.

| Machine | p99 | Steal, cores | Idle, cores | Its process, cores | TCP segments/s | Disk written, MB/s | Elections won |
|---|---|---|---|---|---|---|---|
| server machine 16 | 94 | 1.4 | 1.3 | 0.39 | 9,530 | 14 | 2 |
| server machine 60 | 90 | 2.1 | 0.84 | 0.36 | 5,427 | 7.6 | 0 |
| server machine 32 | 74 | 0.75 | 1.6 | 0.51 | 24,256 | 16 | 3 |
| server machine 71 | 55 | 1.7 | 1.1 | 0.36 | 6,617 | 8.8 | 2 |
| server machine 26, the median | 22 | 0.36 | 1.5 | 0.8 | 32,142 | 18 | 4 |
| gateway machine 99 | 623 | 2.9 | 1 | 3 | 28,910 | 0.48 | 0 |
| gateway machine 100 | 487 | 2.4 | 1.1 | 3.3 | 31,330 | 0.48 | 0 |
| gateway machine 90 | 375 | 1.1 | 1.7 | 3.3 | 52,165 | 0.48 | 0 |
| gateway machine 101 | 346 | 1.3 | 1.8 | 3.1 | 53,817 | 0.48 | 0 |
| gateway machine 94, the median | 183 | 0.33 | 2.8 | 3 | 70,381 | 0.48 | 0 |

Cost, with the sale's other calls.

| Measure | While orders were sent | With the next 62 s |
|---|---|---|
| CPU of servers and gateways, µs per attempt | 412 | 530 |
| Of that, in the kernel | 130 | 193 |
| Of that, servers | 213 | 305 |
| Of that, gateways | 199 | 224 |
| CPU of workers, µs per attempt | 56 | 65 |
| Disk bytes per attempt | 2,883 | 4,224 |
| Disk bytes per committed order | 4,835 | 7,082 |

## The next questions for separate machines

- With batched stale reads, the pipelined feed, fast captures, one-round rejections and fewer oracle requests, how far are both sales from their limits on 90 servers?
- Do nine servers of four cores have the CPU for the whole sale? One machine shares its cores with the gateways and the generator, and has no cost for a packet.

## 2027-01-10: after those changes

All runs have 250,000 attempts/s for 120 s on empty servers. The 90 were other machines than above, and their hosts withheld more CPU: the idle floor's p99 was 18 to 29.

| Run | Orders | Refused orders | Captures | Fresh reads | Stale reads | Feed | Expiry | Oracle | Floor |
|---|---|---|---|---|---|---|---|---|---|
| 5. Whole sale, 90 servers, 5c95725 | 38 / 406 | 2,089 | 70 / 532 | 157 / 668 | 130 / 1,098 | 307 / 1,081 | 72 / 391 | 18 / 87 | 6.6 / 46 |
| 6. The same with one-round rejections, 5cbeb6c | **25 / 293** | 704 | 59 / 385 | 114 / 522 | 2 / 750 | 213 / 758 | 65 / 240 | 11 / 32 | 6.6 / 39 |
| 7. Ticket sale, 90 servers, 5cbeb6c | **33 / 131** | 0 | 40 / 165 | 62 / 228 | 1.5 / 262 | 161 / 506 | 64 / 152 | 11 / 31 | 6.7 / 30 |
| 8. Whole sale, 9 servers and 8 gateways, c9d5b6f | **67 / miss** | 2.5% | 194 / 1,958 | 336 / 2,376 | 500 / 4,850 | 745 / 34,341 | 114 / 12,648 | 16 / 88 | 5.5 / 20 |

No run had a wrong answer, and each sold at least 99.5% of what an ideal store would. None passes. Runs 5 to 7 were built with the profile of 3b82b85.

- The feed and the expiry now keep up on 90 servers, and a gateway needs 1.6 cores instead of 3.1. Runs 5 and 6 also differ in where the oracle ran, so they do not show one change's gain.
- **On 90 servers the tail is that of machines that lost CPU.** In run 6 the median gateway's p99 was 116, and that of the one whose host withheld 3.6 of its 8 cores was 2,834.
  The four slowest servers had lost 1.4 to 2.4 of 4 cores, and their rounds took 81 to 225 at p99 against the median's 20.
- **Fresh reads are slow at the median too.** A read waits for every earlier lock of its item. We expect a popular item to have an abandoned one at all times, but have not measured that.
  Stale reads wait as soon as a refresh takes half of their 200 ms.
- **Servers now ask the oracle four times as often as gateways do,** 15,400 times a second. They recover 11,200 attempts a second, although only 2,500 are abandoned.
- **Nine servers are short of CPU:** 1.5 cores in the server's own code, 1.2 in the kernel, and 0.85 idle. Three of them won 35 to 39 elections each, against the median's 2.
  In a profile of two others, scans took 10%, checkpoints 9%, and examining blocked reads again in each round 9%. A blocked read now remembers its lock; that gain is not measured.

**One machine fails the sale too.** On 32 vCPUs, `bench/machines/local.sh --gateways 3 --seconds 20` ran it at 250,000/s with 5 million shoppers, 100,000 stale reads a second,
payments after 2 to 6 s and holds of 8 s. In three alternating runs each, orders took 1,696 / 6,128, 4,014 / miss and 905 / 4,555 on 1a2ee6e, and 1,729 / miss, 758 / 3,490 and 80 / 3,097
on 57260ca. The two runs with refusals lost the most CPU to their host. Servers and gateways took 80 to 89 µs an attempt in all six, which is 20 to 22 cores without the generator.

### Run 6 in full

**whole-sale**, 250,000 attempts/s for 120 s, on 16 gateways with 8 cores and 90 servers with 4 cores, with the reports of 16 of 16 workers. Latencies are in ms.

Attempts: 30,000,000 scheduled, 17,891,178 committed, 3,818,707 sold out, 8,289,411 stock reserved, 704 refused, 150,646 retried unknown.
An ideal store commits 17,891,954. Of 174 sold-out items it sells 3,728,443 units, and this run sold 3,728,054.
146 units stayed unsold, of items that rejected an order in the last second.

Calls, and each worker's p99. The floor is two bare TCP round trips to random servers, the least that an order needs. Twice the idle floor's p99 is 58 ms, which replaces the limit for orders.

| Call | Count | Misses | p50 / p99 | Median | 90% | Last |
|---|---|---|---|---|---|---|
| orders | 30,000,000 | 151,350 | 25 / 520 | 189 | 623 | 3,260 (machine 92) |
| orders without unknown | 29,849,354 | 704 | 25 / 293 | 116 | 408 | 2,834 (machine 92) |
| retried orders | 150,646 | 0 | 107 / 999 | 545 | 1,655 | 3,998 (machine 92) |
| cached read | 120,000,000 | 8,390 | 2 / 750 | 610 | 1,188 | 1,819 (machine 92) |
| cancel | 894,806 | 139 | 97 / 692 | 222 | 717 | 3,572 (machine 92) |
| capture | 14,313,443 | 1,649 | 59 / 385 | 189 | 432 | 2,212 (machine 92) |
| expiry | 2,682,929 | 0 | 65 / 240 | 240 | 240 | 240 (machine 90) |
| feed | 35,782,356 | 0 | 213 / 758 | 758 | 758 | 758 (machine 90) |
| list | 600,000 | 26 | 98 / 655 | 217 | 893 | 2,097 (machine 92) |
| order read | 11,997 | 1 | 42 / 281 | 109 | 401 | 819 (machine 92) |
| stock read | 6,000,000 | 249 | 114 / 522 | 420 | 741 | 1,008 (machine 92) |
| *floor, loaded* | 157,801 |  | 6.6 / 39 | 30 | 48 | 98 (machine 92) |
| *floor, idle* | 7,169 |  | 5.4 / 29 | 21 | 30 | 57 (machine 102) |

The sale **fails**.

| Measure | Actual | Limit | Result |
|---|---|---|---|
| wrong_answers | 0 | ≤ 0 | pass |
| refused | 11,158 | ≤ 0 | **fail** |
| orders_p99_ms | 292.863 | ≤ 50 | **fail** |
| worst_second_p99_ms | 3,375.1 | ≤ 250 | **fail** |
| stock_read_p99_ms | 522.239 | ≤ 100 | **fail** |
| list_p99_ms | 655.359 | ≤ 100 | **fail** |
| cached_read_p99_ms | 749.567 | ≤ 20 | **fail** |
| capture_p99_ms | 432.127 | ≤ 100 | **fail** |
| cancel_p99_ms | 868.351 | ≤ 250 | **fail** |
| feed_p99_ms | 774.143 | ≤ 500 | **fail** |
| expiry_max_ms | 2,654.21 | ≤ 2,000 | **fail** |
| abandoned_retry_p99_ms | 999.423 | ≤ 500 | **fail** |
| share_of_ideal_percent | 99.9896 | ≥ 99 | pass |

Stages, from the histograms `jorvik_…_seconds`, and each process's p99.

| Stage | On | A second | p50 / p99 | Median | 90% | Last |
|---|---|---|---|---|---|---|
| `gateway_flush_wait` | gateway | 9,269 | 5 / 30 | 15 | 45 | 80 (machine 92) |
| `gateway_order_duration` | gateway | 250,486 | 25 / 251 | 130 | 379 | 790 (machine 92) |
| `gateway_prewrite_duration` | gateway | 9,251 | 13 / 89 | 47 | 112 | 231 (machine 92) |
| `oracle_request` | gateway | 3,490 | 11 / 32 | 25 | 40 | 105 (machine 92) |
| `expiry_delay` | server | 12,358 | 127 / 407 | 441 | 1,332 | 1,867 (machine 74) |
| `oracle_request` | server | 15,376 | 12 / 40 | 32 | 47 | 181 (machine 33) |
| `raftlog_sync_duration` | server | 84,033 | 0.58 / 5.7 | 4.8 | 12 | 32 (machine 51) |
| `replica_checkpoint_duration` | server | 6.5 | 237 / 958 | 506 | 1,009 | 1,946 (machine 13) |
| `shard_round_duration` | server | 34,812 | 4.9 / 24 | 20 | 37 | 225 (machine 33) |
| `shard_round_wait` | server | 9,656 | 1.3 / 3.9 | 3.9 | 6.7 | 114 (machine 60) |

Machines, while orders were sent.

| Measure | Servers: Median | Servers: 90% | Servers: Last | Gateways: Median | Gateways: 90% | Gateways: Last |
|---|---|---|---|---|---|---|
| User, cores | 0.41 | 0.56 | 0.89 (machine 82) | 1.5 | 1.8 | 2.2 (machine 90) |
| Kernel, cores | 1.2 | 1.3 | 1.6 (machine 0) | 1.9 | 2 | 2 (machine 103) |
| Disk wait, cores | 0.37 | 0.44 | 0.54 (machine 86) | 8.3e-05 | 0.00033 | 0.00033 (machine 98) |
| Steal, cores | 0.36 | 1.2 | 2.4 (machine 51) | 0.71 | 2.5 | 3.6 (machine 92) |
| Idle, cores | 1.5 | 1.3 | 0.67 (machine 51) | 3.4 | 2.3 | 1.5 (machine 92) |
| Its process, cores | 0.63 | 0.77 | 1.1 (machine 82) | 1.6 | 1.8 | 1.9 (machine 90) |
| Its worker, cores | 0 | 0 | 0 (machine 9) | 0.91 | 1 | 1.1 (machine 90) |
| Its process, peak MB | 1,090 | 1,220 | 1,283 (machine 2) | 716 | 755 | 827 (machine 92) |
| Sent, MB/s | 5.2 | 7.6 | 9.1 (machine 82) | 15 | 16 | 71 (machine 90) |
| TCP segments/s | 25,150 | 34,522 | 65,565 (machine 0) | 57,496 | 62,721 | 62,970 (machine 90) |
| Resent segments/s | 0.56 | 1.4 | 3.9 (machine 33) | 0.52 | 3.5 | 12 (machine 92) |
| Disk writes/s | 3,443 | 4,569 | 6,087 (machine 26) | 0.4 | 0.41 | 0.41 (machine 95) |
| Disk written, MB/s | 19 | 23 | 32 (machine 26) | 0.0017 | 0.0018 | 0.0018 (machine 95) |
| Disk read, MB/s | 0.037 | 0.17 | 0.27 (machine 46) | 0.0035 | 0.01 | 0.013 (machine 100) |

The last machines, by the p99 of a server's replication or of a worker's orders.

| Machine | p99 | Steal, cores | Idle, cores | Its process, cores | TCP segments/s | Disk written, MB/s | Elections won |
|---|---|---|---|---|---|---|---|
| server machine 33 | 225 | 2.1 | 0.88 | 0.33 | 5,913 | 8.8 | 1 |
| server machine 51 | 114 | 2.4 | 0.67 | 0.33 | 5,132 | 5.9 | 0 |
| server machine 84 | 95 | 2.1 | 0.76 | 0.36 | 6,051 | 7 | 0 |
| server machine 8 | 81 | 1.4 | 1.5 | 0.33 | 5,601 | 8.1 | 1 |
| server machine 61, the median | 20 | 0.5 | 1.4 | 0.7 | 29,518 | 18 | 1 |
| gateway machine 92 | 2,834 | 3.6 | 1.5 | 1.4 | 38,616 | 0.0015 | 0 |
| gateway machine 102 | 408 | 1.4 | 3.3 | 1.5 | 57,496 | 0.0017 | 0 |
| gateway machine 104 | 256 | 1.6 | 3.1 | 1.5 | 55,691 | 0.0017 | 0 |
| gateway machine 96 | 208 | 1.9 | 3 | 1.5 | 53,284 | 0.0017 | 0 |
| gateway machine 93, the median | 116 | 1 | 3.4 | 1.6 | 58,562 | 0.0017 | 0 |

Cost, with the sale's other calls.

| Measure | While orders were sent | With the next 62 s |
|---|---|---|
| CPU of servers and gateways, µs per attempt | 327 | 446 |
| Of that, in the kernel | 134 | 198 |
| Of that, servers | 223 | 318 |
| Of that, gateways | 104 | 128 |
| CPU of workers, µs per attempt | 60 | 69 |
| Disk bytes per attempt | 2,964 | 4,261 |
| Disk bytes per committed order | 4,970 | 7,145 |

## The questions after the second step of the batch path

- The oracle's clients now share a budget, busy nodes start fewer rounds, leaderships leave servers whose CPU is stolen, and cached items wait for no lock.
  A simulation has no cost for a packet and no stolen CPU. What is the whole sale's tail on 90 servers now, and what sets it?
- Do nine servers with 20 GB each now have the CPU and the memory for the whole sale?
- With the leaders on 30 of 90 servers, what does the whole sale take with its real holds, and what is lost at 1,200,000 and 3,000,000 placements a second?

## 2027-01-10: after the second step

All are single runs at 250,000 attempts/s with 30 million shoppers, without faults. None had a wrong answer, and none passes.

| Run | Orders | Refused | Captures | Fresh reads | Stale reads | Lists | Feed | Oracle | Floor; idle |
|---|---|---|---|---|---|---|---|---|---|
| 9. 90 empty servers, 16 gateways, 100 s, 1dde8e8 | 32 / 518 | 0.05%, at a gateway that lost 5.3 of 8 cores | 78 / 508 | 179 / 664 | 1.8 / 786 | 71 / 569 | 365 / 881 | 16 / 158 | 7.1 / 49; 5.8 / 24 |
| 10. The same with [gathered leaders](gathered-leaders.md), 120 s, 1e2a6e3 | **27 / 148** | 0 | 68 / 264 | 136 / 362 | 1.6 / 276 | 54 / 266 | 188 / 498 | 12 / 60 | 7 / 46; 6.2 / 21 |
| 11. 9 empty servers, 8 gateways, 85 s, about 15657e3 | **27 / 93** | 0 | 55 / 141 | 116 / 301 | 1.4 / 187 | 57 / 139 | 123 / 330 | 21 / 60 | 6.2 / 28; 6.1 / 20 |
| 12. 9 servers with 20 GB each and cold caches, 100 s, 1dde8e8 | miss | 89% unsent | 291 / 958 | 365 / 1,237 | 10 / 2,089 | 10,945 / miss | 68,157 / 108,003 | 20 / 128 | 6.7 / 46; 5.4 / 16 |
| 13. 9 empty servers on busy hosts, 25 s after a restart, short holds, 5 of 6 workers | 159 / miss | 19% | 627 / miss | 864 / 2,474 | 1,147 / 3,064 | 1,237 / miss | 1,065 / 11,534 | 34 / 111 | 8.4 / 48; 6.3 / 21 |

- **On 90 servers the last machines are gateways whose hosts withheld 3 to 5 of 8 cores.** The worker shares that machine, so its own stalls count too. The median gateway's p99 was 77 in run 10,
  where two bare round trips took 24. An order waits for the slowest of four shards and the oracle.
- **The median is four times the floor.** A prewrite takes 15 ms, of which its Raft round takes 5.7. Leading servers and gateways spend twice as much in the kernel as in their own code, mostly for tunneled packets.
- **A fresh read takes four to five times an order's time,** because a popular item always has an orphaned or a classic lock. Stale reads wait whenever such a lock outlasts about half of their 200 ms.
- **Nine empty servers now have the CPU:** 1.3 cores in their own code, 1.3 in the kernel and 1 idle, and they held no election.
- **Run 12 collapsed after 12 s, because of the lists.** Its 470 million orders took six minutes to load, and gave each shopper 16. A list then reads about 30 blocks from the disk, so 5,000 lists
  need 150,000 reads a second, and the servers made 46,000. The waiting lists filled their connection's memory, and its order stream waited behind them. Pages now have their own queue; **that fix has not run on full disks**.
  The lists would still miss. With 2 TB a shopper has 187 orders, and a first page reads 100 of them (calculated). That needs a shopper's orders stored together, or reads from all three replicas.
  Merges also took a quarter of three servers' CPU once the orders had stopped, and the disks ended 99% full.
- **In run 13 the leaderships piled up.** The three servers of one copyset each lost 1.3 cores. Two were found degraded, and the third was saturated by all twelve shards.

Placements alone on the cluster of run 10, for 15 s with 1% abandoned: 1,200,000/s took 29 / 109 (the median gateway's p99 was 69). At 2,800,000/s the median was 89 and 1.2% were refused;
the leading servers had 0.4 to 1.4 idle cores. **Neither was compared with leaders on every node.**

**One machine now keeps the limits of a shortened sale.** On 32 otherwise idle vCPUs, with 6 servers and 3 gateways, 20 s at 250,000/s, 5 million shoppers, 100,000 stale reads a second, payments after 2 to 6 s and holds of 8 s.
Each figure is a p99, in three alternating runs:

| Build | Orders | Captures | Fresh reads | Stale reads | Lists | Feed | Servers + gateways, µs an attempt |
|---|---|---|---|---|---|---|---|
| 069a459 | 705; 109; not recorded | 651; 285; 285 | 320; 202; 223 | 293; 117; 151 | 397; 211; 207 | 5,636; 508; 569 | 110; 105; 106 |
| 95f2dd5 | **28; 26; 27** | 46; 42; 42 | 84; 73; 76 | 18; 14; 15 | 50; 46; 47 | 124; 119; 120 | 85; 85; 86 |

### Run 10 in full

**whole-sale**, 250,000 attempts/s for 120 s, on 16 gateways with 8 cores and 90 servers with 4 cores, with the reports of 16 of 16 workers. Latencies are in ms.

Attempts: 30,000,000 scheduled, 17,892,252 committed, 3,578,584 sold out, 8,529,164 stock reserved, 149,508 retried unknown.
An ideal store commits 17,893,389. Of 175 sold-out items it sells 3,748,460 units, and this run sold 3,747,323.
138 units stayed unsold, of items that rejected an order in the last second.

Calls, and each worker's p99. The floor is two bare TCP round trips to random servers, the least that an order needs.

| Call | Count | Misses | p50 / p99 | Median | 90% | Last |
|---|---|---|---|---|---|---|
| orders | 30,000,000 | 149,508 | 27 / 181 | 94 | 309 | 444 (machine 99) |
| orders without unknown | 29,850,492 | 0 | 27 / 148 | 77 | 224 | 291 (machine 99) |
| retried orders | 149,508 | 0 | 105 / 455 | 293 | 643 | 676 (machine 94) |
| cached read | 120,000,000 | 0 | 1.6 / 276 | 161 | 399 | 451 (machine 99) |
| cancel | 895,224 | 0 | 103 / 391 | 214 | 676 | 680 (machine 101) |
| capture | 14,314,752 | 0 | 68 / 264 | 209 | 344 | 377 (machine 99) |
| expiry | 2,682,276 | 0 | 84 / 181 | 181 | 181 | 181 (machine 90) |
| feed | 35,784,504 | 0 | 188 / 498 | 498 | 498 | 498 (machine 90) |
| list | 600,000 | 0 | 54 / 266 | 112 | 367 | 412 (machine 99) |
| order read | 11,995 | 0 | 43 / 185 | 113 | 251 | 301 (machine 99) |
| stock read | 6,000,000 | 0 | 136 / 362 | 293 | 459 | 510 (machine 99) |
| *floor, loaded* | 147,061 |  | 7 / 46 | 24 | 74 | 75 (machine 99) |
| *floor, idle* | 7,345 |  | 6.2 / 21 | 18 | 25 | 26 (machine 94) |

The sale **fails**.

| Measure | Actual | Limit | Result |
|---|---|---|---|
| wrong_answers | 0 | ≤ 0 | pass |
| refused | 0 | ≤ 0 | pass |
| orders_p99_ms | 148.479 | ≤ 50 | **fail** |
| worst_second_p99_ms | 552.959 | ≤ 250 | **fail** |
| stock_read_p99_ms | 362.495 | ≤ 100 | **fail** |
| list_p99_ms | 266.239 | ≤ 100 | **fail** |
| cached_read_p99_ms | 276.479 | ≤ 20 | **fail** |
| capture_p99_ms | 278.527 | ≤ 100 | **fail** |
| cancel_p99_ms | 409.599 | ≤ 250 | **fail** |
| feed_p99_ms | 509.951 | ≤ 500 | **fail** |
| expiry_max_ms | 1,351.68 | ≤ 2,000 | pass |
| abandoned_retry_p99_ms | 454.655 | ≤ 500 | pass |
| share_of_ideal_percent | 99.9697 | ≥ 99 | pass |

Stages, from the histograms `jorvik_…_seconds`, and each process's p99.

| Stage | On | A second | p50 / p99 | Median | 90% | Last |
|---|---|---|---|---|---|---|
| `gateway_flush_wait` | gateway | 7,979 | 2.6 / 15 | 5.9 | 23 | 24 (machine 99) |
| `gateway_order_duration` | gateway | 250,355 | 26 / 132 | 80 | 193 | 200 (machine 99) |
| `gateway_prewrite_duration` | gateway | 7,979 | 15 / 74 | 47 | 95 | 96 (machine 99) |
| `oracle_request` | gateway | 3,164 | 12 / 60 | 55 | 83 | 84 (machine 99) |
| `expiry_delay` | server | 12,316 | 125 / 248 | 248 | 248 | 746 (machine 80) |
| `oracle_request` | server | 2,843 | 17 / 61 | 60 | 62 | 76 (machine 80) |
| `raftlog_sync_duration` | server | 53,792 | 0.76 / 7.1 | 5.9 | 11 | 28 (machine 26) |
| `replica_checkpoint_duration` | server | 6.2 | 262 / 968 | 508 | 1,006 | 1,946 (machine 35) |
| `shard_round_duration` | server | 28,016 | 5.7 / 27 | 24 | 46 | 79 (machine 67) |
| `shard_round_wait` | server | 8,276 | 1.4 / 5.3 | 5 | 7.4 | 12 (machine 63) |

Machines, while orders were sent.

| Measure | Servers: Median | Servers: 90% | Servers: Last | Gateways: Median | Gateways: 90% | Gateways: Last |
|---|---|---|---|---|---|---|
| User, cores | 0.2 | 0.73 | 0.96 (machine 53) | 1.5 | 1.8 | 1.9 (machine 100) |
| Kernel, cores | 0.72 | 1.4 | 1.6 (machine 53) | 1.7 | 1.8 | 1.8 (machine 100) |
| Disk wait, cores | 0.3 | 0.41 | 0.59 (machine 10) | 8.3e-05 | 0.00017 | 0.00033 (machine 99) |
| Steal, cores | 0.43 | 1 | 1.8 (machine 26) | 0.99 | 4.8 | 5 (machine 99) |
| Idle, cores | 2 | 1.2 | 0.87 (machine 87) | 3.5 | 1.3 | 1.2 (machine 99) |
| Its process, cores | 0.36 | 0.94 | 1.2 (machine 53) | 1.5 | 1.7 | 1.8 (machine 100) |
| Its worker, cores | 0 | 0 | 0 (machine 9) | 0.91 | 1 | 1 (machine 100) |
| Its process, peak MB | 1,058 | 1,249 | 1,411 (machine 39) | 704 | 710 | 712 (machine 91) |
| Sent, MB/s | 2.5 | 10 | 13 (machine 56) | 13 | 13 | 71 (machine 90) |
| TCP segments/s | 3,749 | 45,739 | 49,367 (machine 56) | 49,251 | 52,504 | 55,802 (machine 90) |
| Resent segments/s | 0.1 | 0.54 | 1.4 (machine 59) | 0.058 | 2.7 | 4.6 (machine 99) |
| Disk writes/s | 2,292 | 2,987 | 5,199 (machine 10) | 0.21 | 0.21 | 0.21 (machine 99) |
| Disk written, MB/s | 13 | 18 | 31 (machine 10) | 0.00075 | 0.00075 | 0.00075 (machine 99) |
| Disk read, MB/s | 0.018 | 0.22 | 1.2 (machine 88) | 0.00065 | 0.0023 | 0.0023 (machine 97) |

The last machines, by the p99 of a server's replication or of a worker's orders.

| Machine | p99 | Steal, cores | Idle, cores | Its process, cores | TCP segments/s | Disk written, MB/s | Elections won |
|---|---|---|---|---|---|---|---|
| server machine 67 | 79 | 0.6 | 2.2 | 0.37 | 3,924 | 11 | 0 |
| server machine 63 | 62 | 0.88 | 1.8 | 0.37 | 4,995 | 13 | 3 |
| server machine 61 | 54 | 0.24 | 2.5 | 0.42 | 11,280 | 17 | 0 |
| server machine 35 | 48 | 1.2 | 1.2 | 0.57 | 17,451 | 12 | 0 |
| server machine 15, the median | 0 | 0.27 | 2.8 | 0.33 | 3,570 | 14 | 0 |
| gateway machine 99 | 291 | 5 | 1.2 | 0.93 | 26,384 | 0.00075 | 0 |
| gateway machine 94 | 224 | 4.8 | 1.3 | 0.99 | 26,563 | 0.00075 | 0 |
| gateway machine 101 | 210 | 3.4 | 1.4 | 1.5 | 28,848 | 0.00075 | 0 |
| gateway machine 93 | 164 | 3 | 1.8 | 1.4 | 35,480 | 0.00075 | 0 |
| gateway machine 91, the median | 77 | 0.93 | 3.9 | 1.5 | 51,048 | 0.00075 | 0 |

Cost, with the sale's other calls.

| Measure | While orders were sent | With the next 1 s |
|---|---|---|
| CPU of servers and gateways, µs per attempt | 286 | 288 |
| Of that, in the kernel | 116 | 117 |
| Of that, servers | 193 | 194 |
| Of that, gateways | 94 | 94 |
| CPU of workers, µs per attempt | 57 | 57 |
| Disk bytes per attempt | 2,196 | 2,210 |
| Disk bytes per committed order | 3,682 | 3,705 |

## One machine on 56969885

Two minutes with 30 million shoppers, 6 servers and 3 gateways on 32 vCPUs. [The manual](../docs/performance.md) has the commands and all runs. Each column is one run, as p50 / p99 in ms.
Stages come from the processes' histograms, while orders were sent. One machine has no last machines, so the tail is that of the requests. The limit is about 4 ms, which an order takes at 1,000/s.

| | Whole sale, best run | Whole sale, third run | Ticket sale | `hot`, 400,000/s |
|---|---|---|---|---|
| Order | 16 / 40 | 18 / miss | 20 / 32 | 13 / 20 |
| Wait for the gateway's flush | 2.1 / 5.6 | 2.2 / 8.0 | 1.8 / 5.1 | 2.2 / 5.7 |
| Wait for the shard's round | 2.0 / 6.5 | 1.8 / 7.3 | 2.7 / 7.2 | 1.8 / 6.3 |
| Raft round | 4.1 / 14 | 4.9 / 166 | 2.7 / 5.7 | 3.2 / 6.0 |
| Of that, a sync of the log | 0.7 / 3.7 | 0.7 / 6.6 | 0.5 / 1.7 | 0.6 / 2.0 |
| Oracle | 5.4 / 18 | 6.0 / 92 | 3.5 / 7.1 | 4.0 / 7.8 |
| Cores: user; kernel; idle or waiting for the disk; withheld | 14.9; 4.6; 9.8; 1.6 | 13.9; 4.4; 10.2; 2.8 | 11.6; 4.7; 13.6; 0 | 9.1; 3.7; 18.1; 0 |
| Disk; of that the log, MiB/s | 328; 169 | 318; 166 | 195; 88 | 396; 194 |
| CPU of servers; gateways, µs an attempt | 65; 24 | 63; 24 | 51; 24 | 24; 6.6 |

No profile was taken. [batch-path.md](batch-path.md#where-the-time-goes-on-one-machine) has the last one.

### What stands in the way

1. **Withheld CPU.** Of nine runs, the four that lost none passed, and the five that lost 1.6 to 11 cores failed. In the whole sale's third run, seconds that lost 5 or 6 cores had a mean sync of 3.8 ms,
   six idle cores and orders of 1.5 s. The virtual disk probably needs the host's CPU too. Why a Raft round of 47 ms at p99 then lets such a backlog grow was not traced.
   On a quiet host, 823b7c30 had an orders' p99 of 28 in three runs of the whole sale, which were stopped before their other limits were checked. **No two-minute whole sale of the final code had a quiet host.**
2. **The disk, from about 550,000 placements a second,** where the servers write as much as a throttled host takes. Below that, [paced checkpoints](checkpoint-pacing.md) keep bursts out of its queue.
3. **Fresh reads** have the least slack: 65 to 89 ms of 100 on a quiet host, and the only failure of the best run.
4. **CPU.** A placement takes 30 µs before merges, against a target of 12 and a limit of 2.2, and no stage has over a fifth of it.
