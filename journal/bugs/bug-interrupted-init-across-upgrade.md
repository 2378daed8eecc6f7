# An interrupted `init` of 71cff9e never finished after the upgrade

**Found by** an independent check of the operator's tools, on real processes. An interrupted `init` of 838b2c3 finishes.

**Symptom.** The voters that had not joined exited with "raft log belongs to another server" and advised a restore, or counted as lost. `init` waited until its timeout.
Erasing the servers that it named could leave one that refused the new cluster.

**Cause.** A directory of 71cff9e has no address until it joins, so it may be a machine image's copy, and gets a new node ID at the upgrade. That overwrote the ID under which it already had a replica.
`init` named only the servers that had joined, and not those that held the cluster's replicas without having joined.

**Fix.** A directory with a replica keeps its identity, and the server refuses to start with the steps that end it. That also covers a directory of 838b2c3 with a wrong `--advertise`.
`init` names every server to erase. It does not start anew by itself: one member beside two new IDs looks like a cluster with data that has lost two disks.
Keeping the node ID was rejected, because two copies could then vote as one node.

**Cost.** The operator erases directories that hold no data, unless `init` finishes before the upgrade.

**Tests.** `TestUnjoinedDirectoryWithAReplicaIsRefusedUnchanged` and `TestInterruptedInitializationNamesTheServersToEraseOnceTheOthersHaveNewIDs` in `internal/node`. Both fail without the fix.
