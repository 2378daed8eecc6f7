# `declare-lost` asked for a server that it could not name

**Found by** seed 85009740 of `TestSeeds`, one of 10,000 new seeds.

**Symptom.** A shard with two voters waited for the dead one. The command that named it asked for a second dead server, and one that named both asked again.

**Cause.** The leader had appended the addition of a learner, which never committed, and had then restarted. That wait is needed: a restarted disk may be an old copy, and
the learner a voter with later commits. But three things kept the operator from ending it.

- An address resolved only to the identities of committed memberships and the directory. This server had died before it registered, so its address named nobody.
- The shard named only the first of the servers that the recovery needed.
- The simulated operator ignored the command's request for a server that no committed membership had listed. That hid the first fault.

A dead server that only the directory lists needed a second command too, if the first had to recover the metadata group.

**Fix.** An address also resolves to pending members, and, if it has never answered, to the directory's entry once the directory answers. The error of a silent voter adds the failed servers that its
declaration would need. `/readyz` and the log name them. The simulated operator treats a pending member like a committed one: only a command's request makes it name one.
A server's own survey lacks the directory while a voter is silent, so only the command names the dead servers outside the shard that a damaged replica needs.

**Cost.** None.

**Test.** `TestDeadVoterAndDeadPendingLearnerAreBothNamed` in `test/sim`, `TestOneDeclarationCoversADeadServerWithoutReplicas` in `internal/node`, and
`TestSilenceErrorNamesExactlyTheServersThatOneDeclarationNeeds` and `TestAddressResolvesToAPendingMember` in `internal/recovery`.
