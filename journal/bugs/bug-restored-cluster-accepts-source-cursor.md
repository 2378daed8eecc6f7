# A restored cluster accepted a later cursor of its source

**Found by** an independent check of the documented limits.

**Symptom.** A consumer polled the source after the restore, and moved to the copy with that cursor. It got no error,
missed a confirmed order, and kept one that did not exist.

**Cause.** A cursor is only a timestamp, and both clusters' timestamps follow the clock.

**Fix.** The 18-bit counter of a millisecond has four *bands*. An oracle counts from 0 in each millisecond, so it rarely leaves band 0.
A restore ends by moving the copy's oracle to a higher band than 0, and another than that of the backup's snapshot, so that a copy of a
copy differs from its source too. The metadata group and the open markers store the band. Gateways refuse a snapshot or a cursor outside it.
Callers need no change.

**Rejected.** A cluster ID beside the cursor alone, which protects only callers that store it. It exists, as [a header](bug-foreign-gateway-halves-backup.md).
A residue class of the lowest bits, because callers get ranges of consecutive timestamps. More bands over several milliseconds,
which would move timestamps away from the clock, and divide the oracle's capacity again.

**What remains.** Two bits cannot identify a cluster. Only the header covers these cases:

- The source is past 131,072 timestamps in a millisecond, which in practice means that its timestamps are ahead of its clocks.
- Two copies of one backup have the same band, which half of them do.
- The copy was restored below gateway version 3, and so has no band.

**Cost.** A restored cluster follows the clock up to 65 million timestamps a second, a quarter of the usual limit (a calculation).
It refuses a `snapshot_ts` that a caller has computed from a date. A client's request to the oracle joins calls only up to 65,535 timestamps.

**Tests.** `TestRestoredClusterRefusesLaterTimestampsOfItsSource`, `TestEveryCallStartsInTheBand` and `TestTimestampBandSurvivesPowerLoss`.
