# An independent check of recovery

The author of this check wrote none of the recovery code. Its harness is outside the repository, and shares only
the generated gRPC stubs with it.

## Promises

From the project's requirements, docs/guarantees.md, docs/recovery.md and docs/operations.md.

| Promise | Check on the record |
|---|---|
| No acknowledged commit is lost with one faulty disk (R1) | Every committed order, capture and cancellation is in the final listing, with its contents. |
| An order ID has one outcome, and can be resolved | All replies for an ID are equal. Every ID is resolved at the end. |
| No overselling, one redemption, nothing half-applied | Every read's stock, balance, coupon, hold and order equal a replay of the orders at its timestamp. |
| A fresh read sees earlier commits | No snapshot or commit precedes a commit that was acknowledged before the call. |
| Rejections are true | The reason holds at the end, on rows that only decrease. |
| Recovery needs no operator outside the listed cases | Orders commit, and every shard returns to three voters within 60 s. |
| Corrupt stores lose no commit silently (R6) | The record passes, or the cluster asks for `--accept-loss`. |
| No disk stores a declaration (R3) | Copies from before and after `declare-lost` return beside a lagging voter. |
| `/readyz` is truthful | It does not stay 200 for 5 s while orders fail. |
| `check-stop` and `declare-lost` (R5) are truthful | After exit status 0, orders commit within 10 s. |
| A refusal to start names the file and the remedy | The message has the path, and says to empty the directory. |

## Method

Sixteen clusters run at a time on nine cores, on loopback with fsync. Each has three to five servers, two gateways, and an open
loop of 160 orders and 80 other calls a second. Probes place an order on each of 24 items and shoppers.

- Seeded schedules mix kills, SIGTERM, pauses, added servers and one disk fault per round: empty, old or damaged.
- Directed cases cover a dead server beside a restart or a disk fault, copies from a demotion or a declaration, obsolete
  memberships, and kills at the log line of a split, a snapshot or a forced membership.
- Damage is flipped bits, zeroed blocks or ends, truncation, deletion, swaps and another server's files. It hits logs,
  manifests, segments, store directories and identities, on one and on two servers.

The checker can fail. It rejects each of 14 falsified records, and reports the loss when all three disks are rolled back.

Not covered: partitions, power loss, I/O errors, mixed versions, two damaged logs, and high order rates.

## Runs

| Commit | Cases | Runs | Calls | Faults | Failed runs |
|---|---|---|---|---|---|
| 0fbb1c9 | first set | 40 | 300,469 | 249 | 14: finding 3, and 13 errors of the harness (invalid flags, a signal, an unhandled remedy) |
| 0fbb1c9 | first set | 183 | 2,114,970 | 1,795 | 3: finding 1, and two ports that were in use |
| ce11680 | splits, interrupted recoveries, damage | 170 | 1,066,525 | 2,349 | 0 |
| ce11680 | finding 1 | 8 | 59,587 | 28 | 6 |
| c47b5b8 | finding 2 | 16 | 225,403 | 112 | 2 |
| 79009ef | findings 1 and 2 | 48 | 535,065 | 294 | 4, all finding 2 |
| 79009ef | all | 94 | 968,535 | 1,030 | 1: finding 5 |
| 66d7f58 | all but finding 2's | 69 | 681,800 | 734 | 0 |

With one of three servers dead for 10 s, a second was restarted. On 79009ef the probes committed 0.39, 0.78, 0.86 and 0.89 s
after its start, and on 66d7f58 after 0.50, 1.22 and 1.68 s. Eleven runs on 0fbb1c9 took 0.13 to 0.95 s. The target is 5 s.

## Findings

No run within R1 or R6 gave a wrong answer or silently lost a commit.

1. **A quickly replaced disk stopped the cluster while the third server was dead.** A metadata leader without a quorum admitted
   the empty server, so the recovery had to survey the dead one. 29a1f19 fixed it: 6 of 8 runs failed before, and 0 of 12 after.
2. **Two faulty disks change outcomes with no operator involved** (6 of 52 runs). One server is paused, and
   the shards move to two new servers. A second is decommissioned, erased and started while the new servers are down, so it cannot
   join. The third starts on an old copy. The three force the obsolete membership, and committed orders were answered "aborted".
   R1 counts the erased disk as faulty until it joins, although it held no replica. The first diagnosis blamed finding 1;
   the logs showed that the forced entry came before the join. The default set now restores the old copy only after the join.
   2d734ba fixed it (recovery-obsolete-membership.md).
3. `declare-lost` exited with 1 for replaced disks after the cluster had recovered by itself, which the documents did not say. 29a1f19 addresses it.
4. `--accept-loss` continued from a voter at entry 4/216 although an intact learner had committed 4/229. It gave up more than it had to. 2d734ba fixed it.
5. After all three disks were rolled back, running gateways once got no timestamps for a minute while every server was ready.
   The rollback had repeated a metadata term with another leader, and the gateway kept the earlier one. No promise covers that fault.
   The control case now restarts its gateways.

## Changes to fault tests since 71cff9e

No timeout was raised, and no checker was removed. The random test's exclusion of small groups is gone.

| Change | Verdict |
|---|---|
| `forEachLeader` waits for readiness between its two faults | Accepted. It no longer fails a second server before the first is promoted. A shard stops in that case, which is the documented price of S26. |
| `TestRollingRestartFailsNoOrder` waits for `check-stop` | Accepted. That is the documented procedure, and the changelog says so. |
| Fewer sessions under `-race` | Accepted. CI also runs the full rate without it. |
| The replica's `TestRandomFaults` ran the operator's command for any two lost voters | Was weaker. It now needs a disk fault in that round. |
| Tests of stored declarations are deleted | Replaced by tests of R3. |
| `TestOldDiskWithLongerLogFromEarlierTerm` no longer asserts that the heartbeat guard is unused | Was weaker, and is restored. The guard had also counted heartbeats of an earlier term, which Raft rejects by itself. |
| Replica tests inject `ErrCorrupt` instead of an unclassified error | Was weaker. `TestRandomFaults` and a test of its own now inject both. |
| The simulated operator also declares under R6, and returns a replaced disk | Accepted. Both apply only with the new faults on several stores, and it never accepts a loss. |

# The second check

Another author, with a new harness, repeated the check after d2875d6. [fast-commit-check.md](fast-commit-check.md) describes its record and its
checker, which also covers rejections beside restocks, `state`, and reads at a timestamp. The load is 200 orders and 300 other calls a second,
and up to 3,000 more orders where shards must split.

| Case | Expected |
|---|---|
| An empty or old disk, three times in a row, often while a second server lags | No operator, no loss. |
| One server's stores, log, `FORMAT` or identity are damaged, three times | The same. A refusal to start names the path and the remedy. |
| Corrupt stores on two servers | No operator, unless the third lags. No loss. |
| A corrupt store beside an empty disk, an old one or a zeroed log end, while the third lags (R6) | No loss. A wait names its remedy. |
| All three stores are corrupt, the third also in the middle of a recovery | The shard says so, and returns once stores are repaired. No loss. |
| The survivor's disk is rolled back when the damaged replicas hear of their removal | `--accept-loss` copies a retained log. No loss. |
| Only a learner has the last commits | `--accept-loss` keeps them. |
| Of a shard that has split, only a copy from before the split is left | `--accept-loss` restores the children, with every row. |
| A restart, and then an empty or old disk, beside a dead server | No operator, no loss. |
| `decommission` beside a dead server | It waits and names that server. Afterwards the erased disk and an old copy revive nothing. |
| The first check's finding 2, with an erasure before `decommission` allows it | No loss. |
| An empty disk's `--join` names a silent address | `/readyz` names it, and `declare-lost` ends the wait. |
| A follower is cut off at a split, and another server then loses its disk | No operator, no loss. |
| A disk fault while shards split and move, with kills, pauses and partitions during the repair | The same. |
| Two empty disks | Nothing commits until `declare-lost`, which `/readyz` names. |
| A demoted server returns behind links of 130 ms | It votes again. |
| An empty disk beside a copy from before its replicas | The groups wait. |

Not covered: power loss, I/O errors other than those of the scripts below, two damaged logs, and disk faults in a cluster with mixed versions.

## Runs of the second check

| Commits | Runs | Calls | Disk faults | Forced memberships | Failed runs |
|---|---|---|---|---|---|
| 7d7925f | 95 | 2,160,923 | 373 | 904 | 2 errors of the harness: a port in use, and shards too small to split |
| 7d7925f, finding 6 | 3 | 47,589 | 6 | 42 | 3 |
| 1ec263d to 66556a0 | 157 | 4,391,322 | 408 | 1,055 | 2, for the late link in [fast-commit-check.md](fast-commit-check.md#findings) |
| 6b67fc0 to b5b1dae | 58 | 1,223,187 | 157 | 438 | 0 |

The product's counters show at least 318 copied logs, 1,228 retained ones, 6 repaired stores as survivors, and 34 children that were created without a store.

## Findings of the second check

No run within R1 or R6 gave a wrong answer or lost a commit.

6. **An erased disk beside a copy from before its replicas lost orders with no operator involved.** Since 4c0f1eb a voter of which its own disk has no
   record did not count as lost. With the third server down for the last 50 orders, 3 of 3 runs on 7d7925f lost acknowledged orders and
   repeated timestamps, and one overdrew a balance. The commit before 4c0f1eb waited in 3 of 3. Two disks are faulty, so R1 and R6 do not
   apply. R4 holds, because no peer reported a commit. But S27 allows one missing voter, and the manual promised a wait for two lost disks. A voter
   that was promoted from a learner had also certainly been created. cd81ed0 limits the exemption to a split child's first voters. The case waited in every
   later run. For a child's first voters the loss remains possible, and the manual now says so.

## The reproductions of damaged files and a reused address

| Script | 93cd1ad | d34ccc2 |
|---|---|---|
| `corrupt_blocks_stop_shard`, three servers | **fails** | **fails**: the shard stays unavailable, with no wrong answer. Blocks of different stores are not combined. |
| `corrupt_blocks_stop_shard`, two servers | passes | passes; only one of the two flipped bits was read |
| `stalled_reads_keep_leadership` | **fails**: 179 of 400 orders took over 5 s | passes |
| `corrupt_log_message_lacks_remedy`, `invalid_backup_row_is_verified`, `malformed_utf16_csv_is_imported`, `page_token_stalls_shard`, `swapped_stores_spread`, `two_corrupt_logs_stop_cluster`, `two_damaged_files_lose_commit`, `unreadable_file_blocks_rebuild`, `unreadable_file_is_never_rebuilt`, `unwritable_log_file_is_retried_forever`, `reused_ip_stops_cluster` | pass | pass |

## Changes to tests and to the model

| Change | Verdict |
|---|---|
| `TestAcceptedLossOfASplitLeavesTheKeysToTheChild` is replaced (2d734ba) | Stricter. It had required a range without a shard. Its two successors require a commit and the former values at every position. |
| The model leaves a decommissioned disk out of R1's limit (2d734ba) | Stricter: more states must be safe. |
| A declaration's faulty disks count from its survey (ace911d) | Weaker, and justified. It excludes only plans whose survey showed a second missing voter that was faulty then. |
| `hasCompleteMembers` ignores a lost replica of a child (9ad6da0) | Weaker, and justified. R5 needs a member with every commit. The parent's store may still hold the rows in that state, and no command uses them. |
| `removeCorruptMembers`, and demotions in `commitAll` (4c0f1eb) | Accepted. Both are steps that the product takes by itself, and they affect only reachability. |
| `isForced` (1f9b994, 4c0f1eb) | Accepted. It drops a child's claim on the split entry, without asking whether a loss was accepted. With an assertion of that added, the default search passes. The same commit adds a check for overlapping ranges. |
| `mayNeedOperator` was not changed by 4c0f1eb | A gap. It excuses any two lost voters, so the model passed with that commit's exemption removed. Without the excuse for absent voters, the long `walks_3_servers_split` passes with the exemption and fails without it. The model now has that rule for a child's first voters. |
| The simulated operator declares a server that a command has named, or that failed during a pending demotion (ce11680) | Accepted. Both are documented waits. It no longer helps in `TestDiskLossWhileThirdVoterIsDemoted`, which is stricter. |
| It returns a replaced disk (0bea653) | Accepted: R6 allows that wait. It trusts the product's report of missing commits, so a needless wait could pass there, but no loss. |
| It no longer declares two lost voters, but may declare a dead server beside an absent one (79d4689) | Stricter in the first part. The second is a new wait without any disk fault, which the documents list under surveys of every server. |
| It accepts the loss of a forced entry (86e4e9c) | Accepted. The checker still requires every commit, and the wait is documented. |
| `hasFailingVoter` counts a voter that awaits the dead server (cd81ed0) | Accepted. That is a restart before the demotion. |
| The operator counts a repaired replica as damaged, and a shard that `init` had yet to create as affected by the metadata group's failures (49a270b and before) | Accepted. Each needs a dead server that the shard names. |
