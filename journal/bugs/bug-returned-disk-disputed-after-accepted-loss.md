# After an accepted loss, no command recovered a shard from the disk that the operator had brought back

**Found by** an independent check of recoveries beside copies. 838b2c3 recovers.

**Symptom.** Three of five servers failed, and `--accept-loss` recovered the shards with a survivor. One server then returned with the only logs of four other shards.
Every command refused them, and advised a new directory for that server.

**Cause.** Its commits in one shard had been given up, which is a divergence. Any divergence made a server a possible copy, whose other shards share nothing.

**Fix.** `History.WasGivenUpBy` recognizes a history that the other has left by an accepted loss, and that has itself continued without one or a cold start. A copy that has run begins with one of those, or with a declaration of half of the voters.
Such a divergence no longer disputes the server's other shards, and a recovery may pair it with an empty replica on the other server. It still takes nothing from that server, which may be a copy.

**Tried.** Skipping the check in the command alone forced the membership, but the spare never got the log.

The first rule looked only at the first term after the fork, so a copy from after an ordinary election passed for given up, as an independent check noticed. `TestHistoryWithAnyColdStartAfterTheForkWasNotOnlyGivenUp` covers that.

**Limits.** A real disk with a cold start among its given-up commits stays disputed. The model's accepted losses compare both shards' histories with this rule, but it has no disputes, and no property of it fails without the rule. A returned child also [withheld its parent's snapshot](bug-restarted-child-blocks-its-parent.md).

**Cost.** None.

**Test.** `TestDiskThatReturnsAfterAnAcceptedLossRecoversItsOtherShards`.
