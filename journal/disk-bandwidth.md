# Six servers on one disk

Runs are `bench/run.sh -- --rate 300000 --duration 60s` on a 32-vCPU virtual machine with a virtio disk.

## Problem

Once the CPU allowed 300,000 orders/s, the cluster held that for 15 s, and then fell to 200,000 with seconds of latency. Six writers
of 512 KiB with `O_DIRECT` and `fdatasync` showed why. The disk takes 1.9 GB/s for the first 12.5 GB of
blocks that were never written, and then 450 MB/s. Overwrites run at 2.7 GB/s until that point. This looks
like the host's limit on dirty pages, which we cannot see or change. Once it applies, fsyncs take 100 to
500 ms, checkpoints fall behind, and the log grows into still more new blocks.

So bytes count twice: as bandwidth, and as distinct blocks.

## Changes

| Change | Bytes written per order | First run on a fresh machine |
|---|---|---|
| None; each log grows to 2 GiB | 2,550 | collapses at 15 s |
| UUIDs in 17 bytes; checkpoint when the log has grown by 512 MiB | 2,050 | stalls at 42 s |
| The same at 256 MiB, with store writes of 128 KiB instead of 512 | 2,120; 2,510 once merges run | not run first; later runs pass, fsync p99 8 ms instead of 32 |
| S2 on store blocks | 2,200 with merges | stalls of 230 to 590 ms from 45 s on |
| S2 on proposals | 1,600 with merges | no stall; at worst p99 60 to 80 ms in the last seconds |

- **Blocks.** Checkpoints shrank by 22% for 1.3 µs. Blocks of 2 KiB saved 2% more, and were not kept,
  because every lookup decodes one.
- **Proposals.** A replica logs 290 bytes an order instead of 450. The locks of one entry share key prefixes
  and nearly equal timestamps. The log then takes longer to reach its trigger, so checkpoints are larger
  too. Both compressions together take 10% of a server's CPU.
- **One trigger for all budgets was wrong.** An eighth of the log's budget made tiny checkpoints on a node
  with 1.75 GiB, and merges stalled its writes for 40 s. The trigger is now a quarter, up to 256 MiB.

## Wrong guesses

- **The page cache.** The stall came only in a machine's first run, so we blamed the first touch of guest
  memory. Dropping written pages with `FADV_DONTNEED` changed nothing: the run collapsed at 42 s. A later
  run on untouched memory, with the touched pages held by a ballast, did not collapse.
- **Zeroing log files at low load.** At 1,000 orders/s it lowered the median from 4.9 to 4.7 ms and raised
  p99 from 6.6 to 7.6. It was kept only for segments up to 1 MiB, for 1,000 processes
  ([scale.md](scale.md)).

## Left

Three replicas on one disk write 450 to 600 MB/s at this rate, which is the host's sustained limit. A longer
run therefore measures the disk; [docs/performance.md](../docs/performance.md) has one.
