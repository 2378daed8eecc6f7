# Rebuilding a busy shard

## Problem

A snapshot was the cells of one checkpoint. If the leader had to truncate the log behind it during the transfer, the follower installed it,
lacked the next entry, and received everything again. A shard whose transfer outlasted the log's budget was never rebuilt under load.

## Options

| Option | Verdict |
|---|---|
| Keep the log for as long as a snapshot needs it | Rejected: it can fill the disk. |
| Install each snapshot, and start the next from links to the installed files | Not built. It also covers a truncation during the catch-up, but the receiver must verify its own files again, and its merges replace them. |
| **Send the segments, and further rounds of new segments before the one installation** | Chosen. The acknowledgement of a round carries the receiver's list of files, so no message is added. |

Each round passes the checks of a new snapshot (S26, splits). The first version started the next round directly from the acknowledgement, and could
have sent a checkpoint from after a split without announcing the child. Review found that before any run.

Sending files bypassed the comparison of a version 1 block with its index, so a foreign block would have spread. `ExportSegments` and `Verify` now make it.

## Measurements

Three servers with `--memory 128MiB`, a gateway and `bench` shared four vCPUs of an overloaded machine. One shard of 100 MB got all of 30,000 scheduled orders/s for 53 s, and then 3,000.
One server's disk was erased. There was one run of each version.

| | Before | After |
|---|---|---|
| Time until every shard has three voters | 48 s, when the load fell | 8 s |
| Snapshots of that shard | 3 | 1 |
| Committed orders/s | 12,509 | 16,609 |

That does not separate the gain of the rounds from that of sending files, which costs less CPU. `TestRebuildConvergesAfterTheLogHasPassedItsSnapshot` does:
with files but without rounds it never converges, and with them it sends less than 1.5 times the store.

## Simulation

The simulation's stores are too small to need a second round. So 500 new seeds from 920000 ran with a build that gave every transfer three rounds: all passed, with 7,101 further rounds.

Of 700 seeds from 910000, two failed on liveness, and one, 910444, without this change. The log of that one was not read. In neither of the two did the blocked shard have a snapshot:

- 910028: two corrupt stores, and the survivor's disk fails before the forced membership has a second copy. The shard waits, and the simulated operator does not bring it back.
- 910488: a voter with an unreadable store skips a split, and another loses its log's end. The child asks for an intact disk or `--accept-loss`, which the operator does not run.

## Progress across transfers

An outage of 10 s ended a transfer, and with it the received files. Now every transfer starts with an empty round, whose acknowledgement lists the files that the
receiver has kept from the same sender. That costs a round trip and up to 50 ms, and adds no message. A longer timeout would instead have held the sender's log, its files and one of its three slots.
In `TestInterruptedTransferKeepsItsFiles` less than half of the store is sent after an outage of a minute. Another sender's files are deleted, since they would only take space.

## Left

- The received files do not outlast the receiver's restart, and a new leader has other files.
- A follower that the log passes after the installation gets a whole snapshot again.
- A merge on the sender replaces files that were sent. After a split, a segment is sent whole, with the other side's cells.
