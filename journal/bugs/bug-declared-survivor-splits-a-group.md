# A declaration of a running survivor gave a group two histories

**Found by** the long run of the recovery model, in `walks_5_voters_cold_starts`. Simulated servers of `internal/replica` then showed it with four voters, and with three.

**Symptom.** A recovery forces a membership on B that removes C, and B is cut off before anyone hears of that. A command declares B lost, and forces its own membership on C.

- With four or five voters, only B's log has the removal of C. Another member restarts during the command, rejoins under B's membership and commits. C then has another history.
- With three voters, A and C are damaged, and read again after a restart. B commits with its spare, and the two others commit beside them. Both sides confirm orders, and no timing is needed.
- With five voters and two that are declared while they run, a pending removal of the survivor is enough. The model loses a commit there.

**Cause.** A stop is not durable. It is safe because a member that resumes must ask the survivor, which does not respond while it holds the plan.
But that member asks only the voters of the newest membership, and a declared server can have one without the survivor. Nothing recorded that a recovery was about to remove an intact replica.

**Fix.** A stop records on the replica's disk that the plan removes it, until it next enters Raft. A confirmed plan that removes any other intact member is not forced.
Beside a declared voter that has not reported its own loss, a replica with that record, a learner, a leaving voter or a repaired replica is the survivor only if no other has or can copy its log, and only with `--accept-loss`.

**Not built.** A stop could record the survivor, and make the member wait for it under any membership. That does not cover three voters, where no stopped member takes part in B's membership.
Keeping C in B's membership fails because its removal may have committed.

**Cost.** If only repaired stores remain beside a dead server, the command needs `--accept-loss`, although nothing may be lost. So does a group of four or five voters with two missing, if only a learner or a leaving voter has the newest log.
A registration has one more flag. A server of release 838b2c3 [does not record it](bug-earlier-release-records-no-removal.md).

**Limits.** With `--accept-loss`, a declared server that runs can still commit beside the others. If a second command declares the survivor of a first one, whose declared voter is back,
two disks are faulty, and one of them can be left with another history. The model found no lost commit there.

**Test.** `TestDeclarationAvoidsASurvivorThatAnEarlierRecoveryRemoves`, `TestDeclarationBesideRepairedStoresNeedsAcceptedLoss` and `TestNamedVoterNeedsASurvivorThatEveryMemberMustAsk`.
The model's scenarios `dropped_voter`, `dropped_damaged_voters` and `leaving_voter` are exhaustive, and each fails without the rule. The counterexample `forgets_planned_removal` has the walk's 40 steps.

## Faults of the model that further walks found

- The check of R4 compared a replica's token with a surveyed one across a restart. The model's tokens repeat then, and a server's do not. It now compares the process too.
- A replica adopted any higher epoch, also that of a declared survivor whose commits contradict its own. Servers refuse such a membership (S28), and the model now does.

`TestOverlappingCommandsKeepTheRules` replays both.
