# Failed tasks filled the destination with unlisted objects

**Found by** an independent test of the backup (`full_destination_fills_with_unlisted_objects`).

**Symptom.** A volume that was enlarged from 80% to 150% of the backup's size stayed full, and `prune` deleted nothing.

**Cause.** One failed write discarded the task, and the next wrote the whole shard under new names.

**Fix.** A task retries a write under its name, and deletes its objects if it fails ([design](../backup-requests.md)).

**Cost.** Servers now send deletions to a bucket. Without that permission the objects stay until a `prune` passes them.
The objects of a task whose server crashes also stay until then.

**Test.** `TestBaseCompletesOnceItsFullDestinationIsEnlarged`.
