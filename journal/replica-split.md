# Splitting package replica

**Problem.** `replica.replica` had 73 fields and `Host` 100 methods. Moving files would have split nothing, because they shared that state. So each step extracts state with its fields.

## peer

The sessions, the failure detector's clock and the detection of resumed images moved to `peer`. It has its own mutex, and calls back for the three events that concern replicas.

- A type without a lock, under `Host.mutex`, would have changed less. But every lookup of a peer's status would still share a lock with the registry, and `Host` would have kept the sending code.
- S15 needs each delivery to precede the next process's first message. `DeliverIfCurrent` therefore runs the delivery under the sessions' read lock, which costs a second read lock for each message.
- The leaders' claims are an opaque payload, so `peer` knows no group.

One case of `ImageThatNoRestartFollowedRejoins` set a session's round back. It is now `peer`'s `EchoOfALaterRoundShowsAResumedImage`, and the other case is `ImageWhoseClockHasMissedTimeRejoins`.

## recovery.HistoryTracker

The decisions of S28 were methods of `replica`, on nine of its fields, although `recovery` is meant to hold every decision. They are now one type without I/O.
`receiveMembership`, which had a cyclomatic complexity of 50, is a sequence of its answers and the messages that each requires.

- The tracker reads its replica through an interface. A value with all inputs would have to summarize the log on every flush, since each flush publishes the tracker's errors.
- The rules that compare a server's other shards stay in `replica`, because they read what other loops publish.
- The model still has its own abstraction of these rules. Letting it run the tracker would make the tracker's state part of every model state.

`TrimmedHistoryIsConsistentOnlyAfterAComparableReportOfItsMembership` moved to `recovery` with the same cases.

## snapshot

The messages, the node's limiter, the sender's window and retransmission, and the receiver's reordering moved to `snapshot`, without I/O. `replica` keeps what touches its
operation queue: exporting, importing and installing a store. A chunk's two flags, of which at most one was set, became one `Boundary`.

## registry

Tombstones, retired stores, retained logs and the paths of stores moved to `registry`, with a mutex of their own. The first guess was that `replica`'s phase
and operation queue had to move first. They did not: only the table of running replicas touches them, and that stays in `Host`. A tombstone still changes under
`Host.mutex`, so a message finds either the replica or its tombstone.

The registry reads registrations and summarizes logs, so two packages moved before it: `codec`, the stored encodings, and `grouplog`, a group's view of the log.

## The recovery's executor

Its state and decisions moved to `recovery`, without I/O: `ReplicaStop` (the token, the plan and the copied entries), `GroupWatch` (the time without a leader,
and the error to report), `AttemptSchedule`, and two questions to a survey.

Its steps stay methods of `replica`, in `stop.go`, `force.go` and `survey.go`. Each stops Raft, queues a store operation or appends to the log, so an interface
between the two would have had about fifteen methods and one implementation.

These four moves change no simulated run: the logs of seeds 1 to 12 of `TestSeeds` are the same before and after.
