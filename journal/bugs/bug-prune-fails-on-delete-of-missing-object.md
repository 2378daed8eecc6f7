# `prune` failed where the deletion of a missing object gives 404

**Found by** an independent test of the project's assumptions (`prune_fails_on_delete_of_missing_object`).

**Symptom.** After one lost reply, `prune` exited with `NoSuchKey`.

**Cause.** minio-go accepts only 204, which Amazon S3 gives for a missing object, and other stores do not.

**Fix.** `Delete` ignores `NoSuchKey`, as its contract says.

**Cost.** None.

**Test.** `TestDeleteAcceptsNoSuchKey`.
