# Four smaller faults of recovery

**Found by** an independent reading of the code. None had a script.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A forced membership put its second voter on a server whose disk the operator had been told to erase. | `addSpare` did not know of decommissions. | Such a server comes after every other that is not named. Without the directory, a server with replicas precedes one without. | `TestSpareIsNoDecommissionedServer` |
| The advice was to restore a backup, although the shard's servers were only down. | A shard that nobody reported counted as having no store. | The error names the silent servers first. | `TestUnreportedShardNamesItsSilentServers` |
| A stopped, decommissioning server with only a metadata replica was missing from `status` and from surveys. | `getStatus` counted data replicas only. | It uses `hasLeft`. | `TestStoppedDecommissioningNodeIsListedWhileItHasAMetadataReplica` |
| A command that names several nodes fails once one is rebuilt. | That refusal is a documented promise, and guards against a wrong address. | It stays, and says to repeat the command without that address. | None |

A new metadata leader forgets a declaration, so a rebuild may wait for `--dead-node-delay`. That is unchanged: R3 lets no disk store a declaration.
