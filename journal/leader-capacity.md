# Leaderships that collect on one server

## The problem

On nine virtual machines with 4 cores, during the whole sale, the three servers of one copyset had each lost about 1.3 cores to their hosts.
One of them led all twelve shards with 0.37 idle cores and rounds of 426 ms at p99, and 19% of the orders were refused.

| Second | Event in the servers' logs |
|---|---|
| 0 | A is degraded. B and C take two shards each. |
| 3 | B is degraded. A is in backoff, so C takes all six. |
| 11, 15 | B and A are no longer degraded, but in backoff. |
| 17 | C is degraded, and has no successor. |
| 31 | B's backoff ends, and it takes nine shards from C. By second 37 it has all twelve. |

The first guess was that C counted as busy, and so was never late. Its sample says otherwise: the process used 42% of its cores, the host took 33%,
and most of the rest was kernel time outside the process. A rule that starts from "busy" (60%) would have missed this run.
The fault is that a handover never asked whether the successor had the CPU, and that placement never undid one during a backoff.

| Copyset | Its processes' CPU, in percent of their cores | Sum |
|---|---|---|
| One server leads everything | 42, 18, 18 | 78 |
| Two servers lead | 48, 40, 17 | 104 |
| All three lead | 40, 40, 36 | 116 |

## The rule

A slow server goes without leaderships only while the fit voters have the CPU to lead without it ([limits](degraded-servers.md#capacity)).
The handover, the eviction and placement all use `health.LeaderLoad`. Only the last option was built.

| Option | Verdict |
|---|---|
| Refuse a busy successor, and move a busy leader's shards back | It misses the run above. Being busy also follows the leaderships, so they would circle. |
| Always keep a majority of the voters leading | It needs no measurement, but a second slow server would then delay orders even in a nearly idle cluster. |
| Idle time from `/proc/stat` | It sees steal and the kernel, but not a CPU quota, and is the same for all servers on one machine. |
| **The sum of the voters' CPU use, against the number of fit voters** | Chosen. The sum hardly depends on which voter leads. |

The limits come from the table: 78 must be an overload for one leader, and 116 must let one of three servers hand over. They are estimates.
A factor of 1.25 lies between the end of handovers and their reversal. A busy follower is refused separately, because one hot shard hardly shows in the sum.

Under overload, placement only evens out the leaderships. It does not empty a degraded server in favor of one in backoff:
an idle server looks timely within seconds, as A and B did, and the two would exchange roles.

## Tests

In `test/sim/leader_capacity_test.go` a copyset has work for 1.15 servers, and two of its servers send 30 ms late. The simulated servers' CPU meters see that work.
Before the change, both traces lost orders on both seeds that were run. Now they answer every order, with no election in their last 10 s, on seeds 1 to 30.
A third trace requires that a killed, full or unreachable server is still replaced within 3 s at that load.

No existing test changed, except that a fuzz seed in `peer` has the heartbeat's new field. `test/mutation` has three new entries.

## Open

- Nothing has run on real processes. The simulation has no stolen CPU and no follower's work in the sum.
- A saturating fill on one machine moved every leadership to one server, and split no shard. It was not repeated. A server in backoff still delays splits,
  and a leader whose disk trails its followers' reports a disk fault, which hands over at any load.
