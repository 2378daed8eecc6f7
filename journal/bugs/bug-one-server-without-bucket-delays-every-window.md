# One server without the bucket delayed every window

**Found by** an independent test of the project's assumptions (`one_server_without_bucket_delays_every_window`).

**Symptom.** The lag stayed at 32 to 64 s.

**Cause.** Each window began with the shard's leader again, whose task took 30 s to fail.

**Fix.** A write fails after 2 s, and the coordinator avoids that server for 30 s ([design](../backup-requests.md)). The script measures a lag of 1.1 to 6.0 s.

**Cost.** One window in 30 s is 2 s later while the fault lasts.

**Test.** `TestLaterWindowsAvoidAServerWhoseWritesTimeOut`.
