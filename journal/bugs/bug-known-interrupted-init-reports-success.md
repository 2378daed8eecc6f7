# After an interrupted `init`, no shard got a leader, and a repeated `init` exited with 0

**Found by** an independent check under power loss.

**Symptom.** All servers were killed while they created their first stores. After their restart every shard reported `NO_INTACT_STORE`, and `init` printed "already initialized".

**Cause.** A replica is registered before its store exists. After the restart it counted as hosted, so nobody asked for its creation again, and it waited for a snapshot that no
member could send. A repeated `init` skipped the wait for leaders.

**Fix.** A replica of a group's first membership that has neither a store nor a log entry creates the empty store itself, and runs S15. That state is no worse than an old disk.
It needs no command, and also repairs a cluster that the earlier release has left in that state. Every `init` waits until each shard's leader claims it in a heartbeat.
The directory's last known leader did not suffice, because it stays listed while its server runs.

**Tests.** `TestInitializationCompletesAfterACrashOfAllServersAtAnyStepOfAReplicasCreation` in `internal/serving/node`, and `TestRepeatedInitFailsWhileAShardHasNoLeader` in `test/fault`.
The earlier test cut the power at fixed delays, which never fell between the two writes on all servers.

**Cost.** `init --cluster-id` on a cluster with an unavailable shard exits with 1 after `--timeout`.
