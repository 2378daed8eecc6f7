# Batch records

## Problem

A fast attempt's `commit_ts` depends on its batch's timestamp, so a recovery must get the same one as the coordinator did, also
from a later oracle (S17). The oracle used to log only a bound every few seconds. Now it logs a record for every flush of every
gateway, and each order waits for that entry. The design load is 20,000 batches a second.

Records are dropped after 5 to 10 s (S25). That needs every order shard, so one dead shard makes them accumulate.

## Where they are kept

No alternative was built; the sizes of the rejected ones are calculations.

| Option | Result |
|---|---|
| A field of the metadata group's JSON state | Rejected. Two timestamps are about 40 bytes of text, and every proposal would be parsed as JSON on the orders' path. |
| A Go map beside that state | Rejected. It takes 16 bytes a record before its overhead, and both expiry and a deterministic checkpoint must visit or sort all of it. |
| Cells in the group's store | Rejected. Each new batch would begin with a lookup on disk. |
| **Sorted blocks of up to 128 records, as two `uvarint` differences each** | Chosen. A record takes 6.7 bytes, a lookup scans one block, and expiry drops whole blocks. |

The 6.7 bytes are from `go test ./internal/tso -run '^$' -bench ApplyRecord -benchtime 100000x`: two million records whose IDs are up to
50 ms old. An hour at the design load is then 485 MB (a calculation), hence the limit of 512 MiB, or 1/32 of `--memory` if that is less.

At the limit the oracle refuses coordinators, which fall back to the classic commit. It never refuses a recovery, because an attempt
with a fast primary lock could then not be settled, and S25 could never run again.

A checkpoint holds all records, and the group writes one every 10 s. That is 1.4 MB at the design load, but grows to the limit during
a long outage of an order shard (calculations). Its cost at that size has not been measured. Cells would be the remedy.

## Keeping the entry off the critical path

| Before | Now | Why |
|---|---|---|
| A client had four requests in flight, and later calls shared the next | 256 | A batch must not wait a round trip for an earlier reply. |
| Every overdue request was resent after 40 ms | Only the oldest is; the others back off to 500 ms | With 256 in flight, a stalled oracle's load would multiply. |
| No entry per round | One entry for all new batches of a round; overlapping rounds start 1 ms apart | A round per request would cost packets to and from every follower. |

`TestRequestsShareEntriesAndWaitForNoEarlierRound` shows both in simulated time: with rounds of 20 ms and 10,000 requests a second,
no request takes over 24 ms, and there is one entry a millisecond. The changes were not timed separately.

## Expiry

X is a timestamp that the leader issued one round earlier, so its age comes from the monotonic clock and a clock jump expires nothing early.
Safety does not depend on that age: the simulation also uses 20 ms. An idle cluster has no records, and sends nothing to its shards.

Only IDs at or below the logged X are "expired". Taking any missing record for expired would be simpler, but after an accepted loss in the
metadata group it would roll back an answered order (`TestLostRecordGetsANewTimestamp`).

## Upgrade

A replica of 71cff9e fails on an entry that is not JSON. So the oracle drops batch requests until it has applied cluster version 2, and the
client resends them. The checkpoint stays plain JSON until the first record, so that an upgraded leader can send its snapshot to an old follower.
