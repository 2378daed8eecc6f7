# A command recovered a child beside a parent from a declared disk

**Found by** the long run of the recovery model, and shown on simulated servers.

**Symptom.** A declared disk or an old copy from a time with two voters returned, and all servers with later commits were declared. The parent continued from that disk,
which lacked a split. When a disk with the child returned, the next command recovered the child too, and two shards had its keys.

**Cause.** That recovery sees no loss and skips no terms, and only the skip [marked a child as given up](bug-second-accepted-loss-recovers-given-up-child.md).

**Fix.** A child's history begins with its ancestors', so it has every entry that they committed while they had its keys. An unlisted child without a leader is given up
if a replica with the listed membership of such a shard has a commit that this history lacks. The command lists the child, and does not recover it.

| Failed version | How it failed in the model |
|---|---|
| Compare the parent's newest membership | The child's disk also has the parent's other history, with a higher epoch. |
| Compare only the listed membership's entry | Both halves of a group of two force an entry with the same index and term. |

**Cost.** None in a cluster with one history. The returned child's orders stay on its disk, because the parent has confirmed others for those keys.

**Still open.** The first recovery loses the later commits without notice (`TestKnownBugDeclaredDiskContinuesAShardWithoutNotice`). Its survey is that of an ordinary
declaration of one voter of two beside another dead server: every disk that differs is silent. So no rule can refuse one and allow the other.
For the same reason the directory has no record of that loss, and lists the child if enough of its voters return to elect a leader.

**Failed attempt.** Later commits need two silent disks. A build therefore required `--accept-loss` if a command names half of a group's voters and a second server.
It ended the loss without notice, and failed ten tests of declarations that lose nothing, such as a zone outage during a move, or a second failure after a demotion.
A term skip in those recoveries is no alternative: gateways would stop reporting a lost commit, and a smaller skip looks like a cold start.

**Test.** `TestDeclarationRecoversNoChildBesideAParentFromAnOldCopy` and the model's two `TestNoCommandRecoversAChildBesideAParent...` fail without the fix.
The property "one owner" now covers every recovery of the parent. `TestDeclarationRecoversAnUnlistedChildBesideALaggingParent` checks a child that is not given up.
