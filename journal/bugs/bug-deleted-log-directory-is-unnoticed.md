# A server whose directory was deleted acknowledged commits into unlinked files

**Found by** an independent check of the paths that delete data.

**How it showed.** A minute after `rm -r` of its data directory, a server was ready, voted and led. It had no log on any disk.

**Cause.** The log looked for its directory only after a failed write, and writes to open, unlinked files succeed. The stores
created the directory again.

**Fix.** After each fsync of the log, `durable.PinnedFS` compares the file at its path with the open one. If they differ, the
write fails, so nothing is acknowledged, and the server exits. Every second it checks the directories, `LOCK`, `identity.json` and
the other log files. A pinned directory cannot be created again. See [the late mount](bug-late-mount-is-overwritten.md).

**Cost.** One `stat` for each fsync of the log. A server also exits if only `store/stores` or one log file disappears.

**Tests.** `TestSyncOfUnlinkedFileFails` and `TestDeletedPinnedDirectoryIsNotCreatedAgain` in `internal/durable`;
`TestDeletedFileOfOpenDirectoryIsFatal` in `internal/node`.
