# A shard stayed unavailable after damaged stores and an old disk

**Found by** seeds 94006190 and 94008114 of 10,000 new ones. **Open.** It was not tried on real processes.

**Symptom.** A minute after the last fault, one shard still does not answer. Both runs have damaged stores, a disk that returns as an old copy, and crashes.
The simulated operator runs no command. No check of safety fails before that.

**Cause.** Not analysed. In the first run the last message asks for the metadata group, and in the second a shard's leader does not add a replica.
It is not known whether the two share a cause, or whether the wait is needed.

**Fix.** None has been tried.

**Test.** `TestKnownBugShardStaysUnavailableAfterDamagedStoresAndAnOldDisk` replays both seeds.
