# The sale through failures and overload, on six cores

## Results at f3a5cd91

The whole sale with 300,000 shoppers, holds of 6 s and 1% abandoned attempts, on six vCPUs of a 32-core VM whose CPUs and disk other work overloaded. Unless a row says otherwise,
six servers, two gateways and `bench` share them at 10,000 attempts/s, and a healthy cluster's slowest order takes 100 to 230 ms. No run gave a wrong answer.

| Event | Target | Measured |
|---|---|---|
| A leader is killed | slowest order 200 ms | 83, 90, 114 ms |
| The oracle's leader is killed | 200 ms | 143, 145, **219** ms |
| A leader is paused | 500 ms | 358, 457, **524** ms |
| The oracle's leader is paused | 500 ms | 322, 391, 451 ms |
| A healthy cluster | no election | None in 345 s (three servers, 12,000/s) |
| A zone of three is paused during a decommission | orders resume in 1 s | Slowest order 590 ms, none refused (seven servers, 8,000/s, one run) |
| The oracle's leader and a gateway lose half their CPU | p99 within 1.25 times, after 5 s | 37 ms, against 49 before and 30 after (8,000/s; two more runs were too noisy to compare) |
| Twice the capacity | 90% answered, no move | 60,200 of 110,000/s for 120 s, against 55,000 of 60,000/s. No leadership moved, and the slowest order took 4.3 s (three servers with a vCPU each) |
| One client floods | another's orders pass | None refused, but **p99 270 ms** from 1 s into the flood (`zipf` at 2,000/s beside 14,000 unfunded carts/s) |
| A feed consumer returns after 5 minutes | gains 1 s a second | Caught up within 35 s: at least 8 s a second (three servers, 12,000/s, round trips of 10 ms) |
| Round trips of a commit; a rejection; a capture | 2.6; 2.6; 5 | 2.4; 2.3; 4.9, with round trips of 20 ms. With 10 ms: **2.7; 2.7; 5.8** |

The slowest orders exclude abandoned attempts, whose retries took up to 287 ms after a kill and 819 after a pause. Kills and pauses are by `bench/run.sh --fault`. The zone, the flood and
the round trips of 10 ms were measured before the change below. On that build one run of each fault gave 447 and 210 ms for the kills and 428 and 381 for the pauses; the first had stalled for 1.2 s before its fault.
Partitions ran only in the simulation, and nothing ran on separate machines or full nodes.

- **Overload on shared cores misses.** Four servers on two vCPUs answered 30,900 of 100,000/s for 150 s, against 35,000 to 44,000 in shorter runs near their capacity, and 12 leaderships moved.
  Each server sees the others' work as stolen CPU, and none reaches the 60% that counts as busy. A saturated shared disk moved leaderships too.
- **Storms.** None of the 22 of `bench/storms.sh` had a refused or unknown order, and the unrelated orders' p99 was 14 to 45 ms. Four missed 50 ms in their one run of 5 s:
  `restocked-carts` 198, `unit-and-coupon` 100, `restocked-unit` 90 and `restocked-limit` 75.
- **Carts of items that sell out and sell again** had a p99 of 69 and 74 ms with round trips of 10 ms, against 70 with ample stock. Another run with ample stock collapsed while the machine was out of memory.

## Streams pushed an overload back into the client

At twice the capacity, the whole sale's orders took 10 to 30 s, and in a run of a minute 1.4 million of 4.2 million became unknown. Inside the gateway they took 0.5 s.
Goroutine dumps showed the stream's reader waiting for memory, behind lists, captures and the watch of its connection. Those reserve the size of the largest
order for each that they may read: 4.8 MB for a list, and 48 KB for a capture. At half a second each they fill a connection's share before any window overflows, so little was refused.

Four servers on two vCPUs, a gateway with `--memory 4GiB` on two, and `bench` on two, for 20 s. The capacity was about 50,000 attempts/s. Other work overloaded the machine and its disk.

| Option | Offered | Slowest order, s | Answered a second | Failed captures |
|---|---|---|---|---|
| Before | 80,000; 90,000; 100,000 (three runs) | 10.9; 6.7; 13.6, 13.1, 16.4 | 48,000; 53,000; 45,000, 53,000, 47,000 | 2%; 13%; 14%, 12%, 17% |
| Lists leave as much memory free as they hold (dropped) | 80,000; 90,000 | 7.3; 9.2 | 46,000; 53,000 | 20%; 12% |
| That, and a stream waits behind no other call (dropped) | 80,000 | 2.7 | 52,000 | 67% |
| Those, and a lagging stream refuses what does not fit (dropped) | 80,000 | 3.6 | 39,000 | 40% |
| **A stream refuses orders while its waits have put it 1 s behind** | 100,000 (four runs) | 3.2, 2.4, 2.1, 2.1 | 49,000, 43,000, 58,000, 42,000 | 7%, 23%, 38%, 12% |
| The same, for at most 250 ms after a wait instead of 1 s (dropped) | 100,000 (two runs) | 6.8, 4.3 | 47,000, 47,000 | 47%, 5% |

We first blamed the lists alone, but captures took the memory that they left. Letting the stream pass gave new orders the memory of paid ones.
The chosen rule is that of every other queue, and keeps the order of the waiters. It bounds the latency, and changes neither the rate nor the captures beyond the noise.

Orders and captures then alternate, so some seconds commit no order while the servers stay busy. Most lists are refused, and the feed lags by up to 12 s, as before.
A smaller reservation for a capture would help all of them, and needs a limit on the bytes that a lookup may return.

## 1,000 processes on one machine

**The target of 30,000 orders/s is missed, and so are the 10,000 that 09c3f79 nearly carries.** Other work left the cluster 14 to 22 of the 32 vCPUs. Each load ran for 20 s with 300,000 shoppers.

| Build | Ready after | Load |
|---|---|---|
| 09c3f79 | 14 s; once not within 28 s, although `init` had ended | 10,000/s: 1% refused, p50 428 ms |
| Before | Never: `init` failed after 2 minutes, and had not ended after 37 s in a second run | |
| Servers search for a silent oracle only every 500 ms (dropped) | `init` had not ended after 36 s | |
| That, and the next row | 16, 25 s | 30,000/s: 6,600 committed a second, 69% refused and 9% unknown at first; a following run could not resolve its orders. 10,000/s did not end within 55 s. |
| **A replica that awaits its commit record repeats its rejoin requests every 900 ms, not every 50** | 27, 14 s | 10,000/s did not end within 55 s. |
| **And the classifier finds a suspect by binary search** | 18 s | 5,000/s: 4% refused, p50 672 ms. Then 10,000/s: 18% refused, p50 1.5 s. One run, beside less other work. |

Since S37 a new replica waits for the metadata group, and meanwhile repeated requests that could not end that wait. A thousand servers doing so left the metadata leader a tenth of a core.
We first blamed the oracle's clients, which search 50 times a second while it is silent.

Under load the gateway suspected up to a third of the servers, and every server compared each suspect with each other one ten times a second, which took 30% of their CPU.
What remains is not traced. Even 5,000 orders/s take 22 cores, so a busy server's fixed cost has probably grown: it samples its CPU 50 times a second, and watches its leaders every 25 ms.

On the idle machine, a0e5a072 took 153 / 338 and 148 / 291 at 10,000/s, and refused 10% in a third run. 09c3f79 took 162 / 303. One more run beside 12 busy cores refused 70%.
In that run and at 30,000/s, a sampled server sent about 3,000 requests to the metadata group and 550 to the oracle, against under 100 and none in the good runs.
So once servers begin to recover locks or ask for timestamps, their searches for a late oracle probably keep it late. The dropped change above should be tried again on this build.

### The cause of the regression

200 processes on six cores show the regression too, but other work on the machine makes two runs of one build differ more than two builds do.
The question for an idle machine: which of the flush interval, the servers' timers and their searches for the oracle makes 1,000 processes collapse?

**That machine could not answer it.** Its host withheld up to a third of the 32 cores, a mean fsync took 19 to 86 ms, and 09c3f79 refused 56% and 68% at 10,000 orders/s there.
Today's build did not finish in any variant. Its message counts were the useful result, because they showed four loops in which slowness makes work:

| Loop | Evidence | Change | Its effect |
|---|---|---|---|
| A server searched for a silent oracle 50 times a second, and resent 25 times. | 1.68 million requests to the metadata group, and 265,000 to the oracle | A server backs off with the request's age, to 500 ms. A gateway does not. | 0.26 to 0.29 million, and 26,000 to 30,000 |
| A server probed each server that had left three requests unanswered, with two members of the metadata group as its baseline. | 6 to 7 million probes and replies, against 0.8 to 2 million Raft messages | Three such links have a turn in one tick. | 3.9 to 4.3 million |
| All of them probed the same five members. | Each member answered 11,000 probes a second during `init`, which took 19 to 35 s, against 8 to 10 on 09c3f79. | After 3 s such a link has one turn a second. | 1.7 to 2.0 million; ready after 12 to 29 s |
| In a congestion the slowest third of the servers was always suspect. | The gateway sent up to 4,300 probes a second, and up to 490 leaderships moved. 09c3f79 moved 6. | While the baseline is 100 ms above the network's round trip, only a broken link counts, as for a busy server. | With 200 processes, the gateway's probes fell from 16,000 to 31,000 to about 4,000 (with the rows above). Leaderships still moved in a collapse. |

Two more causes came from 200 processes on six shared cores:

- **Leaders now gather on a third of the nodes,** and the flush interval counts nodes. So 100 servers got 39 flushes a second instead of 22, and wrote 42,000 entries instead of 27,000 for the same orders.
  A reply latency more than 40 ms above the network's part now counts four times. That leaves a healthy cluster alone, and changes nothing at 1,000 nodes, where the interval is at its limit.
- **Timers took 18% of a server's CPU, against 6% on 09c3f79:** the CPU meter, the checks of peers, and parsing `/proc/stat`, a third each of the difference. The first two now share one wakeup, and the third runs every 3 s.
  With 100 processes, removing all three had saved only 4% (70 to 67 s of CPU), so they matter only where most servers have little work.

The last two changes were not timed singly, since two runs of one build differed more. With all of them, at 3,000 orders/s on those six cores, alternately: 5% and none refused, against none and 0.3% on 09c3f79.
At 4,000/s, before the timers' change, it still refused 27% or did not finish, against 2% and 9%.

Tried and dropped: a flush interval of up to 300 or 400 ms in a congestion, which showed no gain above the noise. A turn every second tick for a new link made `TestLocksSettleAcrossABrokenLink` fail, so new links keep every tick.
A wrong guess: the searches for the oracle were not the main load. The probes were four times as many.

**The regression is smaller, but not gone.** On the first machine, [the final code](../docs/scale.md#1000-processes-on-one-machine) refused 44% at 10,000 orders/s and 47% at 5,000, against 28% and 0.2% on 09c3f79.
The code before these changes had not ended after 60 s at 10,000/s, in one run. That machine had become slower: 09c3f79 had refused none there earlier. About 900 threads waited for the disk, and the cores were 88 to 100% busy or waiting for it.
One call had no reply from the oracle for 5 s. What remains is not traced. Not tried: a flush interval that follows the oracle's latency, and no probes between servers in a congestion.
