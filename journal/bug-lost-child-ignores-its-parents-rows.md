# A lost child does not use its parent's rows (open)

**Found by** the long model run. Commit 9ad6da0 then narrowed the model's R5, and an independent review objected.

**How it shows.** A server has a replica of a split's child, while its replica of the parent has yet to apply the split. That child's log becomes
unreadable, and the child's other disks are lost. The child has no intact store, and no command takes its rows from the parent's.

**Cause.** A split gives no store to a lost replica, which may have acknowledged entries. The parent then drops the rows.

**Not fixed.** These options were reasoned, and none was built:

| Option | Why not |
|---|---|
| The split resets the lost replica to the child's first state | It destroys a log that may be repairable and has later commits, and the replica would pass for a complete voter. |
| The parent postpones the split while its child is lost | One damaged child would stop the parent's range too. Creating the child again also needs a replica ID that its server has used. |
| Clone the rows, keep the log, and reset it only under `--accept-loss` | It looks safe, but needs a new durable state and a recovery from a lost replica, for a shard that has lost all of its own disks. |

**Test.** The strict property is back as `propertyChildRows`. `TestKnownBugLostChildIgnoresItsParentsRows` replays the 22 steps that violate it. The searches still check only the narrower R5.
