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

## A limit on a flood's open orders

The light client's p99 stayed near 450 ms, because a flood keeps 150 ms of commands in every shard.

| Option | Why not, or why |
|---|---|
| A short window for every caller that has been refused | One gateway could then protect the callers of another. But a shop that overloads its own cluster would lose throughput for nobody's benefit, and stay limited after a brief overload. |
| Lanes in the shard | Much of the backlog is in sockets and Raft rounds, before and after any queue that a leader could reorder. Not built. |
| A rate for the flood | A checkpoint lowers the capacity for a moment, and a rate would build a backlog then. |
| **A limit on the flood's open orders, which follows the light callers' latency** | Chosen. It refuses before an order is decoded. |

Three conditions keep it from harming a shop's own traffic. The caller has been refused, and sends 1.25 times what it ever got answered in a second.
Another caller with less than a quarter of its bytes is late. And the flood keeps about a third of its peak, in case something else delays that caller.
Without the quarter, the last of several equal connections to be refused would have had all others limited (by reasoning, and `TestCallersThatOverloadTogetherAreNotLimited`).

Three servers, a gateway and the generator on four vCPUs of a busy machine. The light client has 2,000 orders/s, and none was refused. One run each, from 3 s after the flood began:

| Build | Carts sent a second | The light client's p50 / p99, ms | Carts answered a second |
|---|---|---|---|
| Lanes alone, from 1 s | 9,000 | 178 / 451 | 4,218 |
| With the limit | 6,500; 9,000; 14,000 | 23 / 115; 18 / 43; 24 / 49 | 2,581; 1,631; 1,580 |
| The same, but the flood may fall below a third | the same | 18 / 46; 16 / 37; 20 / 41 | 1,718; 1,384; 910 |

- **The flood's first two seconds are unchanged.** Its first refusal takes one, and its queue drains in the next. Limiting earlier would refuse a sale's opening burst.
- **A gateway protects only its own callers.** A flood through a gateway without light callers still fills the shards.
- A peak over 250 ms counted bursts of answers, so the limit ended and returned every three seconds. It is now over one second.

## The rule for a flood at f0241de2

A caller *floods* if it has been refused, and sends 1.25 times as many orders as it ever got answered in a second. While the orders of a caller with less than
a quarter of its bytes take over 20 ms, the gateway refuses more of the flood, down to about a third of that peak. This acts about two seconds after a flood
begins. Each gateway counts by itself, so a flood through other gateways can still delay orders by 150 ms in each shard. A maximum rate prevents both delays.
