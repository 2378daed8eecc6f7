# A read without keys accepted an expired snapshot, and ended other readers' holds

**Found by** an independent check of the API.

**Symptom.** `ReadSnapshot` without keys succeeded at an expired snapshot. While it was repeated, a listing on the same gateway
failed with `OUT_OF_RANGE`.

**Cause.** Only shards check the safe point, and that read reached none. The gateway then took its refused hold to cover every
later snapshot for 10 s.

**Fix.** A read of a given snapshot without keys waits for a hold of its own, and returns its refusal. A hold that fails covers
nothing.

**Cost.** One request to the metadata leader for each such read.

**Tests.** `TestExpiredSnapshotIsRefusedAndCoversNoOther`.
