# Damage in the Raft log

## Problem

One bad bit in any retained frame stopped a server, although checkpoints usually cover most of the log. With such a bit on two of three
servers, the cluster stayed down even after the documented remedy. One unwritable file was retried forever, and so was a relocation's
read of a bad sector. Most refusals to start named neither the file nor a remedy.

All groups share each frame, and a damaged frame's contents are unknown. It may have held a vote, a tombstone, or entries that replaced
earlier ones. So skipping it is safe only with evidence from later frames.

## Options

None of the rejected options was built, so they have no measurements.

| Option | Verdict |
|---|---|
| Keep only the entries after the gap, for every group | Safe, but an idle group with one uncheckpointed entry is lost to a bit in another group's frame. |
| Restate each group's last entry, and join by Raft's log matching | It proves idle groups whole. It cannot prove a busy group that was absent from the damaged frame. |
| Restate a counter of each group's entry records | A group that is dropped and created again within a gap can reach the same count. |
| **Restate a digest of each group's entries and resets** | Equal digests prove that the gap held none of them. It costs three multiplications per entry. |
| List the groups of the previous frame in every frame | It would confine damage to a single frame in the last second too, at a cost in every round. |

A summary with the digests ends a segment's first frame, the frames of `Close` and `Probe`, and one frame per second. At about 200 bytes
per group, 80 groups add 16 KB a second to a busy log (calculated). Damage after the last summary makes every group corrupt. That needs a
crash, and damage to the last second's frames, or the last five seconds' on a server that has just become idle.

Three smaller decisions:

- **An entry stores the previous entry's term**, in one more byte. A gap often ends exactly at an idle group's checkpoint, and a truncation
  point needs that term. Version 1 lacks it, and gives up one more entry.
- **A seal reveals a missing newest segment.** Without it, a deleted newest file looks like an old disk, and an unreadable free file cannot
  be told from an unreadable newest one. The seal is written in the background after the successor's second frame, so a torn first frame
  stays a torn write. A zeroed or cut end of the newest file remains undetectable.
- **A relocation gives up after three failed reads.** It then copies only the entries after the damage. Marking the whole group corrupt
  would have been simpler, but wrong where a checkpoint covers the bad entry.

The log refuses to open only if it is another node's, if its ID cannot be determined, or if damage took a registration whose store or
later records exist.

## Unwritable files

A file with an I/O error is not reused, and is deleted once it is free. A new file whose first write fails is deleted at once, and failing
rounds rotate through three names, so a disk that cannot delete either gains at most three files. Every other retry uses a failed file,
because a full disk has no room for a new one. `Open` rewrites the last frame; if that fails, it copies the frame to a new file.

A directory in which no file could be written was retried forever. Its server answered surveys, so a group that needed it waited and
named nobody. The server now exits once rounds have failed for 10 s and at least six times: a count alone is slow when each error takes a
device timeout, and a duration alone counts a pause. A shortage of space, descriptors or memory restarts the series, because on a full disk
every other retry uses a failed file and gets its error. Marking the replicas lost instead was rejected: their removal needs a log write.

## What the property test found

`TestDamageGivesTheTrueStateOrAnError` applies one to three faults to a random history, and then restarts and recycles. Its first 3,000
seeds found two defects:

- **A proof depended on a segment that was then released** (2 seeds). With a segment's first frame damaged, the digest's starting value came
  from the segment before. After that was recycled, the next start could no longer prove a group whole, and dropped entries that the first
  had kept. The earlier segment now stays.
- **A damaged copy of the newest file won over the original** (1 seed). The file with more valid frames now wins.

Four earlier failures came from the test's disk, whose bad sectors stayed unreadable after new frames were written to them. That is new damage
in every restart, so the model now remaps a written sector. Afterwards 4,500 seeds passed (`-seeds 1500`).

## Bad sectors in unused space

Simulation seed 7001706 at `c2a7147` made two sectors of a covered segment unreadable. The file was reused, and the power failed when the new segment ended just before the first of them.
Two unreadable blocks after the last frame counted as hidden frames, so every replica of the server became incomplete. That rule is older than `END`, which recorded exactly that offset.

Now no unreadable block beyond `END` is a gap. Trusting any valid `END` would miss an old copy of that file beside unreadable frames, which the earlier rule detects.
Requiring it to equal the replayed end would keep the fault for a crash between the two fsyncs of a round. So it may be one frame behind.

## A checksum over decoded values

On seed 28, `TestEveryRefusalNamesTheFileAndTheRemedy` flipped a bit of `identity.json`, and the server started. Its checksum is computed from the decoded values, and so misses a key
in another case, or a damaged key whose value is zero. Such damage changes no value. The file must now also equal its own encoding, apart from white space, and a test flips every bit.

## Cost

`go test ./internal/raftlog -run '^$' -bench Append/logs=1/direct/recycling`, alternating with 71cff9e, on 32 vCPUs with a virtio disk. Other
work kept the load average at 120 to 150, so these runs can show only a large change.

| Runs | 71cff9e p50, ms | New p50 | 71cff9e p99 | New p99 |
|---|---|---|---|---|
| `-benchtime 2500x`, old first | 1.6, 1.6, 1.6, 1.7 | 2.1, 2.9, 1.8, 1.8 | 9.9, 11, 9.9, 16 | 12, 17, 11, 8.5 |
| `-benchtime 4000x`, new first | 1.3, 1.6, 1.8, 2.0, 2.0 | 1.6, 1.5, 1.6, 1.9, 2.4 | 8.2, 11, 11, 10, 10 | 13, 9.3, 10, 9.8, 18 |

## The result of each kind of damage at f0241de2

| Damage on one server | Result |
|---|---|
| A store: flipped bits, zeroed blocks, a truncated or missing file | That replica stops, and is rebuilt from its peers. |
| A store's directory, file or block in the wrong place, or from another server | The same. It is never sent to a peer. |
| A read error | The replica restarts. If the error lasts, it is rebuilt. |
| Raft log records that checkpoints cover | No effect, if the log has a summary after them. |
| Other Raft log records | The replicas that needed them are rebuilt. |
| The Raft log is truncated, its end is zeroed or damaged, or both copies in its `END` file are lost | The server's replicas are rebuilt. A cluster's only server refuses to start until an operator accepts the loss. |
| The Raft log and its `END` file both return to an earlier state | It counts as an old disk, and the replicas catch up before they vote. |
| A Raft log file that cannot be written | The log continues in another file. |
| The data directory or a file of the Raft log is deleted, moved or hidden by a mount, or no log file can be written for 10 s | The server exits, and names the file and the remedy. A full disk is not damage: the server hands over its leaderships and retries. |
| `identity.json`, a missing Raft log, or another server's | The server refuses to start, and names the file and the remedy. |

| Damage on several of a shard's servers | Result | Test |
|---|---|---|
| One store and the live records of two logs are intact | The shard recovers by itself. | `TestCorruptBlocksOnTwoServersAreRepaired`, `TestCorruptCheckpointedLogRecordsStopNoServer` |
| A commit is left only in the log of a replica with a corrupt store | An intact replica copies that log. If it cannot, the shard waits until an operator accepts the loss. | `TestDamagedLogAndManifestChangeNoOutcome` |
| Only a replaced disk has an intact store | Once it returns, the shard continues from it and the damaged replicas' logs. If those are truncated, an operator must accept the loss. | `TestReturnedDiskContinuesFromTheDamagedLogs` |
| No store is intact | The shard is unavailable, says so, and deletes nothing. | `TestCorruptBlocksOnEveryServerDeleteNothing` |
| Two or all logs have lost live records | That is two faulty disks. Where the damage is detected, the shard waits until an operator accepts the loss, and then continues from the newest entries before the damage. Old copies of both logs leave no trace on the servers, and can lose the last commits. | `TestAcceptedLossContinuesAfterEveryLogHasLostItsEnd` |
