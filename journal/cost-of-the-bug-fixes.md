# What the fixes after c7968569 cost the order path

The whole sale for 20 s on one otherwise idle machine with 32 cores, in three alternating runs of each commit:

```sh
bench/run.sh --binary ./jorvik --gateways 3 --cluster-flag --gateway-flag=--fault-abandon-rate=0.01 -- \
  --workload bench/workloads/whole-sale.yaml --duration 20s --accounts 5000000 \
  --set 'cached_read_rate: 0, hold_timeout_ms: 8000, payment_delay_ms: [1000,6000]'
```

| | c7968569 | 18b02ab5 |
|---|---|---|
| Orders' p99, ms | 32.0, 26.2, 27.0 | 29.7, 29.7, 31.0 |
| Captures' p99, ms | 54.8, 40.2, 41.0 | 41.2, 41.0, 46.3 |
| Servers' CPU, µs an order | 62.0, 57.1, 56.6 | 60.7, 60.7, 60.4 |
| Gateways' CPU, µs an order | 22.0, 21.6, 21.2 | 22.3, 22.5, 22.3 |
| Refused orders and wrong answers | 0 | 0 |

In the first run of c7968569 the host withheld twice as much CPU as in any other. Against its other two, the fixes cost about 3 ms of p99, 6% of the servers' CPU and 4% of the gateways'.
No profile attributes that yet. The candidates are the oracle's bound, which is replicated more often, the second round for [an item's last units](reserving-locks.md),
and the [input pool](limits.md).

An earlier comparison, with a3a080b5, showed no difference beyond its noise: p99 of 36, 39 and 30 ms against 26, 70 and 31 ms. The benchmark's feed failed in it, so it is not comparable.

## Overload

`bench/run.sh --binary ./jorvik --gateways 3 -- --rate 2000000 --duration 10s --accounts 3000000`, which is 2.3 times the best run's rate, on the same machine:

| | c7968569 | 18b02ab5 |
|---|---|---|
| Commits a second, in thousands | 692, 860, 595 | 698, 851, 453 |
| Slowest answer, s | 2.3, 2.1, 7.0 | 7.7, 4.4, 6.1 |
| Gateways' CPU, µs an order | 10.1, 8.6, 10.2 | 12.6, 10.2, 28.9 |
| Three gateways' memory at the end, GiB | 3.1, 3.1, 4.6 | 6.3, 4.3, 6.7 |

The runs vary too much to compare the rates. The gateways need more memory and CPU, probably because their [queues are three times as long](bugs/bug-short-burst-is-refused.md).
In the last run of 18b02ab5 a gateway's pool was full, and 10 of 2,000 reads were refused. That run is unexplained.
