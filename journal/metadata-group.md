# The metadata group and the oracle

## Problem

One Raft group issues every timestamp, twice per order, and also tracks up to 1,000 nodes for 100
gateways. Its other duties must not delay timestamps, and a failover must take under 300 ms after a
kill and 1.3 s after silence.

The figures are from one 32-core VM with one disk, shared with other work (load average 70 to 300),
so they are upper bounds. Alternatives without a figure were reasoned about and not built.

## What goes through Raft

| State | Choice | Why |
|---|---|---|
| Descriptors and their leaders | Replicated | Keeping leaders in memory needs a second version counter per term, and a resend to every gateway after each failover. With one durable version a client fetches only changes, from any leader. |
| Liveness | In memory | It changes every second. A new leader announces itself, and every node reports at once. |
| Snapshot holds | In memory | A new leader advances nothing for one retention, which outlasts every hold of its predecessor. The price: leader changes less than 11 minutes apart postpone garbage collection, so placement never moves this leader for balance. |

The safe point is the oracle's position of 11 minutes ago on the monotonic clock. Subtracting from
the physical part of a timestamp would expire every snapshot after a forward jump of the clock.

## The oracle

A batch takes its range first and then calls `Confirm`, which also waits for earlier proposals. If
the range needs a new bound, that bound is such a proposal. So there is no state of waiting for a
bound, and no count or clock jump can wedge the oracle. The cost is that requests wait for the fsync
of each bound, every 3 s.

The bound leads the clock by 6 s, but leads timestamps that are already ahead of it by only 200 ms.
With one lead for both, each failover would add 6 s. Within a term the physical time advances at most
twice as fast as monotonic time, so a clock that is a year ahead for 10 s leaves a lead of 10 s.

A non-leader does not answer. The client asks three servers for the leader every 20 ms once a request
is 40 ms old, which covers kills and silence with one mechanism. Longest call of a client that asks
continuously, three server processes, five trials each:

| Fault | Longest call |
|---|---|
| SIGKILL | 49, 51, 52, 61, 85 ms |
| SIGSTOP | 898, 918, 921, 993, 1,044 ms |

## Creating a cluster

Starting the group with one voter and growing it would be simplest. It was rejected: an old copy of
that disk would come back as the only voter, with nobody to ask (S15). So the group starts with all
its voters. Concurrent `init` runs choose the same first voter, from the servers' `--join` lists, and
that voter accepts one cluster ID.

The leader's announcements let a node find it when no seed is a member. An empty server ignores them
unless it has no other seed; otherwise a cluster would capture an unrelated server that reuses the
port of a dead node.

## 1,000 processes

This was the first state; [scale.md](scale.md) continues from it.

Servers fetch the directory only when they resolve a lock (`IsDirectoryLazy`). Fetching it at start
would make the leader encode about 400 MB (calculated). Tables get at most 256 shards for the node
count, which gives 1,074 groups instead of 4,050. Three runs with `--memory 48MiB`:

| Measure | Result |
|---|---|
| From the first start until all are ready | 16, 17, 20 s |
| Idle memory per process (PSS) | 7 MiB |
| Idle CPU of all processes | 4.8, 4.7, 6.2 cores, above the goal of 4 |
| Idle CPU of the busiest process | 0.17 to 0.26 cores |
| `status` right after a kill of the metadata leader | 0.45, 0.47 s |

An idle server makes about 100 context switches a second, two thirds of them in the Go runtime's
monitor thread after each wake-up. By count, 15 of about 17 wake-ups a second are the Raft host's
heartbeats. `--cores 1` saved about 15%, `--cores 2` nothing measurable.

This cluster committed 100 orders/s correctly. A run at 3,000 orders/s did not finish within 40 s,
and most nodes logged disk stalls: spread over 1,000 logs, commands share no fsyncs, and all of them
were on one disk.
