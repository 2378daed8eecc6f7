# A server that held replicas before it had joined could join another cluster

**Found by** an independent reading of the code, and reproduced in a simulated test.

**Symptom.** A recovery makes an empty server a voter before the metadata group has a leader, so before that server can
join. Restarted with a wrong `--join`, it joined another cluster with those replicas. With a wrong `--advertise` it
replaced its node ID, to which the replicas belong.

**Cause.** The directory had no record of the cluster until the first heartbeat was answered.

**Fix.** Before an unjoined server answers a cluster's recovery survey, it writes `pending_cluster_id` to `identity.json`,
and its transport drops other clusters' messages. While it holds a replica it joins no other cluster. The directory is refused
at another address. Without a replica the server may still join any cluster, so a survey captures no unrelated server.

**Rejected.** Joining at the survey: recovery relies on telling joined disks from empty ones.

**Cost.** One write before an empty server's first survey, and one field in directory format 3.

**Tests.** In `internal/node`: `TestUnjoinedServerWithReplicasJoinsNoOtherCluster` and `TestUnjoinedServerWithReplicasKeepsItsIdentityAtAWrongAddress`.
