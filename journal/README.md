# Journal

One file for each design decision: the problem, the options with their numbers, and what failed. A file describes the code
of its day; [docs/](../docs/) describes today's. [bugs/](bugs/) has one report for each bug, named after its symptom.

## Transactions

- [Answering an order once its locks are durable](fast-commit.md)
- [An independent check of fast commit](fast-commit-check.md)
- [Captures commit fast](fast-capture.md)
- [A capture whose batch record is lost](lost-batch-record.md)
- [Rejections in one round](fast-rejection.md)
- [Batch records](batch-records.md)
- [Fewer commands for an order](commit-lists.md)
- [Evaluation on the leader against on every replica](leader-evaluation.md)
- [Hot keys: escrow locks against the alternatives](hot-keys.md)
- [Storms: many orders that need one key](storms.md)
- [Reserved stock: no order waits for a selling item](stock-reserved.md)
- [Which locks may reject an order](reserving-locks.md)
- [Revocations, blocks and shortfalls](corrections.md)
- [The ledger](ledger.md)
- [Time](time.md)

## Orders and interfaces

- [Opening, pausing and closing a sale](availability.md)
- [Holds that expire](expiry.md)
- [Refunds](refunds.md)
- [The change feed](change-feed.md)
- [The feed as a pipeline](feed-pipeline.md)
- [Slow loads made holds expire late](expiry-parts.md)
- [Stock reads in a sale](stock-reads.md)
- [Captures through the Go client](async-captures.md)
- [Reading whole tables](bulk-reads.md)
- [Validating a large CSV file before importing it](csv-import.md)
- [Answers that were true and misled](misleading-answers.md)
- [Five defaults that gave wrong results](safe-defaults.md)
- [Splitting the order package](order-packages.md)
- [Batching, retries and failover in the client](client-batching.md)
- [The TypeScript client](typescript-client.md)
- [One gateway for each IP address of a name](client-host-names.md)
- [The gateway's share of an order](gateway.md)
- [OpenAPI 3](openapi.md)
- [What a token grants, and when it stops](tokens.md)
- [A shopper's newest orders](newest-first.md)

## Overload

- [Equal shares for callers](fairness.md)
- [One design for flow control](flow-control.md)
- [Windows on a slow network](slow-networks.md)
- [The sale through failures and overload, on six cores](failure-table.md)
- [Admission under overload](admission.md)
- [Degraded servers and links](degraded-servers.md)
- [Stolen CPU against overload](stolen-cpu.md)
- [Which gateway a request goes to](gateway-selection.md)
- [Leaderships that collect on one server](leader-capacity.md)
- [Failover within 500 ms](fast-failover.md)
- [Staying within `--memory`](memory.md)
- [Six rules for the limits](limits.md)

## Replication and the cluster

- [Hosting many Raft groups on one node](raft-hosting.md)
- [Splitting package replica](replica-split.md)
- [The metadata group and the oracle](metadata-group.md)
- [Timers that outlast the metadata leader](leader-timers.md)
- [Bounds on the health monitor's work](monitor-bounds.md)
- [Placement](placement.md)
- [Moves through a joint configuration](joint-moves.md)
- [Deciding whether a server may be stopped](check-stop.md)
- [Scrubbing](scrubbing.md)
- [Continuous backup](continuous-backup.md)
- [One history in a continuous backup](backup-lineage.md)
- [A base that survives its coordinator](backup-resumption.md)
- [Blocked, remounted and full destinations](backup-requests.md)
- [What a restore costs](restore-cost.md)
- [Seeds that waited for the operator](waits-for-the-operator.md)
- [Rebuilding a busy shard](snapshot-rounds.md)
- [The cluster version](cluster-version.md)
- [Upgrades stop the whole cluster](full-stop-upgrade.md)
- [Replication without mixed versions](replication-without-mixed-versions.md)
- [The operator names the cluster (S31)](configured-cluster-id.md)
- [Crashes and SIGHUP](signals-and-crashes.md)
- [Slow orders, balance and the status page](operator-signals.md)
- [Codes for the operator's messages](runbook.md)
- [One alert for every code of the runbook](conditions.md)
- [Transport between processes](transport.md)
- [Who is at the other end of a connection](connection-identity.md)

## Recovery

- [Recovery without stored declarations](recovery.md)
- [Rejoining with a disk that may be old](rejoin-handshake.md)
- [A declaration needs a majority (S33)](majority-declaration.md)
- [The metadata group records each shard's last commit (S37)](commit-records.md)
- [Where the evidence of a rollback is stored](stored-rollback-evidence.md)
- [An accepted loss creates a new cluster (S32)](new-id-for-an-accepted-loss.md)
- [A replaced disk that returns can be the survivor](returned-disk.md)
- [An erased disk and an old copy revive an obsolete membership](recovery-obsolete-membership.md)
- [What remains of a damaged replica](retained-logs.md)
- [Model check of the recovery code](recovery-model.md)
- [The long recovery model passes whole](long-recovery-model.md)
- [An independent check of recovery](recovery-check.md)

## Disk

- [The node's Raft log](raft-log.md)
- [Damage in the Raft log](log-damage.md)
- [The store: tiered runs instead of Pebble](storage.md)
- [The store's format 2](storage-format-2.md)
- [The store in directory format 4](storage-format-4.md)
- [What history costs an order](history-cost.md)
- [Stores prove their identity, and survive full and failing disks](store-identity.md)
- [Six servers on one disk](disk-bandwidth.md)
- [Pacing checkpoints](checkpoint-pacing.md)

## Speed

- [The baseline](baseline.md)
- [What the fixes after c7968569 cost the order path](cost-of-the-bug-fixes.md)
- [Measuring a whole sale](sale-workloads.md)
- [Where the time goes in a whole sale](where-the-time-goes.md)
- [The batch path](batch-path.md)
- [Figures of earlier commits on one machine](earlier-performance.md)
- [Leaders on a third of a large cluster's nodes](gathered-leaders.md)
- [Leaders on the nodes that lose the least CPU](steadiest-leaders.md)
- [The gateway's write path on batches](gateway-batches.md)
- [The CPU cost of an order](cache-misses.md)
- [The waits that are not the protocol's](round-trips.md)
- [What a round costs, and the oracle's load](cost-of-a-round.md)
- [What the slowest 1% waits for](tail-latency.md)
- [Reads, the feed and expiry beside the orders](reads-beside-orders.md)
- [Scale](scale.md), and [its figures up to 09c3f79](scale-up-to-09c3f79.md)
- [Failures and backups on separate machines](failures-on-separate-machines.md)
- [The sales on full nodes and on 2 TB](two-terabytes.md)

## Tests and reviews

- [The time of CI](ci-time.md)
- [Fixtures of a killed cluster, and of each release's backup](stored-data-fixtures.md)
- [Tests that waited for time instead of a condition](conditions-in-tests.md)
- [Tests that had become weaker](restored-test-strictness.md)
- [Simulating the whole cluster](simulation.md)
- [Can the simulation fail?](mutation-testing.md)
- [The independent check under faults](fault-tests.md)
- [An independent check of the recovery rules, the safe defaults and the new order path](recovery-and-order-path-check.md)
- [The final independent check](final-independent-check.md)
- [An independent check under power loss](power-loss-check.md)
- [Review of the tests that changed after 838b2c3](test-review.md)
- [Intermittent tests, and their causes](intermittent-unit-tests.md)
- [No test covered an oversized Raft message for an older peer](oversized-raft-message-test.md)
- [Review of the code against its libraries](library-review.md)
- [An independent review of the final code](final-code-review.md)
- [Suspicions that were not bugs](disproved-leads.md)
