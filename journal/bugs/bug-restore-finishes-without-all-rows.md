# The Restore call opened a cluster without all rows

**Found by** a review of the [fix for a recreated cluster](bug-restore-continues-on-recreated-cluster.md).

**Symptom.** A program sent `finish` after a failed or unfinished `Restore` call, or had skipped a page. The cluster opened without those rows.

**Cause.** Nothing in a backup's rows said how many there were.

**Fix.** `Backup` wraps each row with its number in its partition, and flags the last. The page token carries the next number, and an empty last page gets a row without data.
After its rows, a `Restore` call writes a receipt with the ranges of their numbers. `finish` reads the receipts, and refuses while a number is missing, or no row has arrived.
Callers need no change, since rows are opaque. `jorvik backup` removes the numbers: its file has a digest, and stays readable by earlier releases.
The `backup` command of an earlier release keeps them, so its file needs this release's `restore`.

**Rejected.** Counting the rows at `finish` scans terabytes in one call. A count from the caller breaks every released program, and one that skips a page would count wrongly too.
A link from each row to the next key can name a fence that was written after its page was read, and the backup would then never restore.
Recognizing an earlier release's command by its gRPC library and page sizes, and giving it no numbers, was built (420be3e) and removed. It was a guess, existed only for
old programs, and took the check from every program that is built on an earlier Go client.

**What cannot be fixed.** A row that was read below gateway version 3 depends only on its own contents and on `snapshot_ts`. So such a backup without a coupon's row equals,
byte for byte, the whole backup of a cluster that never had the coupon, which must restore. No target can tell them apart. The same holds for a program that sends a part of a backup file's rows.

**Cost.** One more write for each `Restore` call, and a receipt of about 50 bytes that stays; about 6 bytes a row if the rows are shuffled (calculated).
A cluster of an earlier release refuses numbered rows. Only this release's command restores an empty backup of an earlier release.

**Tests.** `TestRestoreDoesNotFinishWithoutAllRows`, `TestBackupOfAnEmptyClusterRestores`, `TestFilesWithNumberedRowsOrNoRowsRestore`, `TestBackupCommandOfEachReleaseCopiesACurrentCluster` and `TestReceiptsOfShuffledRowsAreCompleteOnlyWithTheLastCall`.
`TestKnownBugRestoreCallFinishesWithoutAllUnnumberedRows` shows the rest.
