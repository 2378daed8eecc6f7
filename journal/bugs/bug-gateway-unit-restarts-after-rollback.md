# A supervisor's restart erased the evidence of a rollback, and sold stock was sold again

**Found by** an independent test of the shipped systemd units and alerts.

**Symptom.** All servers returned on older disks. The gateway logged the rollback and exited, its unit restarted it after 1 s, and 10 units were sold 20 times
without an alert. Where the shards had noticed (`COMMITS_MISSING`), a plain restart of the servers had the same effect.

**Cause.** The only evidence was in memory: the gateway's last commits, and the replicas' `MissingCommit`. Reports also went only to shards without a leader.

**Fix.** The replicas store a gateway's report, and the gateway exits only once they have ([the decision](../stored-rollback-evidence.md)).
Two alerts are new, `JorvikClusterRolledBack` and `JorvikCommitsMissing`.

Two gaps of the detection were closed too. The check of a new leader's header missed a loss after a second election, once other gateways had written past the lost index.
And a write to the child of an undone split was reported to no replica.

**Tests.** `rollback_evidence_test.go` in `internal/serving/node`.

**Cost.** A registration has a new optional field. A lagging replica syncs one or two small writes when a report reaches it during a failover. Each new metadata term costs
a gateway three small calls for each shard that it has written to. The order path is unchanged. A wait that a test copy's gateway has caused no longer ends with a restart.

**Wrong guess.** Stopping only the shards with a lost write seemed enough. But the restarted gateway then wrote to the other shards, and would have reported those
writes as lost once the operator brought back the newest disks. So the metadata group stops too.
