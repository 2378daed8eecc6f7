# A file system without a size never got a merge

**Found by** an independent test of the project's assumptions (`zero_size_file_system_never_merges`).

**Symptom.** On an unlimited tmpfs, merges waited for free space without end.

**Cause.** statfs(2) succeeds there with zero blocks. Two of four callers checked for that.

**Fix.** `PinnedFS.GetDiskUsage`, through which every caller reads it, fails for such a file system. Each already handles that.

**Cost.** None.

**Tests.** `TestFileSystemWithoutASizeReportsNoUsage`.
