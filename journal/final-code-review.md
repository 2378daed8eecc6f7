# An independent review of the final code

The review covers the commits from e154e10 to 44ba01a9, and was done without having written any of them. It found no lost order and no wrong answer.
It found one unsafe import, one wait in recovery that stays open, six fuzz failures, two memory leaks in long test runs, and nine weakened rules that their tests missed.

## What was read

| Area | Read |
|---|---|
| Calls | Extensions, releases, refunds, captures, revocations, blocks, shortfalls, the ledger, the summary, the copy in a hold, their records, and the expirer |
| Shards | The new mutations and gates, entries without an unpacked form, packing off the loop, the slot table, the index of sales, a new leader's grace, overtaken locks, restored lists |
| Replication | The joint configuration with recovery's plan and rejoin, bounded follower logs, early pre-votes, the refresh of a view; of the moves into new packages, `registry`, `grouplog` and `recovery` |
| Disk | Deletion and relocation of log files, grouped merges, scans of one position, checkpoints at a lower priority and on a full disk |
| Gateway and tools | The decoders of metadata and line amounts, the item cache, flood limits, a restore's indexed receipts, imports, exports, the Go client's changes |

Not read: the placement planner apart from replacements, the balancer, the move into `codec`, `bench`, the checkers of `verify`, and the TypeScript client.

## Findings

| Finding | Found by | Change |
|---|---|---|
| An exported account with `blocked` was imported as one that can order. | Reading | The import refuses the row, also into the cluster that has the account. |
| [An accepted loss can continue from a superseded log](bugs/bug-accepted-loss-contradicts-a-forced-entry.md), and then needs a second command. | The long recovery model | Fixed later. That walk failed with `-long`. |
| A pooled `storage.lookup` kept closed stores alive. A long run of seeds took 19 GB. | A run that was killed for lack of memory | It drops its runs. The live heap after 90 seeds fell from 589 MB to under 110. |
| The test of restores kept each seed's simulation, about 30 MB. | The same | Its cleanup drops the reference. |
| Three panics on records that pass their checksum but are malformed: an initial shard without replicas, a block of batch records with a wrong count, a revert to an entry that no fragment has. | Fuzzing | Each is handled. No code path was found that writes one. |
| A command could have a flag that its operation lacks. | Fuzzing | It is invalid. |
| A state record's groups needed a map from the caller. | Fuzzing | The decoder makes it. |
| `FuzzDecode` of `tso` did not allow for the limit on a reply's interval. | Fuzzing | The test expects that limit, and still compares every byte. |
| Restores failed in 3 of 1,000 seeds, when 2% of the destination's calls failed. | `RestoresMatch` on 6cdb1e5a | 8dd81d24 had fixed it meanwhile. With that change alone the three seeds pass. |

### Weakened rules that went unnoticed

CI checks only that each edit still matches the source, so these had decayed silently.

| Weakening | Why it passed | Test now |
|---|---|---|
| S22, secondaries roll back beside the primary | The abort comes after 400 ms now, when the recovery has committed every key. | `TestRollbackAfterARecoveryReportsTheCommit` holds those commits. |
| S30, a refused withdrawal releases them | The same | `TestWithdrawalAfterARecoveryKeepsTheCommit`, likewise |
| No relay for locks | The test dropped single commits, but gateways send lists. | `TestLocksSettleAcrossABrokenLink` drops both. |
| Any number of pre-candidates | It splits a vote in 20 of 400 seeds, none of the first 40. | `TestPausedLeaderCausesNoSplitVote` has 200 seeds. |
| A key's backlog does not yield | The test's second poll examined no queue. | `TestQueueThatAKeyReleasesDoesNotOverloadAShard` advances the time. |
| A key has a short window, or no recent waiter; many probes into a backlog | The traces pass without these three rules, the first two also on 10 seeds. | A unit test each. They show that a rule acts, and no longer that it gains anything. |
| S41, a reduction's commit is not remembered | 3,000 seeds pass. The commit of the sum of adjustments remembers the same attempt, in the same shard. | `TestRules` repeats the prewrite. |

Four fuzz targets are new or extended, for ledger rows, copies in holds, and both kinds of summary.

## Disproved leads

| Suspicion | Why not |
|---|---|
| A split or a transfer passes an entry that is being packed. | Both stop the leader first. No seed reaches that path, so 1,000 were run with every entry of two or more locks packed off the loop. |
| A negative stock overflows the escrow table. | Its distances are unsigned. A real cluster took a shortfall of 2^63 − 1, and refused one more unit. |
| The largest order, release or block exceeds a limit. | 100 lines with the longest IDs and metadata, and 10,000 blocks, passed every call and `audit`. A restored backup gave equal exports. |
| The summary skips orders after an upgrade or a restore. | An earlier state record turns its index off, and restored versions enter it. |
| The expirer drops an extended hold. | The extension is a change, which the following scan finds. |
| A ledger listing misses an earlier release's adjustment. | Such a subject never gets an entry of the first rank, so the whole ledger is scanned. |
| A refreshed view is given to a closed machine. | Refreshes, checkpoints and closing are operations of one queue. |
| A restore opens with a missing row. | The stored prefix grows only from receipts that were read. |

## Long runs

All on a 32-core virtual machine that ran other tests, at the lowest priority. A seed of `TestSeeds` costs 0.7 to 0.9 s of CPU.

| Run | Commit | Result |
|---|---|---|
| `TestSeeds`, 2,000 from 46000000 | f0241de2 | All pass |
| The same, 1,000 from 46100000, packing off the loop | a906574f | All pass |
| **The same, 10,000 from 47000000** | be4ef5e5 | All pass, in 121 minutes of CPU |
| The same, 10,000 from 49000000 | 0736c334 | All pass |
| The same, 6,000 from 48000000, after 4299ef13 changed the pace of rejoin requests | 44ba01a9 | All pass |
| `RandomFaults`, 1,000 from 46000000 and 1,000 from 47000000 | a906574f, 44ba01a9 | All pass |
| `RestoresMatch`, 1,000 from 46000000 | 7c094e28 | All pass |
| Commit model, `-long` | a906574f | Passes |
| Recovery model, `-long` | a906574f | Stopped after 106 minutes. Of 130 cases 87 pass, one fails, and 42 did not finish. The other 13 of the 14 with replacements pass. |
| Mutations of the simulation, up to 3,000 seeds | a906574f, 6cdb1e5a | 65 of 67 are noticed. "S13 prewrites below the safe point" needs seed 5197, on d6a3effa. The last is S41 above. |
| Single rules: 84 of fast commit, 9 of backups, 66 of flow, 21 of health, 12 safe defaults | d6a3effa | Each fails its test |
| All 52 fuzz targets, 60 s each | a906574f | Six fail, as above. After its fix each ran for 60 to 150 s more. |

## A second review, from 0736c334 to 1940a75b

It too was done without having written the product's code, apart from the balancer's random source (ba59fb3b). It found no lost order and no wrong answer.
It found one failing seed, and the [intermittent tests](intermittent-unit-tests.md) from `TestCheckout` to `TestRestoreReproducesSnapshotAndOutcomes`.

| Commits | Verdict |
|---|---|
| a1618e35, 823b7c30, tests of `bench` | As strict: the assertions are the same, and fewer falsified orders are harder to find. The first only added time, and cec53cac reduces the cause. |
| b9fcfa2d, the first cursor | As strict. The assertions are the same. |
| a08be13f, three traces on more seeds | Stricter |
| d55709a1, 20db9761, the commits that an accepted loss keeps | No fault found. Every log has the zero commit, so a plan without a loss compares as before. This review missed the first commit's defects, which the second fixes. |
| c5f9fe1b, 39e86ce3, the recovery model | The search has the same order of states. The new property excludes only replicas that contradict each other, and a weakening violates it. |
| 2e578948 to ce1f8852, probes, back-off, flushes and timers | No fault found. They change when messages are sent, and no rule of safety. The changed tests and mutations check the same behaviour. |
| 73d0dc44, paced checkpoints | No fault found. Pacing ends at the next write once an operation waits. The simulation does not run these sleeps. |
| d96ca480, syncs of a backup directory | No fault found. An unreadable ancestor is skipped, and the map has one entry for each of four directories. |
| 56969885, 65b8a0b6, a84b0b8e | No fault found. The browser's library locks its own thread, and no other code sets a parent-death signal. |
| 1940a75b, one availability change at a time | No fault found. A call waits only for earlier ones, so there is no cycle. The draft let an unavailable item delay the changes of others. |

| Run | Commit | Result | Minutes of CPU |
|---|---|---|---|
| `TestSeeds`, 10,000 from 52000000 | 56969885 | **9,999 pass, and seed 52004966 fails** its [limit for the last answers](bugs/bug-concurrent-availability-changes-starve-each-other.md). 1940a75b fixes it. | 116 |
| All 66 mutations of the simulation | 56969885 | Each is noticed: "S13 prewrites below the safe point" at seed 4057, the others by seed 442. | 85 |
| Single rules: 84 of fast commit, 9 of backups, 66 of flow, 21 of health, 12 safe defaults | 56969885 | Each fails its test | 80 |
| All 52 fuzz targets, 40 s each | 56969885 | All pass | |
| The mutation of availability, and the 12 safe defaults | 1940a75b | Each is noticed | |
| `test/format`: the directories and backups of all three releases | 56969885, 1940a75b | Passes | |
| Every `rapid` property, 10,000 cases | b9fcfa2d | All pass | |

To save time, a copy of the mutation test stopped at the first failed seed, and first tried the seed that had failed in a trial on cec53cac.

**A fuzz run can pass without fuzzing.** `FuzzSegmentStream` ran 5 inputs in 40 s, and seven other targets under 16,000. Its workers were probably minimizing a new input, for which Go allows 60 s.
With `-fuzzminimizetime 10x` and a core of its own, each of the eight ran 66,000 to 313,000 inputs in 60 s, and passed.

## The last seeds, and two cores

| Run | Commit | Result |
|---|---|---|
| `TestSeeds`, 10,000 from 53000000 | 1940a75b | 9,999 pass. Seed 53001537 met [a fault of the monitor](bugs/bug-monitor-requires-proposals-of-a-lost-forced-entry.md), and passes with its correction. |
| The README's two commands, from a fresh clone on two cores, with only Go on `PATH` and an empty build cache | 56969885 | Both pass, in 92 s and 2,008 s. |
| `.ci/run` on 30 cores | 56969885; 13d71278 | Failed in `TestStatusPageShowsNoFiguresWithoutAQuorum`; passed in 448 s |
