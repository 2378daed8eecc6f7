# Captures commit fast

## Problem

In the whole sale 80% of the committed orders are captured. A capture took four rounds: a lookup of its order, the prewrites, a timestamp, and the
primary's commit. On 90 servers its median was 418 ms, where that of an order was 174.

## Decision

A capture's first attempt is fast, so it takes the lookup and one round of prewrites. Its timestamp is the batch's, and its two commits travel in the
lists of the placements. Four rules change (S16, S21, S23 and S24).

| Rule | Without it |
|---|---|
| The deadline applies to the whole `commit_ts`, not to `batch_ts`. | A read after `expires_at` sees the order held, and pushes a late lock past the deadline, where it commits. |
| A recovery derives that deadline from the captured record. | It commits a capture that its coordinator has refused. |
| A fence and a repeated placement wait for a fast lock on an existing record. | `ResolveOrder` says "held" after the capture was answered. |
| A refused capture still reads its order first. | Another capture, or a recovery of this one, may have committed in time. |

| Option | Why not |
|---|---|
| Fast cancellations and expiries | A return that commits below a snapshot makes an earlier "sold out" false. The remedy makes returns to a counter classic after any failed bound, so the items that matter would stay classic. |
| No lookup | The hold's key needs the shopper ID, which only the record has. A prewrite that returned the record would still need a second round for the hold. |
| A fast late capture of a restored hold | It must be ordered with the resumption of expiry, and its record does not imply the suspension counter's key. |

**A new limit:** after an accepted loss in the metadata group, a lost batch record gets a new timestamp. If that is past the deadline, the recovery rolls
back a capture that was answered and whose primary had not committed. [S38](lost-batch-record.md) has since removed it.

## Gain

The whole sale at 4,000 attempts/s for 15 s, with payments after 3.5 to 5.5 s, a hold timeout of 6 s and 1% abandoned. Three servers and a gateway were
5 ms apart, behind a delaying proxy, on four cores of a guest whose load average was near 180. Alternating runs; p50 / p99 in ms.

| Call | Classic | Fast |
|---|---|---|
| Capture | 145 / 311, 113 / 199, 132 / 228 | **88 / 205, 63 / 139, 73 / 134** |
| Order | 51 / 143, 42 / 98, 49 / 112 | 60 / 162, 45 / 112, 46 / 109 |
| Stock read | 69 / 191, 55 / 137, 67 / 165 | 84 / 224, 60 / 164, 64 / 159 |

A capture's median falls from 2.7 times an order's to 1.5 times. With payments from 0.5 s on, at 6,000/s, the median fell as much, and the 99th percentile did not
(528, 276, 219 against 287, 250, 285). The likely cause is the orphaned lock of an abandoned placement on the hold, which costs a fast attempt an abort before its retry.

Without the delay, at 10,000/s, servers and gateway took 210 µs an attempt against 232, the gateway made 751 oracle requests a second against 992, and the shards 2,726 Raft
proposals against 3,585. That is one run each, and the machine was slower in the run with fast captures, which gathers larger batches, so these are upper bounds.

## The rows that captures load

The sale on 90 servers loaded 94,000 rows a second, beside 127,000 captures and cancellations. They are the lookups of orders whose record has left the write buffer.
With 256 MiB a server, where every record has, three servers loaded 7,581 rows a second for 7,640 such calls. So it is one load each: the prewrite finds the
lookup's row in the leader's ring, and the hold is never read. An overloaded run loaded 1.3 rows a call, because the ring had reused rows in between.

Resident held orders would remove that load, and were not built. Each of three replicas would insert and delete every order, at 0.7 µs each
([measured for balances](batch-path.md)), which is 4 µs an order, and a minute of the sale is nine million records. Of those loads only 1,642 a second read a block from the disk.

## Verification

- An exhaustive model of these rules, outside the repository, has no violation with a placement, a second capture, a cancellation, an expiry, a read, the feed and a
  leader change. It gives a counterexample for each weakened rule, and for the limit above.
- The simulation has a new fault, `stallCapture`, and looks up an order's state after a capture. Its checker **had never compared the `state` beside an outcome**, and now does.
- It detects each of four mutations within 62 seeds. One, of the repeated placement, first escaped about 200 seeds, because a gateway answers its own repeats from a lookup.
- Seeds 910,001 to 911,000 pass. They ran before that lookup sent its second repeat.

## Tests that changed

- `TestOnlyPlacementsMayCommitFast` is `TestOnlyPlacementsAndTimelyCapturesMayCommitFast`, and requires a late capture to be classic. The mutation "a capture is fast" became
  "a cancellation is fast" and "a late capture is fast".
- Two mutations had stopped working. "The answer precedes the primary's lock" did not compile. "A check closes the attempt only without its lock" passed its test, because a
  committed hold now stays in the leader's rows; it has the new `TestCheckThatFindsItsLockClosesTheAttempt`.
- The new fault and calls change what every seed of the simulation does.
