# A `--join` of only decommissioned servers led nowhere after their restart

**Found by** an independent check of the operator's commands.

**Symptom.** The first five of eight servers of a local cluster were decommissioned. After a restart of `cluster up`, the
gateway never found the cluster, although every server ran.

**Cause.** The restarted seeds knew no member of the metadata group and asked only each other. The leader announced itself
to no decommissioned node.

**Fix.** The leader announces itself to the seeds of every node that has no live seed. Erased seeds join as new nodes
once one cluster has claimed most of their `--join`.

**Rejected.** Choosing other seeds in `cluster up`: any deployment can reach this state.

**Cost.** One message a second to each such seed.

**Test.** `TestDecommissionedSeedsLeadToTheClusterAfterTheirRestart` in `internal/node`.
