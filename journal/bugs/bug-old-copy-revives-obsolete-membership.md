# An erased server and an old copy revived an obsolete membership

**Found by** an independent check of the documented limits, on real processes.

**How it showed.** A disk was copied while the third server was demoted. The second server was later decommissioned and erased. When only
the copy and the empty disk started, they forced the old membership with no operator, and 24 confirmed orders resolved as "aborted".

**Cause.** `mayBeObsolete` took an empty disk that had not joined for proof that no other disk was faulty. The recovery then skipped the
silent learner, the directory, and every `--join` address that some membership listed.

**Fix.** That exemption is deleted. A lost or damaged voter makes the recovery wait for every member of the known, pending and newest
descriptors, for each seed of the empty server, and for the directory. A learner whose store is still opening counts as silent, because it
reports only the membership of its registration. Declaring the replaced disk lifts nothing: its server already says as much.

The first version let a command that names a silent voter skip the learners, which [lost orders too](bug-declared-decommissioned-voter-revives-old-copy.md).

**Cost.** A disk that is replaced beside a dead server needs `declare-lost` of that server. Data shards recover after the metadata group, not with it.

**Tests.** The model's `silent_learner` violated R1 in 16 steps under the former rules. `TestLostVoterAwaitsASilentLearner`,
`TestEmptyDiskThatHasNotJoinedNeedsTheDirectory` and `TestSilentSeedIsAwaitedAlthoughAnotherGroupListsIt` cover the rules. Four tests required
the forbidden recovery. They now require the wait, its message, and every commit after the command: `TestDiskLossWhileThirdVoterIsDemoted`,
`TestQuickDiskReplacementBesideDeadServerAwaitsADeclaration`, `TestSurvivorAwaitsADeclarationWhileDemotedLearnerIsDead` and `TestDeclareLostEndsTheWaitForAnUnknownSeed`.
