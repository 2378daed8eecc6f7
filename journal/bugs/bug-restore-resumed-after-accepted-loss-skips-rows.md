# A restore that was resumed after an accepted loss lacked rows

**Found by** an independent test of the operator's tools (`restore_resumed_after_accepted_loss_skips_rows`).

**Symptom.** The repeated `restore URL` exited with 0, and the cluster had 1,579 of 2,000 orders.

**Cause.** The receipts are in another shard than their rows, and the loss kept them.

**Fix.** A cluster whose ID has changed neither begins nor finishes a restore. The backup still exists, so a new cluster loses nothing. Receipts that name the
cluster's ID would let the restore continue, but the loss can also take the claim, and then rows of two backups could mix.

**Cost.** Such a restore starts again in a new cluster.

**Open.** `ACCEPT_LOSS` on a single server keeps the ID. The manual says not to resume a restore there.

**Test.** `TestRestoreDoesNotContinueAfterAnAcceptedLoss`.
