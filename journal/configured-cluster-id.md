# The operator names the cluster (S31)

**Problem.** A process took its cluster from whoever answered at its `--join` addresses. To make that safe it had a vote among seeds, three kinds of
address claims, a claim file, rules for IP families and a 2.5 s wait in `init`: about 850 lines. Six known bugs remained. In five, a gateway could answer from the wrong cluster.
Each fix had added a case, because an address cannot show which cluster the operator meant.

**Options.**

| Option | Result |
|---|---|
| More claims | Rejected. An only seed in another cluster gives the same answers that its own gateways get, so no rule can tell. |
| The operator supplies the ID to `init` | Rejected. A repeated script could give two clusters one ID. |
| `init` draws the ID, and the operator passes it to everything else | Chosen. |

**Details that the first design lacked.**

- A directory that has not joined still needs an ID: a recovery may make it a voter before the metadata group can register it. So the flag is stored as
  `pending_cluster_id` before the server answers anything. It follows the flag while no replica exists, so a mistyped ID costs no erasure.
- The transport took ID 0 to match every cluster. A server without an ID now uses `transport.Isolated`, which matches none. The simulated network applies the same function.
- The first version answered probes while it was still writing the pending ID, so `init` without the flag drew and printed an ID that the server then refused. Requests are now served only after that write.
- `init` through a server outside the metadata group never found the leader on 8 of 40 seeds, because that seed no longer learns the cluster by asking. The command now starts from the voters that it has bootstrapped.

## Tests

| Tests in `internal/serving/node` | Change |
|---|---|
| The known bugs `InitializeThroughEmptySeedsOfAStoppedCluster...`, `InitializeThroughAnErasedDecommissionedSeed...`, `SlowLookupDelaysAClaim...`, `NewClusterAtTheAddressOfASilentNode...` | The cases of `TestInitializeThroughAnErasedSeedNeverServesTheClustersGateways`, which require a refusal and every row. No lookup or timer takes part any more. |
| The known bugs `OnlySeedLeadsToAnotherCluster...` and `OneRunningSeedBesideSilentAliases...` | `TestOnlySeedInAnotherClusterCountsAsSilent`, `TestOneRunningSeedIsEnoughBesideSilentAliasesAndAnotherCluster` |
| `address_claim_test.go`, and the tests of claims and of votes among seeds in `cluster_identity_test.go` and `seed_names_test.go` | Deleted with their code. The tests above keep the triggers: an erased seed, a reused address, a stale name, a foreign seed. |
| `TestDirectoryOfAnotherClusterIsRefused` | `TestServerRefusesAnIDThatItsDirectoryHasNeverHad`, `TestServerOfAnotherClusterWithTheseSeedsStaysOut` |
| `TestConcurrentInitializationsCreateOneCluster` | One command succeeds and the others fail. Before, they adopted its ID. |
| The tests of an interrupted `init` | They repeat it with the printed ID. That for servers which 71cff9e had given new node IDs is deleted with its error text. |
| `TestSpareThatCannotJoinStaysAVoterUntilItIsReplaced` | Drops the spare's heartbeats, since a silent seed no longer keeps it from joining. |

The simulation starts all gateways but the first after the initialization.

## The split of `meta`

`bootstrap` and `admin` hold the commands, and reach the servers through typed calls of `meta.Client`, so the shared request type stays private. The stall detector and the
index of nodes moved to `placement`. `directory` has the replicated list of shards and a process's cache of it, with their three unit tests, which now build their own shards.
The client and its locator stay in `meta`, because a server's agent shares their state.
The case of `check-stop` beside older servers that report only suspects is deleted, with its code.
