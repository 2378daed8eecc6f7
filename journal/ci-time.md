# The time of CI

**Problem.** `.ci/run` took 1,917 s on 32 cores, most of them idle. It had four test stages in series, so that simulated tests
could not [starve the real-time ones](bugs/bug-ci-starves-real-time-tests.md), and each stage waited for its slowest package.
The goal is ten minutes with every test kept.

## Where the time goes

CPU seconds, user and system, on a 32-vCPU AMD EPYC virtual machine that other work shared (load 100 to 300). Wall times from it are not usable.

| Work | Without `-race` | With | Bound by |
|---|---|---|---|
| Compiling and linking the tests, empty cache | 630 | 710 | CPU |
| `go build` and the linter, already installed | 180 | | CPU |
| `test/sim` | 3,880 | 280 | CPU |
| The other simulated packages, but for `replica` | 350 | 1,350 | CPU; `node` has 990 of the 1,350 |
| `replica` | 70 | 380 | One thread |
| `test/fault`, about 55 clusters | 870 | about 3,700 (estimate) | Waiting: 20 to 35 s a cluster |
| The other real-time packages | 270 | 800 | Waiting |

A cluster of `test/fault` uses 0.4 cores, and 2.4 to 2.7 under `-race`: five cases at full traffic took 18 to 34 s and 49 to 90 CPU-s each.
The estimate above is 55 times their mean. The sum is about 13,500 CPU-s, so the limit on 32 cores is 420 s (a calculation).

## Decision

1. Compile everything first, on all cores.
2. Run ten jobs at once. The four real-time jobs have the normal priority, and are sized to leave spare cores: one cluster of `test/fault` for every
   6 cores, with and without `-race`, and four other packages each. On 32 cores those clusters need about 15 cores, for about 300 s.
3. The simulated jobs take the rest at niceness 19. Those with few threads, and the linter, get 10, or they would finish last and alone.
4. Under `-race`, each test of `replica` and `storage` gets its own process. With its key index, `storage` had grown from 115 s to over 650 s
   under `-race`, because its crash tests open a store at every write. Since b5e77f4 made that cheaper, it takes 330 CPU-s.
5. The README's command runs last. It takes the results from the test cache, in 4 s, and runs any package that the jobs have missed.

Below 16 cores the smallest sizes of the real-time jobs no longer fit together, so they run one at a time, after the simulated ones.

| Option | Why not |
|---|---|
| Disjoint cores for the two kinds of test | The real-time tests need idle cores as slack, and the simulated ones could not use them. 7,800 CPU-s of the latter, with compiling, take 560 s on 14 cores. |
| `t.Parallel` in `replica` | Its tests assert on process-wide path counters, so one could satisfy another's assertion. |
| Slots and priorities inside the tests | Every package would need a `TestMain`. The README's command would gain little: it has no race detector. |
| A list of the simulated packages | A new one that is missing from it would starve the others. The script derives it from the imports. |
| Fewer seeds, or less traffic | Every test stays as it is. |

## What the trial showed

One whole run, with every job at the lowest priority on the shared machine, so that the real-time tests got about 40% of the CPU that they need.

- `test/fault` passed without `-race`. With it, two cases failed and the package took 1,387 s. An open-loop test that is starved
  also needs more CPU time in all: 7,300 s. So do not raise the number of clusters for speed.
- One test of `gateway` and three of `bench` failed for lack of CPU. The run also found a data race in `bench`.
- With normal priority on four cores, beside a load of over 100 at niceness 19, all the other real-time packages of commit 268d4d3 passed, with and without
  `-race`, and so did the five cases above. That is the condition that the script creates.

A second run, with most tests deselected, passed every job, and the README's command found every package in the cache.
On two cores, `test/fault` and `test/format` pass side by side, in 663 s.

**The first whole run that passed took 735 s, against 1,917 s before** (commit 42052fc, a clean clone, a warm build cache, and the long recovery model on six cores beside it).
That misses ten minutes. `test/fault` under the race detector took 512 s. `test/sim`, and `node` under the race detector, ended last: they get little CPU until the real-time jobs end.
In two earlier runs on a busier machine, gateway tests failed under the race detector after stalls of seconds. That job now follows the plain one, with eight tests at a time.

**The test cache was unsound.** After a change to `jorvik_client.py`, `go test` reported the cached success of its tests: the cache sees only
the files that the test process opens, and none that `python3` or a nested `go build` does. `.ci/run` now expires the cached results first.

## The second cut

With more tests the run took 640 s on an idle machine, and 848 s beside other work. The log showed two limits, each near ten minutes:
19,000 CPU-s in all, and `test/fault` under the race detector, which took 552 s in five slots after 77 s of compiling.

| Change | Gain by itself |
|---|---|
| `testruntime.TuneHeap`: `GOGC` 400, and huge pages without the race detector, in seven simulated packages | `test/sim -seeds 1`: 466 to 326 CPU-s, one run each. Six overload traces on one core: 23 to 24 CPU-s; 20 with either setting; 14 to 19 with both. One test of `node` under the race detector: 6.4 to 4.4, with `GOGC` 800. |
| Eight clusters of `test/fault` under the race detector, not five. One uses 1.6 cores on average. | 552 to 345 s (a calculation) |
| The first stage compiles and does not link. The cache keeps no test binary, so each was linked twice. | About 150 links |
| No `vet` and no profile under the race detector. The profile of `cmd/jorvik` compiled every dependency a fourth time. | Not measured |
| Old releases build with `-trimpath`, so that the cache serves them in a new directory | Six builds, with a warm cache |
| The real-time packages that start servers go first, five at a time | Not measured |
| 32 tests of `test/sim` call `t.Parallel`. Their groups of seeds ran one after the other, and each waited for its slowest seed at the lowest priority. | Not measured |

Not done: smaller pages in the simulated disk, whose copying is 9% of `test/sim`. A power loss draws once for each sector of a changed page, so every seed would change.
Fewer cores for each server of `test/fault` would save scheduler time, but also test fewer loops.

## The third cut

The run then took 805 s for 18,500 CPU-s, so 28% of the cores' time was idle. The simulated tests under the race detector ran alone for the last 137 s.

| Change | Gain by itself |
|---|---|
| The seeds of each test of `node` run at the same time. One test ran three in series, and was the end of the run. | With `-race` and `-v`, its longest serial part falls from 363 to 174 s (a calculation from the seeds' times) |
| The same for 20 cases of `test/sim` | With `-race`, 27 s leave the serial start of the package (a calculation) |
| The simulated job with `-race` has niceness 14, not 19. It has fewer threads than the plain one, which can fill the machine at the end. | Not measured |
| A simulated page points to its sectors, so a write copies only those that it changes, and zeros are shared. Pages keep their identity, so a power loss draws as before: six seeds log the same. | `test/sim -seeds 1`: 309 to 250 CPU-s, one run each, at the same time |

A whole run with these changes used 11,500 CPU-s, against 18,500. Most of that difference is not their gain: jobs that they do not touch also used
15 to 50% less, on a machine whose load was 250 to 350. Its 1,047 s say nothing about an idle one.
The next passed in 865 s, with 11,900 CPU-s, on 30 cores beside a load of 60 to 210 (f3a5cd91).
On two cores, with only Go and an empty build cache, the README's demo took 86 s, and its tests passed in 1,808 s of their 4,800 (5f00367f).

Tried and dropped: a lower memory limit under the race detector. The process that had grown to 35 GB was `test/sim` without it.
A profile of `test/fault` under the race detector has nothing to remove: after the detector's own functions, no symbol but the kernel's scheduling has 2%.

**On an idle machine the run took 442 s, against 1,917 s before** (commit 0736c334, a clean clone, warm build and module caches). Beside 20 cores of work at niceness 19 it took 650 s.

## `--changed`

It maps each changed file to its package, and selects the packages whose tests depend on one. No package imports `cmd/jorvik`, so a change to its
dependencies also selects every package that uses `localcluster`. Three tests read files outside their directories, and have a rule each.

## Lines deleted

| Commit | What went | Deleted | Added |
|---|---|---|---|
| 6c1032c | Rolling upgrades and version gates | 1,451 | 306 |
| 24e55cf | Learning the cluster from its addresses | 2,234 | 1,201 |
| fefeeff | The rules for children that a loss had given up (12e1c1c restored what stored data needs) | 763 | 177 |
| a8c48e6 | Replication's code for mixed versions, with renames | 731 | 638 |
| ac3ddef | The client's handling of names and of old gateways | 866 | 624 |

The counts include tests and documents. With the new features, the Go source without tests and generated code has still grown, from 76,900 lines in 09c3f79 to 88,200.
