# An expiry that waited delayed the holds of other items

**Found by** a review of the expiry queue, and reproduced in the simulation.

**Symptom.** With one stock shard down, holds that avoided it expired 3.3 s late, although only 1% of the holds needed it. With 90% it was 3.4 s after a sale of 7 s.

**Causes.** A batch counted all its keys as open until its slowest transaction ended. An expiry queued 2 s for a shard that was known to be down,
and its retries used the same limit as new holds. A due hold also waited up to 200 ms for the next tick's timestamp.

**Fix.** Each transaction releases its own key. An expiry is refused after 200 ms once its shard is in an outage. Retries have their own limit, and yield to first tries.
The time since the last tick decides when a hold is read, and the read's fresh snapshot still decides whether it is due. The two traces now have delays of 49 and 55 ms.

At 250,000 expiries a second beside as many orders, three alternating runs on a 32-core VM had a p99 delay of 3.9, 2.0 and 2.1 s before, and 0.57, 0.87 and 3.4 s after.
In the last of those the host withheld 77 s of CPU, against 1 s in the other two and up to 16 s before.
On commit bac90b4 the longest delays were 1.4, 0.69 and 0.52 s, against 2.4, 1.0 and 0.92 s on 838b2c3. The feed's p99 was 3.4, 2.5 and 2.6 s, against 3.6, 1.8 and 1.4 s.

**What remains.** A shard has at most 80 ms of its rate open, and expiries fill only half of a shard's window. Slower transactions therefore lower the rate
(`TestKnownBugSlowExpiriesFallBehindThePromisedRate`). The window binds first: half of its 150 ms sustains no latency above 75 ms, and that trace has about 80 ms.

| Tried | Longest delay |
|---|---|
| No change | 2.7 s |
| 320 ms or 1.28 s of the rate open | 3.0 s, 3.1 s |
| 1.28 s, and the whole window | 1.0 s |
| A window of 600 ms, with 80 ms or 1.28 s open | 1.7 s, 1.5 s |

None is included. With the whole window a wave of expiries would make orders queue, and a longer window lengthens every backlog beyond the silence that marks
a failed leader. A window that follows the latency needs the latency without a backlog, which a gateway cannot observe during an overload.
The monitor's probes have since supplied it ([slow-networks.md](../slow-networks.md)).

**Cost.** One unfinished transaction retains its batch, so a shard may retain 128 batches instead of 8: 1.28 s of its expiries, at about 1 KB each (calculated).
Increments reach a sold-out item steadily instead of every 200 ms.

**Tests.** `TestUnavailableShardDelaysNoExpiryThatAvoidsIt` and `TestHoldDoesNotWaitForTheNextScan` in `test/sim`.
