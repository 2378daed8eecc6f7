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
since the other ignores its pre-vote. A leader that can send but not receive is not silent, and still takes a second.

## Split votes

With detection alone, 2 of 120 simulated pauses and partitions took 502 and 596 ms, and the others at most about 340. The followers time out up to 50 ms apart, which defeats
their turns of 20 ms. Both then won a pre-vote, split the real vote, and waited 200 to 400 ms. That is likelier with real round trips and fsyncs.

A shorter wait after a vote would depose candidates on slow disks. Instead a voter supports one pre-candidate for 40 ms, and of two that hear each other one yields.
A split pre-vote is retried after 20 to 40 ms, and costs no term. It only drops messages, so it cannot affect safety.

## Changed tests

| Test | Change |
|---|---|
| `WritesResumeAfterLeaderFailure` | 400 ms instead of 1,200 for a silent leader. The load runs for at least 300 ms first, so that the followers are busy. |
| `StoreWithoutARegistrationReplacesItsPredecessor` | It waits until the leader has heard the restarted process. It could add a learner that named the dead one, which placement would replace. Before any change it failed on 35 of 40 other seeds. |
