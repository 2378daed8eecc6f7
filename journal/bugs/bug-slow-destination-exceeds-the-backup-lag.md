# A slow destination exceeds the backup's lag

**Found by** an independent test of the backup's fixes. It is reduced, and still open.

**Symptom.** At 400 ms a request, the lag reached 10.7 s after the [fix of `stop`](bug-backup-stop-fails-on-slow-bucket.md). Release c7968569 reached 6.3 s, and the promise is 5 s.
That fix limited the promise to 200 ms a request, which has been undone.

**Cause.** A round took one settling second and nine requests, and the next one started after it, so the lag was two rounds. A trace of the bucket's requests showed more:

- A new cluster's leaders were all on one server, which ran four captures at a time. Seven shards thus needed two more requests.
- A leadership's first check had up to six requests, and timed out after 2 s on one server after another. That delayed the first window by 12 s.

By reading, a short check could also lower the timeout that it shares with the write of a manifest, once in 30 s.

**Changes.** The claim's rule and the order of all writes are the same.

- On a bucket, the read of the header overlaps the listing of a manifest's objects, and the listings of a check. A directory keeps the sequence, because each blocked request holds a thread.
- If a window makes its round exceed the interval, the next round's check and settling second overlap its end. The next seal still follows the manifest. The model's writers take such early timestamps.
- A server runs eight captures of changes at a time.
- A check can only raise the timeout.

The first two changes gave 7.4 s in the simulation, but 10.4 s on processes, which led to the trace. With all of them, the script's highest lag is 8.4 s, in one run on shared cores.

**Not changed.** The listing of the bases must follow that of the claims, or it could miss the base behind which a prune has deleted a rival's claim. A capture's read of the header must precede its write,
or an emptied destination would get objects. A claim beside the captures would save one request, but could reach another directory than the manifest. With windows of 3 s and the settling second,
5 s allow only two requests of 400 ms, so the promise needs shorter windows that overlap.

**Cost.** The buffers of a server's captures of changes can double, to 24 objects of at most 8 MiB and their encodings. A blocked mount reaches its 32 calls sooner.

**Tests.** `TestSlowWindowOverlapsTheStartOfTheNextRound` and `TestKnownBugSlowDestinationExceedsTheBackupLag` in `test/sim`. `TestTasksReadTheHeaderAndListConcurrently` and
`TestFastCheckKeepsTheTimeoutOfSlowManifests` in `internal/backup/continuous`. Only the script shows the number of captures.
The model passed 150 new seeds from 500000, and the two random simulations of the backup 150 from 310000.
