# Failover within 500 ms

## The problem

A paused or cut-off leader cost the slowest order 1.06 s, because followers waited for four missed heartbeats of 200 ms. The goal is 500 ms, without elections in a healthy
cluster, also where hosts steal CPU in bursts of tens of milliseconds.

## Detection

| Option | Verdict |
|---|---|
| Heartbeats every 50 ms | Four times the wake-ups of an idle cluster, which limit 1,000 processes on one machine ([scale.md](scale.md)). |
| A deadline for a reply to a probe | An overloaded leader's replies queue behind its appends, so overload would cause elections. |
| Gateways report the silent leader | It adds a message and a party, and the followers see the silence as early. |
| **Busy followers count 50 ms intervals without any message** | Chosen. From the first they ask for a heartbeat, and after five they forget the leader. |

Five intervals exceed one retransmission by TCP, 200 ms. They are counted and not timed, so a follower's own pause makes no leader overdue. One follower's mistake costs nothing,
since the other ignores its pre-vote. A leader that can send but not receive is not silent, so it counts the same intervals for its followers, and steps down without a quorum.
That costs an election if a majority of its followers stalls for 300 ms at once, during which it could not commit anyway.

## Split votes

With detection alone, 2 of 120 simulated pauses and partitions took 502 and 596 ms, and the others at most about 340. The followers time out up to 50 ms apart, which defeats
their turns of 20 ms. Both then won a pre-vote, split the real vote, and waited 200 to 400 ms. That is likelier with real round trips and fsyncs.

A shorter wait after a vote would depose candidates on slow disks. Instead a voter supports one pre-candidate for 40 ms, and of two that hear each other one yields.
A split pre-vote is retried after 20 to 40 ms, and costs no term. It only drops messages, so it cannot affect safety.

## Measurements

Six servers, a gateway and `bench` shared four vCPUs of a machine that other work overloaded. The figures are the slowest order of each run, in ms, with `bench/run.sh --fault`.
No run refused an order or gave a wrong answer.

| Load | Data on | Paused leader | Paused oracle | Killed leader | Killed oracle | Seconds without a fault |
|---|---|---|---|---|---|---|
| `zipf` at 10,000/s, before | the shared disk | 1,057 | | 184 | | 35 to 68 |
| `zipf` at 10,000/s, without the rule for pre-votes | the shared disk | 557, 582 | 549, 606 | | 367, 196 | about 65 |
| `zipf` at 10,000/s | `tmpfs` | 401 | 447, 365 | 103 | 131 | |
| The whole sale at 4,000/s, with short holds | `tmpfs` | 473, 485 | 533, 461 | 157, 117 | 170, 320 | 33 to 186 |
| The same | the shared disk | 590 | 709 | 414 | 397 | 86 to 352 |

The simulation, whose CPUs and disks have no queue, takes 280 to 340 ms for a pause. So the limits are met where the cluster has capacity to spare, and missed on this machine's shared
disk. We attribute the rest to the backlog and its retries, but did not trace it. Full nodes and separate machines were not measured.

## Where the rest went

On nine virtual machines at 125,000 orders/s, a kill cost the slowest order 676 ms and a pause 868. We traced every command of the slow orders in a simulation with reads,
cancellations and the feed, in which an order takes 23 ms. After a kill the leader was elected within 40 to 75 ms, and the rest was this:

| Cause | Cost | Change |
|---|---|---|
| The gateway waited for its next probe, and for that probe's round | 50 ms | A new leader announces itself to the routers that it has just redirected. |
| Blocked readers had asked to settle the waiting orders. Their requests reached the new leader with the orders' own, and needed fewer rounds | 95 ms | Such a leader settles no lock for 100 ms. |
| A fast attempt gave up after 200 ms, before any election. Its classic retry was rolled back by readers, so a third attempt followed | 100 to 200 ms | It gives up after 400 ms. |
| The oracle's clients heard of the new leader before it served. It dropped their requests, whose next resend had backed off | up to 380 ms | The first reply of a new leader repeats the earlier requests. |
| The first pre-vote came before the other voter had lost the leader, or from the shorter log | 20 to 40 ms | The voter keeps it, or campaigns at once. |
| Placement was transferring a leadership to the server that had paused | 450 ms | A transfer ends when its target is overdue. |
| Silence was counted in steps of 50 ms | 37 ms on average | Steps of 25 ms, and a limit of 225 to 250. |

The slowest call of each kind in that simulation, in ms, over three seeds before and four after. The changes were not timed singly.

| Fault | Order, before | Order, after | Fresh read, before; after | Feed, before; after |
|---|---|---|---|---|
| A leader is killed | 253 to 277 | 142 to 162 | 216; 208 | 238; 209 |
| The oracle's leader is killed | 225 to 283 | 144 to 153 | 257; 192 | 399; 377 |
| A leader is paused | 558 to 896 | 347 to 372 | 472; 421 | 615; 424 |
| The oracle's leader is paused | 507 to 716 | 357 to 370 | 811; 416 | 665; 435 |

The first runs abandoned 1% of the attempts, and the later ones none, because their retries had become the slowest orders.
With them, the later code has 141 to 250 ms after a kill and 371 to 659 after a pause.

## Two limits

**A shard that loses its majority in mid-commit keeps other shards' keys locked.** No rule can release them safely while one shard's log decides an attempt.

Let attempt T hold locks on its primary's shard P and on a healthy shard H, and let its coordinator have sent the commit to P. Then P falls silent. Take two executions:

1. A majority of P stored the commit. `GetOrder` through another gateway reported the order, and then P failed, before its reply to the coordinator left.
2. The commit was lost. A `ResolveOrder` through another gateway rolled T back at P and answered "aborted", and then P failed.

The coordinator and every shard but P receive the same messages in both, so they act alike, however long they wait. To commit H's key contradicts the answer in 2, and to roll it
back the answer in 1. To serve a fresh read or sell the locked units is to choose one of those. So H must wait for P, or for the gateway that heard the answer, which may have failed too.

The proof needs only that P alone may decide and report T. To remove that, every decision and every lookup would have to reach a quorum of T's shards first, which is consensus among
shards. It costs each classic commit and lookup a round, and P's keys would still wait. [The bug's report](bugs/bug-order-shard-outage-locks-other-shards.md) has a modelled rule for fast orders alone.

**A zone's failure during a move** has since been closed ([joint-moves.md](joint-moves.md)).

## Changed tests

| Test | Change |
|---|---|
| `WritesResumeAfterLeaderFailure` | 400 ms instead of 1,200 for a silent leader, and 500 for one that cannot receive. The load runs for at least 300 ms first, so that the followers are busy. |
| `StoreWithoutARegistrationReplacesItsPredecessor` | It waits until the leader has heard the restarted process. It could add a learner that named the dead one, which placement would replace. Before any change it failed on 35 of 40 other seeds. |
