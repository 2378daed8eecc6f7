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

## Tests

`interrupted_loss_test.go` runs the declared majority behind a partition, where it keeps committing, and a gateway for every ID that is ever drawn. Each read must have every row
that was confirmed under its ID. It kills the command at each request that changes a server, and runs two commands at once with delays of up to 4 s.
`TestAcceptedLossOfTheMetadataQuorumOfNineServers` uses real processes. The simulated tests fail if the ID is kept, if a suspended server keeps running,
or if a suspension ignores the surveyed process and ID.

Seed 7100982 waited for good. The command had asked for `--accept-loss`, but the simulated operator passes it only if every other shard's wait is expected, and did not
expect a child whose replica waits for its parent's split. It now does, and the seed keeps every commit. In seed 7002618 it forgot the servers that the last
refusal had asked for, and named two in turn.

Two other seeds wait for good at `c2a7147`, and are **not explained**. Neither accepts a loss, and later changes of timing hide both.

| Seed | State |
|---|---|
| 7001706 | Server 1 reports destroyed log entries after damage that checkpoints should have covered, while server 2's disk is erased. |
| 7200387 | A command asks for `--accept-loss` beside a survivor whose store's damage was undone. The simulated operator does not expect that. |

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

A log entry of 09c3f79 could unlist a given-up child as it applied. It no longer does, so a cluster that stops for the upgrade between that entry and the metadata group's next checkpoint can list the child again.

| Test | Change |
|---|---|
| The known bugs `GivenUpChildIsListedAfterTheDirectoryLosesSeveralSplits` and `ServerWithAGivenUpChildAdvisesADeclaration`, `meta/reclaim_test.go`, and four tests of `replica/given_up_child_test.go` | `TestChildOfAnUndoneSplitGetsNoKeys` returns every such child's servers, and requires each row, no listing, and the new ID in `/readyz`. The others ran below the layer that has the ID. |
| The known bug `IntactChildOfASilentParentWithAnAcceptedLossStaysUnlisted` | `TestChildOfASilentParentWithAnAcceptedLossIsListed` |
| `TestSplitUnlistsNoShardThatAnEarlierReleaseListed` | `TestNoSplitCreatesAChildOverAListedShard` |
| The recovery model's property "one owner", and `ignores_reclaimed_range` | Deleted. That model has one ID. |
