# `prune` deletes earlier bases although the latest time is not restorable

**Found by** an independent test of the backup's fixes.

**Symptom.** One manifest after the last base was missing. `prune` deleted the earlier base, against the manual.

**Cause.** Its new guard selected the latest time, but did not look for a path to it.

**Fix.** It does, and names the missing manifest. It reads only the objects of the base that it keeps.

**Test.** `TestPruneDeletesNothingIfTheLatestTimeLacksAManifest`.
