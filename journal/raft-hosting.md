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

## Failure detection, checkpoints and snapshots at f0241de2

Servers that share a group exchange one heartbeat every 200 ms. It carries the state of the disk and,
for each group that the sender leads, the term and commit index. An idle group has no messages or
timers of its own.

A server that receives 40 Raft messages a second also checks the servers of its leaders and followers every 25 ms, and asks a silent one for a heartbeat.
Any message counts as an answer, so a leader that is merely overloaded stays. An election needs a majority that has lost the leader.
Each voter supports one pre-candidate at a time, which avoids split votes. It answers a pre-vote that came up to 40 ms before it lost the leader itself.

| Event | What happens | Writes resume after |
|---|---|---|
| The leader's process dies | The kernel frees its memory and closes its connections. The followers then campaign in turn, 20 ms apart. | that, plus one election |
| It is paused, loses power or is cut off in either direction | Followers campaign after 225 to 250 ms of silence, or 0.8 to 1 s on idle servers. A leader that hears no quorum for as long steps down. | that, plus one election |
| Its disk stalls for 1 s, fails or is full | It hands over to a healthy follower, and takes no leadership until the disk recovers. | about 1.2 s |
| Its disk trails the followers' by 100 ms or more for 1 s, and by more than a commit takes | The same. It recovers after about 5 s of fast writes. If all disks are slow, nothing moves. | slowed for about 1.5 s |
| It receives SIGTERM | It hands over every leadership before it exits. If half of a moving shard's voters are stopping, it waits up to 5 s for the move to end. | one election |
| A follower is silent for 3 s, or lost | The leader demotes it to a learner. | no interruption |
| One follower cannot reach it | The other members ignore that follower's pre-votes. After about a second it hands over to a member that reaches both. | one election |
| It is degraded | It hands over. After 300 ms its followers replace it without its help. | slowed for about 1 s |

No leadership is handed to a server on which a replica is a heartbeat interval behind in applying, as
after a restart, and a replica does not campaign while it replays its log. A restarted server is ready once it has applied what was committed when it rejoined.

### Checkpoints and the log

Applied data stays in a write buffer until a checkpoint stores it together with the applied index.
A replica checkpoints when one of these holds. Checkpoints run one at a time, or two when they are overdue.

- Its buffer reaches a threshold, drawn between 2/3 and all of `CheckpointBytes` (at most 48 MiB).
- The server's log has grown by a quarter of `Log.SizeBudget`, or by 256 MiB, since its last
  checkpoint. That bounds the replay after a restart. The server keeps that much of the log in memory
  for its first minute, so that its replicas do not each read it from the disk.
- All buffers together exceed half of `WriteBufferBytes`. The largest goes first. Above the whole
  budget, replicas with a large buffer pause applying.
- It holds the oldest entries of a log that is over `Log.SizeBudget`.
- It has been idle for 10 s. The metadata group, which is never idle, checkpoints every 10 s.

The log is truncated to the checkpoint, except for entries that some member still lacks. Those are
kept until the log exceeds its budget; the member then needs a snapshot. A follower that is catching
up is spared while its group's own log is under a quarter of the budget.

A follower takes no entries while its server's log has grown by a quarter of the budget since its first unapplied commit. A restore slows down while a working follower
is an eighth of the budget behind. Free log files are kept for reuse, up to a quarter of the budget.

A leader has about 2 MiB in flight to each follower. At 230,000 orders/s on six separate machines, a server that was
down for 15 s caught up in 9 to 14 s. An election meanwhile can stop writes for a few seconds instead of one.

A snapshot is the last checkpoint's files as a stream of 256 KiB chunks, one to eight in flight by their round trip. If the log has passed that checkpoint when
they have been sent, another *round* sends only the files that the newest checkpoint has added, until the log continues one. Up to two rounds also follow
if the group's log exceeds a quarter of the budget. So a rebuild converges whenever the transfer is faster than the shard's checkpoints and merges. The receiver keeps its complete files for 5 minutes after an
interruption, for the same sender's next transfer. It starts again after its own restart, and under another leader, whose files differ. A server sends at
most three at once beside the metadata group's, at 128 MiB/s in all, on a separate connection.
