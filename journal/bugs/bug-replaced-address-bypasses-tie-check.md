# A replacement at a voter's address let both sides of a partition continue

**Found by** an independent check of the [fix for mutual declarations](bug-overlapping-declarations-lose-orders.md), on six real servers.

**Symptom.** The side without the metadata leader started an empty server at the other voter's address, and declared that voter lost. The other side
declared the first voter lost. Both forced 12 shards, and up to 57 confirmed orders later resolved as "aborted".

**Cause.** A named voter counted as on the command's side if anything answered at its address. That shows nothing about the voter itself.

**Fix.** The exception is deleted. Every declaration of half of a shard's voters needs the metadata leader.

**Cost.** One more round of the command, if it must recover the metadata group first.

**Test.** The cases "a replaced address" and "a voter that answers" of `TestDeclarationOfHalfTheVotersNeedsTheMetadataLeader`, which fail without the fix.
`TestOperatorNeedsTheDirectoryForALostVoterThatIsNotNamed` now has three voters, since naming one of two is such a declaration.
