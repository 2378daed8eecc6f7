# An independent check of the recovery rules, the safe defaults and the new order path

The check used real processes on three cores of a machine whose load average was above 100, so it says nothing about speed.
It began at c2a7147 and ended at 2439826. The code behind each rule was read as well.

## Findings

| Finding | State |
|---|---|
| A draft of 0502ccb did not send the `Expected` of a `SetGate`. Of two concurrent availability changes, one was confirmed and lost, on 38 of 40 items. `TestConcurrentAvailabilityChangesKeepEachOthersFields` detects it too. | Fixed before that commit |
| At 1a2ee6e, 2 of 480 runs of the long traces on seeds 1 to 30 failed. "One item, 30 ms" refused 19 orders on seed 19, and the 50 ms trace 8 on seed 29. | Open. Both seeds pass at 2439826, probably by timing. The 30 seeds were not repeated there. |
| One hold expired 2.46 s late without a fault, while three clusters shared the cores. | Not explained; probably the load |
| If all three disks of a shard are copies from before `init`, it waits, but `status` and `/readyz` name no remedy. | Open; nothing is answered wrongly |
| `proposeCommits` keeps a commit whose term the directory lacks until some shard reports another. On an idle cluster its record can be later than the documented second. | From reading only |

No confirmed order was lost, and no commit on the main branch gave a wrong answer.

## Recovery and identity

Each run resolved every confirmed order afterwards.

| Rule | Trial | Result |
|---|---|---|
| S31 | `init` with the ID, without it, and with another | As documented |
| S32 | 24 rounds under load, on 3 and 9 servers: one or two commands at once, killed up to 100 ms after they had printed the ID, with any number of servers | The ID that the error asks for always led to a running cluster with every order. |
| S32 | Two of three servers keep serving behind a partition, and the third continues with an empty one | Each ID kept its own orders after the partition. The named disks refused the new ID. |
| S33 | 42 partitions of 3 to 5 servers, with restarts. Each side declared the other lost. | Every order stayed, and each cluster became healthy by itself. |
| S37 | Nine servers. One, two or all of a shard's disks are old copies: beside a declared or empty disk, after splits, after an accepted loss, or from before `init`. | The shard waited, and no outcome changed. Copies from before a decommission disturbed nothing. |
| A returned disk | It has the only intact store. | It was used, and `audit` passed. |

## Safe defaults and the upgrade

Amounts, availability patches, 15 coupon files, cursors of another cluster or a former ID, a restore with missing rows, and restored holds
behaved as documented. The trials used the commands, HTTP or gRPC. Restored holds stayed suspended through a restart, an accepted loss and a second restore.

Three clusters of 09c3f79 were killed under `bench`, with 1,754 to 5,334 locks, and started with the new binary. The first order committed after 2.3 to 3.4 s.
Every order stayed, and `verify` and `audit` passed under further faults. In the run with scarce stock, the `bench` of 09c3f79 reported 26 answers of
`STOCK_RESERVED` as wrong, because it does not know that reason.

## The order path

A recorder that shares only the API stubs with the product compared 1.75 million calls of 21 runs with a model of the store at every timestamp. Its 29 kinds of
fault included kills, pauses, cut links, and old, empty and corrupt disks. Eleven runs had fast captures. The only violation was the late expiry above.

- Each `SOLD_OUT` needed a timestamp within its call at which the stock was too low.
- Each `STOCK_RESERVED` needed enough units in other calls of the last 10 to 40 s, which is a loose bound for a popular item.
- So six clients were each the only buyer of an item, and returned units between their orders. One order was rejected beside a unit, 0.8 s after a slow order
  of that client under faults. That order's lock would explain it, but this was not traced.

Five whole sales of 1,000 or 2,000 attempts a second ran beside `verify`, with kills, pauses and partitions. `bench`, `verify` and `audit` found no wrong answer.

## Are the changed tests as strict?

| Test | Verdict |
|---|---|
| `TestContention`, `TestAbandonedAttemptsChangeStockOnce` | Weaker, as S34 requires. They still check that no unit is lost or sold twice. They have no minimum of first commits, so they would pass if every first order got `STOCK_RESERVED`. |
| `TestContendedKeySlowsOnlyItsOwnOrders` | The same counts and limits. Its second case now covers a balance instead of stock. |
| The traces up to 30 ms | Stricter: two seeds instead of one, and expiry within 2 s instead of 3 s |
| The 40 ms trace | Stricter than the known bug that it replaces. It refused nothing on seeds 1 to 30 at 1a2ee6e, which it does not require. |
| The 50 ms trace | Not comparable. It has half the rate, and does not check expiry, which took up to 2.03 s. No test has the full rate with returning units. |
| `overload_harness_test.go` | As strict. A listed commit costs as much as a command, and the start at 3.5 s replaces the wait that `init` had. |
| `bench` on `STOCK_RESERVED` | Weaker, and nearly no check in a sale: any such answer passes once a quarter of the item's stock has been ordered. The factor is not proved. It also loosens the merged count for `SOLD_OUT`, whose check by time remains. |
| The simulated operator | Weaker. It accepts a loss in more states, and never returns a replaced disk after one (`discardReplacedDisks`). S32 should make that return safe, so the simulation could allow it again. |
| The 177 test names that were gone at c2a7147 | Checked by name only. Nearly all are renamed, or covered mixed versions, address claims, given-up children, guessed columns or the deferral. |

## Not checked

Power loss, TLS, clock jumps, more than nine servers, Node.js itself, and upgrades from before 09c3f79.

## The 20 test files that lost the most lines

A later comparison by test name, not by assertion, and not by the independent checker.

| Files | What became of their tests |
|---|---|
| `order`: isolation, encoding, fast layout; `meta`: overruled quorum; `node`: init; `gateway`: memory | They exist under the same names, but for three. Two of those are in the journal; `StalledHolderOfTheOverdraftIsEvicted` is not, and its successor is not confirmed. |
| `node`: cluster identity, seed names, address claims | 28 names are gone with the rules that learned a cluster from its addresses. |
| `meta`: reclaim; `node` and `replica`: given-up child | 20 names are gone with those rules. Some checked more than that, such as `OrdinaryChildIsListedBeforeItsParentReports` and `SplitAfterAnAcceptedLossLeavesNoRangeUnlisted`. Their successors are not confirmed. |
| The three upgrade files; `order`: versions; `fault`: backup versions | Mixed clusters and restores into earlier releases are gone. `TestFullStopUpgrade` and `test/format` check the forward direction. |
| `csvimport`: redemption; `client`: relocation | 8 and 6 names are gone with the guessed columns and the moved connections. |
| `mvcc`: the store's benchmark | Two benchmarks are gone, and no test. |

Most of the deleted tests are not named one by one in the journal.
