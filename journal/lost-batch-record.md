# A capture whose batch record is lost

## Problem

A fast capture is answered before its primary commits. If the metadata group then lost the batch's record, the recovery got a new `batch_ts`,
which was usually past `expires_at`, and rolled the capture back. The hold expired and its unit was sold again, although no order shard had lost anything.

## Options

| Option | Verdict |
|---|---|
| A recovery always ignores a late `batch_ts` | Rejected. Without any loss, a capture that was sent after `expires_at` with a prefetched `start_ts` would commit before it was sent. The model shows it. |
| The same, and a capture is fast only 2.2 s or more before its deadline | Rejected. It relies on clocks, and most captures of a short hold would be classic. |
| The same, and a capture requests its `start_ts` beside its lookup | Exact in every case, and not built. Each capture would wait for the slower of two rounds, to improve a case that needs an accepted loss. |
| A lost record gets the batch's own ID | Rejected. Every unanswered placement of that time could commit up to 200 ms before it was sent. |
| **A recovery ignores a late `batch_ts` only for a batch from before the loss** | Chosen (S38). Nothing changes without a loss. |

The group recognizes its loss by the 2^28 terms that such a recovery skips. The first design used the new cluster ID, which also changes when the metadata group has lost nothing.
The recovery asks for the loss's timestamp only when `batch_ts` is late, so the oracle's messages are unchanged.

The first choice of `commit_ts` was the deadline minus one. That counter is a cursor tag of the last band, which a restored cluster may refuse as a snapshot. It now keeps the counter of `batch_ts`.

The coordinator needed no change: before it refuses a capture it reads the order, which waits for the lock.

## What remains

After such a loss, an answered capture and one that was sent just after `expires_at` and never answered have the same locks. Both commit.
The exact option [was built later](bugs/bug-late-capture-commits-after-accepted-loss.md), and removes that.

## Verification

`test/commitmodel` has a second model, of one capture and its deadline. It finds the former rule's counterexample, and one for each of three weakenings of the new rule.
`TestRecoveryIgnoresALateBatchTimestampOnlyAfterALossOfRecords` and `TestLossTimestampSeparatesTheBatchesThatMayHaveLostTheirRecords` fail under the three mutations of S38.
On six real servers, one metadata voter lagged and everything else was killed while captures were answered. After the accepted loss, the former code had expired 2 of 319 and 5 of 304
answered captures. With S38 none of 325 and 305 was lost, and 2 committed in their last millisecond. A first trial killed only the gateway and the metadata voters, and showed nothing: the commit leaves the gateway with the answer.

Two mutations of S24 quote the new source text, and weaken the same rules as before.
