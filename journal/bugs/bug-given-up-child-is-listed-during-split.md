# A given-up child with an accepted loss was listed during its parent's split

**Found by** a reading of the [record of accepted losses](bug-second-accepted-loss-recovers-given-up-child.md), and shown on the directory's state.

**Symptom.** A child had an accepted loss. A later one took its parent and the directory back to before the split. The child's voters returned, and
reported between the two reports of the parent's next split. The child got its keys back, without the orders since.

**Cause.** The parent's report narrowed its range, and the new child's keys had no shard until its own leader reported. Only the term kept a
given-up child out of that range, and the child's own loss had raised its term.

**Fix.** After an accepted loss, a leader's report includes the first membership of the child that its last split has created. The directory lists both in one command, so
the range always has an owner. The server takes the child from its own replicas, and only if the parent's history has that split entry.
An independent check found two gaps by reading, which are closed: a child that has split again is not named, because its first range would hide its children, and neither is one whose entry precedes the recorded history.

| Rejected option | Why |
|---|---|
| The directory accepts only the child ID that it has allocated | A split that is in a log during a loss of the directory has an ID that it has forgotten. |
| The child reports the term of its split | A replica that was added later does not know it. |
| Each loss of the directory raises the terms of later accepted losses | A second loss from a disk before the first gives the same terms again. |

**Cost.** The report of such a leader has one more descriptor. The directory may list the child before it has a leader.

**Limits.** If the directory goes back to before several splits, or the parent's leader has no replica of the child, a range is unlisted until its own leader reports.
A given-up child with an accepted loss that runs at that time is a declared server that runs during the command.

**Test.** `TestGivenUpChildWithAnAcceptedLossIsNotListedDuringASplit`, and `TestSplitAfterAnAcceptedLossLeavesNoRangeUnlisted` on simulated servers. Both fail without the fix.
`TestLeaderNamesOnlyAnUnsplitChildOfItsOwnHistory` covers the two gaps.
`TestKnownBugGivenUpChildIsListedAfterTheDirectoryLosesSeveralSplits` shows the limit, on the directory's state.
