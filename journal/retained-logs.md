# The log of a removed, damaged replica

## Problem

A forced membership (S27) commits on the survivor's disk alone. A damaged replica that heard of it deleted its log at once,
and kept only its corrupt store. If that log had supplied the last commits, they were then on one disk. Seeds 516499 and 533082
of the cluster simulation reached this state, and stalled when the survivor's disk failed.

## Options

Only the chosen one was built.

| Option | Verdict |
|---|---|
| The damaged replica ignores its removal until the group commits | Deadlocks when the spare is on its server, which holds one replica per shard. With two servers, or two damaged stores of three, that is always so. |
| The survivor announces the membership only after the second copy | The second voter needs the membership first. |
| Keep the log as long as the store's files, until the directory shows three voters | With a dead server that never happens, and a log above the relocation limit pins every later segment. A forced membership of three voters is no proof either. |
| Keep the log beside the tombstone, until a survey finds a leader under that membership or a later one | Chosen. It needs no new message or record: a tombstone whose log has entries is a retained log. |

The rule applies to every removal of a corrupt replica, so the replica need not know whether the membership was forced.
`TestDamagedReplicaKeepsItsLogUntilTheForcedMembershipHasASecondCopy` and `TestLaterTombstoneDoesNotDeleteARetainedLog` fail without it.
