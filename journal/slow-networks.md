# Windows on a slow network

## Problem

A shard's window allowed the commands that it had answered in the last 150 ms. That is a backlog of 150 ms only if an answer without a backlog takes no time.
With round trips of 50 ms and more the window could not grow, so 8,000 orders a second were refused by idle servers. Expiries, which get half of a window, stopped growing at half that latency
([the report](bugs/bug-waiting-expiry-delays-other-holds.md)).

## Options

| Option | Verdict |
|---|---|
| A longer horizon | Every overload gets a longer backlog, also on a fast network. |
| The least recent latency of the shard's answers | Not built. In a lasting overload that includes the backlog, so the window would raise itself. |
| **Add two round trips of the monitor's probes** | Chosen. Probes pass no shard's queue. The figure does not rise while a server is busy, and at most 300 ms count, in case a full link causes it. |

On a network with a round trip of 2 ms this changes a window by 3% (calculated).

## What each change gains

Simulated. *Orders* is `TestNoOrderIsRefusedOnAVerySlowNetwork`, and *expiry* is the longest delay in `TestExpiriesKeepThePromisedRateOnASlowNetwork`, whose limit is 2 s.
Both slow the network at the instant at which their load begins.

| Build | Orders: seeds with a refusal | Expiry, s |
|---|---|---|
| Before | seed 1, the only one run | 2.7 (seed 1) |
| Two round trips, at most 150 ms | 3 of 30 | 1.6 to 1.8 (6 seeds) |
| At most 300 ms | 2 of 30 | |
| And a burst may queue for three transit times longer (dropped) | 0 of 30 | 1.6 to 2.2 (30 seeds) |
| That, and 32 open batches of expiries instead of 8 | | 1.4 to 1.9 (20) |
| Those, and the median of five probes instead of the least (dropped) | | 1.3 to 1.8 (20) |
| 8 batches, and every answer with a backlog below 75 ms counts twice (dropped) | | 1.4 to 1.8 (12) |
| The same with 32 batches (dropped) | | 1.0 to 1.4 (12) |
| **32 batches, and an answer counts twice only while its backlog is below the transit time** | **0 of 30** | **1.0 to 1.6 (30)** |

We expected the first change to be enough. What remained was the growth from the floor, which takes several transit times after the monitor's five probes.
A longer queue only hid that from the orders. Counting every prompt answer twice would have let a sudden overload overshoot on fast networks too, which did not need it.

Expiry still falls behind on machines that lack the CPU for it, since it yields to orders. No limit can change that.

## Changed tests

| Test | Change |
|---|---|
| `KnownBugOrdersAreRefusedOnAVerySlowNetwork` | Now `NoOrderIsRefusedOnAVerySlowNetwork`, with the same load. |
| `KnownBugSlowExpiriesFallBehindThePromisedRate` | Now `ExpiriesKeepThePromisedRateOnASlowNetwork`, with the same load. |
| `MostOrdersAreAnsweredWhileUnitsReturnOnAVerySlowNetwork` | It allowed a quarter of refusals. Its load is now the case "one item, 50 ms" of `OrdersAreAnsweredWhileUnitsReturnOnASlowNetwork`, which had half the rate, and allows none. |
| `LimitsAreConsistent` | A lock's lifetime includes the transit time. |
| `test/mutation` | Two edits have new source text, and one is new. |
