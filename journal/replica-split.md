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

**Not split.** The registry and the recovery's executor both change `replica`'s phase and operation queue, which would have to be extracted first.
