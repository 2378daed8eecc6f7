# Slow orders, balance and the status page

An order that took 0.9 s left no trace. Nothing said when added nodes had their share. The status page said "degraded" while 96% of orders
were refused, repeated one paragraph for 18 shards, stayed green for 5 to 9 s of an outage, and named running servers as down.

## Where a slow order waited

| Option | Verdict |
|---|---|
| Trace a sample of the orders | Misses the single slow one. |
| A timer visits the open transactions | Needs a list of them, which keeps each submission's memory for the threshold: about 60 MB at 500,000 orders/s (a calculation). |
| Keep only the longest gap between two events | The checks that a waiter sends every 100 ms cut its wait into short gaps. |
| Add each gap of at least 17 ms to its stage, and to the key whose reply ended it | Chosen. A fast order pays one comparison for each event, and has 26 more bytes. |

Only the last was built. Of parallel prewrites the last reply ends the gap, so it names the slow shard.

Cost, with `bench/run.sh --workload zipf` on four cores of a shared machine, without PGO:

| Measurement | Result |
|---|---|
| Gateway CPU for an order at 40,000/s, alternating, before | 9.6, 9.9, 9.8 µs |
| After | 8.9, 10.5, 10.7 µs. The noise hides any difference below a tenth. |
| The new functions in a gateway's profile at 120,000/s | 0.05 of 8.74 s, or 0.6%. The larger struct's cache misses are not in that figure. |

A wrong guess: an orphaned lock would make a test's waiter slow. Its timeout is 20 ms, so the test also has to delay the lock's resolution.

## Balance

Counting replicas or leaders would repeat the planner's rules, and change with them. An empty plan is no answer either: the planner has no step
while a node is rate-limited, has just started, or receives a replica. So the metadata leader plans without the rate limits, and separately
lists each node and shard that the planner would skip. It does so only on request, since a large cluster's plan takes milliseconds.

## The status page

Three servers at 5,000 orders/s, of which two were paused; one run each:

| Pause between status requests | "healthy" ended after | "failing" after | "unavailable" after |
|---|---|---|---|
| 10 times the request's duration, at least 0.5 s | 1.5 s | 3.3 s | 5.7 s |
| 5 times, at least 0.25 s (chosen) | 1.0 s | 3.1 s | 5.2 s |

No answer can report an outage that early, because orders queue for 2 s and the status call waits for 5 s. The page reports the open request instead.

After that outage, and after a restart of all servers, the new metadata leader had no heartbeat for about 0.3 s, not even its own server's. So the gateway
probes each node that is not live, for up to 250 ms. A server that still reads its Raft log answers no probe, and is named as down.

`warnings` keeps one line for each subject, because programs read it. `causes` merges them.

## Changed tests

The tests of package `status` read `warning.text` where they read a string, and mark a running node with `IsRunning`. Their assertions are the same.
