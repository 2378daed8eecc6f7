# Leaders on a third of a large cluster's nodes

## Problem

On 90 servers the whole sale's orders took 32 ms at the median, where two bare round trips took 7. Servers spent 0.4 cores in their own code and 1.2 in the kernel.
Every gateway sent a packet to 88 leaders for each flush, and so gathered commands for 6 ms. Servers sent each other 58,000 requests a second, mostly for expiry.

[round-trips.md](round-trips.md#fewer-leaders-a-loss-at-the-peak) had tried one leading node for each copyset, and lost at 1,200,000 orders/s because that node did three nodes' evaluation.
Since then a leader's share of an order has fallen to about half. It had no figure for 250,000/s on 90 nodes.

## Options

One cluster of 90 servers and 12 gateways ran each build once, in this order, on empty stores: the whole sale at 250,000/s for 40 s, with holds of 12 s and payments after 2 to 9 s.
Latencies are p50 / p99 in ms. No run refused an order or had a wrong answer.

| Build | Orders | Flush wait | Captures | Fresh reads | Writes to sockets/s | Requests between servers/s | Floor; idle |
|---|---|---|---|---|---|---|---|
| Every node leads a shard | 31 / 98 | 6.9 / 23 | 77 / 255 | 139 / 303 | 392,000 | 54,000 | 7.5 / 31; 5 / 15 |
| **30 nodes lead** | 25 / 125 | 2.3 / 5.9 | 71 / 383 | 116 / 457 | 296,000 | 31,000 | 6.4 / 24; 4.8 / 10 |
| That, with rounds every 5 ms and twice the gather time for a fan-out (11 of 12 workers reported) | 22 / 80 | 2.2 / 6.9 | 57 / 199 | 92 / 279 | 294,000 | 29,000 | 6.5 / 28; 5 / 14 |

The median falls by the flush wait, and a quarter of the packets go. **The p99 shows no gain**: in the second run all gateways had the same tail, and two leading servers had lost
1.1 to 1.3 cores. The third run's settings changed neither the packets nor the rounds, so we take its difference from the second for the hosts' noise, and did not keep them.

All three builds expire holds in slots of 128 ms instead of 32, which was meant to quarter the packets of expiry. The first build should have kept 32, and by a mistake did not.
Its 54,000 requests are about those of an earlier cluster with 32 ms, whose holds expired during a smaller part of the run. So **that change has no measured gain**, and it is not in use.

The leading nodes are chosen by their number of leaderships and by a hash, and not by speed. They change only when one is degraded or overfull, so none returns to a node that has recovered.

## Costs

- A leading node uses 2.2 of its 4 cores, and a follower 0.9. At 2,800,000 placements a second the leading nodes saturated while the others had 1.6 idle cores ([the runs](where-the-time-goes.md)). **The two layouts were not compared above 250,000/s**, and the earlier loss at the peak probably remains. We chose for the sale.
- A slow or failed leading node affects three shards, not one. The other two thirds affect none.
- Reads of history come from a third of the disks.

## A wrong guess: BBR

Those machines use BBR, and we suspected its congestion window of delaying pipelined messages. During a sale on nine servers the windows were 18 to 65 packets, with at most 2 unacknowledged.
TCP's own round trip was 2 to 16 ms, against 3 when idle, so packets queue in the machines' tunnels, which share the cores. One run with Reno was spoiled by hosts that withheld CPU.

## Tests that changed

- `TestLargeLayoutGivesEachNodeOneBusyShardToLead` became `TestLargeLayoutLeadsOnAThirdOfItsNodesInEveryZone`, and keeps its check of the peers.
- From 48 nodes on, `TestLayoutIsBalancedAndNeedsNoSteps` checks the limit of a node's leaderships instead of their spread.
