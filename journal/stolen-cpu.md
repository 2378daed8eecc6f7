# Stolen CPU against overload

## The problem

The [detector of degraded servers](degraded-servers.md) failed in both directions ([where-the-time-goes.md](where-the-time-goes.md)).

- On 90 virtual machines, the four slowest servers had lost 1.4 to 2.4 of 4 cores. Their rounds took 81 to 225 ms at p99, against the median's 20.
- On nine busy servers, three won 35 to 39 elections each in 120 s, against the median's 2.

Both follow from one input, the round trip of single probes. It mixes a server's own queues with what its host withholds. A busy server was late, lost its leaderships,
became timely for lack of work, and got them back 5 s later. The guard against that, which ignored all lateness above a baseline of 20 ms, also blinds the detector on a noisy cluster.
That is a reading of the code and of the runs' tables. The runs' logs were not examined.

## The rule

A verdict oscillates if it depends on its own consequence. So a server is judged only by delay that its own work does not explain.

| Option | Verdict |
|---|---|
| Steal from `/proc/stat` | It misses a CPU quota, another process and a stopped process, and does not say how long a burst is. |
| Run-queue wait from `schedstat` | It includes the wait for the process's own threads, and misses steal. |
| Move only to a server with at least the same load | The oracle's leader has the most load, and would never move. |
| Compare each leader with its followers | On shared hosts the better of two followers nearly always looks better, so a healthy cluster would hold elections. It now only chooses the successor. |
| **A timer's lateness, minus the CPU time per core that the process used meanwhile** | Chosen. Go delays a timer for its own goroutines only while they fill the cores. |

Only the last was built. Its statistic is the fifth-largest of twelve quarter-seconds' maxima: a tail, but one that a single pause does not set.

Three more parts cover what that subtraction cannot see:

- **The least of five round trips** replaces the last one. A checkpoint or a collection delays some probes, and a slow link all.
- **A busy server is not judged.** It replaces the baseline of 20 ms. The limit is 60% of the cores that the process started with, which one that has lost half cannot reach.
  A process that its own load drives into a CPU quota is busy too.
- **No slow leader is replaced by a server in backoff,** which starts at 20 s instead of 5 and doubles. Whatever the delays are, a shard then returns to one server
  at most five times in its first ten minutes, and once in ten minutes from then on (calculated). Before, only placement respected the backoff.

The oracle has no lower threshold than other leaders. Its server handles three times the packets, whose kernel time is not the process's, so it would chase its own load.

## Measurements

Three servers had one vCPU each (`GOMAXPROCS=1`), and a gateway and `bench` the fourth, with `zipf` at 10,000/s and the data on `tmpfs`. After 5 s a real-time process took CPU
from the oracle's leader in random bursts. Each figure is one run, on a machine that other work overloaded. Before the fault p99 was 11 to 14 ms.

| Fault | Degraded after: before; now | p99 from 5 s into the fault: before; now |
|---|---|---|
| Half of the CPU, in bursts of 10 ms on average | 4.0; 2.1 s | 27; 22 ms |
| Three ordinary processes that spin | 8.5; 2.9 s | 71; 28 ms |
| Half, in bursts of 30 ms, while the other two servers lose 15% | 2.9; 1.7 s | 37; 36 ms |

That misses the goal of 1.25 times the healthy p99. With three servers, the other two take all leaderships and every commit needs both.
On the shared disk the former detector was as quick, at 1.0 to 1.8 s, so these runs do not reproduce its failure on 90 machines.

No leadership moved, before or now, when all three lost 30%, at 65,000 and 130,000 orders/s against a capacity of 65,000 to 95,000, or when six servers on four shared vCPUs were offered twice their capacity.
So they do not reproduce the nine servers' elections either. Only `TestBurstsOfWorkRaiseNoSuspicion` and the other traces in `health` show that difference, and a run on separate machines has yet to confirm it.

## Gateways

One gateway of 16 had a p99 of 2,834 ms against the median's 116, and the next three 208 to 408. The client compared mean latencies, which hide such a tail,
and switched a gateway wholly off or on. An idle gateway looks fast, so all clients returned to it together.

It now compares the fraction of late orders, and changes a share in steps. A percentile or a maximum would favor the gateway with fewer samples, and a mean of squares
would follow one order that waits for a lock. In `gateway_share_test.go`, a model with 16 clients settles within the capacities of two gateways, neither of which could take everything.
It has not run on separate machines.

## What failed

- A gateway that had recovered could keep a small share for minutes: one late order of five made an interval late. Timely intervals now earn a credit of up to three late orders.
- A server was first busy for 3 s after any one full quarter-second. It was then found after 3.5 s in three of four runs, probably because one checkpoint fills a single core for that long.
- With only the least of three round trips, and a score that needed lateness half of the time, a link with timeouts of TCP was found too late in 5 of 30 simulated seeds.
  One reply at eight times the limit now counts by itself, and the score is the former one.

## Changed tests

| Test | Change |
|---|---|
| `OverloadRaisesSuspicionOnlyOfABrokenLink` | The saturated server reports that it is busy, as a real one does. It must now also keep leading if it is the only busy one. |
| `SlowServerIsSuspectedAndNotRelayed` | It counts the probes one tick later. The suspicion now arises in the last tick, whose report goes to all servers. |
| `OnlyAGatewayThatDiffersIsSlow` | Replaced, with the code that it tested, by the tests in `client/gateway_share_test.go`. |
| `test/mutation` | "saturated servers keep leading" disables the new rule. Seven entries are new. |

## Bursts of the disk

At 250,000 orders/s beside a backup, servers handed over every leadership for a disk delay of 25 to 37 ms that had ended a second later, and each handover cost more than the delay.
A disk's delay partly follows the server's own merges and backups, so it now counts by the lower quartile of twenty replies, and no longer by the least of five. A burst of 1.5 s moves nothing,
and a lasting delay is found about a second later than before. Eight times the limit still counts at once. The least of fifteen replies failed 6 of 30 simulated seeds, because some replies catch a slow disk idle.

A leader's own comparison with its followers' disks had the opposite fault. It took the end of each slow write for a recovery, so 300 ms writes were found after 1.5 or 3 s, by their phase.
`TestLeaderWithSlowDiskHandsOverUntilItRecovers` failed on 3 of 40 other seeds for that.
