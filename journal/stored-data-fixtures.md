# Fixtures of a killed cluster, and of each release's backup

**Problem.** The formats of locks, log entries and stores are about to change. The directories in `test/format/testdata`
came from one simulated server with a dozen orders, and their tests call internal packages that change with the formats.
No test restored the stored backups; others built each release from git to get one.

**Decision.** Two tests with real processes, which use only the public API.

`version3-cluster.tar.zst` (1.76 MB) has the three directories that 09c3f79 wrote, and every gRPC call with its answer.
All four processes were stopped and killed at once, after 2,192 sessions, just after `GetStatus` had counted 138 locks in 13 shards.
Every data shard has a checkpoint, and a log beyond it. There are 1,279 committed orders, every reason for a rejection, 86 aborts,
200 refunds and 51 calls without an answer. The test computes the expected rows from the calls alone. It reads before it repeats any call,
and checks again after killing the servers of the current build.

| Attempt | Result |
|---|---|
| `--split-size=64KiB`, for checkpoints under load | Refused: the minimum is 1 MiB. This fixture has no split; `version3` has one. |
| 32 callers, 2,500 sessions, zip | 2.4 MB, and no checkpoint yet |
| 32 callers until every shard has a checkpoint, one zstd window | 4.2 MB |
| 3 callers until then, and 32 more for 500 sessions | 1.76 MB. A light load fills the log with padding, which triggers checkpoints and compresses well. |

**Addresses.** A directory is bound to its address, so the test uses ports 10500 to 10509, and concurrent runs wait for each other.

**Dates.** A hold with a timeout may be held or expired, but never expired before its deadline, and an overdue one must expire.
With `time.Now` shifted through a build overlay, both tests pass 5 years later and 200 days earlier. At 400 days earlier
`restore` refuses the backups, as it does any that is more than a year ahead of the clock.

**Can it fail?** With the locks of checkpoints ignored on opening, the cluster does not start, and the test fails.

**Deleted tests.** `TestBackupOfEachReleaseRestoresWhole` and `TestBackupOfReleasedClusterRestores` of `test/fault` built each release to write a backup.
The first now runs on the stored files, in `test/format`. The second also showed that a release's own `backup` settles live locks, which no change here can affect.
