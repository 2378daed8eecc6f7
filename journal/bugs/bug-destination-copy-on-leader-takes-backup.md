# A copy of the destination on the metadata leader takes the whole backup

**Found by** an independent test of the backup's fixes. Release c7968569 has it too.

**Symptom.** Only the leader had a copy of the directory mounted. `status` showed no error, `stop` exited with 0, and the destination restored 100 of 500 orders.

**Cause.** The manifest's writer was the only judge of which objects exist. It missed those of the others, so it captured every shard itself, into its copy.

**Fix.** A window counts once another metadata voter finds its manifest. If those that reach the archive all lack it, the writer is avoided, and the last confirmed writer keeps the manifests, checks and audits.
Without that preference the leader would be tried again every 30 s, and its audit would ask for a new base each time. A voter that fails has no veto, because one working mount must keep the backup going.

**Cost.** One request by each other voter for a window, of which the fastest adds to the lag. If all their mounts block, that is 2 s.

**Test.** `TestCopyOfTheDestinationOnTheMetadataLeaderTakesNothing` in `test/sim`.
