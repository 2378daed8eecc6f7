# A declaration of a running survivor gave a group two histories

**Found by** the long run of the recovery model, in `walks_5_voters_cold_starts`. **Open.** It was not tried on real processes.

**Symptom.** The leader of five voters has proposed a removal, and restarts on an empty disk. An automatic recovery forces a membership on B. A command that cannot
reach B names it, and stops C and E. E restarts and commits with B, and the command then forces its own membership.

**Cause.** Not analysed. By the steps, E rejoins under B's membership without asking C, which holds the command's plan.

**Fix.** None has been tried.

**Test.** `TestKnownBugDeclarationOfARunningSurvivorSplitsAGroup` replays the steps. That case of `go test ./test/recoverymodel -long` fails.
