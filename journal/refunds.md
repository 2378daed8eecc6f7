# Refunds

A refund changes the order's record, its request ID's record, the balance, and stock and allowance for each line.

| Choice | Taken | Not taken |
|---|---|---|
| The primary | The order. `CaptureOrder` and `GetOutcome` look at that key without waiting for a classic lock, so they see every answered refund. | The request ID, as for adjustments. The order would be a secondary, and a repeated capture could return it without a refund that had been answered. |
| The hold | Unchanged. The audit subtracts the orders' refunds. | Lowering its amount: one more key, and a hold would no longer match its order. |
| Concurrent refunds of one order | The record is compared and replaced, and the loser reads again. Each refund adds to it, so no value repeats. | Escrow counters for the refundable amount and each line: more keys at every placement, or at every capture. |
| Timestamps | The record keeps the capture's, which the audit compares with `expires_at`. The version's becomes `refund_commit_ts`. | Moving `state_commit_ts`, which the release documents as the capture's. |

The response also has the refund's own `commit_ts`. Without it, a checker cannot place a refund whose first answer was lost.

The simulation sends refunds that race with each other and with the capture, and checks every snapshot, feed and failure against them.
It caught each of three weakenings within 60 seeds: no comparison of the record, no sum over earlier refunds, and one namespace of
request IDs. A fault test kills every server during refunds. `jorvik verify` and `jorvik bench` send none.
