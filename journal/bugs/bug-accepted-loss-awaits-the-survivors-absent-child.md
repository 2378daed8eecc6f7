# An accepted loss waits for its own survivor's replica of a lost child

**Found by** a simulated test, written to reproduce another wait after an accepted loss. 823b7c30 has it too. A fault test on real processes then ended with the same message, after the same three faults.

**Symptom.** A shard splits. One voter dies, one returns to a copy from before the split, and the third finds both of its stores corrupt.
`declare-lost --accept-loss` of the dead one ends with `the replicas at [...] are not ready`, naming the copy's server. Neither shard gets a leader, and nothing is changed.
A command that also names the damaged server, once that is stopped, recovers both. It needs another server as the spare.

**Cause.** `divideRange` creates a lost child again only if none of its voters is silent. The damaged replica reports the child's membership, which lists the survivor.
That voter is absent, but counts as silent and not as lost, because its parent still holds the range and might apply the split. The parent's log lacks the split, and no log can supply it.

The model does not look for this. R5 needs a member with every commit, and the property *accepted loss* allows a plan to refuse.

**Not fixed.** `divideRange` could ignore a voter whose server has answered without a replica of the child, since that server has no store of it.
That changes a recovery rule, and was found too late for the model and new seeds. No change was built.

**Test.** `TestKnownBugAcceptedLossAwaitsTheAbsentChildOfItsSurvivor` in `internal/replication/replica`.
