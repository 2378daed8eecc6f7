# A declared disk beside an empty one revived its membership

**Found by** an independent check of the documented limits, on real processes.

**How it showed.** A voter was declared lost, which promoted the learner. The declared disk later started beside an empty one, while the former
learner was down. They continued with no operator, 24 orders resolved as "aborted", and the good disk deleted its replicas when it returned.

**Cause, fix and cost** are those of [the old copy](bug-old-copy-revives-obsolete-membership.md): the recovery did not wait for a silent
learner. No second history arises now, so nothing asks the good disk to delete anything.

**Tests.** The model's `declared_returns`, whose counterexample `ignores_silent_learner` violates R1 under the former rules, and the
simulation's `TestDeclaredDiskBesideEmptyDiskAwaitsItsLearner`, which fails under them.
