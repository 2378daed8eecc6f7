# The child of a split that an accepted loss had given up got its keys back

**Found by** an independent check of the [recovery from a returned disk](bug-returned-disk-disputed-after-accepted-loss.md). Simulated servers then showed the last three forms.

**Symptom.** A parent continued from a copy from before its split, and nothing knew of the child.

- A disk with the child returned, and the next `--accept-loss` recovered the child too, with exit status 0. In one run the directory listed it, and 48 of 98 later coupons timed out.
- The returned child counted as a split that the parent's log lacked, so the parent's next recovery needed `--accept-loss`, and gave it the keys.
- All of the child's voters returned, and elected a leader without any command. The directory listed it between the two reports of the parent's next split.
- A gateway from before the loss kept the child's route. Its calls for those keys failed, and would have reached a returned child.

**Cause.** Every known shard inside a range counted as its child. The directory and its caches never removed a shard.

**Fix.** A split follows the parent's memberships in its log, so no descendant has a lower term than a membership that has its keys. An accepted loss skips 2^28 terms, so a given-up child has.

- A survey ignores an unlisted shard whose keys are in such a membership of another shard, or in the range of a confirmed leader after an accepted loss. No recovery continues it.
- The directory records the range and the term of each accepted loss. It ignores a leader with a lower term in that range, and removes a shard that it has listed there meanwhile.
  A later loss exceeds every recorded term, and replaces its shard's record.
- The child's own accepted loss can have raised its term. So the directory lists a child of a shard with such a term only after that shard has reported the split, and never two shards with one start.
- Gateways and servers drop their routes when the directory has a new record, and a router sends its open commands again.
- The command tells the metadata leader of the dead servers as soon as it has accepted a loss. The directory deferred the recovered leader until they counted as dead, for a minute if the command failed for another shard.

| Rejected option | Why |
|---|---|
| Only refuse a plan beside a leader that has its keys | It covers one of the four forms. |
| Compare epochs | The survivor's is from before the split, so the child's is usually higher. |
| Record the next shard ID instead of a term | A split that is in a log during a loss of the directory would be refused for good. |
| Stop the child on its servers | It gets no request, and its expiry uses ordinary transactions. Its files may be needed by a later loss. |

**Cost.** After an accepted loss, or a thousand restarts of one shard's voters, each split takes one more commit of the metadata group, and makes the gateways fetch the whole directory.
The metadata state, a leader's report and a survey have new fields.

**Limits.** A declared server that runs during the command can still commit, until the directory has the recovered leader's report and the gateways have polled.
A loss from before cluster version 3 has no record, and a gateway of release 838b2c3 drops no route.
A later fix covers a [child with an accepted loss of its own](bug-given-up-child-is-listed-during-split.md). Nothing marks the child of a [parent whose recovery sees no loss](bug-declared-disk-continues-parent-beside-child.md).
A server's own survey of a given-up child reaches no replica of the parent, so its `/readyz` still advises a declaration (`TestKnownBugServerWithAGivenUpChildAdvisesADeclaration`).
Another message alone cannot fix that: the server sees the same as a voter of an unlisted child that is needed, and must not be told to replace its directory. The advised command prints the right step.
If 838b2c3 has listed such a child, both shards may have commits for its keys, and nothing chooses between them (`TestKnownBugChildThatAnEarlierReleaseListedBesideItsParentStopsPlacement`).
A later split of that parent [removed such a listed shard](bug-split-unlists-shard-of-earlier-release.md).
A returned majority of the former metadata group has its own directory, as any [declared server that runs](bug-overlapping-declarations-lose-orders.md) may.

**Tests.** The model's property "one owner" fails without the survey's rule (`ignores_reclaimed_range`). The model has no directory entries, so simulated servers cover the rest:
`TestSecondAcceptedLossRecoversNoChildThatTheFirstGaveUp` and `TestParentRecoversBesideItsGivenUpChild` in `internal/replica`, `given_up_child_test.go` in `internal/node`,
`reclaim_test.go` in `internal/meta`, and `TestCommandsLeaveAShardThatIsNoLongerListed` in `internal/router`.
Without the fix, `TestGivenUpChildThatReturnsByItselfGetsNoKeys` fails in one of eight seeds, and `TestDirectoryListsNoGivenUpChild` has that order of reports.
