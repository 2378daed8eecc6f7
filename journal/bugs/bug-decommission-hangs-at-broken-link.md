# One broken link still hung a decommission that had only one spare

**Found by** an independent check of the fix for [an unreachable spare](bug-unreachable-spare-blocks-rebuild.md).

**Symptom.** Servers 1 and 3 of four had lost their link. A decommission of server 1 left 4 shards on it, and one of server 2 left 9.
For 8 of those the command named a leadership transfer that had finished.

**Cause.** The planner answered a stall only with another target, never with another leader. It also required a link from the target to every
running voter, even to the one that was leaving, and even if no other target existed. The command took every step of the present epoch as unfinished, but a transfer keeps the epoch.

**Fix.**

- If the leader's link to the chosen spare is known to be broken, or it has failed four times to add it, the next voter that stays takes over.
- Links to a decommissioning voter do not count.
- If no spare has every link, a repair takes one that lacks some, provided that a voter which stays reaches every member. Balancing never does.
- A step that was sent to a former leader is not reported as unfinished.

**Cost.** After a decommission that leaves both ends of a broken link in a shard, the shard is unavailable if its third voter fails
before the link works. `node check-stop` refuses to stop that voter. While no voter can add the only spare, the leadership moves about every 10 s.

**Tests.** `TestDecommissionFinishesBesideABrokenLink` in `internal/node`; `TestStayingVotersTakeTurnsToAddALearner` and
`TestDecommissionDoesNotNameAFinishedTransfer` in `internal/meta`.
