# Hosting many Raft groups on one node

## Problem

A server has about a dozen replicas with hundreds of large entries a second each, and a test machine has
1,000 mostly idle servers. Raft's stock loop of ticks and per-group heartbeats suits neither, and its
election jitter cannot be seeded.

## Decisions

These were made from the library's source; the alternatives were not built.

- **Raft is never ticked.** Elections, heartbeats and stepping down are local messages from seeded
  timers. One node heartbeat lists the groups that the sender leads, and a follower's loop wakes only
  if the term or commit index is news.
- **Appends that only announce a commit are dropped.** A write then costs 2 messages per follower
  instead of 4 (`TestConfirmedWriteCostsOneRoundTripPerFollower`), and a `Confirm` in the same loop turn
  rides on the unsent entry. Followers of an idle group apply up to 200 ms late.
- **Snapshots bypass Raft.** With `AsyncStorageWrites`, a snapshot and the pending applies have no order.
  The receiver instead replaces its store and restarts the `RawNode`, which is the crash recovery path.
  Splits and storage errors use that path too.
- **Corrupt data is not deleted until the group removes the replica.** Deleting at once would turn one
  deterministic defect in a state machine into the loss of all three copies.
- **Proposals are still copied** once by Raft and once per follower by the encoder. The profile below puts
  both at 3% of a server's CPU.

## Measurements

One 32-core VM shared with other work, 6 servers and 2 gateways from `jorvik cluster up`,
`jorvik bench --rate 100000 --duration 20s --accounts 200000`. Single runs.

| Measure | Result |
|---|---|
| Share of a server's CPU profile: sending and Ready; receiving; proposing | 7.2%; 3.8%; 1.3% |
| The same per order, over all servers (calculated) | 8 µs at about 3,000 entries/s per server |
| SIGKILL of a server to five new leaders | 222 to 226 ms |
| Slowest order across that failover | 565 ms |
| Restart to `/readyz`, under load | 4.3 s |

I expected a few milliseconds for the failover, as in the simulation. The kernel frees a killed process's
memory before it closes its sockets: a test process with 10 MiB closed its socket 1.8 ms after SIGKILL,
and one with 1,500 MiB after 222 ms. On this VM a server above about 3 GiB therefore misses 500 ms,
unless `HeartbeatInterval` and `FailureTimeout` are lowered.

## What failed

The handshake needs the membership changes among the unapplied entries. The first version read those
entries from the disk one at a time, for every question. A restart under 20,000 orders/s was not ready
after 20 s. The entries' types have to come from an index in memory.

## Slow nodes

Fault tests on six separate 4-core virtual machines at 40,000 orders/s found three stalls that the
simulation had not, because applying and reading cost no simulated time. None gave a wrong answer.

| Observed | Cause | Change |
|---|---|---|
| One disk at 400 to 500 ms per fsync raised the cluster's p50 from 31 ms to 400 to 1,300 ms, for as long as it lasted. | With `AsyncStorageWrites`, Raft hands out only entries that are durable locally, so a leader waits for its own disk even after both followers have committed. The stall limit was 1 s. | A leader whose disk trails the commit index by 50 to 100 ms, for a net second, marks its node's disk as faulty. |
| Orders stalled for 0.5 to 3.2 s about 7 s after each restart. | Leadership went to a replica that had the log but had not applied it. | Heartbeats report an apply backlog, and readiness waits for the replay. |
| After a restart of all servers with 80 replicas each, they were ready after 63 to 68 s. | Each `MsgHup` scans all unapplied entries for membership changes, from the disk. | No campaign during a replay. |

For the slow disk, a lower absolute limit was considered and not built. Where servers share one disk, a
burst would mark them in turn and move every leadership back and forth. The comparison with the followers
moves nothing when all disks are slow (`TestLeaderStaysUnlessItsDiskIsPersistentlyTheSlowest`). The mark
must outlast the handover, or the balancer returns the shards at once: it is kept while most samples of
the log's write age exceed 50 ms.

For the backlog, a follower could have ignored the transfer request instead. The leader stops serving
when it sends that request, so each refusal would cost its 450 ms timeout.

A first form of the third change, alone, was measured once each on one shared 32-core machine: 6 servers,
100,000 orders/s, all killed and restarted. The stall fell from 8.9 s to 2.9 s, and the log read per server
from 392 to 787 MiB to 198 to 242 MiB.
