# The directory's word deleted a corrupt replica's files

**Found by** reading the code beside an earlier fix, and reproduced in the simulator only.

**Symptom.** A descriptor with three voters deleted a retired store, although the group had two.

**Cause.** The directory can have a descriptor from a copy that has run, and nothing checked it.

**Fix.** The descriptor only starts a survey. The store is deleted if a confirmed leader has three voters without it, and no answering replica or tombstone has another history.

**Cost.** One survey for each heartbeat until then. A full disk still evicts a retired store.

**Test.** `TestDirectoryAloneDeletesNoRetiredStore` in `internal/replica`.
