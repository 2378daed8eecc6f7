# A server that could send but not receive was never demoted

**Found by** an independent test of the operator's guards.

**Symptom.** A firewall dropped the packets to one server. It stayed a voter, so after another server's restart every shard waited for it, and no order committed.

**Cause.** Any message from a peer reset its silence, and its outgoing connections still carried heartbeats.

**Fix.** Each heartbeat already echoes a round number (S29), which shows that its sender hears the recipient. A leader also demotes a voter that has echoed no round
for 3 s and acknowledges no entry. That works in an idle shard too. The second condition spares a follower behind a slow link. Such a learner does not count as caught up,
or placement would promote it again within the 600 ms by which a learner may trail.

**What remains.** While its outgoing connections last, that server's `/readyz` names its peers as silent, and not `ADVERTISE_UNREACHABLE`. A replica that hears its
leader and takes no entries, as after a divergence or on a stalled disk, is not demoted.

**Test.** `TestServerThatCanOnlySendIsDemoted` in `internal/serving/node`.

**Cost.** None in messages.
