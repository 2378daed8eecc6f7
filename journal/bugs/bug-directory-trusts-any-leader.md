# The directory trusted any leader and any higher epoch

**Found by** an independent reading of the metadata group, as a lead.

**How it showed.** In the simulator, a descriptor from a copy of the cluster made intact replicas delete their stores. By the code, `mergeShard` took any leader with a
higher term, and every process kept the highest metadata epoch that any server reported, so that later recoveries would ask for `--accept-loss`. A copy from a
cluster's one-server period leads by itself, and Raft never deposes a sole voter.

**Fix.** A descriptor from the directory only names the members to ask ([S28](../../internal/replication/README.md#deleting-a-store)). The directory ignores a leader with an older epoch, and a
sole voter of a range that has more. A sole voter restarts Raft to step down. A metadata replica spreads its epoch only while it knows a leader.

On real processes, such a copy also took a running gateway's write before any peer had reached it. A sole voter now waits for 2 s after a start. That only narrows
the race, which R1 exempts: its disk is exactly that of a one-server cluster.

**A copy with all its voters** had a leader, which the directory accepted. Refusing by a recorded term was considered: it detects the copy only after a real election, and would leave a shard
without placement after an unnoticed loss. The directory now defers a descriptor that has removed a majority of the listed voters, while those may still hold intact replicas. A step of placement
removes one voter, and a real removal deletes its replica, so only `--accept-loss` can wait for this, until the command has marked the nodes as dead.

**What remains.** The copy's voters include a majority of the listed ones, or those have been dead for `--dead-node-delay`. The cluster has then lost that majority, and the
directory's reports equal those after a recovery that it has missed.

**Cost.** A removed replica needs one more round trip before it frees its space. A one-server cluster restarts 2 s later.

**Tests.** `TestDirectoryOfAnotherHistoryDeletesNoStore`, `TestCopyFromThePeriodWithOneVoterStopsLeading`, `TestCopyFromThePeriodWithOneVoterCatchesUp`, `TestDirectoryRefusesLeadersOfAnotherHistory`,
`TestDirectoryRefusesACopyWhileItsOwnQuorumMayRun`.
