# Equal shares for callers

## Problem

Queues were FIFO, and an overloaded window refused everyone. A client whose carts of 100 lines all lacked funds committed nothing,
and got 55% to 69% of the orders of a client with 2,000 orders/s refused, on six cores.

## Options

| Option | Why not, or why |
|---|---|
| Cap each caller's open keys at the gateway's entry | A caller whose orders wait for one failed shard would be throttled on all shards. |
| Let a caller below the mean pass a full window | The mean is over all shards, so a caller that is heavy on one shard alone would have no bound there. |
| Give a flooding caller an eighth of the window while another caller is active | It would remove the backlog that others wait behind. But a window of 19 ms collapses to its floor on a slower network, and a shop's main token would then lose most of the capacity to a trickle from another token. Not built. |
| **A lane for each caller in every queue and inbox, served by deficit round robin** | It acts only where something queues, so it costs nothing otherwise. One caller behaves exactly as before. |

An overloaded window remembers whose lanes timed out, and refuses only those at once. While others wait too, such a caller may still
queue 512 keys. Without that it would get only what an unmarked caller leaves, instead of half.

A queue for each pair of window and caller was the first idea. `Poll` runs after every task and visits each queue, so 5,000 HTTP
connections would have made it 5,000 visits. Lanes are visited once in 10 ms, for their timeouts.

## Result

Three servers, a gateway and the generator on four busy cores, 2,000 orders/s beside 9,000 unfunded carts/s, one run each:

| | Refused | p50 / p99, ms | Carts answered |
|---|---|---|---|
| Before | 932 of 18,000 | 209 / miss | 48,490 |
| With lanes | 0 | 160 / 512 | 71,829 |

**The light client still misses 50 ms.** A window allows a backlog of 150 ms in the shard, which is FIFO. Only a shorter backlog or
lanes in the shard would change that. `--max-rate` avoids it for a known caller.

An order that needs two windows, which two different floods keep full, may move between their queues until it times out. We have not tested that.
Reads, and the memory of calls, have no shares by token.
