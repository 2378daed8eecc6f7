# Declaring a decommissioned server revived an old copy's membership

**Found by** an independent check of the fix for [the old copy](bug-old-copy-revives-obsolete-membership.md).

**How it showed.** A server started on a copy from when its group had two voters and a learner. The other voter had since been decommissioned, and the
learner, which had every order, was down. `declare-lost` of that voter exited with 0, and 24 confirmed orders resolved as "aborted".

**Cause.** A command that named every missing voter skipped the learners. I had reasoned that an operator would just name them too, but one who
expects a server to return does not.

**Fix.** The learners are skipped only beside a voter that has finished S15 in its present process, and so is no old copy.

**Cost.** After a restart of the remaining voters, and with `--accept-loss`, the command must also name each dead learner. The simulated
operator now does so when a command asks for it (seeds 44000159 and 44000186).

**Test.** `TestDeclarationAwaitsASilentLearnerUnlessAVoterHasRejoined`.
