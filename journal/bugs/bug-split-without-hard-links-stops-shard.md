# Without hard links, the first split stopped its range

**Found by** an independent check of the storage environment.

**How it showed.** With `link(2)` failing on every server, the cluster worked until a shard split. Its replicas then restarted forever.

**Cause.** A child links its parent's segments, and nothing tested that before the split had committed.

**Fix.** A server links a temporary file when it starts, and refuses a file system that does not support that. A full disk does not
prevent the start.

**Cost.** No server starts on exFAT, or on a FUSE file system without links.

**Test.** `TestFileSystemWithoutHardLinksIsRefused` in `internal/node`.
