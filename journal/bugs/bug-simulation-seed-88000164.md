# The simulated operator brought back the old copy that it had just erased

**Found by** seed 88000164 of `TestSeeds`.

**Symptom.** The metadata group asked for the disk with its forced entry. The operator erased an old copy and returned it, in turns, until the timeout.

**Cause.** It returns a server's last replaced disk, and the erasure made the old copy that one. It never reached the disk with the commits.

**Fix.** An erased old copy is returned last. The servers are unchanged, and every commit is still required.

**Cost.** None.

**Test.** Only the seed, which passes with the change on the same commit.
