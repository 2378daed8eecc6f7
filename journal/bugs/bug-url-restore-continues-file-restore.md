# `restore URL` continued the interrupted restore of a file

**Found by** an independent test of the backup (`url_restore_continues_file_restore`).

**Symptom.** The cluster opened with rows of both backups, at the file's time, and the command exited with 0.

**Cause.** The marker held only a timestamp, which any continuous backup adopted. Only those wrote a source, in a second key.

**Fix.** The marker holds the whole `Claim`: the timestamp, the source, and whether the time was the latest. Both kinds of restore use `ClaimCluster`.
Fencing the source before the marker would work too, but leaves a state with only one of them. A marker of c7968569 is completed from its second key.
The same rule refuses a call with `snapshot_ts` on an open cluster that was restored from a file.

A resumed restore also queues only the parts of its ranges that have no receipt, so `row_count` counts no row twice.

**Cost.** The marker is longer, so c7968569 cannot resume a restore that this release has begun.

**Tests.** `TestRestoreDoesNotContinueThatOfAnotherSource`, `TestRepeatedRestoreContinuesOnlyItsOwnSourceAndTime`, `TestClaimsOfEveryReleaseAreRead`.
