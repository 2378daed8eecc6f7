# Revocations, blocks and shortfalls

A shop could stop leaked coupons only with dummy orders, and could not block a bot. With 10 units loaded, 3 real and 8 held, the correction was
refused, and the cancelled units sold again. An order that uses none of the three must cost what it did, so each reuses a key that a placement already locks.

| Correction | Chosen | Rejected |
|---|---|---|
| Revoked coupon | The value `0x00`, on which a `CompareAndPut` fails with `StatusClosed`. It stays resident. | The value in the failure's reply: a logged failure stores only a status, and a recovery must build the same fence. A set of revoked codes: one more key for each order. |
| Blocked account | A paused gate on the balance, which is the rule of availability | A flag row: one more lock for each order |
| Shortfall | A signed counter, and a delta under its exclusive lock (S41) | A second counter: every cancellation would have to lock both. An escrow delta without a bound: a placement that is already locked would commit after it, below zero. |

## What was not obvious

- **A free order adds 0 to the balance**, and a gate refused only decrements. The cancellation of a free order and a refund of units alone also add 0,
  and must pass. So the placement sets a flag in the mutation's first byte, only when its amount is 0.
- **The escrow table needed no change.** It already compared signed values, for the sums of adjustments. `test/commitmodel` checks the counter with exact
  timestamps in 29,929 states, and six weakened rules each give a counterexample. Computing with `max(V, 0)` makes `STOCK_RESERVED` false. Answering
  `SOLD_OUT` whenever V is negative is false too, because a restock may have committed at its primary.
- **A negative counter is also what overselling looks like.** `audit` would have lost its main check. It now requires a shortfall to be within the
  item's reductions with `allow_shortfall`. The simulation and `verify` have the exact rule: V is not negative at the timestamp of any other decrement.
- **A revocation has no `commit_ts` in its answer.** The checkers bound it by the first send, and by the first snapshot that shows it or follows the answer.
- **An export would have made a revoked coupon spendable** in another cluster, since its `redeemed_by_order_id` is empty. The export has the column `revoked`,
  and an import treats it as a redemption. The column is defined only beside `redeemed_by_order_id`; in other files it may mean anything.
- `import accounts` at first refused an export with a blocked account. That broke importing an export into its own cluster, so it ignores the column
  and reports that, as it does for the totals.

## Measurements

`bench/corrections.sh` times them beside orders for one item.

A revocation is one classic transaction for each coupon, like an import. Without a sale, a million took 5.2 s and 9.5 µs of the cluster's CPU each, against 3.7 s
and 7.2 µs for their import. The difference is a lookup in the store (17% of a server's time): a primary needs its rollback records, which are not resident. One transaction for
the whole request would save a round, but would hold 10,000 locks while orders race for them, and start again for each redeemed code.

Later runs of `bench/corrections.sh`, beside 20,000 orders/s on one item, shared an overloaded 32-core machine at the lowest priority. The million took
8.2, 4.3 and 4.0 s, and the orders' p99 was 194, 135 and 88 ms. With the whole cluster and the generator on two shared cores it took 15.6 s. No order was refused.

## Tests that changed

- `TestBackupRowsWithValidChecksumsAreValidated` accepted no negative stock. It now refuses a negative balance, and a shortfall that overflows.
- The two audit tests of the gateway omit each ledger row too. A missing record of an adjustment or a refund is now two violations, and that of an availability one.
- `TestStageReadsNamedCouponColumns` accepted a row that ended before `redeemed_by_order_id`. That is the fault of a truncated `--redeemed-column` row, so it is refused too.
- Tests that quote an item, an account, a coupon or the error for a redeemed one have the new fields and words.
- The simulation's workload has four more operations, so every seed runs another history. Its checker, and `verify`, required a counter never to be
  negative. They now allow that for stock after a reduction with `allow_shortfall`, and still require it at every placement and other reduction.
- `TestSettledReadsAreSnapshots` compared the counter with `stock`. It now compares it with `stock` less `shortfall`.
- `verify` gives 2% of its sessions to revocations and blocks, taken from plain placements.
