# Leaders on the nodes that lose the least CPU

## Problem

On 90 virtual machines a leader's rounds followed what its host withheld: p99 12 to 16 ms at 0.05 to 0.2 stolen cores, and 32 to 48 at 0.5 to 1.2.
The metadata group's five voters had lost 0.2 to 1.15 cores, and the oracle's p99 of 55 ms was above that of the slowest prewrite.
[The detector of degraded servers](stolen-cpu.md) acts only from about one core on.

Steal hardly depended on a node's role. Followers lost up to 1.8 cores, and busy leaders as little as 0.02. A cluster that [gathers its leaders](gathered-leaders.md) can therefore choose one node of
three in each copyset, and five of all for the metadata group.

## Options

One cluster of 48 servers (4 cores), 6 gateways (8) and 4 workers (4) ran the whole sale at 150,000/s for 60 s, with holds of 16 s, in this order. The servers restarted between the runs.
The last three rows have the reports of three of the four workers. Latencies are p50 / p99 in ms, and no run refused an order or had a wrong answer.

| Leaders are chosen by | Orders | Leaders' rounds, p99: median; 90% | Oracle, at servers | Floor under load |
|---|---|---|---|---|
| Their number (4c22338) | 28 / 95 | 22; 39 | 13 / 28 | 7.7 / 37 |
| The mean of the timer's stall | 29 / 123 | 18; 45 | 18 / 66 | 5.7 / 27 |
| **Steal** | 21 / 131 | 12; 28 | 9.9 / 23 | 5.5 / 38 |
| Their number, with the metadata voters of the run before | 27 / 110 | 16; 56 | 10 / 28 | 5.5 / 41 |
| **Steal** | 28 / 95 | 11; 36 | 9.2 / 21 | 4.9 / 39 |

**The timer was a wrong guess.** We wanted one signal for both rules. But it subtracts the process's own CPU time, 3 to 5 ms a sample, and these hosts withhold many short slices:
a node that had lost 1.2 cores showed 0.6 ms, and most showed zero. The rule then moved metadata voters at random, and the oracle ended on a node that had lost 0.84 cores.

**Steal shortens the servers' rounds by about a third, and the orders' p99 shows no gain.** In the same runs the gateways lost up to 4.6 of their 8 cores and a worker 2 of 4, and two bare round trips took 40 ms at p99.
We kept it for the rounds. It costs elections: about 13 of the 16 copysets changed their leading node within a minute. Without steal nothing moves.

Machines with 8 cores lost 15% to 55% of them, and those with 4 a median of 7% to 11%. Small gateways suit such hosts better.

## Not covered

- A smaller cluster needs every node as a leader, so it has no such choice.
- A CPU quota or another process is no steal. Those are left to the detector.
- Each move of the oracle postpones garbage collection.
