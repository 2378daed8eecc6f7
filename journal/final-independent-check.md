# The final independent check

This check covers the changes after [the previous one](recovery-and-order-path-check.md), and was made without writing any product code.
**It found no lost order and no wrong answer.** It ran on five shared cores of a machine whose load average was often above 200, so it says nothing about speed.

## Method

A recorder starts real servers and three gateways in a network namespace, with a proxy on each link to a server. It sends uneven, contended load, and records
every request and reply. It then builds a model of the store at every timestamp, and compares each reply with it. It shares only the API stubs with the product,
and is not in this repository. Calls go over gRPC, streams, batches and HTTP, and through two programs that use the Go client: today's, and that of 09c3f79.

## The promises

| Promise | What the record must show |
|---|---|
| A committed order is durable, and any other leaves no trace | The final listing has exactly the committed outcomes, with the line amounts and metadata that were sent. A refused call caused no commit. |
| No overselling, and one redemption | No balance or purchase count is ever out of bounds. Stock falls below 0 only by an adjustment with `allow_shortfall`, and no order commits under a shortfall. |
| One snapshot, in real-time order | Every read and listing equals the model at its `snapshot_ts`, which is at least every timestamp shown before the call. That includes a shopper's finished orders, and `newest_first`. |
| One outcome, which can be resolved | All replies for an order ID or request ID agree, and other contents get `ALREADY_EXISTS`. Every ID gets a result after the faults. |
| True rejections and refusals | Each of the 11 reject reasons, and each `NOT_FOUND` and `FAILED_PRECONDITION`, was true at a timestamp within its call. |
| Revocations and blocks | A revoked coupon stays revoked, and is in no order. The response lists exactly the redeemed and absent ones. No order commits for a blocked account. |
| Extensions, releases and refunds | Each applies once, in the right state and within the order. An extension commits before the old deadline. A later capture, cancellation or expiry covers only the rest. |
| Expiry and sale windows | No capture is late, and no expiry early. Every due hold expires, within 2 s in runs without faults. No order commits while paused or outside its window. |
| The ledger and the summary | Each filtered listing has exactly the applied requests, with one of the reasons that were sent. Each summary equals the model's sums. |
| The feed | It has every change up to `resolved_ts`, and no order goes backward. |
| Backups | A restored cluster equals the model at the restored time, and has every earlier outcome. A sale that continues there obeys all of the above. |
| Recovery | The cluster becomes healthy after the faults, no lock is left, `audit` passes, and no process exits by itself. |

## The runs

| Commit | Runs | Calls | Faults |
|---|---:|---:|---:|
| 21fee040 | 12 | 2,248,643 | 381 |
| d513e0f5 | 13 | 2,295,923 | 783 |
| a8df33a8 | 11 | 2,483,520 | 519 |
| ea8cfb63 | 14 | 2,979,757 | 781 |
| f3a5cd91 | 18 | 5,281,852 | 983 |
| d6a3effa, after the last planned change | 18 | 4,008,637 | 863 |
| 44ba01a9, which also changes how rejoin requests repeat | 2 | 201,914 | 165 |
| All | 88 | 19,500,246 | 4,475 |

An element of a batch or a stream counts as a call, and so do the final resolutions. A restored run counts the calls that define its first state again.
Clusters began with 3 to 5 servers, and one with 9. The faults of servers, gateways, links and membership overlap. They include:

- 163 kills of all servers, 47 of two, 249 of one, and 1,263 of a gateway;
- 612 pauses or series of pauses, and 793 cuts;
- 174 old, empty or corrupt disks, one at a time, and 26 uses of `declare-lost`;
- 312 added and 243 decommissioned servers, with at least 1,020 moves through a joint configuration.

The runs applied 86,289 releases and 19,873 extensions. One lasted 17 minutes, so that it reached garbage collection.
One further run of 30 s at 00fe25a2, with 79,221 calls and 59 faults, passed too. It is in none of these sums.

| Further trial | Result |
|---|---|
| Encrypted continuous backup to SeaweedFS, which was paused for 12 s, in 7 of those runs. Every server was then killed under load and erased. | The backup lacked the last 1.0 to 3.7 s. All 28 restores, into 1, 3 or 4 servers, had the right outcomes, and the 21 to a time within the sale equalled the model. Six sales continued on a further restore. |
| 09c3f79's Go client, with 1.5 million calls of those runs | As correct as the other interfaces. It sent no free order, which is a documented break. |
| 09c3f79's servers killed in mid-sale, and started with the new binary, in 5 of those runs | The model holds across the upgrade, also for the ledger's earlier entries. |
| `--accept-loss` under load, with one disk lost or two, 3 times each | No outcome was lost. The former ID decided nothing, and later orders had higher timestamps. |
| The same with two disks lost while the third server was cut off, 3 times | 148 to 814 outcomes were lost, none from more than a second before the cut. `audit` reported partial orders in two runs. In the third it passed, and every item balanced. |
| All disks return to copies while the gateways run, 4 times | Every gateway exited with 1, and gave no contradicting answer. |
| A build with the race detector, in 2 of those runs | No wrong answer. The logs of only one were searched, and had no race. |
| Limits over HTTP, without faults: int64 bounds, roles, `token_name`, 10,000 blocks and revocations, a summary of 80,000 items | As documented |

The code of the corrections, the summary, the ledger, the copy in the hold, the replacement of a voter and the takeover was read as well.

## Can the checker fail?

- It rejects each of 53 falsified records, under the expected promise.
- It reported 460 lost outcomes when every disk was returned to a copy, and the gateways were restarted.
- It reports three mutants of the product: an extension without its deadline, a free order that ignores a block, and a late capture that is refused without
  a second read. The third passed at first. A session that sends captures on both sides of the deadline was added, and then found it twice in 30 s.

Two of the 88 runs reported something, both times by a mistake of the recorder. It expected a restored millisecond to end at its last counter, but it ends with band 0.
And one falsification was reported under another promise than intended. Earlier runs also applied few extensions, 40 in one, because their holds were shorter than the latency.

## Findings

| Finding | State |
|---|---|
| The steps for an accepted loss did not say that it needs a second running server. | Fixed in the manual |
| For about 75 s the machine's disk took 2 to 5 s a write. Two clusters then committed next to nothing, and one hold expired 79 s late. | Both recovered by themselves, with correct answers. No availability is promised then. |

## Not covered

- Power loss: a killed process keeps its unsynced writes. Also clock jumps, full disks, packet loss, TLS, separate machines and more than nine servers.
- The TypeScript client, imports and exports, `backup prune`, Amazon S3 itself, and upgrades from before 09c3f79.
- Which gateway a client chooses, and how long a failover takes. Only the answers were checked.
- `STOCK_RESERVED` has a loose check: other calls of the last 30 s must have named enough units. A ledger listing by partition is checked for completeness only without faults.
- A reply without a timestamp is bounded by those of other replies, so an error of a few milliseconds can pass.
