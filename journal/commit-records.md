# The metadata group records each shard's last commit (S37)

**Problem.** On nine servers, one of a shard's voters lags, a second returns on an old copy, and the third is an old copy too or is declared lost.
The shard continued, and confirmed orders resolved as aborted. The metadata group was on other disks and had lost nothing.

**First design: treat the record as a reported commit (R4).** A replica that lacks such a commit does not campaign, but it votes and follows.
That leaves holes. Each has a counterexample in `test/recoverymodel`:

| Hole | Weakening | Rule that closes it |
|---|---|---|
| The lagging voter has not restarted, so it fetches nothing. The old copies vote for it. | `ignores_recorded_floor` | The record is part of the floor, which also limits votes. |
| The lagging voter still leads an earlier term, and the old copies acknowledge its entries. | `ignores_recorded_term` | A replica adopts the record's term. |
| The child of a split has a record and its parent has none. A replica that rejoined beside old copies creates the child without S15. | `ignores_record_of_child` | A fetch covers the replica's whole range, and a child with a record runs S15. |
| No participant of a recovery has fetched the newest record. | `plans_without_record` | The planner reads the directory. |

**Lowering a record.** The design let `--accept-loss` lower it, which needs a request, and an order between that and late reports. Instead the forced term
exceeds the record's, and a log satisfies a record by Raft's comparison of last entries. The cost is that a copy that has run, whose terms are higher, also satisfies it.

**Not chosen.**

- Fetching a record before every election, or for every new child. That puts the metadata group into each failover and split.
- Withholding S15 responses until the record is fetched. The metadata group's replica waits for the other shards' responses (S28), so a cold start would deadlock.
- Recording any leader's commit. A sole voter on an old disk leads, and its record would stop the real group. Only a listed leader gets orders.

**Cost.** At most ten small entries a second in the metadata group, and none in an idle cluster. A restarted data replica waits for the metadata leader, and so does
each recovery of a data shard. Orders need that leader anyway.

**Real processes.** On nine servers, both forms of the fault now leave every outcome unchanged. The 34 of 96 orders that need the shards get no answer, and `/readyz` says why.

## Tests

| Test | Change | Reason |
|---|---|---|
| `OperatorNeedsTheDirectoryForALostVoterThatIsNotNamed` | Renamed. It now shows that such a voter makes every server necessary. | A named voter needs the directory too. |
| `PlanChoosesNoLogAmongTwoHistories` | Its survey has a directory. | The same |
| `RandomFaults` | Records and fetches commits | The new rule |
| The model's `upgrade` cases, `UpgradedVoterAwaitsNoLearnerBesideAReleasedServer`, `VoterAwaitsNoLearnerAtClusterVersion1` | Deleted | No server of 71cff9e runs beside this release. |

Four tests show faults that no rule can detect on three servers. They are renamed from `TestKnownBug` to `TestLimit` with the same steps and assertions,
and [Guarantees](../docs/guarantees.md#faults-that-cannot-be-detected) has their proofs.

## Runs

With S33, S37 and the [returned disk](returned-disk.md):

- The long model finished 52 of its 116 cases without a violation before it was stopped. They include the walks with damaged stores and every walk of S33 and S37. Those 12 walks ran before the returned disk's rule.
- 4,000 seeds of the simulation from 730000 on pass on b8abb51, and 1,000 of `RandomFaults`.
- Of 2,000 seeds from 720000 on, three failed on 359a8d0. Two found a panic in the store's lookup, which is fixed. In 721409 the simulated operator accepted a loss without naming a dead server that the command asked for.
