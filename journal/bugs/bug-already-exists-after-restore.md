# An `ALREADY_EXISTS` after a restore was the recorder's mistake

**Found by** a recorded check of calls, once.

**Symptom.** On a restored cluster a release got `ALREADY_EXISTS`, although the joined record had no other release with its ID.

**Cause.** A backup may hold failures that were recorded after its snapshot, and the recorder left those out of the joined record. It reuses request IDs across
kinds of calls, so it sent a new release under the ID of a release that had failed on the source during the backup.

**Evidence.** With half of the IDs reused, c7968569 gave 7 such answers in three runs without faults. For each, the source's record had a failed call
of that kind and ID. Once the recorder no longer reused the IDs of failures from after the backup's start, two runs gave none.

**Fix.** Only the recorder changed.
