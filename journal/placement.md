# Placement

## Problem

Replicas must be rebuilt, split, moved and led evenly without an operator, by a metadata leader that
can itself fail in the middle of a move.

## Choice: a pure planner without memory

`Plan` derives one step per shard from the descriptors and the latest reports. A caught-up learner is
promoted, and a fourth voter causes the least useful one to be removed. A move is therefore only its
first step; the rest is repair. Replicated move records were the alternative (not built): they need
their own timeouts and clean-up, and can disagree with the shard's log.

The same function gives the initial layout. `init` builds copysets of three and then applies plans in
memory until none is left, so a new cluster starts at a fixed point for any node count and zones.

Load is the summed range width per table. Counting shards fails after growth, when halving leaves
shards of different widths. Each balancing step lowers a sum of squares, so balancing ends; a
property test checks that over random growth, deaths, erased disks and decommissions.

## What went wrong

| First version | Measured | Change |
|---|---|---|
| Every shard searched every node for a better target. | 137 ms per plan on a balanced cluster of 1,000 nodes, once a second (`BenchmarkPlanIdle1000Nodes`). | Compare with a lower bound of all loads first: 3.8 ms. It runs off the oracle's loop. |
| Splits and moves came before leadership transfers. | Growing from 3 to 6 nodes after a restart, the three old nodes led 17, 0 and 8 shards, and the second led none for over 50 s. Moves took each node's one slot per second. | Transfers come first. |
| Every step took a slot of one second. | With transfers first, 14 of 37 moves were done after 53 s. | A move or a transfer takes a quarter of the slot. On separate machines, growing from 6 to 12 nodes then took about 55 s. |
| A node looked for changes to report every 100 ms, and clients refreshed at most every 50 ms. | The slowest order in a second with a split took about 200 ms, against 50 ms. | A new leadership is reported after 2 ms, and refreshes are 10 ms apart. |

## Result on real processes

At 2,000 orders/s on a shared machine: a rolling restart of three servers (each ready in 0.4 s), a
kill of the metadata leader, an erased disk (rebuilt in 2 s), growth to six nodes and a decommission.
All 180,000 orders committed, none was refused or unknown, and the audit was clean.

## Not done

Load is not measured, so a node that leads the one hot item gets no relief. Shards never merge.
Copysets are exact only at `init`; later moves merely prefer nodes that are already peers.

## A learner behind a late link

An independent check found that under load a learner whose acknowledgements took more than 100 ms was never promoted: it had to hold
what was committed 50 to 100 ms before. A restarted server 130 ms away stayed demoted, and one late link stalled a decommission for
three minutes. A learner may now trail by 600 ms. Voters keep the strict rule, which selects the successor of a leader.

## The rules at f0241de2

`init` gives the order, stock, coupon and shopper tables one shard per node each: one per two nodes
from 44 nodes on, one per four from 88 on, and at most 96. It arranges the nodes in groups of three
across zones. From then on the metadata leader does this, in
order of priority:

1. Replace replicas that are lost, or are on dead or decommissioned nodes. A node receives at most
   four at a time. Spread the metadata group over the zones.
2. Spread each table's leaders. From 48 nodes on, gather them on a third of the nodes instead, and away from the metadata leader: each leading node costs every gateway a packet for each batch.
3. Split a shard that exceeds `--split-size`, or is 1.5 times as wide as the node count calls for, which also happens when a cluster shrinks below 88 or 44 nodes.
4. Move replicas to spread each shard over the zones and each table over the nodes.

In steps 2 to 4 a node takes part in one step at a time, at least 250 ms apart, or a second
after a split. They skip shards with an unhealthy voter, except that the other voters share the leaderships of a degraded one. Load is estimated from the width of a
shard's hash range, not measured. Shards never merge.

A node qualifies for a replica if its disk works and it has a working link to each of the shard's running voters, decommissioning ones apart. If no node of the right
zone qualifies, another zone gets the replica until one does. `node decommission` prints what each remaining shard waits for.

If no node qualifies at all, a repair or a decommission uses one with a broken link, provided that a remaining voter reaches every member.
A shard of three then depends on that voter until the link works, and `node check-stop` refuses to stop it.

| A new replica makes no progress because | Placement |
|---|---|
| The shard's leader does not add it, as across a broken link | prefers other nodes after the fourth request, about 10 s. If none is better, it moves the leadership to another voter that stays: at once if the link is known to be broken |
| Its node has had a disk fault or a broken link for 10 s | replaces it, if another node can take it |
| It has not caught up within 10 minutes | likewise |

That node is then the last choice for 30 s. Each repetition doubles the 10 s, the 10 minutes and the 30 s, up to 32 times as long.
