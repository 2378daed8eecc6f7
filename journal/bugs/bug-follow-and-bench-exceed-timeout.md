# `export --follow` and `bench` outlasted `--timeout`

**Found by** an independent check of the commands.

**Symptom.** With `--timeout 2s`, `--follow` kept waiting while a gateway waited for a shard, and `bench` waited 10 s after its schedule for a paused gateway.

**Cause.** The client's watch ends only without a gateway, and `bench` had fixed waits.

**Fix.** `--follow` fails once the feed has been silent for `--timeout`; the time of its own output does not count. Both waits of `bench` after its schedule end at `--timeout`. The schedule itself is open-loop, and runs to its end.

**Cost.** By default `bench` waits 30 s instead of 45 s for its last answers.

**Test.** `TestFollowEndsAtItsTimeoutWhileTheFeedWaitsForAShard` and `TestBenchStopsWaitingAtItsTimeout`.
