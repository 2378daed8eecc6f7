# An evicted leader could win before a healthy voter had campaigned

**Found by** `TestEvictedLeaderDoesNotWinAfterAFailedEviction`, when a change to the Raft log shifted the simulation's random numbers.
It had failed 4 of 100 other seeds before that change.

**Cause.** A lagging voter supported the degraded leader after two of its own timeouts. The second follows the first within tens of
milliseconds, possibly before the first timeout of the voter that can win.

**Fix.** It waits for five timeouts. All 100 seeds pass.

**Cost.** If only the degraded server can win, the election takes three more backoffs, a few hundred milliseconds.
