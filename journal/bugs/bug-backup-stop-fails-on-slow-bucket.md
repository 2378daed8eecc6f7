# With a slow bucket, `backup stop` ends without the latest changes

**Found by** an independent test of the backup's fixes, which had caused it.

**Symptom.** At 400 ms a request, most stops exited with 1, and the lag reached 11.3 s. Release c7968569 passed with 6.3 s.

**Cause.** The claim, the check of the objects and the second server's confirmation had doubled a window's six sequential requests. A stop needs the rest of one round and another, and still had 6 s.

**Fix.** A round's check now overlaps the second for which its timestamp settles, and a confirmation is one request, which leaves nine. A stop waits for three of the last healthy rounds if that exceeds 6 s, up to 20 s. Its caller repeats the call meanwhile.
Acquiring the claim beside the captures would hide two more requests, and was not built.

**Cost.** A stop takes longer on such a bucket. The lag has [its own report](bug-slow-destination-exceeds-the-backup-lag.md).

**Test.** `TestStopWaitsForASlowDestination` in `test/sim`.
