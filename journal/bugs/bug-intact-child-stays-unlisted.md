# The directory did not list an intact child beside a lost parent

**Found by** an independent check of the [fix for given-up children](bug-second-accepted-loss-recovers-given-up-child.md), which caused it.

**Symptom.** A parent had an accepted loss, split, and then lost every store, while the metadata group continued from a copy from before the split. The child's three voters never stopped, but its rows could not be read. 838b2c3 lists that child.

**Cause.** `hasOtherOwner` lists the child of a shard with an accepted loss only after that shard has reported the split.

**Not fixed.** Without that report, the child looks like a given-up one that has had an accepted loss of its own: both have a term above the parent's. No change was tried. The rule stays, because the bug that it
fixes gave two shards the same keys, and this one loses nothing. In the case found, the parent's keys need a restore anyway.

**Test.** `TestKnownBugIntactChildOfASilentParentWithAnAcceptedLossStaysUnlisted` in `internal/meta`.
