# A leader whose loop was blocked kept its claim

**Found by** an independent review of the project's use of libraries.

**Symptom.** One blocked log line on the metadata leader stopped every order. [Logging no longer
blocks](bug-blocked-log-output-stalls-cluster.md), but any other blocked task would have had the same effect.

**Cause.** The host sends each leader's claims from its own loop.

**Fix.** The host gives each leader's loop a task once a second, and omits its claims while that task has waited for 3 s. The
followers then elect.

**Cost.** One task a second for each leader.

**Test.** `TestLeaderWhoseLoopRunsNothingIsReplaced` in `internal/replica`.
