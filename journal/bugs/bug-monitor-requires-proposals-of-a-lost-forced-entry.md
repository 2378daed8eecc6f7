# The simulation's monitor requires the proposals of a forced entry whose loss was accepted

**Found by** seed 53001537 of `TestSeeds`, on 1940a75b: "proposal 289 of shard 2" had two hashes, both on server 1. The fault was in the monitor.

**What happened.** The other two voters were damaged, so server 1 forced a membership. That committed its log's unanswered tail, and it applied proposals 287 to 294, without a leader.
Before a second server had them, the simulated operator replaced its disk with an earlier one. The shard refused to continue with `COMMITS_MISSING`, as it should, and the operator ran `--accept-loss`.
The operator accepts the loss of a forced entry by design, but the monitor still required the proposals that only this entry had committed.

**Change.** At that command the monitor forgets a proposal only if one server alone has applied it, without a leader, in the forced entry's term, and no leader has served since.
Every other proposal must still match, and the history checker still requires every answer. The seed passes with its schedule unchanged.
A reviewer who wrote none of it replayed the seed, and accepted the change.
