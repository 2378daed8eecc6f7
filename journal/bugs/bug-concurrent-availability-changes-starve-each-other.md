# Hundreds of concurrent availability changes of one item starve each other

**Found by** seed 52004966 of `TestSeeds`, on 56969885, which fails its limit of 60 s for the last answers.

**Symptom.** An outage leaves 285 different `SetAvailability` calls for one item without a result, and their clients repeat them together. For 45 s about one a second commits,
and most other calls of the run are refused too. The last ends 65 s after the repeats began. With a limit of 5 minutes, which was tried and not kept, the seed passes every check: no answer is wrong.

**Cause.** Each call reads the item's gate, and replaces it on the condition that it is unchanged. One commit therefore fails the attempts of all others, which read and queue again, so n calls take
up to n²/2 attempts. The seed's coordinator timeout of 300 ms, against the default of 12 s, also ends attempts while they queue: there were 41,511 retries.

With the default timeouts, no fault and up to 7 ms of delay for each message, 28 to 31 of 300 simultaneous calls commit, and the others are refused after 3 s (12 seeds). Without that delay all commit, in 2.7 s (2 seeds).

**That cause was only half right.** Making the calls retry one at a time after a conflict changed nothing: the seed had 154 conflicts and 37,510 retries. The attempts queue for the item's lock, and time out there.

**Fix.** A gateway sends one change of an item at a time, in the order of arrival, and refuses one that has waited 3 s. The seed passes. A first form queued a call before it had read its items, so one unavailable item would have delayed the changes of the others.
To rule out a merely different schedule, that form was also switched on
only when the repeats begin, and 6 s later, and both pass. One item still takes only about ten changes a second on that network, since each is a read and a classic commit, so a larger burst is partly refused.

| Option | Expected effect |
|---|---|
| A gateway runs one change of an item at a time | As many competitors as gateways |
| A random backoff after a conflict | Fewer failed attempts, and no order among the calls |
| The shard merges the fields into the gate | No conflict, but a new mutation, and the shard must check the window |

**Tests.** `TestManyAvailabilityChangesOfFewItemsNeedFewAttempts` in `test/sim` replaces the known-bug test. Its 300 changes need at most 1,200 messages with prewrites on 30 seeds, and needed 8,600 to 9,500.
`TestConcurrentAvailabilityChangesKeepEachOthersFields` now uses three gateways, so that its calls still conflict, and it still fails without the condition on the gate.
