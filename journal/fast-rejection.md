# Rejections in one round

## Problem

40% of the whole sale's attempts are rejections. Each took two rounds, a check or a prewrite and then its fence, where a commit takes one. So rejections set the orders' tail.

## Options

| Option | Result |
|---|---|
| Answer from the failed check, and write the fence later | Wrong. After a crash and a restock, a retry commits an order that was answered as rejected. |
| Keep the failure in the leader's memory | Wrong after an election; the model has the counterexample. |
| Log failures, and drop them when the batch records expire | The first design. A sale would keep 5 to 10 s of failures, about a million (calculated), in every checkpoint of the stock shards, and needs a new pass over all tables. |
| **Log a failure as a lock that blocks nothing** | It costs one rollback command. Slots, checkpoints, splits, the sweep and the safe point need no second path. The model shows that it may be removed whenever a lock may. |

The order of votes is a rotation of the mutations, so the primary's lock needs one index for it. [protocol.md](../docs/protocol.md#rejections-in-one-round) has the rules.

Two rules were missing from the design. A recovery's fence is an effect of the call, and a refusal promises that there is none. So that fence is written only while
the attempt's lock is there, and an abort returns it. The model has the property `finalRollback` for the first.

## Gain

The whole sale at 4,000 attempts/s, with 5 ms between processes, as in [fast-capture.md](fast-capture.md#gain). The load average of the guest was 120 to 180, so
only adjacent runs compare. p50 / p99 in ms.

| Call | Two rounds | One round |
|---|---|---|
| Order | 46 / 100, 45 / 90, 51 / 106 | **33 / 66, 36 / 79, 37 / 71** |
| Order, an earlier series without the limit on floods | 60 / 162, 45 / 112, 46 / 109 | 43 / 134, 36 / 95, 42 / 102 |
| Stock read | 64 / 144, 59 / 138, 71 / 163 | 59 / 137, 62 / 157, 67 / 160 |
| Feed | 202 / 397, 194 / 328, 236 / 430 | 194 / 362, 209 / 377, 220 / 387 |

Both builds committed 35,742 to 35,756 orders. Without the delay, at 10,000/s and in one run each, an attempt took 211 µs of CPU against 210, and the log grew by 16%.
An order that wins a returned unit of an exhausted item still takes two rounds. Those were 1.2% of the attempts in that run.

## Floods

The first version logged every failure, and made a flood worse. `bench/machines/local.sh --servers 3 --gateways 1 -- --workload soldout --rate 100000`, for 8 s on four cores:

| Build | Refused | p99, ms | Log, MB/s | CPU, µs |
|---|---|---|---|---|
| Two rounds | none in three runs | 109, 245, 154 | 5.9 | 22, 23, 23 |
| Every failure logged | **2%, 14%** | miss | 17.5, 15.7 | 23, 22 |
| Checks above two thirds of a loop's transactions and 10,000 a second | none in two runs | 165, 130 | 7.0, 7.1 | 24, 24 |

Neither threshold is tuned. The share lies between the whole sale's 40% and the ticket sale's 85%, so the ticket sale's rejections mostly keep two rounds at full rate.

## What it costs

- A recovery used to roll back on any "none". It now needs the answer of every earlier key, so an orphan can wait for a shard that is down.
- A rejected order's coupon and balance stay locked until the primary has its fence, unless its item was known to be exhausted.
- A rejection waits up to 200 ms for an earlier key's silent shard.

## Verification

- `test/commitmodel` has no violation in 4.9 million states, and a counterexample for each of 18 weakened rules.
- The simulation has the new fault `stallRejection`, and detects each of eight mutations within 67 seeds. "Evaluated again" first escaped about 200 seeds, until the fault also delayed the recovery's checks.
- Of seeds 930,001 to 931,000 on an earlier form of that fault, 999 passed. In seed 930,714 a shard lost every store to disk faults, and stayed without a leader: after a misplaced `MANIFEST`,
  a segment was missing that the undoing of the damage did not bring back. No transaction rule is involved, and the cause is not known.
- Seeds 940,001 to 941,000 pass. They ran before the limit on floods, which only chooses between two paths that they both reach.

## Tests that changed

- `TestFenceAfterARecoveryReportsTheCommit` is deleted. Its duplicate prewrite completed the locks after a failure, which the logged failure now prevents. Its two mutations have
  `TestFailureStaysUntilThePrimaryHasAnswered` and `TestFenceOfACommittedAttemptReportsTheCommit`.
- `TestRecordImpliesExactlyThePrewrittenKeys` now requires the keys' order too. `TestMalformedRecordImpliesNoKeys` moved to `rules` with `FastLayout`.
- `TestNewDirectoryWithFastLocks` expects the sold-out order's logged failure, and its recovery as rejected. The released directories still give "aborted".
- Several mutations have new source text, and weaken the same rules. The new fault changes what every seed does.
