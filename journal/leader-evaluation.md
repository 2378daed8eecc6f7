# Evaluation on the leader against on every replica

## Problem

A prewrite needs its key's history. In a classic replicated state machine the log holds commands, and
all three replicas look up and evaluate each. Alternatively the leader evaluates and logs the effects,
and a follower reads nothing. That is harder to get right: the leader evaluates against its own
unapplied entries, and must discard that view when its term ends. A new leader's caches are also cold.

## Experiment

In commit `b585aa8` (reverted by `38056a3`), `JORVIK_EXPERIMENT=follower-lookups` makes each follower
repeat the leader's lookups in the counter cache, the write buffer and the store. Followers evaluate no
rule, and apply does not wait for a lookup. The result is thus a **lower bound** on the cost of
evaluation on every replica, and says nothing about its latency. Followers loaded 10.02 million rows
against the leaders' 5.01 million, catalog included: twice as many, as expected.

```
JORVIK_EXPERIMENT=follower-lookups bench/run.sh --binary ./jorvik --nodes 6 --gateways 2 \
    -- --workload zipf --rate 100000 --duration 10s --accounts 1000000
```

32 vCPUs (AMD EPYC, virtio disk), shared with other work (load average 130 to 490). Three alternating
runs each; every run committed all 1,000,000 orders.

| Six servers together | Leader only | Every replica |
|---|---|---|
| CPU per order, µs | 89.4, 90.3, 91.1 | 94.4, 100.2, 107.8 |
| Resident memory at the end, MiB | 5,908, 5,839, 5,925 | 7,174, 7,208, 7,242 |
| Order p99, ms | 65, 36, 51 | 59, 55, 47 |

Lookups on followers add 5 to 17 µs an order (6% to 18% of the servers' CPU) and 1.3 GiB. The latencies
do not differ beyond the noise.

That is less than a store of realistic size suggests. After 10 s a store has few runs, and the balances
are cached. At 30 million keys a node, an order's three lookups cost about 9.5 µs
([storage.md](storage.md)), so two more replicas would add 19 µs (a calculation), and would triple the
random reads once the data exceeds memory.

## Choice

The leader evaluates. The measured gain is modest, and it should grow with the data. Not measured: a
complete implementation on every replica, and what its warm caches would gain after a failover.
