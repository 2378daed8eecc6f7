# The simulated operator kept naming a server that had left

**Found by** seed 83006315 of `TestSeeds`, one of 10,000 new seeds.

**Symptom.** A shard waited for one dead server and said so. Fifteen commands in a row ended with "no server knows a node at" a second address.

**Cause.** The first command had also asked for a dead server that was being decommissioned. That decommission then finished, so the command refused the address, which
guards against a mistyped one. The simulated operator never forgot an address that a command had asked for.

**Fix.** It forgets them after such a refusal, and so names fewer servers. The servers are unchanged, and every commit is still required.

**Cost.** None.

**Test.** The seed, which passes with the change on the same commit.
