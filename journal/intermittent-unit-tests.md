# Intermittent tests, and their causes

**Found by** runs of the packages' tests on a starved CPU, with random pauses (SIGSTOP), and with delayed fsyncs (`strace -e inject`).

| Test | Trigger | Cause | Fix |
|---|---|---|---|
| `TestSeedNameReachesEachOfItsServersInTurn` | A pause of 0.3 s during a handshake: 13 of 60 runs failed. | After `attemptDelay` the transport dials the name's next address too, and that server may answer first. | The test runs on `synctest`'s clock, over pipes. |
| `TestLookupMayOutlastTheDialAndProbeTimeouts` | 150 ms for each fsync. | The test probed the server once, while that was still creating its directory. | The test waits until the server serves. |

The product was right in both cases, and the assertions are unchanged.

## Failures after the redesign of the order path

Each was reproduced beside a load of 50 to 300 on 32 cores.

| Test | Cause | Fix | Failed runs before, after |
|---|---|---|---|
| `TestStatusWaitsUntilAnAddedNodeHasItsShare` | The product. The planner has no step for the nodes of a shard in a joint configuration, and the balance check did not count that shard as changing. `status --wait-balanced` returned with 1 of 9 replicas moved. | Both use the planner's state of the shard. The status and its balance come from one view. | 3 of 6, 0 of 15 |
| `TestClientLeavesAnUnusableGatewayThatItsNameNoLongerLists` | The product. The client removed an unlisted gateway before it preferred the listed ones. An order in between went to a random gateway, which was of another cluster and refused it. | The other order of the two steps. | With 100 ms between the steps: 56 of 60, 0 of 60 |
| `TestFullStopUpgrade` | `verify` sent the calls and fields of version 4 to earlier releases, which refuse the former and ignore the latter. | It sends orders in their place until the status reports version 4. | 3 of 3, 0 of 6 |
| `TestOrdersAndCallsLeaveAPausedGateway`, with `-race` | The healthy mock gateway was saturated, with a median of 130 to 420 ms. A gateway is slow only by comparison, so the paused one kept its share for that long. | With `-race`, 400 orders a second for 5 s, not 2,000 for 2 s. The limits stay at 10%, so it allows a later detection there. With 2 s, one run of 46 still failed. | 15 of 24, 0 of 56 |
| The same test, without `-race` | Calls blocked on the paused gateway first, so no order went there, and none was sent again. | The gateway pauses at its first stream of orders. | Once, 0 of 84 |
| `TestHTTPWatchOfTheMostItemsWorksAndIsReserved`, with `-race` | The first read of 10,000 items timed out. | The test connects again after a 503. | On one core: 8 of 8 with eight copies, 0 of 10 with five |
| `TestExportsAfterSaleImportAsExistingRows` | An earlier test left a blocked account in the shared cluster, and an import now refuses one. | That test unblocks it. | Always, never |

## What passes

- The packages that use sockets or processes, with pauses of up to 2 s beside a saturated CPU, most of them with and without `-race`.
- Each `rapid` property, with 50,000 cases.
- Two runs of each simulated package execute the same blocks equally often (`-covermode=atomic`), apart from random inputs, the tests on
  real goroutines, and loops and sorts over maps.

## What still fails

These exceed the product's own timeouts, so the tests stay as they are.

- A gateway that is paused for 3 s fails a command of `internal/cli` at `connectTimeout`.
- If every fsync takes 150 ms, the import of 5,001 coupons exceeds the command's 30 s. At 600 ms, clusters do not become ready.

## `TestSaleDetectsWrongAnswers`

Its case of a cached read that never changes found no violation in one of five whole CI runs, under the race detector. 96 runs of that case alone passed.
A read can be caught only if a commit and its capture were acknowledged before it. The same 1,000 orders now take 8 s instead of 4,
with the same assertions, and a failure prints the run's failed calls.

**The cause, found later.** The reference store delayed orders far more than reads. Each order of a stream's message queued for the store's mutex behind the concurrent reads,
and each call scanned every hold with a timeout under that mutex, which was half of the store's CPU time. The four cases of 4 s, on four busy cores, answered
reads in 0.7 s and orders in 3 to 4.6 s (medians), so the reads could end before the first capture. The failed run had also taken 9 s. A more starved run reproduced a case without a violation.

| Change of the store | Gain by itself |
|---|---|
| Holds are sorted by their expiry. | One case alone, three runs each: the orders' p99 fell from 135-283 ms to 16-24. It did not help the starved runs. |
| A message of orders takes the mutex once. | With both changes, 16 starved cases each, at the same time: the orders' median fell from about 3.1 s to 1.3, near that of the reads. |

## `TestRunDetectsWrongAnswers/oversold`

It falsified every 25th order if that was rejected. 26 of them caused 100 other violations, which displaced the expected one from the report. It now falsifies every 50th, at most about 20.

## `TestCursorsOfAnEmptyClusterDifferFromBackupsOfTheSameMillisecond`

It failed a whole CI run. It took the `resolved_ts` of a stream's first response for a tagged cursor, but a pass that takes longer than one interval is sent in parts,
which keep the cursor 0, as the manual says. With 40 processes on two cores, 569 runs failed, each with the cursor 0. It now reads until the first cursor above 0, with the same
assertions, and 800 of 800 such runs pass.

## `TestCheckout`

**Found by** reading, after the failure above. The test stopped fulfilment at its first shipment, and assumed that the saved cursor covered that order. A pass that is sent in parts
keeps the earlier cursor, so the next run shipped the order again, as the example documents. With an interval of 50 µs in the feed, at least 3 of 4 runs failed.
Each run now ends once the saved cursor has reached the capture, with the same assertions, and 6 of 6 such runs pass.

## `TestClientUsesFewGatewaysUntilTheyAreOverloaded`

It failed in 2 of 3,100 runs, on any machine: a client used six gateways in 500 ms, against a limit of five. The model's latencies and the balancer's choices came from
the global random source, and a run of long latencies may replace an active gateway, as designed. The balancer now has a source of its own, which is the global one in production.
The five tests of that model share a seeded source with it, and keep their assertions. They pass with `-seed` 1 to 300.

## Other failures in repeated runs

The real-time packages ran up to 14 at a time on four cores, beside a load of 200 on the machine.

| Test | Cause | Change | Failed runs before, after |
|---|---|---|---|
| `TestStockRejectionNeedsSendsThatCanTakeTheStock` | After a stall of 1 s, `bench` cancels a stream and sends its orders to the second address. A second send explains `STOCK_RESERVED`, so the check was right to accept it. | One address, also in the two other tests that count no second send | 4 of 400 cases, 0 of 400 |
| Two tests of `gateway` that create 5,000 long coupons, one under `-race` | Rows that have queued for 2 s are refused once their shard is silent for 450 ms. The call then ends with `UNAVAILABLE` and "repeat the call", as documented. The fixture repeated a call only if all rows were refused. | It also repeats this one. Any other `UNAVAILABLE` still fails the test. | 2 of about 25 runs of the package |
| `TestRestoreReproducesSnapshotAndOutcomes`, under `-race` | It compared the warnings of one status, in which a stalled server was degraded and another had no heartbeat. | It waits for a status without those warnings, and compares as before. | Once |

Left as they are, because they need more starvation than CI has:

- `TestOrdersAndCallsLeaveAPausedGateway` exceeds its 10% if the whole process stalls for 0.7 s just as the gateway pauses.
- Four tests of `gateway` fail if their server is silent for 2 s, because their large reads are then shed or time out. With `-race`, one such read takes 0.3 to 0.5 s.
  The package needs three cores with `-race`. It failed in 3 runs with fewer, and passed 3 of 3 on four.
- With 400 ms added to every 60th sync, six tests in two processes timed out at their first write, within the same 7 s. The cause was not established; the disk was also writing build output.
- `test/fault` with `-race` times out at the lowest priority on a saturated machine.

## `TestStatusPageShowsNoFiguresWithoutAQuorum`

In one whole CI run its gateway process was gone, and the page said so. Its log was deleted with the test, so the cause is inferred. Children get `SIGKILL` when the *thread* that started them ends,
and that test process also runs servers, whose checkpoints end a thread each (`priority.RunLow`). A child now keeps its thread locked until it exits, for local clusters and the S3 server alike.
Without the lock, `TestChildOutlivesTheParentsOtherThreads` lost its child in 4 of 5 runs, and with it in none of 20. The page's test is unchanged.
