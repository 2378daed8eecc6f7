# A forced entry without a second copy needed `--accept-loss`

**Found by** seeds 801117 and 808413 of the simulation.

**Symptom.** A damaged voter is replaced by a forced membership, and the survivor's disk fails before it has replicated that entry. The shard asked for
`--accept-loss`, which then lost nothing.

**Cause.** The other replicas have heard of a committed entry that none of them has. An old copy that has acknowledged later commits looks the same.

**Fix.** A replica that a recovery stops while it may campaign is no old copy, and its process remembers that. If such voters lack the forced entry, and every quorum
includes one of them, nothing has committed after it. The reported history names the entry before it. A survivor that has that log, or can copy it from
the removed replica's retained log, writes the same forced entry again, and then its own. So R4 holds to the letter, and no history diverges.

**The wait that remains is necessary.** Let A be the damaged voter, B the survivor and C the third.

1. B's disk is erased before it replicates the forced entry. C restarts.
2. A stops just after its removal, and so retains its log. B and C commit orders. B's disk is erased, and C restarts on a copy from before those orders.

All three disks are equal in both runs, and no process remembers more. A rule that continues in the first run therefore loses the second's orders silently, against R4.
The shard also waits if no remaining log reaches the entry before the forced one, because the forced entry has committed that.

**Cost.** One flag in a survey's report.

**Tests.** `TestUnreplicatedForcedEntryIsWrittenAgain`. `TestRestartedVoterCannotShowThatAForcedEntryWasUnreplicated` runs both cases above and compares their surveys.
The model requires the recovery, and `trusts_restarted_voter` loses a commit without the flag.
