# A command recovers a child beside a parent from a declared disk

**Found by** the long run of the recovery model, and shown on simulated servers.

**Symptom.** A declared disk or an old copy from a time with two voters returns, and all servers with later commits are declared. The parent continues from that disk
without notice, and lacks a split. When a disk with the child returns, the next command recovers the child too, and two shards have its keys.

**Cause.** That recovery sees no loss and skips no terms, and only the skip [marks a child as given up](bug-second-accepted-loss-recovers-given-up-child.md).

**Not fixed.** The first survey is that of an ordinary declaration of one voter of two beside another dead server: every disk that differs is silent. So no rule can refuse one and allow the other.
A term skip in all of those recoveries would keep gateways from reporting a lost commit, and a smaller skip looks like a cold start.

**First attempt: refuse the parent's recovery.** Later commits need two silent disks. A build therefore required `--accept-loss` if a command names half of a group's voters and a second server.
It ended the loss without notice, and failed ten tests of declarations that lose nothing, such as a zone outage during a move, or a second failure after a demotion.

**Second attempt: refuse the child's recovery.** A child's history has every entry that its ancestors committed while they had its keys. So a survey took an unlisted child
without a leader for given up if the shard with its keys had a commit that this history lacks.

| Version | How it failed |
|---|---|
| Compare the parent's newest membership | In the model, the child's disk also has the parent's other history, with a higher epoch. |
| Compare the entry of the listed membership | In the model, both halves of a group of two force an entry with the same index and term. |
| Compare that replica's last commit too | It passed the model's "one owner" for every recovery. An independent check on real processes then lost 24 of 200 confirmed accounts. |

In that check the directory and the parent came from a history that an earlier accepted loss had abandoned, and the child from the later one. The rule gave up the intact child, and the parent's
accepted loss made that permanent. A fork does not show which side has confirmed orders for the child's keys. Exempting forks by an accepted loss covers that case, but
still gives up a child with confirmed orders beside a parent that has confirmed none. The rule was undone.

**Test.** `TestKnownBugDeclaredDiskContinuesAParentBesideItsChild`. The property "one owner" covers only recoveries that see a loss.
`TestChildKeepsItsKeysBesideAParentFromAnAbandonedHistory` fails with the second attempt.
