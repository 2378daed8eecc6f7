# A few carts got the orders for a single sold-out item refused

**Found by** an independent check of the fix for [late expiries of carts](bug-expiry-starves-on-sold-out-items.md), which had caused it.

**Symptom.** At a round trip of 25 ms with 1% of attempts abandoned, ten two-line carts a second got 19% to 80% of the item's orders refused. Without the carts, almost none was.

**Cause.** One waiting cart kept its shard from joining deferral periods for 2.6 s.

**Fix.** A shard joins none only while its waiting carts lead the first attempts of single items by 64 (`countWaiter`). A retry whose priority is below its `start_ts` counts as neither.

Six simulated seeds of 40,000 orders each, at a longest one-way delay of 30 ms, in which every hold expires:

| Sale | Refused before | After | Holds over 2 s late before | After |
|---|---|---|---|---|
| 0.2% carts | 41,552 | 0 | 205 | 273 |
| No carts | 0 | 0 | 177 | 177 |
| 0.2% carts, and 500 restocks a second | 124,426 | 34,101 | 56 | 2,030 |
| No carts, and 500 restocks a second | 8,362 | 8,362 | 1,091 | 1,091 |

The original case ran four times on a machine at four to five times its cores. All four runs failed before. Two refused nothing after, and so did two without carts.

**Rejected.** Counting every other decrement as a single item took the old carts of a sale of carts for single items: 1,657 holds expired late instead of 122.
Setting the limit at a lead of one let the first cart of a sale prevent joins for 2.6 s.

**What remains.** With 10% carts, their retries often outnumber the other waiters, and little changes.

**Cost.** A sale with few carts has the late expiries of one without carts, as the table shows.

**Test.** `TestOnlyASaleOfCartsPreventsJoinedPeriods` in `internal/shard`.
