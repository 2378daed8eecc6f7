# Where the evidence of a rollback is stored

**Problem.** After a rollback of a shard's disks, only a running gateway knows of the lost commits. It exited, and
[any supervisor restarted it](bugs/bug-gateway-unit-restarts-after-rollback.md). The evidence must last until an operator acts.

| Option | Result |
|---|---|
| An exit status that the unit does not restart | Rejected. Other supervisors restart everything, and the other gateways keep selling. |
| A file on the gateway | Rejected. Gateways have no disk, and a replaced container would lose it. |
| A flag in the metadata group's state | Rejected. With one server dead, one old and one lagging, that group has no leader, and a `declare-lost` after a restart would lose the commits. It would also need its own way to be cleared. |
| The reported commit in each replica's registration | **Built.** It needs no quorum, and reuses R4: the code `COMMITS_MISSING`, the refusal of `declare-lost`, and both remedies. |

Details that the first design lacked:

- **A list, not the newest commit.** A second gateway may report a commit from after the rollback, whose term is higher and which the replica will get.
- **The history, not the log.** A log that is truncated after the lost index seems to contain it.
- **Forwarding.** A replica without the report could win an election and lead. So the replicas pass it on, and refuse their votes. They take none from a diverged
  peer, or the last server on an old copy would stop the newest disks.
- **No explicit clearing.** An accepted loss skips 2^28 terms beyond every stored commit, which supersedes it on every disk, also on a removed replica's.
- **The metadata group stops too,** but only once a write has proved lost. A gateway that has seen only terms go back must not stop a cluster that has lost nothing.

**A test copy's gateway** has the same evidence as one that has seen a rollback. The metadata group's histories tell the two apart if the original ran on after the copy was
taken: the copy then began with a cold start at an entry after which the original's leader committed more ([a first rule was wrong](bugs/bug-rollback-beside-lost-disk-withdraws-evidence.md)). The gateway withdraws its reports in that case. A shard's own history
would not do, because an idle shard has no entry after the copy. If the disks were copied while the cluster was stopped, both histories begin with a cold start, and
nothing distinguishes them. The cluster then waits, and `--accept-loss` ends the wait without losing any of its commits.

**Not changed.** A commit that only a peer has reported is still forgotten at a restart. That restart is the documented remedy for a stopped copy (`COMMIT_SOURCE_GONE`),
and storing the report would turn each such mistake into an accepted loss.

**Checks.** The recovery model has no gateways, so this rule was checked by directed simulations and by 1,700 new seeds of `test/sim`. Those stored about 4,000 reports
in ordinary failovers and beside old disks, and none stopped a shard or a gateway without need.
