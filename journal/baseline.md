# The baseline

Commit `6ab885a` is the first that placed orders on a real cluster and passed the fault tests. Later
versions are measured against it, with the current load generator:

```sh
git worktree add ../baseline 6ab885a && go -C ../baseline build -o jorvik ./cmd/jorvik
go build -o jorvik ./cmd/jorvik
bench/run.sh --binary ../baseline/jorvik --bench-binary ./jorvik -- --workload zipf --rate 100000 --duration 60s
```

One run each of 60 s, with 6 servers and 2 gateways on a 32-vCPU AMD EPYC virtual machine with one disk.
CPU covers all processes, the generator included.

| Workload | Offered, orders/s | p50, ms | p99, ms | CPU per order, µs | Result |
|---|---|---|---|---|---|
| `zipf` | **100,000** | 16.4 | 36.9 | 186 | highest that passes |
| `zipf` | 150,000 | 15.0 | 118 | 143 | fails |
| `zipf` | 200,000 | 17.4 | 373 | 108 | fails; 0.8% refused |
| `hot` | **150,000** | 12.8 | 39.2 | 135 | highest that passes |
| `hot` | 200,000 | 16.2 | 178 | 104 | fails; 0.1% refused |

Runs of 20 s passed at 200,000 orders/s of `zipf`: the failures are disk stalls that come later
([disk-bandwidth.md](disk-bandwidth.md)). It wrote 2.6 KB per order. Its saturation is in
[docs/performance.md](../docs/performance.md), beside the current version.

## Figures of release 71cff9e on one machine

`zipf` at 300,000 orders/s for 60 s gave a p99 of 32, 32, 37, 41, 42, 44, 56, 63 and 88 ms, and one miss, at 74 to 78 µs an order. Runs of 200 and 217 s
gave 39 and 57 ms; the longer used 79% of the free disk, wrote 2.1 KB an order, and kept memory between 10.2 and 10.8 GiB. Rejections for
a sold-out item ran at 800,000 a second with a p99 of 28 ms. The first working commit, 6ab885a, committed 269,000 to 274,000 of the 300,000, half of them
within 50 ms, and wrote 2,650 bytes an order.
