# The return of a restarted follower moved the metadata leader

**Found by** an independent check of long-running operation.

**Symptom.** Half of all follower restarts moved the metadata leader, and each move paused garbage collection for 11 minutes.

**Cause.** Each peer reaches the new process at its own time. If another follower was first, the leader saw that follower's working link
beside its own silent one, took its link for broken, and handed over.

**Fix.** An observer vouches for a restarted server only after 5 s, by when the others have replaced even a stuck connection. The end
of a pause or a partition already had that delay, because a suspicion lasts 5 s.

**Rejected.** A minimum duration for every broken link: at 5 s the leader would demote the voter before it handed over.

**Cost.** A link that breaks within 5 s of a restart is worked around up to 5 s later, and that voter may be demoted meanwhile.

**Test.** `TestFirstObserverOfARestartedServerMakesNoLeaderPoor` in `internal/health`.
