# The long recovery model passes whole

**Problem.** The last run of `go test ./test/recoverymodel -timeout 0 -long` had about two cores for 106 minutes. Of 130 cases 87 passed, 42 did not finish,
and one [failed](bugs/bug-accepted-loss-contradicts-a-forced-entry.md).

## Memory limited the cores

No case is slow: the longest takes 13 minutes of CPU. A profile of the walks has no hot spot, with 36% in the real planner. But a breadth-first search kept its frontier
as states of 1,744 bytes, so few cases could run at once. It now keeps only the step that led to each state, and repeats the steps. Consecutive states share most ancestors.

| Case | States, before and after | Peak memory before | After | CPU before | After |
|---|---|---|---|---|---|
| `slow_command` | 5,000,002 | 14.5 GB | 1.1 GB | 58 s | 42 s |
| `delayed_response_and_stop` | 4,600,420 | 8.9 GB | 1.1 GB | 113 s | 111 s |
| `move` | 2,743,001 | 5.8 GB | 0.6 GB | 62 s | 58 s |
| `empty_disk_changes` | 686,234 | 1.5 GB | 0.2 GB | 38 s | 56 s |

Each ran once, on a busy machine, so the times show no gain. All 23 cases that ran in both versions have equal state counts. No bound, case or property was reduced.

## Runs

All on a 32-core virtual machine that ran other tests, with a load average of 100 to 280.

| Commit | Processes | Result | Time | CPU | Peak memory |
|---|---|---|---|---|---|
| c5f9fe1b, the first fix | One for each case, 16 at a time | 130 pass | 29 minutes | 13,326 s | 1.4 GB each |
| 20db9761, the final rule and the property *accepted loss* | One, on 16 threads | Stopped: 89 pass, 5 fail | 27 minutes | About 13,000 s | 6 GB |
| **39e86ce3** | One on 24 threads for 83 cases, then one for each of the other 47 on 14 cores | **130 pass** | 28 + 12 minutes | 10,039 s + 9,443 s | 10.6 GB, then 1.4 GB each |

The last run used one binary. Its first process got only five cores near the end, so it was stopped, and the unfinished cases started again. Its CPU time includes their discarded work.
Of the 130 cases 61 are exhaustive, 25 stop at 5 million states, and 44 are walks. They visit 253 million states.

**The five failures were an error of the new property.** It required the exact commit index of a removed leader. Without `withCommitIndexes` the model's stop discards that index,
so the second survey could not show it. A real replica syncs it. The property now uses the index that the disk keeps, and all five traces also pass with exact indexes.

## Seeds

| Run | Commit | Result |
|---|---|---|
| `TestSeeds`, 10,000 from 50000000 | 20db9761 | 9,999 pass. Seed 50003060 found [a fault of the log](bugs/bug-log-tries-every-unwritable-free-file.md). |
| The same, 10,000 from 50100000 | 37d84d42 | All pass |
| `AcceptedLossOfNothing`, 300 from 50000000, and `RandomFaults`, 1,000 from 50000000 | 1940a75b | All pass |
| The three traces below, seeds 1 to 30 | 823b7c30 with the first fix, and 1940a75b | All 180 runs pass, both times |

## Changed tests

| Test | Change |
|---|---|
| `TestUnitsAreOnSaleOnceTheCallThatReturnedThemIsAnswered`, `TestHoldDoesNotWaitForTheNextScan` | Ran seed 1, and now run seeds 1 to 30. |
| `TestUnavailableShardDelaysNoExpiryThatAvoidsIt` | Ran seed 1. A seed costs 14 s, so it runs two like the other long traces, and `-seeds 30` runs more. |
| `TestRulesHold` | The cases with reachability, and 22 others, also check *accepted loss*. |

## Other waits

No rule was added for them. Five rows of the known issues follow from S28, which cannot tell a copy that has run from a lagging or lost disk. Deleting its rules would end
them, but would bring back a wrong answer. The others have separate causes.

One `--accept-loss` command is not shown to suffice when no member has every commit. The model checks what such a plan keeps, but not that one exists or that the group then commits.
[One such wait](bugs/bug-accepted-loss-awaits-the-survivors-absent-child.md) is known. Another was seen once on real processes: a damaged replica whose commits were given up recorded
a divergence before the survivor had confirmed its removal. Its cause is not proved, and a simulated test did not reproduce it.
