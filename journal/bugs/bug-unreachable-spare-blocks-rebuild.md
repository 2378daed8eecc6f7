# One broken link stalled a decommission or a rebuild

**Found by** an independent check of membership changes.

**Symptom.** Shards got no replacement for as long as their leader could not reach the best spare.

**Cause.** The leader refused the step, and the planner, which never heard of that, chose the same spare in every round.

**Fix.** A target must have a working link to every running voter. Servers that share no shard know nothing of their link, so the metadata leader also counts
its requests: after the fourth to add the same learner, that node is the last choice. A learner that was added, but cannot reach another voter,
is [replaced](bug-full-disk-is-chosen-for-replicas.md). Placement also stops sending leaderships to an end of a broken link, a refused step that kept the shard from splitting.

**Cost.** Such a repair starts 8 to 12 s late.

**Test.** `TestDecommissionAvoidsAnUnusableSpare` in `internal/node`.
