# Another shard's whole version 1 segment was accepted

**Found by** an independent check of the fix of [the misplaced block](bug-version1-segment-accepts-foreign-block.md).

**How it showed.** Before an upgrade, one shard's segment replaced another's of the same number and size. A confirmed order then resolved as "aborted".

**Cause.** The file agreed with its own footer, which a version 1 manifest does not identify.

**Fix.** When a store is loaded, each version 1 segment must overlap the range of its run and that of the state record. It need not lie within
them, since a split shares segments. The check uses only the footers, and costs no I/O.

**Test.** `TestVersion1SegmentOutsideRangeIsCorrupt` in `internal/storage`.
