# Stores prove their identity, and survive full and failing disks

## Problem

A fault check of 71cff9e exchanged two store directories on one server. Every checksum was right, so
both stores opened. In 7 of 11 runs one of them was sent as a snapshot over the two healthy replicas,
and in the others the server panicked. Checksums proved that bytes were intact, not whose they were.

The same hole existed one level down. A segment's checksums started from its number and offset, and
every store numbers its segments from 1. `00000001.segment` of another store passed if its footer lay
at the same offset, and so did a single block at the same offset.

## The owner

| Option | Verdict |
|---|---|
| Check the shard in the state record | Needs no format change, and is all that a version 1 store has. Misses the same shard of another cluster or node. |
| Owner in every segment | A split shares segments by hard link between two owners. |
| Owner in the snapshot stream | 71cff9e could not read it, and the receiver is the new owner anyway. |
| **Owner in the manifest** | Chosen: 24 bytes. Open, Import and Clone name it. |

There is no cluster ID in the owner, because a node ID is random and never changes cluster.

The plan was that a version 1 store gets its owner "with the next manifest write". That is a trap:
Open starts a merge if one is due, and its manifest would give a misplaced store to the wrong replica
before the caller has looked at the state record. Moving the directory back would then make it corrupt.
A store without an owner therefore does not merge until its caller commits.

## The segments

| Option | Verdict |
|---|---|
| Footer checksum in the manifest | Misses single blocks, and files that differ only in values. Kept for version 1 segments, which have nothing else. |
| Checksum of the whole file in the manifest | Open would read every byte, and later damage would be missed. |
| Salt computed from the owner and the number | Deterministic, but numbers restart at each snapshot import and repeat after a crash, for the same owner. |
| Salt per partition, computed from its contents and listed in the footer | Deterministic and complete, but a second segment layout and a second pass over each byte. Not built. |
| **Random salt per file, only in the manifest** | Chosen. The read path is unchanged, and version 1 is the special case of a computed salt. |

A CRC is linear in its start value, so foreign data passes only if the two start values are equal: once
in 2^32. The simulation supplies the salts from its seed.

The property test needs two stores with equal names, sizes and offsets. The first attempt changed one
value byte and got different sizes, because compression depends on it. Blocks of one cell are too small
to compress. With the salt set back to the segment's number, the three kinds of damage "from another
store" and the whole-block test fail; the other seven kinds were already caught.

Version 1 segments are not rewritten at the upgrade. That would copy every byte at 16 MiB/s to close a
case that needs two files with the same number and the same block boundaries.

## Read errors

Every error of an open or a read is `ErrUnreadable`, except a short list that describes the process
(`EMFILE`, `ENOMEM`, `ENOSPC` and the like). A list of I/O errors would miss `EBADMSG` and `EUCLEAN`, which
file systems return for their own damage, and those would be retried forever. `link` is the opposite: `EPERM`
and `EMLINK` say nothing about the source, so only `EIO` and `ENOENT` count.

`mvcc` passed the store's errors on unchanged, but it ignored a cell of unknown kind in reads, read a
truncated counter as zero, and panicked on an empty value or in the garbage filter. All are `ErrCorrupt` now.

## Full disks

- **A merge without room** wrote until `ENOSPC`, deleted its output and began again after the next
  checkpoint. It now compares its output with the free space first.
  - Skipping the merge that does not fit is not enough: the planner picks the longest tier, so that tier
    would starve the small ones. The limit is therefore an input of the planner.
  - A fixed reserve of 1 GiB would stop even tiny merges on a nearly full disk. The reserve is the
    output's size, up to 1 GiB.
  - A checkpoint that waits for a merge used to plan twice. With free space as an input the second plan
    can be empty, and the wait would never end. It queues the first plan.
  - A quota is invisible to `statfs`, so failed merges also back off: 7 attempts in 65 checkpoints, not 65.
- **Retired stores** are deleted on an actual `ENOSPC`, not at a threshold, because they may be the last
  copy. The retry is at the level of one file write, since a checkpoint's cells can be iterated only once.
  A failed sync is not repeated: it frees space and fails the checkpoint.
- **A failed directory sync** after a rename was never repeated, because the next call found the directory
  in place. Destroy had the same fault. Every path that finds its work already done now syncs the parent,
  which needs no state and costs one sync per Open.

## The write buffer beyond 4 GiB

A locator had 32 bits of hash and 32 bits of address, and the address overflowed silently.
`go test ./internal/mvcc -run '^$' -bench WriteBuffer -benchtime 15x`, seven alternating runs on a
shared 32-core AMD EPYC with a load average of 12 to 29, in ns per record:

| Locator | Range | Median (min to max) | Former code in the same runs |
|---|---|---|---|
| 12 bytes: hash, chunk, offset | 2^31 records | 309 (247 to 319) | 264 (213 to 308) |
| 8 bytes, records aligned to 16 | 64 GiB | 284 (247 to 313) | 264 (213 to 308) |
| **8 bytes: 28 bits of hash, 36 of address** | 64 GiB | 252 (240 to 269) | 244 (220 to 267) |

The last row used keys within 1/32 of a table, which is the harder case for a short hash, and the others
a whole table. The noise is as large as the differences, but only the last option adds no memory. Records
with equal short hashes are sorted by comparison, as before. The server's budget for all write buffers is
now at most 32 GiB, and a buffer panics instead of passing 64 GiB.

## Folding a counter's newest cell

The filter could only keep or drop a cell, and the newest cell of a counter must stay. It now returns the
part of the value to keep. For a cell wholly at or below the collection point that is the header, a prefix, so
nothing is copied and 71cff9e reads the result. `-bench ReadIdleCounter`, one run each, same machine:

| Deltas | Before | After |
|---|---|---|
| 1 | 2.2 µs | 2.0 µs |
| 10,000 | 84 µs | 2.3 µs |
| 100,000 | 681 µs | 1.9 µs |

This needs a merge. In an idle store with less than a quarter of garbage, the cell keeps its deltas. A
separate header cell at each checkpoint would not wait, but it needs a second version number per log
index, which a 71cff9e replica that received the snapshot would later undercut. [storage-format-2.md](storage-format-2.md#counters) found one.
