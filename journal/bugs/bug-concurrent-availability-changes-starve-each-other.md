# Hundreds of concurrent availability changes of one item starve each other

**Found by** seed 52004966 of `TestSeeds`, on 56969885, which fails its limit of 60 s for the last answers.

**Symptom.** An outage leaves 285 different `SetAvailability` calls for one item without a result, and their clients repeat them together. For 45 s about one a second commits,
and most other calls of the run are refused too. The last ends 65 s after the repeats began. With a limit of 5 minutes, which was tried and not kept, the seed passes every check: no answer is wrong.

**Cause.** Each call reads the item's gate, and replaces it on the condition that it is unchanged. One commit therefore fails the attempts of all others, which read and queue again, so n calls take
up to n²/2 attempts. The seed's coordinator timeout of 300 ms, against the default of 12 s, also ends attempts while they queue: there were 41,511 retries.

With the default timeouts, no fault and up to 7 ms of delay for each message, 28 to 31 of 300 simultaneous calls commit, and the others are refused after 3 s (12 seeds). Without that delay all commit, in 2.7 s (2 seeds).

**Not fixed.** It was found after the last change of the product, and the call is an operator's. No option was built.

| Option | Expected effect |
|---|---|
| A gateway runs one change of an item at a time | As many competitors as gateways |
| A random backoff after a conflict | Fewer failed attempts, and no order among the calls |
| The shard merges the fields into the gate | No conflict, but a new mutation, and the shard must check the window |

**Test.** `TestKnownBugManyAvailabilityChangesOfOneItemAreRefused` in `test/sim`.
