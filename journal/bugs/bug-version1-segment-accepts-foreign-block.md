# A misplaced version 1 block made a confirmed order appear absent

**Found by** an independent check of the documented limits.

**How it showed.** After an upgrade from 71cff9e, one shard's block replaced another's, and `ResolveOrder` answered "aborted".

**Cause.** Version 1 segments with equal numbers have equal salts, so the checksum passed. A merge or a snapshot would have given the
block a new checksum and spread it.

**Fix.** The cursor, through which lookups, scans, merges and snapshots all read, compares each version 1 block with its index page
and footer: the first and last position, the last key, and for each cell the Bloom filter and the version bound. A mismatch is `ErrCorrupt`.
A misplaced index page had the same effect through its filter, so its last position must now be the footer's.

**Limit.** A block of the same length, offset and keys, with no newer version, contradicts nothing that version 1 recorded.

**Cost.** A read of a version 1 block decodes and hashes all of its keys, until a merge replaces the segment.

**Test.** `TestForeignVersion1BlockIsCorrupt` in `internal/storage`, for a lookup, a snapshot and a merge, and `TestForeignVersion1IndexPageIsCorrupt`.
