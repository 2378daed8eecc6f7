# A volume that was mounted under running servers was overwritten

**Found by** an independent check of the paths that delete data.

**How it showed.** `cluster up` started before the volume of `--dir` was mounted, and created a cluster in the empty mount point.
Ten seconds after the mount, idle checkpoints had replaced all 42 manifests of the volume, and its 120 orders were gone.

**Cause.** A server checked its directory only when it opened it, and then created, renamed and deleted files by path.

**Fix.** `durable.PinnedFS` holds the data directory, `store/log` and `store/stores` open, and resolves every path from those
descriptors, through `/proc/self/fd`. No mount or rename can redirect an operation. The server also exits once a path names
another file than the one that it opened.

**Rejected.** A check before each operation leaves a race. `os.Root` refuses a `store/log` that is a symbolic link to another disk,
which the releases accept.

**Cost.** A server on Linux needs `/proc`. On other systems it detects the change within a second, but writes by path until then.
A mount over a single store's directory is not covered.

**Tests.** `TestReplacementOfPinnedDirectoryIsNotChanged` in `internal/durable`.
