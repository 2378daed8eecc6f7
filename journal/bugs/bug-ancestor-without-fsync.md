# A server could not start below a directory that lacks fsync

**Found by** an independent reading of `internal/durable`.

**How it showed.** Creating the data directory failed with `EINVAL` if an ancestor was on a file system without fsync, such as squashfs.

**Cause.** `CreateDirectory` syncs every ancestor, and ignored only permission errors.

**Fix.** It also ignores `EINVAL`, `EROFS` and "not supported" from an ancestor. The directory itself must still sync. That costs nothing.

**Test.** `TestDirectoryIsCreatedBelowAncestorWithoutSync` in `internal/durable`.
