# Five defaults that gave wrong results

Each was documented, and each let an ordinary mistake sell a unit twice, early or for nothing.

## SetAvailability replaced all three fields

A pause erased the window, and a new `closes_at` ended a pause. The call is now a patch. Concurrent patches must not lose each other's fields.

| Option | Verdict |
|---|---|
| The shard merges the patch into the gate | No retry, but a new lock encoding, and the shard would need the rule that the window is not empty. |
| A version key for each item, changed with `CompareAndPut` | Doubles the keys of a call, and adds a row that every listing must skip. |
| Read the gates, and give `SetGate` an `Expected` | Chosen. The lock already encodes that field, so no format changes. A mismatch reads again. An A-B-A change is harmless, because the result depends only on the value. |

The call now takes a lookup and a read before its transaction. The lookup answers a repeat while an item's shard is down, as before.
Ten calls on the item of `bench --workload hot`, with three servers, a gateway and the load on three shared cores, one run each:

| Offered orders/s | 09c3f79, ms | Now, ms |
|---|---|---|
| 5,000 | 61 to 130 | 90 to 159 |
| 150,000, an overload; the last calls may follow its end | 61 to 1,315, and one refusal | 92 to 1,636 |

Earlier releases stored a hash of all three fields. The new hash adds the set of given fields, and a stored result matches either.
A request without any field was the documented way to resume, so it is invalid only after the lookup has found no result.

## An amount of 0

proto3 omits a zero, and JavaScript encodes `undefined` and NaN as one. `optional int64 amount` would not catch NaN, and would make every
old free order look absent. So gRPC needs `is_free`. `is_free` with another amount is refused, since one of the two is a mistake.

## Untagged cursors

The rule is: 0, the cluster's tag, or the cluster's ID. The first design used only the header `jorvik-cluster-id`. But the Go client
sends that by itself, with the ID of whichever cluster it has found, so the commands would have kept the bug. The requests now have
`cluster_id`, which overrides the header, and the Go client always sets it. A program built with an earlier client still sends only the header, and is not protected.

The rule would have refused the cluster's own cursors in two ordinary cases, so both now have a tag. An empty cluster rounded its
cursors to the end of a millisecond. And for up to 250 ms after a failover of the oracle, which is when consumers reconnect, the
oracle did not pass the tag within the 1 ms that a gateway waited. It now waits up to 255 ms.

## Restore without all rows

Rows of a file or of an early release carry no numbers. Counting the stored rows at the end would scan the whole cluster, and refusing such rows would strand
old backups. The caller now numbers them, with `first_row_index` and `row_count`, and the existing receipts do the rest. A forgotten index repeats row 0, which fails safely.

`restore` of a pipe cannot verify first without a copy on disk. It validates each row, claims the cluster only after a checksum has covered the
snapshot, and finishes only after the digest. The file's version was patched in after the last row; it is now always 4, so a backup is one pass.

A hangup cancels the command. An unnamed temporary file (`O_TMPFILE`) would also survive SIGKILL, but NFS lacks it, and an operator could not see the progress.

## Restored holds

A late capture must commit below the resumption, and a reconciliation may capture very many.

| Option | Verdict |
|---|---|
| Each late capture rewrites a marker | Exact, but one capture at a time. |
| A lease: a capture that saw no resumption at `S` commits before `S` + 2 s | The resumption must wait 2 s of the oracle's time, which nearly stops after a restore from a machine whose clock was ahead. |
| A counter that late captures decrement, and whose gate the resumption closes | Chosen. It is the rule that already orders placements and pauses. |

A restore creates the counter only if it writes a hold with a timeout, so other restores give no warning. `audit` cannot know when a cluster, or the source
of its backup, was suspended, so the record marks a late capture.

## Tests

`go test ./test/mutation -run EachSafeDefault -safe-defaults` removes ten of these rules in turn, and each fails its test.

| Test | Change |
|---|---|
| `TestKnownBugUntaggedCursorOfAnotherClusterIsAccepted`, `TestKnownBugRestoreCallFinishesWithoutAllUnnumberedRows` | Now `TestUntaggedCursorNeedsItsClusterID` and `TestRestoreOfUnnumberedRowsDoesNotFinishWithoutAll`. |
| `TestUpgradeGivesNoFinalFailure`, `TestRowsOfVersion2AreMarkedAndRefusedByVersion1`, `TestResumeTokenNeedsGatewayVersion3`, `TestCommittedOrderWithoutAReadableStateDoesNotExitAsFailed` | Deleted with the code for gateways of earlier releases. `TestPageTokenWorksOnlyInItsCluster` lost its mixed versions. |
| `TestBackupRefusesStandardOutput` | Replaced by `TestBackupAndRestoreThroughPipes`. |
| `TestOnePartitionCountOrAnUnnumberedRowCompletesARestore` | An unnumbered row no longer does. |
| `TestRestoredHoldsExpireOnlyAfterTheRestore` | Requires the expiries to follow the resumption. |
| `TestCursorsOfAnEmptyClusterDifferFromBackupsOfTheSameMillisecond` | Requires the tag. `TestUntaggedCursorOfAnEmptyClusterIsRoundedDown` has the rounding. |
| `TestAuditFindsMissingRowOfEachTable` | Numbers its rows. |
| Tests with an amount of 0, a `commit_ts` as a cursor, or a resumption without fields | Set `is_free`, the cluster's ID, or `paused`. |
| The simulation's availability changes | Send up to three concurrent patches, which the checker merges in commit order. So every seed takes another course. |
