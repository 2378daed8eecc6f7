# Seeds that waited for the operator

All three seeds are of commit 5cbeb6c. None lost a commit, and no recovery rule has changed.

## Seed 20272787: each accepted loss restarted the wait

Two replicas had an unreadable store. Such a replica is lost only at its fourth read error, about 5.4 s after its server has started.
`declare-lost --accept-loss` restarts every server, and the simulated operator's command has a timeout of 5 s. So it ended with
"the replicas at [server-1] are not ready", and the operator repeated it with the flag, without end.

The real command's default is one minute. After a timeout, its error and the manual both say to repeat it without the flag first.

| Option | Verdict |
|---|---|
| Raise the simulated timeout | Rejected. It changes a limit of the test, and no seed would cover a command that times out after the switch. |
| Store the count of read errors across restarts | Rejected. It is a new rule for a wait that the manual's remedy ends. |
| **The operator follows the manual** | Chosen. It repeats the command without the flag while no shard's error has a remedy, and with the flag otherwise. |

`TestTimedOutAcceptedLossIsFinishedWithoutTheFlag` fails without that.

## Seed 20270099: `status` hid a child's remedy

Shard 6 split. One voter's store of the parent was damaged, so it never created the child. The child's leader then lost its log's `END` file
0.2 s after its election. With two of three voters missing, the child needs `--accept-loss`, although the third has every commit.

The parent's new replica got no snapshot, by design: a parent sends none until a leader of its child has committed. That wait ends with the child's.

There were two faults.

1. The child's leader had never reported it, so the directory did not list it, and `status` showed blocking errors only for listed shards.
   It showed a range without a shard, and advised another disk or **a restore from a backup**, where one command loses nothing. Only the servers' logs and `/readyz` named that command.
   While a range is missing, `status` now shows the blocking error of every unlisted shard too, before that warning.
2. The simulated operator accepts a loss beside one uncreated and at most one lost voter. It knew that case by `ErrNeedsOperator` and `ErrMajorityMissing`.
   The servers report `ErrIncompleteLogs` instead if the lost voter keeps a prefix of its log. The operator now knows that error too, under the same conditions.

`TestChildWithAnUncreatedAndAnIncompleteVoterNamesItsRemedy` fails without either change.

Listing the child from its parent's report was not tried. A listed child counts as a reported commit of the split, so that would change a recovery rule.

## Seed 20271121: the same wait

A voter's store of shard 10 was unreadable at the split, and a second voter of the child lost a log segment 2.3 s later.
The child reported `ErrIncompleteLogs`. The seed passes with the operator's second change.

## Six more seeds

Each was replayed on the code on which it had failed, and again with only the change in the last column. None gave a wrong answer, and one is a fault of the product.

| Seed | Code | Cause | Change |
|---|---|---|---|
| 930714 | Uncommitted | A `MANIFEST` was replaced by an old copy. The store opened, and **deleted the newer segments as a crash's leftovers**, before the replica compared the checkpoint with its log. The right `MANIFEST` could then not repair the shard's last store. | A store keeps unlisted files, and merges nothing beside them, until its caller changes it. That binary cannot be rebuilt, so `TestOldManifestCostsNoSegment` repeats the steps. |
| 20312206 | 42052fc | The simulation broke R1. A disk was erased, and counted as repaired 0.4 s before the first replica of one of its shards was created. A second voter of that shard was then lost, and the shard asked for `--accept-loss`. | A disk stays faulty until every shard of `init` exists. |
| 20316434 | 42052fc | The operator returned a disk whose log was deleted, erased it when the server refused it, and returned it again. It never reached the earlier, intact disk. | A refused disk is not returned twice. |
| 910028 | b18e6c6 on fed7591 | One store counted as damaged after its damage was undone, so the operator repeated that step and never returned the disk that the remedy names. | It undoes each store's damage once. |
| 910444 | 2439826 | As 20272787 | That seed's |
| 910488 | b18e6c6 on fed7591 | As 20271121 | That seed's |

`TestOpenDeletesWhatACrashLeft` is now `TestFirstCheckpointDeletesWhatACrashLeft`, and requires the same files after one checkpoint.
The three changes to the simulation have no scripted test.

## Long runs after those changes

No seed failed: 5,000 from 30100000 on a6a4010, 1,500 from 30200000 on 8581fcc, and 1,500 from 30300000 on 60845fc.

The long recovery model has finished all its 116 cases without a violation, in several runs. The last six ran on 069a459, and took 2.5 CPU hours.

| Case | States | Search |
|---|---|---|
| `decommission_addition_metadata` | 5 million | Complete to depth 24 |
| `run_copy_and_command_cold_starts` | 5 million | Complete to depth 11 |
| `two_of_four_declared` | 5 million | Complete to depth 10 |
| `walks_4_voters`, `walks_5_voters`, `walks_5_voters_cold_starts` | 2.1 to 2.3 million each | Random walks |
