# What remains of a damaged replica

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

## Using the log

A log that no recovery reads is only a file. If the survivor's disk fails before the second copy, the other members have heard of an
entry that nobody has, and wait for `--accept-loss`. That command now copies from a retained log, so it loses nothing that the log holds
(`TestAcceptedLossCopiesARetainedLog`). A server does so by itself [with a proof](bugs/bug-unreplicated-forced-entry-needs-accept-loss.md) that the forced group
never committed. The model has no retained logs.

## A store that has been repaired

A recovery makes a damaged replica record that it never rejoins: the recovery may drop it without telling it, and it could then revive the
old membership together with one old disk (`never_retires`). If the survivor then failed too, the shard asked for a repair of the files, and
ignored the repaired store (seed 510637).

| Option | Verdict |
|---|---|
| Clear the record when the store opens | That is `never_retires`. |
| Clear it by an operator's command | The operator cannot know whether a newer membership exists. The wide survey can. |
| The replica still counts as damaged, but may be the survivor | Chosen. Every recovery with a damaged member surveys all servers, and the forced entry clears the record in its own write. |

A store with a bad block opens without an error, so the replica first reads all of it. Otherwise it could win over the other damaged
stores and retire them. An intact replica with an equal log is preferred. In the model a restart may now repair such a store. The cases
`repaired_store` and `repaired_store_metadata` (5 million states each, complete to depth 12) and the five damage walks forced a membership
from a repaired store 4,510 times, with no violation.
