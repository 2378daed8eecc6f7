# An accepted loss creates a new cluster (S32)

**Problem.** After `--accept-loss`, the declared disks hold another history under the same ID. The directory's reclamations and the planner's given-up
children tried to recognize them by the gaps between Raft terms. Each fix found another trace, and one that lost orders remained.

**Decision.** The command moves the surviving servers to a new random ID before it forces anything. The transport then keeps every other disk out.
It takes two steps, suspend and switch, because with one an interrupted command leaves servers that no single ID selects. An explicit-state model
of three servers found a second history for one ID if the ID is kept, supplied or reused, if the former ID stays, if a suspended server runs, or if the request lacks the surveyed process.

**Changes to that design while building it.**

| Change | Reason |
|---|---|
| A suspended server is also selected by the IDs of earlier runs since its former one. | With two commands at once, one could switch server A to Y1 while the other had suspended B again under Y2. No ID then selected both. With this rule the model still finds one history for each ID, in exhaustive searches of 5.8 and 1.6 million states. |
| The server restarts inside its process, and does not call `exec`. | It already closes and opens cleanly. `exec` from another thread loses the parent's death signal, and would run a binary that was replaced meanwhile. |
| A suspended server still sends its search for the leader, which nobody answers. | An empty spare is known only through that message. A repeated command missed the spares that the first had suspended, and failed with "no second server". |
| The names are resolved once, in the check. | Under the new ID, an automatic recovery can remove a replaced disk's former identity first. The second resolution then refused the address, with "nothing was changed". This was reasoned, not observed. |
| A named address with a new disk keeps that disk. | The name stands for the former disk, as without `--accept-loss`. On three servers with two new disks there would be no spare otherwise. |
| The check also plans each group. | A missing spare or a silent former member would otherwise be reported only after the ID had changed. |

An empty spare that is in no `--join` of the command, and has not contacted a seed since that seed's restart, is left out. It holds nothing, and joins once it has the new ID.

## A repeat after a timeout

A run that times out after the switch costs another ID and restart if it is repeated with `--accept-loss`. Keeping Y for that repeat was rejected, by reasoning only:

| Option | Objection |
|---|---|
| Keep Y while the disks mark the run as unfinished | Recovered shards already confirm orders under Y. A disk copy from just after the switch has the mark, so a repeat could give up those orders under Y. Two copies of the cluster would keep one ID. |
| Keep Y while the switched processes run, and the same servers are named | It needs the run's servers, its committed groups and its end on every server. It does not help after a crash, which is one cause of a timeout. |

The error instead advises a repeat without the flag. That keeps Y, and succeeds if every loss has been forced already. Otherwise it asks for the flag, and another ID is the cost.

## Tests

`interrupted_loss_test.go` runs the declared majority behind a partition, where it keeps committing, and a gateway for every ID that is ever drawn. Each read must have every row
that was confirmed under its ID. It kills the command at each request that changes a server, and runs two commands at once with delays of up to 4 s.
`TestAcceptedLossOfTheMetadataQuorumOfNineServers` uses real processes. The simulated tests fail if the ID is kept, if a suspended server keeps running,
or if a suspension ignores the surveyed process and ID.

Seed 7100982 waited for good. The command had asked for `--accept-loss`, but the simulated operator passes it only if every other shard's wait is expected, and did not
expect a child whose replica waits for its parent's split. It now does, and the seed keeps every commit. In seed 7002618 it forgot the servers that the last
refusal had asked for, and named two in turn.

Two other seeds waited for good at `c2a7147`. Later changes of timing hid both, so each has a directed test, and passes at that commit with its cause removed.

| Seed | Cause |
|---|---|
| 7001706 | A fault of the log: [bad sectors in unused space](log-damage.md#bad-sectors-in-unused-space) counted as lost entries, beside an erased disk. |
| 7200387 | A listed wait. The command asked for `--accept-loss` because of a repaired voter, and offered to continue from a learner with a longer log. The simulated operator looked for the repair only on that survivor. It now looks on every member, and every commit is kept (`TestAcceptedLossFromALearnerBesideARepairedVoterKeepsEveryCommit`). |

| Test | Change |
|---|---|
| `node/given_up_child_test.go` | `TestChildOfAnUndoneSplitGetsNoKeys`. The tests of dropped routes are deleted, since no gateway outlives the ID. |
| `TestDeclarationFailsWhileARangeHasNoShard`, `TestStatusNamesRangesWithoutAShard` | `TestAcceptedLossChangesNothingWhileARangeHasNoStore`. The command no longer creates that state; `meta` keeps its unit test of the status. |
| `TestAcceptedLossFromADiskBeforeEarlierLossesReachesTheDirectory` | `TestRepeatedAcceptedLossesKeepTheSurvivorsRows`. A disk from before a loss lacks the ID. |
| `TestGatewayFollowsTheDirectoryAfterAnAcceptedLoss` | `TestAcceptedLossKeepsOutEveryDiskAndGatewayOfTheFormerID` |
| Every other test with `--accept-loss`, and the simulation's operator | They restart the gateways with the new ID. |

## What it replaces

The directory's reclamations, the child in a leader's report and the planner's given-up children are deleted. A forced term still exceeds every term in the directory, since a
survivor under the same ID may have missed a recovery that skipped terms. `History.WasGivenUpBy` stays, with the rest of S28.

Deleting all of it was a mistake: an entry of 09c3f79 unlists a given-up child as it applies, and the upgrade replays that entry unless a checkpoint covers it. On real processes of
that release, two given-up children were listed, then unlisted by their parents' reports, and the cluster was killed. After the upgrade `status` listed both again, over their parents' keys.
A replica with a later checkpoint would have had another directory. So `directory/reclamation.go` applies stored reclamations as before, and the same disks then list neither child. No leader proposes one.

| Test | Change |
|---|---|
| The known bugs `GivenUpChildIsListedAfterTheDirectoryLosesSeveralSplits` and `ServerWithAGivenUpChildAdvisesADeclaration`, `meta/reclaim_test.go`, and four tests of `replica/given_up_child_test.go` | `TestChildOfAnUndoneSplitGetsNoKeys` returns every such child's servers, and requires each row, no listing, and the new ID in `/readyz`. The others ran below the layer that has the ID. |
| The known bug `IntactChildOfASilentParentWithAnAcceptedLossStaysUnlisted` | `TestChildOfASilentParentWithAnAcceptedLossIsListed` |
| `TestSplitUnlistsNoShardThatAnEarlierReleaseListed` | `TestNoSplitCreatesAChildOverAListedShard` |
| The recovery model's property "one owner", and `ignores_reclaimed_range` | Deleted. That model has one ID. |
