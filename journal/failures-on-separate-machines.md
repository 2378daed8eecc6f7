# Failures and backups on separate machines

## Questions

One machine cannot lose power, has no cost for a packet, and lets a restarted server use the others' idle cores.

- How long do orders wait on nine machines when a server is killed or paused, when a zone is cut off, and when every server loses power at once?
- Is every answer right afterwards?
- What does a continuous backup to a bucket on another machine cost the sale, how far does it lag, and how fast is a restore?

## Nine empty servers, e154e10

Nine servers of 4 cores in three zones, and five gateways of 8 cores, each with a worker. One run of each. The idle floor was 4.5 / 10 ms.

The whole sale ran at 125,000/s for 150 s, so that two thirds of the servers could carry it. Between the faults an order took about 18 ms, and a second's p99 was 40 to 60.

| Fault | Slowest order, ms | Refused |
|---|---|---|
| A server is killed | 676 | none |
| It restarts 7 s later | 823, and a p99 of 260 to 510 for 3 s | none |
| A server is paused for 5 s | 868 | none |
| A zone is cut off for 10 s | 639 | none |
| The oracle's leader is killed | 557 | none |
| All nine lose power, and restart 1 s later | 9,503 | 641,926, over 17 s |

No answer was wrong, and `audit` found the 10,898,479 orders that had been confirmed. **The targets of 200 ms for a kill and 500 ms for a pause were missed**, and a return cost more than the death.

### A backup beside the sale

SeaweedFS ran on one further machine. The backup was not encrypted.

| Work | Result |
|---|---|
| A base of 11 million orders, 30 million accounts and 50 million coupons, idle | 13 s |
| The whole sale at 250,000/s for 60 s, with holds of 12 s | Lag of 2.2 to 5.2 s in 30 samples. Orders took 25 / 172 ms, and none was refused. The run without a backup was spoiled, because two machines started it 20 s late. |
| Restore of base and changes, 163 million rows and 5.4 GB, into nine new servers | 44 s, and `audit` found the source's counts |

Each server stored a third of those rows, which is **41 MB/s of the backup's bytes**. We had calculated 140 to 170 from one machine.

## A new leader forgot which items were selling

When placement returned two stock shards to a recovered server, the gateways' log showed orders that had waited 230 to 290 ms for locks, and that second's p99 was 293.
S34's scores are in a leader's memory, so every sold-out item kept its orders waiting until the new leader had seen eight sales of it.

In a simulation with one such item, whose units return in bursts, a transfer delayed only the orders of its own 40 ms. So the transfer itself is cheap, and we take the waits for those of items whose units return slowly.

| Option | Result |
|---|---|
| Followers keep the scores | Rejected without a build: a map update for each commit on every replica. |
| A new leader treats every recently changed counter as selling | Rejected without a build. A new cluster would answer `STOCK_RESERVED` to the second of two shoppers for an item that has never sold. |
| **It counts the counter's decrements in its write buffer, when an order would first wait** | Chosen. It costs nothing otherwise. It knows no rollbacks, and no sales before the last checkpoint. |

`TestStockAnswersMatchModel` asks the evaluator instead of the scores whether its counter is selling. The mutation of that rule has new source text.
