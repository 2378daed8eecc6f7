# An idle shard took the commits of a copy that had run

**Found by** an independent check of the fixes to cluster identity and histories.

**Symptom.** One server ran on a copy for 9 s while another was paused. In 3 of 17 attempts, coupons stayed redeemed by orders that did not exist.

**Cause.** In an idle shard the copy's history continues the real one. A running replica could take the copy's membership before a busy shard had recorded the
divergence. It then relayed that history, so the copy's own check saw no difference either. Both checks also covered only a pair of servers that share a busy shard.

**Fix.** The copy's server has always restarted, so it compares every shard in S15, and the rule belongs there (`replica/dispute.go`).

- A replica with later terms than a peer's log ignores that peer's response until the other shards have heard from it, and in the first second from every peer.
- Once any shard has diverged from any peer, the server's waiting replicas are *disputed*. They keep ignoring such responses, and mark their evidence and survey reports.
- No replica or automatic recovery takes later terms from a disputed replica. One that has taken its membership or its commit drops them, and refuses them when relayed.

**Rejected.** Making a running replica wait until all its other shards have compared with a new process. A split's child that the peer has yet to create would
never answer, and servers that share no busy shard would stay unprotected.

If no peer with a commit since the copy answers, nothing shows the divergence. The copy then [waits for a witness](bug-stopped-cluster-takes-commits-of-copy.md).

**Cost.** Up to 1 s at a restart for a replica that is a term ahead of a peer, while another peer is silent. One byte of evidence.

**Tests.** In `internal/replica`: `TestIdleShardDropsTheReportsOfADisputedServer` and `TestDivergenceFromOtherServersProtectsAnIdleShard`.
