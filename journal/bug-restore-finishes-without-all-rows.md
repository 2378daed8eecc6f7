# The Restore call opened a cluster without all rows

**Found by** a review of the [fix for a recreated cluster](bug-restore-continues-on-recreated-cluster.md).

**Symptom.** A program sent `finish` after a failed or unfinished `Restore` call, or had skipped a page. The cluster opened without those rows.

**Cause.** Nothing in a backup's rows said how many there were.

**Fix.** `Backup` wraps each row with its number in its partition, and flags the last. The page token carries the next number, and an empty last page gets a row without data.
After its rows, a `Restore` call writes a receipt with the ranges of their numbers. `finish` reads the receipts, and refuses while a number is missing, or no row has arrived.
Callers need no change, since rows are opaque. `jorvik backup` removes the numbers: its file has a digest, and stays readable by earlier releases.
At first the `backup` command of an earlier release got numbered rows too, which its own `restore` refused. A gateway now recognizes that client by its library, its page sizes and
its lack of a cluster ID, and gives it none. A program that is built on it gets the check once it is rebuilt.

**Rejected.** Counting the rows at `finish` scans terabytes in one call. A count from the caller breaks every released program, and one that skips a page would count wrongly too.
A link from each row to the next key can name a fence that was written after its page was read, and the backup would then never restore.

**What cannot be fixed.** A row that was read below gateway version 3 depends only on its own contents and on `snapshot_ts`. So such a backup without a coupon's row equals,
byte for byte, the whole backup of a cluster that never had the coupon, which must restore. No target can tell them apart. The same holds for a program that sends a part of a backup file's rows.

**Cost.** One more write for each `Restore` call, and a receipt of about 50 bytes that stays; about 6 bytes a row if the rows are shuffled (calculated).
A cluster of an earlier release refuses numbered rows. Only this release's command restores an empty backup of an earlier release.

**Tests.** `TestRestoreDoesNotFinishWithoutAllRows`, `TestBackupOfAnEmptyClusterRestores`, `TestFilesWithNumberedRowsOrNoRowsRestore`, `TestCommandsOfEachReleaseCopyACurrentCluster` and `TestReceiptsOfShuffledRowsAreCompleteOnlyWithTheLastCall`.
`TestKnownBugRestoreCallFinishesWithoutAllUnnumberedRows` shows the rest.
