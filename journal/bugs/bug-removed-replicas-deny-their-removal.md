# Removed replicas denied their removal, and revived an obsolete membership

**Found by** an independent check of the [fix for a stopped copy's membership](bug-excluded-replica-advises-accept-loss.md), which had caused it.

**Symptom.** Two servers that `--accept-loss` had removed started on their old directories beside the survivor. `/readyz` blamed the survivor. Once that was erased,
the two recovered the obsolete membership by themselves, and a confirmed order resolved as "aborted". One declared voter of two did the same.

**Cause.** Each removed replica confirmed to the other that no cold start had happened, so both dropped the removal and the reported commit. That breaks R4.

**Fix.** The deferral of memberships and the denials are deleted, with their two fields in messages.

**Rejected.** Excepting accepted losses and memberships of two voters. Any two stale replicas can still outvote a true report, and this was the mechanism's second fault.

**Cost.** A cluster that has met a copy with another membership needs a restart of all servers again. The test that required no restart now shows that known issue,
`TestStoppedClusterTakesNoCommitsOfItsCopy` allows the restart as it first did, and the model's case of a copy requires only that no entry is taken.

**Test.** `TestRemovedReplicasThatMissedAColdStartDoNotLead` in `internal/replica`, which fails on 0dd2203.
