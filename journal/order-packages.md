# Splitting the order package

`order` had 5,300 lines, and one `Service` type through which every file reached every other. The transaction layer beneath it is to be
replaced, so the goal was that stored formats and business rules do not move with it.

| Package | Knows | Uses of the coordinator |
|---|---|---|
| `schema` | Bytes | None |
| `rules` | Requests, `kv.Mutation`, `txn.Result` | None |
| `write` | Lookups, retries, copies of one order ID | `IsOverloaded`, `Submit`, `Fence`, `Inspect`, `Read` |
| `query` | Pages, cursors, the item cache | `Read`, `Scan` |
| `feed` | Passes | `Scan` |
| `expiry` | Queues | `Read`, `Scan`, `Submit`, `SetExpiryCursor` |
| `restore` | Markers, receipts, backup rows | `Submit`, `Fence`, `Inspect`, `Read`, `Scan`, `Restore` |

Rules inside `schema` would have been one package fewer, but a rule may change and an encoding may not. For that reason `FastLayout` now lists a record's keys
itself, instead of building a placement's mutations. `TestRecordImpliesExactlyThePrewrittenKeys` keeps the two equal.

The simulation's fingerprints of seeds 1 to 8 are the same before and after the split.

Tests moved with their code. The expiry case of `TestOnlyPlacementsMayCommitFast` became `TestExpiryDoesNotCommitFast`, and the
validation in `TestRecordRoundTrip` moved to `TestRejectionsMatchTheirMutations`.
