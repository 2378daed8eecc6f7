# A second accepted loss gave the metadata group a lower term than the first

**Found by** repeated runs of an independent check of accepted losses, on real processes. About half of them failed.

**Symptom.** A disk that an accepted loss had declared returned, and a second `declare-lost --accept-loss` continued the metadata group from it.
The group elected a leader, but the command said "bring back the metadata group first" for the shards, and every key stayed unavailable.

**Cause.** Both losses added 2^28 to a term from before the first, and the next election added a random skip. In one run the first leader had term 269289213,
and the second 269088374. A server that had run throughout remembered the first, and passed it to every process that asked. No process follows a leader with a lower term.

**Fix.** A survey reports the highest term of a metadata leader that each server has heard of. An accepted loss of the metadata group starts from
the highest, as that of a shard starts from the directory's records. No other recovery changes, and the rule only raises a term.

**Cost.** One number in a survey's report. Servers of earlier releases omit it.

**Limits.** Only running processes remember the term, so restarting all of them is the remedy for one that the survey has not reached. The old directory lacks the
first loss's records, so a shard's term can still be lower than before. A gateway that has used that shard reports a rollback after 5 s and exits.

**Test.** `TestAcceptedLossFromADiskBeforeEarlierLossesReachesTheDirectory` on simulated servers fails without the fix. On real processes,
the command reached the directory in 2 of 4 runs without the fix, and in 6 of 6 with it.
